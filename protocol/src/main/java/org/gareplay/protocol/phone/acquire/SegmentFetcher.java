package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.Counters;

/** Obtains saved segments from the heads in range, merging its requests with those it overhears. */
public final class SegmentFetcher {
  private static final long REQUEST_RETRY_US = 1_200_000;
  private static final long REQUEST_WINDOW_US = 150_000;
  private static final long MANIFEST_REQUEST_LIFETIME_US = 3_000_000;

  /** A cluster that misses a request withholds its share, and no phone can decode without it. */
  private static final int REQUEST_COPY_COUNT = 3;

  /** Longer than a fade, so that the copies are lost independently. */
  private static final long REQUEST_COPY_INTERVAL_US = 60_000;

  /** Without any progress for this long, members' caches and the tower are asked too. */
  private static final long STALL_TIMEOUT_US = 2_500_000;

  private static final long DIRECT_RETRY_US = 400_000;
  private static final int MAX_OVERHEARD_COUNT = 64;

  private record OverheardRequest(long generationMask, long heardAtUs) {}

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Counters counters;
  private final Locality locality;
  private final FrameSender sender;
  private final DutyBudget duty;
  private final FeedbackBackoff backoff;
  private final SegmentCache cache;
  private final RecordRequests requests;
  private final EdgeSelector edge;
  private final HeadActivity heads;
  private final Consumer<FrameBody.ReplayRequest> localHead;
  private final Map<SegmentId, OverheardRequest> overheard = new LinkedHashMap<>();
  private List<SegmentId> segments = Collections.emptyList();
  private long requestDueUs = Times.FOREVER_US;
  private List<FrameBody.ReplayRequest> sentRequests = Collections.emptyList();
  private int remainingCopyCount;
  private long copyDueUs = Times.FOREVER_US;
  private long progressAtUs;
  private long directRequestDueUs = Times.NEVER_US;

  /**
   * Creates a fetcher that also passes its requests to {@code localHead}, which cannot hear them.
   */
  public SegmentFetcher(
      LocalTimer timer,
      SplittableRandom random,
      Counters counters,
      Locality locality,
      FrameSender sender,
      DutyBudget duty,
      FeedbackBackoff backoff,
      SegmentCache cache,
      RecordRequests requests,
      EdgeSelector edge,
      HeadActivity heads,
      Consumer<FrameBody.ReplayRequest> localHead) {
    this.timer = timer;
    this.random = random;
    this.counters = counters;
    this.locality = locality;
    this.sender = sender;
    this.duty = duty;
    this.backoff = backoff;
    this.cache = cache;
    this.requests = requests;
    this.edge = edge;
    this.heads = heads;
    this.localHead = localHead;
  }

  /** Returns whether {@code segment} is the most urgent one and the heads are not delivering it. */
  public boolean needsMembers(SegmentId segment) {
    return segments.indexOf(segment) == 0 && (isStalled() || !heads.isCovering());
  }

  /** Returns whether this phone or a neighbour is asking for {@code segment}. */
  public boolean isRequested(SegmentId segment) {
    OverheardRequest request = overheard.get(segment);
    return request != null && timer.getNowUs() - request.heardAtUs < 2 * STALL_TIMEOUT_US;
  }

  public long getRequestDueUs() {
    return Math.min(requestDueUs, copyDueUs);
  }

  private boolean isStalled() {
    return timer.getNowUs() - progressAtUs > STALL_TIMEOUT_US;
  }

  public void onReplayRequest(FrameBody.ReplayRequest request) {
    overheard.merge(
        request.segment(),
        new OverheardRequest(request.generationMask(), timer.getNowUs()),
        (previous, latest) ->
            timer.getNowUs() - previous.heardAtUs < REQUEST_RETRY_US / 2
                ? new OverheardRequest(
                    previous.generationMask | latest.generationMask, previous.heardAtUs)
                : latest);
    if (overheard.size() > MAX_OVERHEARD_COUNT) {
      overheard.remove(overheard.keySet().iterator().next());
    }
  }

