/** Runs a scenario in virtual time, deterministically and in parallel. */
package org.gareplay.emulator.simulate;
