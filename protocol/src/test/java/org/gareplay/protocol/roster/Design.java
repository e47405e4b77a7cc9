package org.gareplay.protocol.roster;

import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A variant of the protocol in the model. */
record Design(
    SenderSelector selector,
    UnaryOperator<Timeouts> adjustment,
    long reportIntervalUs,
    Set<Feature> features) {
  /** The parts that a variant can omit. */
  enum Feature {
    POOLED_SIGHTINGS,
    OVERDUE_HEARTBEATS,
    EDGE_SELECTION,
    BEACONS
  }

  static final Design CHOSEN =
      new Design(
          Selection::selectSenders, UnaryOperator.identity(), 100_000, Set.of(Feature.values()));

  Design withSelector(SenderSelector other) {
    return new Design(other, adjustment, reportIntervalUs, features);
  }

  boolean hasFeature(Feature feature) {
    return features.contains(feature);
  }

  Design withoutFeatures(Feature... omitted) {
    Set<Feature> remaining = new HashSet<>(features);
    remaining.removeAll(Set.of(omitted));
    return new Design(selector, adjustment, reportIntervalUs, remaining);
  }

  Design withReportInterval(long intervalUs) {
    return new Design(selector, adjustment, intervalUs, features);
  }

  Design withEvidenceTimeout(long evidenceUs) {
    return withAdjustment(
        timeouts ->
            new Timeouts(
                evidenceUs, timeouts.turnUs(), timeouts.heartbeatUs(), timeouts.rankStepUs()));
  }

  Design withRankStep(long rankStepUs) {
    return withAdjustment(
        timeouts ->
            new Timeouts(
                timeouts.evidenceUs(), timeouts.turnUs(), timeouts.heartbeatUs(), rankStepUs));
  }

  private Design withAdjustment(UnaryOperator<Timeouts> other) {
    return new Design(selector, other, reportIntervalUs, features);
  }
}
