/** Who may watch: the cipher, content keys, their delivery to tickets, and revocation. */
package org.gareplay.protocol.access;
