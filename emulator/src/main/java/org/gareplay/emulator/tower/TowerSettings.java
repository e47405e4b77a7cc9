package org.gareplay.emulator.tower;

/**
 * The tower parameters that can change during a run.
 *
 * @param sectorMbps the capacity of each sector, in each direction
 * @param minDelayMs the lower bound of the one-way delay, which is drawn per message
 */
public record TowerSettings(double sectorMbps, double minDelayMs, double maxDelayMs) {}
