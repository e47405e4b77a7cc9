/** Starts, signals and stops the node processes of one machine. */
package org.gareplay.emulator.realtime.host;
