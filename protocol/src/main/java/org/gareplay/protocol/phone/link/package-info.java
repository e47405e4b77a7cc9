/** A phone's access to the radio and to its edge. */
package org.gareplay.protocol.phone.link;
