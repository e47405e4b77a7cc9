package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.acquire.SegmentFetcher;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;

/** Tracks the application's requests for clips and missed segments, and delivers them verified. */
public final class ReplayPlayout {
  private static final long POLL_INTERVAL_US = StreamFormat.MIN_SEGMENT_MS * 1000L;

  /** The video that is fetched at once: enough to fill the channel during a request's retries. */
  static final int FETCH_WINDOW_MS = 8000;

  /** A three-hour match in the shortest segments. */
  private static final int MAX_PENDING_COUNT = 3 * 3_600_000 / StreamFormat.MIN_SEGMENT_MS;

  private record MissedSegment(String stream, int number) {}

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final SegmentCache cache;
  private final RecordStore records;
  private final SegmentFetcher fetcher;
  private final Map<String, ClipRequest> clipRequests = new LinkedHashMap<>();
  private final Set<MissedSegment> missedSegments = new LinkedHashSet<>();
  private final Set<SegmentId> neededSegments = new HashSet<>();
  private final List<SegmentId> fetches = new ArrayList<>();
  private int fetchedMs;

  private long polledAtUs;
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
    clipRequests.put(name, new ClipRequest(cache, fetcher));
  }

  public void cancelClip(String name) {
    clipRequests.remove(name);
    pollDueUs = timer.getNowUs();
  }

  public void requestSegments(String stream, int first, int last) {
    if (first < 0
        || last > SegmentId.MAX_NUMBER
        || last - first + missedSegments.size() >= MAX_PENDING_COUNT) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "segments %d to %d: expected non-negative numbers and at most %d pending segments",
              first,
              last,
              MAX_PENDING_COUNT));
    }
    for (int number = first; number <= last; number++) {
      missedSegments.add(new MissedSegment(stream, number));
    }
    pollDueUs = timer.getNowUs();
  }

  /** Notes that a record or a generation has arrived. A burst of them causes one poll. */
  public void onProgress() {
    pollDueUs =
        pollDueUs == Times.FOREVER_US
            ? pollDueUs
            : Math.min(pollDueUs, polledAtUs + POLL_INTERVAL_US / 5);
  }

  public void onTimer() {
    if (!timer.pollDeadline(pollDueUs)) {
      return;
    }
    polledAtUs = timer.getNowUs();
    neededSegments.clear();
    fetches.clear();
    fetchedMs = 0;
    clipRequests.entrySet().removeIf(entry -> serveClip(entry.getKey(), entry.getValue()));
    int clipFetchCount = fetches.size();
    // Recovery keeps a quarter of the window while clips are loading.
    fetchedMs = fetches.isEmpty() ? FETCH_WINDOW_MS / 4 : 3 * FETCH_WINDOW_MS / 4;
    serveMissedSegments();
    if (fetcher.isLate() && timer.getNowUs() / 1000 / StreamFormat.MAX_SEGMENT_MS % 2 == 0) {
      // Members and the edge serve only the front of the list, so clips and recovery alternate.
      Collections.rotate(fetches, -clipFetchCount);
    }
    fetcher.fetchSegments(new ArrayList<>(fetches), clipFetchCount > 0);
    pollDueUs =
        clipRequests.isEmpty() && missedSegments.isEmpty()
            ? Times.FOREVER_US
            : Math.min(fetcher.getRequestDueUs(), timer.getNowUs() + POLL_INTERVAL_US);
    timer.scheduleTimer(pollDueUs);
  }

  /** Delivers what is ready, declares what is missing, and returns whether the request is over. */
  private boolean serveClip(String name, ClipRequest request) {
    ClipEntry clip = records.getCatalogue().findClip(name);
    if (clip == null) {
      records.lookUpClip(name);
      return false;
    }
    if (clip.withdrawn() || records.getDirectory().isStopped(clip.streamId())) {
      return true;
    }
    List<SegmentId> remaining = request.deliverSegments(timer.getNowUs(), clip, listener);
    remaining.forEach(id -> needSegment(id, clip.format()));
    return remaining.isEmpty();
  }

  private void serveMissedSegments() {
    // What others fetch beyond the window is kept and repaired, for as long as the longest clip.
    int retainedMs = 0;
    for (Iterator<MissedSegment> iterator = missedSegments.iterator();
        retainedMs < ClipEntry.MAX_DURATION_MS && iterator.hasNext(); ) {
      MissedSegment missed = iterator.next();
      Directory.Entry stream = records.getDirectory().findStream(missed.stream);
      if (stream == null || stream.stopped()) {
        continue;
      }
      SegmentId id = new SegmentId(stream.streamId(), missed.number);
      SegmentState segment = cache.findSegment(id);
      byte[] bytes = segment == null ? null : cache.assembleSegment(segment, false);
      Manifest manifest = cache.findManifestFor(id);
      if (bytes != null) {
        iterator.remove();
        listener.onSegmentFetched(missed.stream, missed.number, bytes);
      } else if (manifest != null && manifest.segment().number() > missed.number) {
        iterator.remove();
        listener.onSegmentUnused(missed.stream, missed.number);
      } else if (records.mayBePublished(id)) {
        retainedMs += stream.format().segmentMs();
        needSegment(id, stream.format());
      }
    }
  }

  private void needSegment(SegmentId id, StreamFormat format) {
    SegmentState segment = cache.findSegment(id);
    if (neededSegments.add(id)
        && fetchedMs < FETCH_WINDOW_MS
        && (segment == null || !segment.isComplete(false))) {
      fetches.add(id);
      fetchedMs += format.segmentMs();
    }
  }
}
