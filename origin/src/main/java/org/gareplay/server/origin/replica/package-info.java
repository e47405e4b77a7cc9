/** A replica's collaborators: match time, log writes, read barriers and client connections. */
package org.gareplay.server.origin.replica;
