package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** The application on one phone: it subscribes, requests replays and recovers missed segments. */
final class Fan {
  private static final int NO_ABSENCE = -1;

  private final RunContext context;
  private final Map<String, SimulatedCamera> cameras;
  private final PhoneState phone;
  private final @Nullable String initialStream;

  /** The requested segments that have not arrived. A restarted application asks for them again. */
  private final Map<HistoryEvent.Source, BitSet> pendingSegments = new LinkedHashMap<>();

  /** The clips that the fan requests as soon as the phone runs. */
  private final List<ClipSettings> deferredClips = new ArrayList<>(0);

  private final BitSet playedWhileAbsent = new BitSet(0);
  private final Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);
  private @Nullable String stream;
  private @Nullable String onlineStream;
  private int nextSegment;
  private int firstMissedSegment = NO_ABSENCE;

  Fan(
      RunContext context,
      Map<String, SimulatedCamera> cameras,
      PhoneState phone,
      @Nullable String initialStream) {
    this.cameras = cameras;
    this.context = context;
    this.phone = phone;
    this.initialStream = initialStream;
    stream = initialStream;
  }

  @Nullable String getOnlineStream() {
    return onlineStream;
  }

  int getOutcomeCount(Outcome outcome) {
    return outcomeCounts.getOrDefault(outcome, 0);
  }

  /** Returns whether the fan watches the segment's stream, and has no outcome for it yet. */
  boolean awaitsOutcome(Publications.LiveSegment segment) {
    return segment.stream().equals(onlineStream) && nextSegment <= segment.number();
  }

  /** Returns whether the fan lacks the segment for a recovery, or for an incomplete replay. */
  boolean hasRequested(Publications.LiveSegment segment) {
    if (pendingSegments.isEmpty() || !phone.isRunning()) {
      return false;
    }
    BitSet pending = pendingSegments.get(HistoryEvent.Source.ofStream(segment.stream()));
    return (pending != null && pending.get(segment.number()))
        || context.scenario.clips().stream()
            .anyMatch(
                clip ->
                    clip.from() != null
                        && clip.from().stream().equals(segment.stream())
                        && pendingSegments.containsKey(HistoryEvent.Source.ofClip(clip.name()))
                        && getCamera(segment.stream())
                            .selectClipSegments(clip)
                            .contains(segment.number()));
  }

  /** Marks the start of a fault after which the application recovers what it missed. */
  void beginAbsence() {
    if (firstMissedSegment == NO_ABSENCE) {
      firstMissedSegment = nextSegment;
    }
  }

  void onPhoneChanged(boolean hasRestarted) {
    updateSubscription(hasRestarted);
    updateOnlineStream();
    if (hasRestarted) {
      pendingSegments.forEach(this::sendRequests);
    }
    if (phone.isRunning()
        && firstMissedSegment != NO_ABSENCE
        && phone.activeActions.stream().noneMatch(Action::recover)) {
      recoverMissedSegments();
    }
    requestDeferredClips();
  }

  void requestClip(ClipSettings clip) {
    deferredClips.add(clip);
    requestDeferredClips();
  }

  void onOutput(PhoneOutput output) {
    if (output instanceof PhoneOutput.Played played) {
      recordPlayed(played);
    } else if (output instanceof PhoneOutput.Fetched fetched) {
      recordFetched(
          new HistoryEvent.Fetched(
              fetched.timeUs(),
              phone.index,
              HistoryEvent.Source.ofStream(fetched.stream()),
              fetched.segment(),
              0,
              fetched.sha256()));
    } else if (output instanceof PhoneOutput.ClipFetched fetched) {
      recordFetched(
          new HistoryEvent.Fetched(
              fetched.timeUs(),
              phone.index,
              HistoryEvent.Source.ofClip(fetched.clip()),
              fetched.index(),
              fetched.rendition(),
              fetched.sha256()));
    }
  }

  private void recordPlayed(PhoneOutput.Played played) {
    context.history.accept(
        new HistoryEvent.Played(
            played.timeUs(),
            phone.index,
            played.stream(),
            played.segment(),
            played.outcome(),
            played.rendition(),
            played.sha256(),
            played.verifiedUs()));
    outcomeCounts.merge(played.outcome(), 1, Integer::sum);
    if (played.stream().equals(stream)) {
      nextSegment = played.segment() + 1;
      if (firstMissedSegment != NO_ABSENCE && played.outcome().isWhole()) {
        playedWhileAbsent.set(played.segment());
      }
    }
  }

  private void recordFetched(HistoryEvent.Fetched fetched) {
    context.history.accept(fetched);
    pendingSegments.computeIfPresent(
        fetched.source(),
        (source, segments) -> {
          segments.clear(fetched.segment());
          return segments.isEmpty() ? null : segments;
        });
  }

  private void updateSubscription(boolean hasRestarted) {
    String selected =
        phone
            .findLatestAction(Action.Subscribe.class)
            .map(Action.Subscribe::stream)
            .orElse(initialStream);
    boolean hasSwitched = !Objects.equals(selected, stream);
    if (hasSwitched) {
      stream = selected;
      nextSegment =
          selected == null ? 0 : Math.max(0, getCamera(selected).getStartedSegments().length() - 1);
      firstMissedSegment = firstMissedSegment == NO_ABSENCE ? NO_ABSENCE : nextSegment;
      playedWhileAbsent.clear();
    }
    if (phone.isStarted && (hasSwitched || hasRestarted)) {
      context.driver.sendCommand(phone.index, new PhoneCommand.Subscribe(stream));
    }
  }

  private void updateOnlineStream() {
    boolean isIsolated = phone.isCut(Action.Link.RADIO_RX) && phone.isCut(Action.Link.TOWER);
    String watched = phone.isRunning() && !isIsolated ? stream : null;
    if (Objects.equals(watched, onlineStream)) {
      return;
    }
    if (onlineStream != null) {
      context.history.accept(
          new HistoryEvent.Offline(
              context.getActionTimeUs(), phone.index, phone.seat.cluster(), onlineStream));
    }
    if (watched != null) {
      context.history.accept(
          new HistoryEvent.Online(context.getNowUs(), phone.index, phone.seat.cluster(), watched));
    }
    onlineStream = watched;
  }

  private void recoverMissedSegments() {
    if (stream != null) {
      BitSet missed = getCamera(stream).getStartedSegments();
      missed.clear(0, firstMissedSegment);
      missed.andNot(playedWhileAbsent);
      requestSegments(HistoryEvent.Source.ofStream(stream), missed);
    }
    firstMissedSegment = NO_ABSENCE;
    playedWhileAbsent.clear();
  }

  private void requestDeferredClips() {
    if (phone.isRunning()) {
      for (ClipSettings clip : deferredClips) {
        BitSet segments = new BitSet();
        ClipSettings.Source from = clip.from();
        segments.set(
            0,
            from == null
                ? clip.getUploadSegmentCount()
                : getCamera(from.stream()).selectClipSegments(clip).size());
        if (!segments.isEmpty()) {
          requestSegments(HistoryEvent.Source.ofClip(clip.name()), segments);
        }
      }
      deferredClips.clear();
    }
  }

  private void requestSegments(HistoryEvent.Source source, BitSet segments) {
    BitSet pending = pendingSegments.computeIfAbsent(source, key -> new BitSet());
    segments.andNot(pending);
    pending.or(segments);
    segments.stream()
        .forEach(
            segment ->
                context.history.accept(
                    new HistoryEvent.Requested(context.getNowUs(), phone.index, source, segment)));
    sendRequests(source, segments);
  }

  private void sendRequests(HistoryEvent.Source source, BitSet segments) {
    if (source.isClip()) {
      context.driver.sendCommand(phone.index, new PhoneCommand.RequestClip(source.name()));
      return;
    }
    int first = segments.nextSetBit(0);
    while (first >= 0) {
      int end = segments.nextClearBit(first);
      context.driver.sendCommand(
          phone.index, new PhoneCommand.RequestSegments(source.name(), first, end - 1));
      first = segments.nextSetBit(end);
    }
  }

  private SimulatedCamera getCamera(String name) {
    return Objects.requireNonNull(cameras.get(name));
  }
}
