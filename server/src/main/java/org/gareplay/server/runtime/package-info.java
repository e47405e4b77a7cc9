/** Runs the origin and publisher state machines on real sockets and disks. */
package org.gareplay.server.runtime;
