package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;

/** Obtains saved segments from the heads in range, merging its requests with those it overhears. */
final class SegmentFetcher {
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

  private final PhoneContext context;
  private final SegmentCache cache;
  private final RecordRequests requests;
  private final EdgeSelector edge;
  private final HeadActivity heads;
  private final Consumer<FrameBody.ReplayRequest> localHead;
  private final Map<SegmentId, OverheardRequest> overheard = new LinkedHashMap<>();
  private List<SegmentId> segments = Collections.emptyList();
  private long requestDueUs = PhoneContext.FOREVER_US;
  private List<FrameBody.ReplayRequest> sentRequests = Collections.emptyList();
  private int remainingCopyCount;
  private long copyDueUs = PhoneContext.FOREVER_US;
  private long progressAtUs;
  private long directRequestDueUs = PhoneContext.NEVER_US;

  /**
   * Creates a fetcher that also passes its requests to {@code localHead}, which cannot hear them.
   */
  SegmentFetcher(
      PhoneContext context,
      SegmentCache cache,
      RecordRequests requests,
      EdgeSelector edge,
      HeadActivity heads,
      Consumer<FrameBody.ReplayRequest> localHead) {
    this.context = context;
    this.cache = cache;
    this.requests = requests;
    this.edge = edge;
    this.heads = heads;
    this.localHead = localHead;
  }

  /** Returns whether {@code segment} is the most urgent one and the heads are not delivering it. */
  boolean needsMembers(SegmentId segment) {
    return segments.indexOf(segment) == 0 && (isStalled() || !heads.isCovering());
  }

  long getRequestDueUs() {
    return Math.min(requestDueUs, copyDueUs);
  }

  private boolean isStalled() {
    return context.nowUs - progressAtUs > STALL_TIMEOUT_US;
  }

  void onReplayRequest(FrameBody.ReplayRequest request) {
    overheard.merge(
        request.segment(),
        new OverheardRequest(request.generationMask(), context.nowUs),
        (previous, latest) ->
            context.nowUs - previous.heardAtUs < REQUEST_RETRY_US / 2
                ? new OverheardRequest(
                    previous.generationMask | latest.generationMask, previous.heardAtUs)
                : latest);
    if (overheard.size() > MAX_OVERHEARD_COUNT) {
      overheard.remove(overheard.keySet().iterator().next());
    }
  }

  /** Works on {@code neededSegments}, most urgent first, until the next call. */
  void fetchSegments(List<SegmentId> neededSegments) {
    progressAtUs = segments.isEmpty() ? context.nowUs : progressAtUs;
    segments = neededSegments;
    List<FrameBody.ReplayRequest> unrequested = new ArrayList<>();
    for (SegmentId id : segments) {
      long mask = getMissingMask(id);
      OverheardRequest known = overheard.get(id);
      if (known != null && context.nowUs - known.heardAtUs < REQUEST_RETRY_US) {
        mask &= ~known.generationMask;
      }
      if (mask != 0) {
        unrequested.add(new FrameBody.ReplayRequest(id, mask));
      }
    }
    if (unrequested.isEmpty()) {
      requestDueUs = PhoneContext.FOREVER_US;
    } else if (requestDueUs == PhoneContext.FOREVER_US) {
      requestDueUs =
          context.nowUs + context.backoff.drawDelayUs(context.nowUs, REQUEST_WINDOW_US, 10);
    }
    if (context.isDue(requestDueUs)) {
      requestDueUs = PhoneContext.FOREVER_US;
      sentRequests = unrequested;
      // In a dense venue, dozens of clusters hear a request, and a missing share is small.
      remainingCopyCount = context.isDense() ? 1 : REQUEST_COPY_COUNT;
      copyDueUs = context.nowUs;
      unrequested.forEach(this::onReplayRequest);
      unrequested.forEach(localHead);
    }
    if (context.isDue(copyDueUs)) {
      broadcastRequests();
    }
    if (!segments.isEmpty()
        && isStalled()
        && context.hasMobileData()
        && context.isDue(directRequestDueUs)) {
      requestDirectDownload();
    }
  }

  private void broadcastRequests() {
    for (FrameBody.ReplayRequest request : sentRequests) {
      // Full power: every cluster that this phone hears must contribute its share.
      context.sendControlFrame(request, context.host.getRadioProfile().maxPowerDbm());
      context.counters.increment("replay_requests_sent");
    }
    copyDueUs =
        --remainingCopyCount > 0
            ? context.nowUs + REQUEST_COPY_INTERVAL_US
            : PhoneContext.FOREVER_US;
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
          && generation.directRequestAtUs == PhoneContext.NEVER_US) {
        progressAtUs = context.nowUs;
      }
      generation.fetchedSymbolCount =
          Math.max(generation.buffer == null ? 0 : generation.fetchedSymbolCount, heldCount);
      if (!generation.complete) {
        cache.activateGeneration(generation);
        boolean arriving =
            generation.buffer != null
                && context.nowUs - generation.progressAtUs < REQUEST_RETRY_US / 2;
        // Feedback repairs a small deficit only if a phone in range holds the generation. Partial
        // holders may keep sending symbols that add nothing.
        boolean unrepaired =
            isStalled()
                && id.equals(segments.get(0))
                && context.nowUs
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
    directRequestDueUs = context.nowUs + DIRECT_RETRY_US / 2 + context.drawDelayUs(DIRECT_RETRY_US);
    for (SegmentId id : segments) {
      SegmentState segment = cache.findSegment(id);
      for (GenerationState generation :
          segment == null ? Collections.<GenerationState>emptyList() : segment.generations) {
        if (!generation.complete) {
          edge.sendMessage(generation.createDirectRequest(context.nowUs));
          return;
        }
      }
    }
  }
}
