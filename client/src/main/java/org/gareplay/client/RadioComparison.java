package org.gareplay.client;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.radio.RadioProfile;

/** Compares a radio with the venue file's description, from which the edges plan airtime. */
final class RadioComparison {
  private RadioComparison() {}

  /**
   * Returns one message per venue-file key that {@code radio} contradicts. A capability that the
   * venue does not rely on is no contradiction.
   */
  static List<String> listContradictions(RadioProfile radio, RadioProfile venue) {
    List<String> messages = new ArrayList<>();
    if (radio.widthMhz() != venue.widthMhz()) {
      messages.add(describeValues("width_mhz", venue.widthMhz(), radio.widthMhz()));
    }
    // A radio with a fixed rate cannot slow down to the venue's limit either.
    if (radio.limitRate(venue.maxRate()) != venue.maxRate()) {
      messages.add(
          describeValues("max_rate_mbps", venue.maxRate().getMbps(), radio.maxRate().getMbps()));
    }
    if (radio.maxPowerDbm() != venue.maxPowerDbm()) {
      messages.add(describeValues("max_power_dbm", venue.maxPowerDbm(), radio.maxPowerDbm()));
    }
    if (venue.rateControl() && !radio.rateControl()) {
      messages.add(describeValues("rate_control", true, false));
    }
    if (venue.getAggregation() > 1 && !radio.aggregates()) {
      messages.add(describeValues("aggregation", true, false));
    }
    if (venue.powerControl() && !radio.powerControl()) {
      messages.add(describeValues("power_control", true, false));
    }
    if (venue.rssi() && !radio.rssi()) {
      messages.add(describeValues("rssi", true, false));
    }
    return messages;
  }

  private static String describeValues(String key, Object venueValue, Object radioValue) {
    return "radio."
        + key
        + " is "
        + venueValue
        + " in the venue file, but "
        + radioValue
        + " on this radio";
  }
}