  /** Works on {@code neededSegments}, most urgent first, until the next call. */
  public void fetchSegments(List<SegmentId> neededSegments) {
    progressAtUs = segments.isEmpty() ? timer.getNowUs() : progressAtUs;
    segments = neededSegments;
    List<FrameBody.ReplayRequest> unrequested = new ArrayList<>();
    for (SegmentId id : segments) {
      long mask = getMissingMask(id);
      OverheardRequest known = overheard.get(id);
      if (known != null && timer.getNowUs() - known.heardAtUs < REQUEST_RETRY_US) {
        mask &= ~known.generationMask;
      }
      if (mask != 0) {
        unrequested.add(new FrameBody.ReplayRequest(id, mask));
      }
    }
    if (unrequested.isEmpty()) {
      requestDueUs = Times.FOREVER_US;
    } else if (requestDueUs == Times.FOREVER_US) {
      requestDueUs =
          timer.getNowUs() + backoff.drawDelayUs(timer.getNowUs(), REQUEST_WINDOW_US, 10);
    }
    if (timer.pollDeadline(requestDueUs)) {
      requestDueUs = Times.FOREVER_US;
      sentRequests = unrequested;
      // In a dense venue, dozens of clusters hear a request, and a missing share is small.
      remainingCopyCount = locality.isDense() ? 1 : REQUEST_COPY_COUNT;
      copyDueUs = timer.getNowUs();
      unrequested.forEach(this::onReplayRequest);
      unrequested.forEach(localHead);
    }
    if (timer.pollDeadline(copyDueUs)) {
      broadcastRequests();
    }
    if (!segments.isEmpty()
        && isStalled()
        && duty.hasMobileData()
        && timer.pollDeadline(directRequestDueUs)) {
      requestDirectDownload();
    }
  }

  private void broadcastRequests() {
    for (FrameBody.ReplayRequest request : sentRequests) {
      // Full power: every cluster that this phone hears must contribute its share.
      sender.sendControlFrame(request, sender.getProfile().maxPowerDbm());
      counters.increment("replay_requests_sent");
    }
    copyDueUs =
        --remainingCopyCount > 0 ? timer.getNowUs() + REQUEST_COPY_INTERVAL_US : Times.FOREVER_US;
  }

  /** Returns the generations that feedback would not ask for, or has failed to complete. */
  private long getMissingMask(SegmentId id) {
    SegmentState segment = cache.findSegment(id);
    if (segment == null || segment.getManifest() == null) {
      requests.requestRecord(
          RecordKey.forManifest(id),
          edge.isConnected() ? REQUEST_RETRY_US : 0,
          0,
          MANIFEST_REQUEST_LIFETIME_US);
      return 0;
    }
    long mask = 0;
    for (GenerationState generation : segment.generations) {
      int heldCount = generation.symbolCount - generation.getDeficit();
      if (heldCount > generation.fetchedSymbolCount
          && generation.headFrameCount > 0
          && generation.directRequestAtUs == Times.NEVER_US) {
        progressAtUs = timer.getNowUs();
      }
      generation.fetchedSymbolCount =
          Math.max(generation.buffer == null ? 0 : generation.fetchedSymbolCount, heldCount);
      if (!generation.complete) {
        cache.activateGeneration(generation);
        boolean arriving =
            generation.buffer != null
                && timer.getNowUs() - generation.progressAtUs < REQUEST_RETRY_US / 2;
        // Feedback repairs a small deficit only if a phone in range holds the generation. Partial
        // holders may keep sending symbols that add nothing.
        boolean unrepaired =
            isStalled()
                && id.equals(segments.get(0))
                && timer.getNowUs()
                        - Math.min(generation.progressAtUs, progressAtUs + 2 * STALL_TIMEOUT_US)
                    > STALL_TIMEOUT_US;
        mask |=
            unrepaired || (!arriving && !generation.isRepairable())
                ? 1L << generation.info.index()
                : 0;
      }
    }
    return mask;
  }

  private void requestDirectDownload() {
    directRequestDueUs =
        timer.getNowUs() + DIRECT_RETRY_US / 2 + Times.drawDelayUs(random, DIRECT_RETRY_US);
    for (SegmentId id : segments) {
      SegmentState segment = cache.findSegment(id);
      for (GenerationState generation :
          segment == null ? Collections.<GenerationState>emptyList() : segment.generations) {
        if (!generation.complete) {
          edge.sendMessage(generation.createDirectRequest(timer.getNowUs()));
          return;
        }
      }
    }
  }
}
