package org.gareplay.emulator.channel;

import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;

/**
 * The {@code radio} section of a scenario.
 *
 * @param ricianKDb the Rician K-factor, or null for no fading
 * @param captureDb the power margin at which a new frame takes over a receiver, or null for no
 *     capture
 */
public record ChannelSettings(
    int widthMhz,
    Rate maxRate,
    double maxPowerDbm,
    double pathLossExponent,
    double shadowingDb,
    @Nullable Double ricianKDb,
    double coherenceMs,
    double busyDbm,
    @Nullable Double captureDb,
    double corruptShare,
    double duplicateShare,
    double lateShare,
    boolean powerControl,
    boolean rssi,
    boolean rateControl,
    boolean aggregation) {

  /** Returns the settings that a phone's radio driver reports. */
  public RadioProfile getRadioProfile() {
    return new RadioProfile(
        widthMhz,
        maxRate,
        (int) Math.floor(maxPowerDbm),
        powerControl,
        rssi,
        rateControl,
        aggregation);
  }
}
