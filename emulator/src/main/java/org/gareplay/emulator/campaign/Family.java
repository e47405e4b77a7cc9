package org.gareplay.emulator.campaign;

import java.util.Map;
import org.gareplay.emulator.experiment.Requirement;

/** A distribution of scenarios, and the bounds that its seeds must meet beyond the promises. */
public enum Family {
  /** One watched camera in any venue, with faults of every kind. */
  ENVELOPE(Map.of()),

  /** Several cameras and a goal's replays in occupied stands, with faults at the peak. */
  GOAL(
      Map.of(
          Failure.FROZEN,
          Requirement.parseRequirement("motion_share>=0.998"),
          Failure.LATE_REPLAY,
          Requirement.parseRequirement("clip_start_p95_ms<=2000")));

  @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
  final Map<Failure, Requirement> requirements;

  Family(Map<Failure, Requirement> requirements) {
    this.requirements = requirements;
  }
}
