/** Runs a scenario in real time, with the nodes as processes. */
package org.gareplay.emulator.realtime;
