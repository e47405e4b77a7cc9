package org.gareplay.emulator.harness;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One phone's time as a head, from the start of the trial that it passed. */
final class HeadTerm {
  final ShareTrial trial;

  /** The head that it succeeds according to the protocol. */
  final @Nullable Integer predecessor;

  /** The lost head whose failover it ends. */
  @Nullable Integer replaces;

  long endUs = Long.MAX_VALUE;

  /** Whether it has been in range of most of its cluster; a remote group's head never is. */
  boolean hasReachedMajority;

  HeadTerm(ShareTrial trial, @Nullable Integer predecessor) {
    this.trial = trial;
    this.predecessor = predecessor;
  }

  /**
   * Returns whether this head was serving at {@code timeUs} in place of {@code other}: as its named
   * successor, or as the head that {@code other} was added to stand in for.
   */
  boolean hasRelieved(HeadTerm other, long timeUs) {
    return trial.phone != other.trial.phone
        && trial.startUs <= timeUs
        && timeUs < endUs
        && (Objects.equals(predecessor, other.trial.phone)
            || Objects.equals(other.predecessor, trial.phone));
  }
}
