package org.gareplay.protocol.edge;

import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.venue.VenueMap;

/** The operator's settings for one edge. */
public record EdgeConfig(
    int edgeId, VenueMap venue, String ticketSecretHex, Capacity capacity, long randomSeed) {
  /**
   * The venue's radio settings and the carrier's limits for the whole sector.
   *
   * @param sectorDownloaderLimit how many phones may download video within one second
   */
  public record Capacity(RadioProfile radio, double sectorMbps, int sectorDownloaderLimit) {}

  /** Omits the ticket secret, so that logs do not leak it. */
  @Override
  public String toString() {
    return "EdgeConfig[edgeId=" + edgeId + ", capacity=" + capacity + "]";
  }
}
