package org.gareplay.emulator.channel;

/**
 * A foreign transmitter that radiates for {@code onUs} in every {@code periodUs}. Its signal has no
 * preamble that a phone can detect.
 *
 * @param carrierSense whether each burst contends for the medium with DCF
 */
public record Interferer(
    double xM, double yM, double powerDbm, long onUs, long periodUs, boolean carrierSense) {
  public Interferer {
    if (onUs < 0 || periodUs <= 0) {
      throw new IllegalArgumentException(
          "expected onUs >= 0 and periodUs > 0, got " + onUs + " and " + periodUs);
    }
  }
}
