package org.gareplay.protocol.radio;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The rate of a frame of a head's live quota, relative to the plan. Phones count these frames, so
 * the edge learns what the planned rate delivers and what its neighbours would.
 */
public enum RateStep {
  SLOWER,
  PLANNED,
  FASTER;

  /** All values by their wire code. */
  public static final List<RateStep> VALUES = Collections.unmodifiableList(Arrays.asList(values()));

  /** Returns the rate of such a frame. At the end of the radio's range it is the planned one. */
  public Rate selectRate(Rate planned, RadioProfile radio) {
    List<Rate> rates = Arrays.asList(Rate.values());
    int index = rates.indexOf(planned) + VALUES.indexOf(this) - 1;
    return radio.limitRate(rates.get(Math.max(0, Math.min(rates.size() - 1, index))));
  }
}
