package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.acquire.SegmentFetcher;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/** Tracks the application's requests for clips and missed segments, and delivers them verified. */
public final class ReplayPlayout {
  private static final long POLL_INTERVAL_US = 100_000;
  private static final int MAX_CLIP_FETCH_COUNT = 4;
  private static final int MAX_CATCH_UP_FETCH_COUNT = 3;

  /** Missed segments beyond the fetch window that are kept and repaired if others fetch them. */
  private static final int MAX_RETAINED_SEGMENT_COUNT = 40;

  private static final int MAX_PENDING_SEGMENT_COUNT = 10_000;

  /** A missed segment whose manifest does not arrive within this time moves behind the others. */
  private static final long MANIFEST_TIMEOUT_US = 3_000_000;

  private static final class ClipRequest {
    final String name;
    int deliveredCount;

    ClipRequest(String name) {
      this.name = name;
    }
  }

  private record MissedSegment(String stream, int number) {}

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final SegmentCache cache;
  private final RecordStore records;
  private final SegmentFetcher fetcher;
  private final List<ClipRequest> clipRequests = new ArrayList<>();

  /** Each missed segment, and when work on it began. */
  private final Map<MissedSegment, Long> missedSegments = new LinkedHashMap<>();

  private final Set<SegmentId> neededSegments = new HashSet<>();
  private long pollDueUs = Times.FOREVER_US;

  public ReplayPlayout(
      PhoneListener listener,
      LocalTimer timer,
      SegmentCache cache,
      RecordStore records,
      SegmentFetcher fetcher) {
    this.listener = listener;
    this.timer = timer;
    this.cache = cache;
    this.records = records;
    this.fetcher = fetcher;
  }

  public boolean isNeeded(SegmentId segment) {
    return neededSegments.contains(segment);
  }

  public void requestClip(String name) {
    cancelClip(name);
    clipRequests.add(new ClipRequest(name));
  }

  public void cancelClip(String name) {
    clipRequests.removeIf(request -> request.name.equals(name));
    pollDueUs = timer.getNowUs();
  }

  public void requestSegments(String stream, int first, int last) {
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
      missedSegments.putIfAbsent(new MissedSegment(stream, number), Times.FOREVER_US);
    }
    pollDueUs = timer.getNowUs();
  }

  /** Notes that a record or a generation has arrived. */
  public void onProgress() {
    pollDueUs = pollDueUs == Times.FOREVER_US ? pollDueUs : timer.getNowUs();
  }

  public void onTimer() {
    if (!timer.pollDeadline(pollDueUs)) {
      return;
    }
    neededSegments.clear();
    List<SegmentId> fetches = new ArrayList<>();
    clipRequests.removeIf(request -> serveClip(request, fetches));
    serveMissedSegments(fetches);
    fetcher.fetchSegments(fetches);
    pollDueUs =
        clipRequests.isEmpty() && missedSegments.isEmpty()
            ? Times.FOREVER_US
            : Math.min(fetcher.getRequestDueUs(), timer.getNowUs() + POLL_INTERVAL_US);
    timer.scheduleTimer(pollDueUs);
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
    int segmentCount = clip.getSegmentCount();
    List<@Nullable SegmentState> remaining = new ArrayList<>();
    for (int index = request.deliveredCount; index < segmentCount; index++) {
      SegmentId id = clip.getSegment(index);
      SegmentState segment = cache.findSegment(id);
      neededSegments.add(id);
      remaining.add(segment == null || segment.getManifest() == null ? null : segment);
      if ((segment == null || !segment.isComplete(false))
          && fetches.size() < MAX_CLIP_FETCH_COUNT) {
        fetches.add(id);
      }
    }
    if (request.deliveredCount == 0 && !ClipStartRule.canStart(timer.getNowUs(), remaining)) {
      return false;
    }
    while (request.deliveredCount < segmentCount) {
      SegmentState segment = cache.findSegment(clip.getSegment(request.deliveredCount));
      byte[] bytes = segment != null ? cache.assembleSegment(segment, false) : null;
      if (bytes == null) {
        return false;
      }
      listener.onClipSegmentFetched(clip, request.deliveredCount++, bytes);
    }
    return request.deliveredCount == segmentCount;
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
          remainingCount > 0 ? Math.min(entry.getValue(), timer.getNowUs()) : Times.FOREVER_US);
      if (bytes != null) {
        iterator.remove();
        listener.onSegmentFetched(missed.stream, missed.number, bytes);
      } else if ((segment == null || segment.getManifest() == null)
          && timer.getNowUs() - entry.getValue() > MANIFEST_TIMEOUT_US) {
        iterator.remove();
        postponed.add(missed);
      } else {
        neededSegments.add(id);
        if (remainingCount-- > 0) {
          fetches.add(id);
        }
      }
    }
    postponed.forEach(missed -> missedSegments.put(missed, Times.FOREVER_US));
  }
}
