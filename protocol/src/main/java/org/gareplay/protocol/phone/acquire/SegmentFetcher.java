package org.gareplay.protocol.phone.acquire;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.Need;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.Counters;

/**
 * The ladder for saved segments. Heads in range fetch what a replay request names, and feedback
 * completes it. On a full channel the edge is asked instead. If they arrive more slowly than they
 * play, members' caches and the edge are asked too.
 */
public final class SegmentFetcher {
  private static final long RENEWAL_US = FrameBody.ReplayRequest.RENEWAL_INTERVAL_US;

  /** A cluster that misses a request withholds its share; see journal/replay-start.md. */
  private static final int COPY_COUNT = 3;

  private static final int MAX_OVERHEARD_COUNT = 4 * FrameBody.ReplayRequest.MAX_PART_COUNT;

  private record OverheardRequest(long generationMask, long heardAtUs) {}

  private final LocalTimer timer;
  private final Counters counters;
  private final Locality locality;
  private final FrameSender sender;
  private final Ladder ladder;
  private final SegmentCache cache;
  private final RecordRequests records;
  private final DirectRequests direct;
  private final HeadActivity heads;
  private final Consumer<FrameBody.ReplayRequest> localHead;
  private final Map<SegmentId, OverheardRequest> overheard = new LinkedHashMap<>();
  private final Need need = new Need();
  private final Deque<FrameBody.ReplayRequest> copies = new ArrayDeque<>();
  private List<SegmentId> segments = Collections.emptyList();
  private long copyDueUs = Times.FOREVER_US;

  /** Advances by the duration of each completed segment, but never beyond the present. */
  private long fetchedUntilUs;

  private long startedAtUs;
  private boolean late;

  /**
   * Creates a fetcher that also passes its requests to {@code localHead}, which cannot hear them.
   */
  public SegmentFetcher(
      LocalTimer timer,
      Counters counters,
      Locality locality,
      FrameSender sender,
      Ladder ladder,
      SegmentCache cache,
      RecordRequests records,
      DirectRequests direct,
      HeadActivity heads,
      Consumer<FrameBody.ReplayRequest> localHead) {
    this.timer = timer;
    this.counters = counters;
    this.locality = locality;
    this.sender = sender;
    this.ladder = ladder;
    this.cache = cache;
    this.records = records;
    this.direct = direct;
    this.heads = heads;
    this.localHead = localHead;
  }

  /** Returns whether {@code segment} is the most urgent one and the heads are not delivering it. */
  public boolean needsMembers(SegmentId segment) {
    return !segments.isEmpty() && segments.get(0).equals(segment) && (late || !heads.isCovering());
  }

  /** Returns whether this phone or a neighbour asks for {@code id}, or heads are sending it. */
  public boolean isRequested(SegmentId id) {
    OverheardRequest request = overheard.get(id);
    SegmentState segment = cache.findSegment(id);
    return (request != null && timer.getNowUs() - request.heardAtUs < 4 * RENEWAL_US)
        || (segment != null && isOnAir(segment));
  }

  private boolean isOnAir(SegmentState segment) {
    // Live video interrupts a replay, so an early silence is only a pause.
    long silenceUs = segment.isMostlyHeld() ? ladder.getMaxWaitUs() / 2 : RENEWAL_US;
    return segment.generations.stream()
        .anyMatch(generation -> timer.getNowUs() - generation.heardAtUs < silenceUs);
  }

  /** Returns whether live video leaves no airtime for requests and feedback. */
  public boolean isChannelFull() {
    return ladder.getBudget().isClosed();
  }

  /** Returns whether the segments arrive more slowly than they play. */
  public boolean isLate() {
    return late;
  }

  /**
   * Returns the bitrate that the heads in range have left for replays; 0 while that is too slow.
   */
  public int getReplayKbps() {
    return late ? 0 : ladder.getBudget().getGranted().replayKbps();
  }

  public long getRequestDueUs() {
    return Math.min(need.radioDueUs, copyDueUs);
  }

  public void onReplayRequest(FrameBody.ReplayRequest request) {
    for (FrameBody.ReplayRequest.Part part : request.parts()) {
      overheard.merge(
          part.segment(),
          new OverheardRequest(part.generationMask(), timer.getNowUs()),
          (previous, latest) ->
              timer.getNowUs() - previous.heardAtUs < RENEWAL_US / 2
                  ? new OverheardRequest(
                      previous.generationMask | latest.generationMask, previous.heardAtUs)
                  : latest);
      if (overheard.size() > MAX_OVERHEARD_COUNT) {
        overheard.remove(overheard.keySet().iterator().next());
      }
    }
  }

