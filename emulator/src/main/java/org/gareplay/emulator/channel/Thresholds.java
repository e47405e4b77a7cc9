package org.gareplay.emulator.channel;

/** The linear receiver thresholds that follow from {@link ChannelSettings}. */
record Thresholds(double noiseMw, double detectionMw, double busyMw, double captureRatio) {
  /** The SINR that preamble detection needs: 4 dB. */
  static final double PREAMBLE_SINR = Decibels.toLinear(4);

  private static final double NOISE_DBM = -94;
  private static final double DETECTION_DBM = -82;

  static Thresholds of(ChannelSettings settings) {
    double widthFactor = settings.getRadioProfile().getWidthFactor();
    Double captureDb = settings.captureDb();
    return new Thresholds(
        widthFactor * Decibels.toLinear(NOISE_DBM),
        widthFactor * Decibels.toLinear(DETECTION_DBM),
        widthFactor * Decibels.toLinear(settings.busyDbm()),
        captureDb == null ? Double.POSITIVE_INFINITY : Decibels.toLinear(captureDb));
  }
}
