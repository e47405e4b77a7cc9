/** Sweeps and searches over many runs. */
package org.gareplay.emulator.experiment;
