package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;

/** Tracks the application's requests for clips and missed segments, and delivers them verified. */
final class ReplayPlayout {
  private static final long POLL_INTERVAL_US = 100_000;
  private static final int MAX_CLIP_FETCH_COUNT = 4;
  private static final int MAX_CATCH_UP_FETCH_COUNT = 3;

  /** Missed segments beyond the fetch window that are kept and repaired if others fetch them. */
  private static final int MAX_RETAINED_SEGMENT_COUNT = 40;

  private static final int MAX_PENDING_SEGMENT_COUNT = 10_000;

  /** A missed segment whose manifest does not arrive within this time moves behind the others. */
  private static final long MANIFEST_TIMEOUT_US = 3_000_000;

  /** Playback starts if the rest would arrive in time even at this multiple of the time so far. */
  private static final double START_SAFETY_FACTOR = 1.35;

  /** Segments, with fractions, to hold before playback starts; arrival is uneven. */
  private static final double MIN_START_PROGRESS = 1.7;

  private static final class ClipRequest {
    final String name;
    final long requestedAtUs;

    int deliveredCount;

    /** How many segments, with fractions, were held at the request; negative until known. */
    double initialProgress = -1;

    ClipRequest(String name, long requestedAtUs) {
      this.name = name;
      this.requestedAtUs = requestedAtUs;
    }
  }

  private record MissedSegment(String stream, int number) {}

  private final PhoneContext context;
  private final SegmentCache cache;
  private final RecordStore records;
  private final SegmentFetcher fetcher;
  private final List<ClipRequest> clipRequests = new ArrayList<>();

  /** Each missed segment, and when work on it began. */
  private final Map<MissedSegment, Long> missedSegments = new LinkedHashMap<>();

  private final Set<SegmentId> neededSegments = new HashSet<>();
  private long pollDueUs = PhoneContext.FOREVER_US;

  ReplayPlayout(
      PhoneContext context, SegmentCache cache, RecordStore records, SegmentFetcher fetcher) {
    this.context = context;
    this.cache = cache;
    this.records = records;
    this.fetcher = fetcher;
  }

  boolean isNeeded(SegmentId segment) {
    return neededSegments.contains(segment);
  }

  void requestClip(String name) {
    clipRequests.removeIf(request -> request.name.equals(name));
    clipRequests.add(new ClipRequest(name, context.nowUs));
    pollDueUs = context.nowUs;
  }

  void requestSegments(String stream, int first, int last) {
    if (first < 0
        || last > SegmentId.MAX_NUMBER
        || last - first + missedSegments.size() >= MAX_PENDING_SEGMENT_COUNT) {
      throw new IllegalArgumentException(
          "segments "
              + first
              + " to "
              + last
              + ": expected non-negative numbers and at most "
              + MAX_PENDING_SEGMENT_COUNT
              + " pending segments");
    }
    for (int number = first; number <= last; number++) {
      missedSegments.putIfAbsent(new MissedSegment(stream, number), PhoneContext.FOREVER_US);
    }
    pollDueUs = context.nowUs;
  }

  /** Notes that a record or a generation has arrived. */
  void onProgress() {
    pollDueUs = pollDueUs == PhoneContext.FOREVER_US ? pollDueUs : context.nowUs;
  }

  void onTimer() {
    if (!context.isDue(pollDueUs)) {
      return;
    }
    neededSegments.clear();
    List<SegmentId> fetches = new ArrayList<>();
    clipRequests.removeIf(request -> serveClip(request, fetches));
    serveMissedSegments(fetches);
    fetcher.fetchSegments(fetches);
    pollDueUs =
        clipRequests.isEmpty() && missedSegments.isEmpty()
            ? PhoneContext.FOREVER_US
            : Math.min(fetcher.getRequestDueUs(), context.nowUs + POLL_INTERVAL_US);
    context.scheduleTimer(pollDueUs);
  }

