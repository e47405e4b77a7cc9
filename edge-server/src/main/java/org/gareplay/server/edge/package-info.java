/** Runs the edge's state machine on real sockets, with its metrics. */
package org.gareplay.server.edge;
