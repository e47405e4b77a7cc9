package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.PhoneSegmentJoiner;
import org.gareplay.emulator.history.SegmentKey;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each scored phone-segment has exactly one outcome by its deadline, that outcomes are
 * in segment order, and that nothing is played late or without its reference frames. A number that
 * is never published may be skipped. A crash or a switch to another stream starts a new player,
 * whose order is independent of the previous one.
 */
final class PlayoutChecker implements HistoryAnalyser {
  private final Consumer<Violation> sink;
  private final PhoneSegmentJoiner joiner;
  private final Consumer<HistoryEvent> joinerInput;
  private final Map<Integer, Map<String, Played>> latestOutcomesByPhone = new HashMap<>();
  private final Map<Integer, String> streamByPhone = new HashMap<>();
  private final Map<SegmentKey, Long> deadlinesUs = new HashMap<>();
  private final Set<SegmentKey> warmupSegments = new HashSet<>();
  private final Map<String, Integer> latestCapturesByStream = new HashMap<>();

  /** The number of the segment that each segment without a key frame depends on. */
  private final Map<SegmentKey, Integer> predecessors = new HashMap<>();

  private long endUs = Long.MAX_VALUE;

  PlayoutChecker(Consumer<Violation> sink) {
    this.sink = sink;
    this.joiner = new PhoneSegmentJoiner(this::checkOutcomeExists);
    this.joinerInput = new UninformedVenueFilter(new IsolatedViewerFilter(joiner));
  }

  @Override
  public void accept(HistoryEvent event) {
    joinerInput.accept(event);
    if (event instanceof Played played) {
      SegmentKey key = SegmentKey.ofStream(played.stream(), played.segment());
      Map<String, Played> latestByStream =
          latestOutcomesByPhone.computeIfAbsent(played.phone(), phone -> new HashMap<>(2));
      checkReference(played, key, latestByStream.get(played.stream()));
      checkOrder(played, key, latestByStream);
      checkDeadline(played, key);
    } else if (event instanceof Captured captured) {
      addCapture(captured);
    } else if (event instanceof Published published) {
      deadlinesUs.putIfAbsent(
          SegmentKey.ofStream(published.stream(), published.segment()), published.deadlineUs());
    } else if (event instanceof Online online) {
      String previousStream = streamByPhone.put(online.phone(), online.stream());
      if (previousStream != null && !previousStream.equals(online.stream())) {
        latestOutcomesByPhone.remove(online.phone());
      }
    } else if (event instanceof Fault fault && fault.action().equals("crash")) {
      fault.phones().forEach(latestOutcomesByPhone::remove);
    }
  }

  @Override
  public void finishHistory(long endUs) {
    this.endUs = endUs;
    joiner.finishHistory(endUs);
  }

  private void addCapture(Captured captured) {
    SegmentKey key = SegmentKey.ofStream(captured.stream(), captured.segment());
    Integer previous = latestCapturesByStream.put(captured.stream(), captured.segment());
    if (!captured.keyFrame()) {
      predecessors.put(key, previous == null ? captured.segment() - 1 : previous);
    }
    if (joiner.isInWarmup(captured)) {
      warmupSegments.add(key);
    }
  }

  private void checkReference(Played played, SegmentKey key, @Nullable Played previous) {
    Integer predecessor = predecessors.get(key);
    if (predecessor != null
        && played.outcome().isWhole()
        && (previous == null
            || previous.segment() != predecessor
            || !previous.outcome().isWhole()
            || previous.rendition() != played.rendition())) {
      sink.accept(
          Violation.ofPhone(
              Promise.PLAYOUT,
              played.timeUs(),
              played.phone(),
              "played "
                  + key
                  + ", which has no key frame, without all of segment "
                  + predecessor
                  + " in rendition "
                  + played.rendition()));
    }
  }

  private void checkOrder(Played played, SegmentKey key, Map<String, Played> latestByStream) {
    Played latest = latestByStream.get(played.stream());
    int highest = latest == null ? -1 : latest.segment();
    if (played.segment() > highest) {
      latestByStream.put(played.stream(), played);
    } else {
      sink.accept(
          Violation.ofPhone(
              Promise.PLAYOUT,
              played.timeUs(),
              played.phone(),
              played.segment() == highest
                  ? "gave a second outcome for " + key
                  : "gave an outcome for " + key + " out of order, after segment " + highest));
    }
  }

  private void checkDeadline(Played played, SegmentKey key) {
    long delayUs = played.timeUs() - deadlinesUs.getOrDefault(key, played.timeUs());
    if (played.outcome() != Outcome.SKIPPED
        && delayUs > PhoneSegmentJoiner.DEADLINE_TOLERANCE_US
        && !warmupSegments.contains(key)) {
      sink.accept(
          Violation.ofPhone(
              Promise.PLAYOUT,
              played.timeUs(),
              played.phone(),
              "played " + key + " " + Violation.formatMs(delayUs) + " after its deadline"));
    }
  }

  private void checkOutcomeExists(PhoneSegmentJoiner.PhoneSegment scored) {
    Published published = scored.published();
    if (scored.played() == null
        && published != null
        && published.deadlineUs() + PhoneSegmentJoiner.DEADLINE_TOLERANCE_US < endUs) {
      sink.accept(
          Violation.ofPhone(
              Promise.PLAYOUT,
              published.deadlineUs(),
              scored.phone(),
              "gave no outcome for "
                  + SegmentKey.ofStream(published.stream(), published.segment())
                  + " by its deadline"));
    }
  }
}
