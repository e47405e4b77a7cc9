package org.gareplay.emulator.experiment;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bisects for the hardest value of one setting that still passes on every seed. It assumes that
 * values pass from {@code from} up to a limit and fail from there to {@code to}.
 */
public record LimitSearch(String path, BigDecimal from, BigDecimal to, BigDecimal step) {
  private static final double MAX_STEP_COUNT = 1e9;

  /**
   * The outcome of a search.
   *
   * @param limit the passing value that is closest to {@code to}, or null if none passed
   */
  public record Result(@Nullable String limit, List<VariantResult> trials) {}

  public LimitSearch {
    if (step.signum() <= 0
        || !(Math.abs(to.doubleValue() - from.doubleValue()) / step.doubleValue()
            <= MAX_STEP_COUNT)) {
      throw new IllegalArgumentException(
          "step: expected a positive number that gives at most 1e9 values, got " + step);
    }
  }

  public Result findLimit(Sweep sweep, Variant base) throws IOException, InterruptedException {
    BigDecimal signedStep = to.compareTo(from) < 0 ? step.negate() : step;
    long passingIndex = -1;
    long failingIndex = to.subtract(from).divideToIntegralValue(signedStep).longValue() + 1;
    String limit = null;
    Map<Long, VariantResult> trialsByIndex = new TreeMap<>();
    while (failingIndex - passingIndex > 1) {
      long index = (passingIndex + failingIndex) / 2;
      String value =
          from.add(signedStep.multiply(BigDecimal.valueOf(index)))
              .stripTrailingZeros()
              .toPlainString();
      VariantResult trial = sweep.runVariants(List.of(base.withValue(path, value))).get(0);
      trialsByIndex.put(index, trial);
      if (trial.failedSeeds().isEmpty()) {
        passingIndex = index;
        limit = value;
      } else {
        failingIndex = index;
      }
    }
    return new Result(limit, List.copyOf(trialsByIndex.values()));
  }
}
