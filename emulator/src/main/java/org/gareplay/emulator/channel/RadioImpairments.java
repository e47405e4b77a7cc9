package org.gareplay.emulator.channel;

/**
 * How one phone's radio differs from an ideal one.
 *
 * @param bodyLossDb added to the loss of each of its links
 * @param txBiasDb added to its transmit power
 * @param rssiBiasDb added to its signal strength readings
 * @param sendJitterMs the longest extra delay of a transmission on its way to the MAC
 */
public record RadioImpairments(
    double bodyLossDb, double txBiasDb, double rssiBiasDb, double sendJitterMs) {
  public static final RadioImpairments NONE = new RadioImpairments(0, 0, 0, 0);
}
