package org.gareplay.emulator.scenario;

/**
 * The {@code tower} section of a scenario.
 *
 * @param delayMs the one-way delay, drawn per message
 */
public record TowerSettings(
    int sectorCount, int edgesPerSector, double sectorMbps, Range delayMs, OutageSettings stalls) {
  public int getEdgeCount() {
    return sectorCount * edgesPerSector;
  }
}
