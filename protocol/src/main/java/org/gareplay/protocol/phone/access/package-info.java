/** Obtains and holds a phone's content keys. */
package org.gareplay.protocol.phone.access;
