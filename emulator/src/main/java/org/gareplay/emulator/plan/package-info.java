/** Divides a ground's seats into blocks and sectors, and simulates a match day in it. */
package org.gareplay.emulator.plan;
