/** Compares block coding with a sliding window on recorded receptions. */
package org.gareplay.benchmarks.window;