  /**
   * Delivers what is ready, adds what is missing to {@code fetches}, and returns whether it is
   * over.
   */
  private boolean serveClip(ClipRequest request, List<SegmentId> fetches) {
    ClipEntry clip = records.getCatalogue().findClip(request.name);
    if (clip == null) {
      records.lookUpClip(request.name);
      return false;
    }
    if (clip.withdrawn() || records.getDirectory().isStopped(clip.firstSegment().streamId())) {
      return true;
    }
    int segmentCount = clip.segmentHashes().size();
    double progress = request.deliveredCount;
    for (int index = request.deliveredCount; index < segmentCount; index++) {
      SegmentId id = clip.getSegment(index);
      SegmentState segment = cache.findSegment(id);
      neededSegments.add(id);
      progress += segment == null ? 0 : segment.getCompleteShare();
      if ((segment == null || !segment.isComplete(false))
          && fetches.size() < MAX_CLIP_FETCH_COUNT) {
        fetches.add(id);
      }
    }
    request.initialProgress = request.initialProgress < 0 ? progress : request.initialProgress;
    double requiredUs =
        START_SAFETY_FACTOR
            * (segmentCount - progress)
            * (context.nowUs - request.requestedAtUs + POLL_INTERVAL_US);
    double availableUs =
        1000.0
            * Manifest.NOMINAL_DURATION_MS
            * (segmentCount - 1)
            * (progress - request.initialProgress);
    while (request.deliveredCount < segmentCount
        && (request.deliveredCount > 0
            || (org.gareplay.protocol.wire.X.START > 0
                ? canStart(request, clip, progress)
                : (requiredUs <= availableUs
                    && progress >= Math.min(segmentCount, MIN_START_PROGRESS))))) {
      SegmentState segment = cache.findSegment(clip.getSegment(request.deliveredCount));
      Manifest manifest = segment == null ? null : segment.getManifest();
      boolean listed =
          manifest != null
              && manifest.sha256().equals(clip.segmentHashes().get(request.deliveredCount));
      byte[] bytes = segment != null && listed ? cache.assembleSegment(segment, false) : null;
      if (bytes == null) {
        return false;
      }
      context.listener.onClipSegmentFetched(clip, request.deliveredCount++, bytes);
    }
    return request.deliveredCount == segmentCount;
  }

  private boolean canStart(ClipRequest request, ClipEntry clip, double progress) {
    int n = clip.segmentHashes().size();
    if (progress >= n) {
      return true;
    }
    SegmentState first = cache.findSegment(clip.firstSegment());
    if (first == null) {
      return false;
    }
    double rate =
        Math.max(
                (progress - request.initialProgress)
                    / (context.nowUs - request.requestedAtUs + 3 * POLL_INTERVAL_US),
                progress / (context.nowUs - first.firstSymbolAtUs + 1))
            / org.gareplay.protocol.wire.X.SF;
    for (int i = 1; i < n; i++) {
      if (progress + rate * (2e6 * i - 1000 * org.gareplay.protocol.wire.X.JIT) < i + 1) {
        return false;
      }
    }
    return true;
  }

  private void serveMissedSegments(List<SegmentId> fetches) {
    // Catch-up keeps one fetch while clips are loading.
    int remainingCount = fetches.isEmpty() ? MAX_CATCH_UP_FETCH_COUNT : 1;
    List<MissedSegment> postponed = new ArrayList<>();
    for (Iterator<Map.Entry<MissedSegment, Long>> iterator = missedSegments.entrySet().iterator();
        neededSegments.size() < MAX_RETAINED_SEGMENT_COUNT && iterator.hasNext(); ) {
      Map.Entry<MissedSegment, Long> entry = iterator.next();
      MissedSegment missed = entry.getKey();
      Directory.Entry stream = records.getDirectory().findStream(missed.stream);
      if (stream == null || stream.stopped()) {
        continue;
      }
      SegmentId id = new SegmentId(stream.streamId(), missed.number);
      SegmentState segment = cache.findSegment(id);
      byte[] bytes = segment == null ? null : cache.assembleSegment(segment, false);
      entry.setValue(
          remainingCount > 0 ? Math.min(entry.getValue(), context.nowUs) : PhoneContext.FOREVER_US);
      if (bytes != null) {
        iterator.remove();
        context.listener.onSegmentFetched(missed.stream, missed.number, bytes);
      } else if ((segment == null || segment.getManifest() == null)
          && context.nowUs - entry.getValue() > MANIFEST_TIMEOUT_US) {
        iterator.remove();
        postponed.add(missed);
      } else {
        neededSegments.add(id);
        if (remainingCount-- > 0) {
          fetches.add(id);
        }
      }
    }
    postponed.forEach(missed -> missedSegments.put(missed, PhoneContext.FOREVER_US));
  }
}
