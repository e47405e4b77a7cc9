/** Runs the origin's state machine on real sockets and disks. */
package org.gareplay.server.runtime;
