package org.gareplay.emulator.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.jspecify.annotations.Nullable;

/**
 * Finds the scored phone-segments and joins each with its outcome. A phone-segment is scored if its
 * capture starts after the warm-up, its deadline lies within the run, and the phone is online from
 * the capture start of its group of pictures until the deadline. Outcomes are held only until their
 * deadline, so memory does not grow with the length of the run.
 */
public final class PhoneSegmentJoiner implements HistoryAnalyser {
  /** Allows for the clock error of a phone. */
  public static final long DEADLINE_TOLERANCE_US = 100_000;

  /**
   * One scored phone-segment.
   *
   * @param published null if the segment was never published
   * @param played the phone's first outcome, or null if it gave none by the deadline
   */
  public record PhoneSegment(
      int phone,
      int cluster,
      Captured captured,
      @Nullable Published published,
      @Nullable Played played) {}

  private static final class Session {
    final Online start;
    long endUs = Long.MAX_VALUE;

    Session(Online start) {
      this.start = start;
    }
  }

  private record PendingCapture(Captured captured, long groupStartUs) {}

  private record Viewer(int phone, String stream) {}

  private final Consumer<PhoneSegment> sink;
  private final List<Session> sessions = new ArrayList<>();
  private final Map<Viewer, Session> openSessions = new HashMap<>();
  private final Map<SegmentKey, PendingCapture> pendingCaptures = new LinkedHashMap<>();
  private final Map<String, Long> groupStartsUsByStream = new HashMap<>();
  private final Map<SegmentKey, Map<Integer, Played>> outcomes = new HashMap<>();
  private final PriorityQueue<Published> deadlines =
      new PriorityQueue<>(Comparator.comparingLong(Published::deadlineUs));
  private long warmupUs;
  private long endUs = Long.MAX_VALUE;
  private long playoutDelayUs = 2_000_000;

  public PhoneSegmentJoiner(Consumer<PhoneSegment> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    joinPublishedSegments(event.timeUs() - DEADLINE_TOLERANCE_US);
    if (event instanceof Played played) {
      outcomes
          .computeIfAbsent(
              SegmentKey.ofStream(played.stream(), played.segment()), key -> new HashMap<>())
          .putIfAbsent(played.phone(), played);
    } else if (event instanceof Captured captured) {
      long groupStartUs =
          groupStartsUsByStream.merge(
              captured.stream(),
              captured.getStartUs(),
              (previousUs, startUs) -> captured.keyFrame() ? startUs : previousUs);
      pendingCaptures.putIfAbsent(
          SegmentKey.ofStream(captured.stream(), captured.segment()),
          new PendingCapture(captured, groupStartUs));
    } else if (event instanceof Published published) {
      deadlines.add(published);
    } else if (event instanceof Online online) {
      Session session = new Session(online);
      if (openSessions.putIfAbsent(new Viewer(online.phone(), online.stream()), session) == null) {
        sessions.add(session);
      }
    } else if (event instanceof Offline offline) {
      Session session = openSessions.remove(new Viewer(offline.phone(), offline.stream()));
      if (session != null) {
        session.endUs = offline.timeUs();
      }
    } else if (event instanceof RunStarted run) {
      warmupUs = run.warmupUs();
      playoutDelayUs = 1000L * run.playoutDelayMs();
    }
  }

  @Override
  public void finishHistory(long endUs) {
    this.endUs = endUs;
    joinPublishedSegments(Long.MAX_VALUE);
    List.copyOf(pendingCaptures.keySet()).forEach(key -> joinSegment(key, null));
  }

  /** Returns whether the capture of the segment started during the warm-up. */
  public boolean isInWarmup(Captured captured) {
    return captured.getStartUs() < warmupUs;
  }

  private void joinPublishedSegments(long deadlineBeforeUs) {
    while (!deadlines.isEmpty() && deadlines.element().deadlineUs() < deadlineBeforeUs) {
      Published published = deadlines.remove();
      joinSegment(SegmentKey.ofStream(published.stream(), published.segment()), published);
    }
  }

  private void joinSegment(SegmentKey key, @Nullable Published published) {
    PendingCapture pending = pendingCaptures.remove(key);
    Map<Integer, Played> outcomeByPhone =
        Objects.requireNonNullElse(outcomes.remove(key), Map.of());
    if (pending == null || isInWarmup(pending.captured())) {
      return;
    }
    Captured captured = pending.captured();
    long deadlineUs =
        published == null ? captured.timeUs() + playoutDelayUs : published.deadlineUs();
    if (deadlineUs > endUs) {
      return;
    }
    for (Session session : sessions) {
      Online start = session.start;
      if (start.timeUs() <= pending.groupStartUs()
          && session.endUs > deadlineUs
          && start.stream().equals(captured.stream())) {
        Played played = outcomeByPhone.get(start.phone());
        // A phone that went offline within the tolerance did not have all its time to answer.
        if (played != null || session.endUs > deadlineUs + DEADLINE_TOLERANCE_US) {
          sink.accept(
              new PhoneSegment(start.phone(), start.cluster(), captured, published, played));
        }
      }
    }
  }
}
