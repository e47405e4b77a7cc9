/** Loads real origin and edge processes with the sessions of a whole crowd. */
package org.gareplay.benchmarks.crowd;
