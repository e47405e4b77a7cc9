package org.gareplay.emulator.plan;

/**
 * One simulated match day.
 *
 * @param sampleSize the maximum number of phones per block
 */
public record Run(int widthMhz, double sectorMbps, int sampleSize) {}
