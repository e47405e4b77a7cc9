package org.gareplay.emulator.scenario;

import org.gareplay.emulator.channel.RadioImpairments;

/** The values that one phone drew from {@link PhoneSettings}. */
public record PhoneProfile(
    double loss,
    double lossBurstMs,
    double downlinkMbps,
    double uplinkMbps,
    double clockOffsetMs,
    double clockDriftPpm,
    double battery,
    double cacheMb,
    RadioImpairments impairments) {
  public long getCacheBytes() {
    return (long) (cacheMb * 1e6);
  }
}
