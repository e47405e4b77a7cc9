/** The messages between the medium, the hosts and the node processes. */
package org.gareplay.emulator.realtime.control;
