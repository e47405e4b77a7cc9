/** Drives a scenario's cameras, fans and faults, and measures the run, in virtual or real time. */
package org.gareplay.emulator.harness;
