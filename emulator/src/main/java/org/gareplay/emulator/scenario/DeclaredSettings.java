package org.gareplay.emulator.scenario;

import java.util.Random;

/**
 * The {@code declared} section of a scenario: how the operator's venue file differs from the truth.
 *
 * @param mapErrorM the standard deviation of each coordinate of a block centre
 * @param downloaderLimitFactor the declared downloader limit over the true collapse threshold
 */
public record DeclaredSettings(double mapErrorM, double downloaderLimitFactor) {
  public int getDeclaredLimit(int trueLimit) {
    return (int) Math.max(1, Math.round(trueLimit * downloaderLimitFactor));
  }

  Point drawDeclaredCentre(Point centre, Random random) {
    return mapErrorM == 0
        ? centre
        : new Point(
            centre.xM() + mapErrorM * random.nextGaussian(),
            centre.yM() + mapErrorM * random.nextGaussian());
  }
}
