/** Connections, TLS, keys and the venue file, shared by all servers. */
package org.gareplay.server.transport;