  /**
   * Works on {@code neededSegments}, most urgent first, until the next call.
   *
   * @param forClip whether a viewer waits for them; recovery has no deadline, and spares the tower
   */
  public void fetchSegments(List<SegmentId> neededSegments, boolean forClip) {
    updateSchedule();
    startedAtUs = segments.isEmpty() ? timer.getNowUs() : startedAtUs;
    segments = neededSegments;
    boolean closed = isChannelFull();
    List<FrameBody.ReplayRequest.Part> parts = new ArrayList<>();
    for (SegmentId id : segments) {
      SegmentState segment = cache.findSegment(id);
      if (segment == null || segment.getManifest() == null) {
        records.requestRecord(RecordKey.forManifest(id), RecordRequests.Route.TOWER_FIRST);
        continue;
      }
      segment.generations.stream()
          .filter(generation -> !generation.complete)
          .forEach(cache::activateGeneration);
      long mask = getUnrequestedMask(segment);
      if (mask != 0 && parts.size() < FrameBody.ReplayRequest.MAX_PART_COUNT) {
        parts.add(new FrameBody.ReplayRequest.Part(id, mask));
      }
    }
    if (timer.pollDeadline(
        ladder.scheduleRadioRequest(
            need,
            parts.isEmpty() || (closed && !late) ? Times.FOREVER_US : timer.getNowUs(),
            parts.size()))) {
      ladder.recordRadioRequest(need, 0);
      FrameBody.ReplayRequest request = new FrameBody.ReplayRequest(parts);
      onReplayRequest(request);
      localHead.accept(request);
      copies.addAll(Collections.nCopies(COPY_COUNT, request));
      copyDueUs = Math.min(copyDueUs, timer.getNowUs());
    }
    if (timer.pollDeadline(copyDueUs)) {
      // Full power: every cluster that this phone hears must contribute its share.
      sender.sendControlFrame(copies.removeFirst(), sender.getProfile().maxPowerDbm());
      ladder.getBudget().countRequest();
      counters.increment("replay_requests_sent");
      copyDueUs =
          copies.isEmpty()
              ? Times.FOREVER_US
              : timer.getNowUs() + locality.getSymbolGapUs() / copies.size();
    }
    // Heads get one step to begin a clip; then the edge fills what they pass over or keep waiting.
    if (closed || late || (forClip && timer.getNowUs() - startedAtUs > ladder.getMaxWaitUs() / 2)) {
      direct.needSavedSegments(listUnservedSegments().iterator());
    }
  }

  /**
   * Returns the segments before the one that heads are sending; all of them if that is too slow.
   */
  private List<SegmentState> listUnservedSegments() {
    List<SegmentState> unserved = new ArrayList<>();
    for (SegmentId id : segments) {
      SegmentState segment = cache.findSegment(id);
      if (segment != null) {
        if (!late && isOnAir(segment)) {
          break;
        }
        unserved.add(segment);
      }
    }
    return unserved;
  }

  /** Returns whether this phone waits for any saved segment. */
  public boolean isFetching() {
    return !segments.isEmpty();
  }

  /** Heads get time for a lost request and its renewal, and then as long as the video lasts. */
  private void updateSchedule() {
    long firstDurationUs = 0;
    for (SegmentId id : segments) {
      SegmentState segment = cache.findSegment(id);
      Manifest manifest = segment == null ? null : segment.getManifest();
      if (segment != null && manifest != null) {
        fetchedUntilUs += segment.isComplete(false) ? 1000L * manifest.durationMs() : 0;
        firstDurationUs = firstDurationUs == 0 ? 1000L * manifest.durationMs() : firstDurationUs;
      }
    }
    long slackUs = Ladder.ESCALATION_STALL_COUNT * RENEWAL_US + firstDurationUs;
    long lagUs =
        segments.isEmpty()
            ? 0
            : Math.max(0, Math.min(2 * slackUs, timer.getNowUs() - fetchedUntilUs));
    fetchedUntilUs = timer.getNowUs() - lagUs;
    late = lagUs > slackUs;
  }

  /**
   * Returns the generations that feedback does not complete, and that nobody has just asked for.
   */
  private long getUnrequestedMask(SegmentState segment) {
    long mask = 0;
    for (GenerationState generation : segment.generations) {
      boolean arriving =
          generation.buffer != null && timer.getNowUs() - generation.progressAtUs < RENEWAL_US / 2;
      // Feedback repairs a small deficit only if a phone in range holds the generation.
      boolean unrepaired = late && generation.need.stallCount > Ladder.ESCALATION_STALL_COUNT;
      if (!generation.complete && (unrepaired || (!arriving && !generation.isRepairable()))) {
        mask |= 1L << generation.info.index();
      }
    }
    OverheardRequest known = overheard.get(segment.id);
    return known != null && timer.getNowUs() - known.heardAtUs < RENEWAL_US
        ? mask & ~known.generationMask
        : mask;
  }
}
