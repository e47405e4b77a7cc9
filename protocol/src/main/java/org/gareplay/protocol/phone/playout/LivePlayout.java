package org.gareplay.protocol.phone.playout;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.acquire.LiveRequests;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.PlaybackReport;
import org.jspecify.annotations.Nullable;

/** Follows the application's subscription, and hands it the outcomes of the watched stream. */
public final class LivePlayout {
  /** Exceeds any correction of a clock that was current. */
  private static final long MIN_JUMP_US = 10_000_000;

  /** Exceeds the lead of true records over a recent timeline, also at five times real time. */
  private static final long MAX_LEAD_MS = 60_000;

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SegmentCache cache;
  private final RecordStore records;
  private final LiveRequests requests;
  private final Checkpoint checkpoint;
  private final PlaybackCounter playback = new PlaybackCounter();

  /** For each stream that has had an outcome, the number after the latest one. */
  private final Map<Integer, Integer> resumeNumbers = new HashMap<>();

  /** The same for earlier matches. A restored one has their stream ids, and often their numbers. */
  private final Map<Integer, Integer> earlierResumeNumbers = new HashMap<>();

  private @Nullable String streamName;
  private long matchId;
  private long watchedSinceUs;
  private long informedAtUs = Times.FOREVER_US;
  private long clockOffsetUs;

  /** Until then, a phone that has just learned the time waits for a current timeline. */
  private long timelineDueUs = Times.FOREVER_US;

  /** What had been published and had expired by this time gets no outcome. */
  private long reportedFromUs = Times.FOREVER_US;

  /** Whether match time has jumped forward since the newest timeline. */
  private boolean jumped;

  private boolean stopped;
  private int missedCount;
  private int revocationCount;
  private @Nullable LiveCursor cursor;

  public LivePlayout(
      PhoneListener listener,
      LocalTimer timer,
      ProtocolClock clock,
      SegmentCache cache,
      RecordStore records,
      LiveRequests requests,
      Checkpoint checkpoint) {
    this.listener = listener;
    this.timer = timer;
    this.clock = clock;
    this.cache = cache;
    this.records = records;
    this.requests = requests;
    this.checkpoint = checkpoint;
  }

  /** Returns the watched stream, or 0. */
  public int getStreamId() {
    return cursor == null ? 0 : cursor.getStream().streamId();
  }

  /** Returns whether the directory lacks the subscribed stream, or lists it as stopped. */
  public boolean isAwaitingFeed() {
    return streamName != null && cursor == null;
  }

  public boolean isNeeded(SegmentId segment) {
    return cursor != null && cursor.isNeeded(segment);
  }

  /** Returns the number of segments so far that did not play whole. */
  public int getMissedCount() {
    return missedCount;
  }

  public PlaybackCounter getPlayback() {
    return playback;
  }

  /** Returns what was played since the previous call. */
  public PlaybackReport takePlaybackReport() {
    Directory.Entry stream =
        streamName == null ? null : records.getDirectory().findStream(streamName);
    return playback.takeReport(stream == null ? 0 : stream.streamId());
  }

  /** Returns whether outcomes of a stream that is no longer watched wait for a report. */
  public boolean hasEarlierOutcomes() {
    return playback.hasOtherStream(getStreamId());
  }

  public void subscribeStream(@Nullable String name) {
    streamName = name;
    watchedSinceUs = timer.getNowUs();
    if (!clock.isCurrent()) {
      checkpoint.restoreState(watchedSinceUs);
    }
    resolveStream();
  }

  /** The schedule of another match, or from before a restore, says nothing about this one. */
  private void selectMatch(Directory directory) {
    if (matchId != 0 && matchId != directory.matchId()) {
      cursor = null;
      earlierResumeNumbers.putAll(resumeNumbers);
      resumeNumbers.clear();
      informedAtUs = Times.FOREVER_US;
      reportedFromUs = Times.FOREVER_US;
      timelineDueUs = Times.FOREVER_US;
      jumped = false;
      watchedSinceUs = timer.getNowUs() - 1000L * directory.playoutDelayMs();
    }
    matchId = directory.matchId();
  }

  private void resolveStream() {
    int previousStreamId = getStreamId();
    selectMatch(records.getDirectory());
    Directory.Entry stream =
        streamName == null ? null : records.getDirectory().findStream(streamName);
    stopped = stream != null && stream.stopped();
    if (stream == null || stopped) {
      cursor = null;
    } else if (cursor != null && stream.streamId() == getStreamId()) {
      cursor.setStream(stream);
    } else {
      int minNumber = resumeNumbers.getOrDefault(stream.streamId(), 0);
      cursor = new LiveCursor(stream, minNumber, watchedSinceUs, timer, clock, cache, records);
      cursor.setEarlierResumeNumber(
          earlierResumeNumbers.getOrDefault(stream.streamId(), 0),
          stream.streamId() == previousStreamId);
    }
  }

  /** Handles a new, verified record, and returns whether {@link #onTimer} must follow at once. */
  public boolean onRecord(SignedRecord record) {
    RecordBody body = record.getBody();
    if (body instanceof Directory) {
      // A stream that an operator resumes is watched from then on.
      watchedSinceUs = stopped ? clock.getEarliestLocalUs(record.getSignedAtMs()) : watchedSinceUs;
      resolveStream();
    } else if (cursor != null && body instanceof Timeline timeline) {
      cursor.onTimeline(timeline);
      discardForgedSchedule(cursor, timeline);
    } else if (cursor != null && body instanceof Manifest manifest) {
      cursor.onManifest(manifest);
    }
    return body instanceof Manifest manifest
        ? manifest.segment().streamId() == getStreamId()
        : !(body instanceof GenerationAnnouncement);
  }

  /** Starts again after a key's revocation, if its records led the cursor into the future. */
  private void discardForgedSchedule(LiveCursor current, Timeline timeline) {
    Timeline.Stream stream = timeline.findStream(getStreamId());
    long ageUs = clock.getEarliestTimeUs(timer.getNowUs()) - 1000 * timeline.timeMs();
    if (revocationCount == records.getRevocationCount()
        || stream == null
        || !clock.isConfirmed()
        || ageUs > MIN_JUMP_US) {
      return;
    }
    revocationCount = records.getRevocationCount();
    long limitMs = timeline.timeMs() + MAX_LEAD_MS;
    if (current.exceedsLimits(stream.getNumberAt(limitMs), limitMs)) {
      resumeNumbers.computeIfPresent(
          getStreamId(), (id, number) -> number > stream.getNumberAt(limitMs) ? null : number);
      cursor = null;
      watchedSinceUs = timer.getNowUs();
      resolveStream();
    }
  }

  public void onTimer() {
    long nowUs = timer.getNowUs();
    if (clock.isCurrent()) {
      updateInformedTime(nowUs);
    }
    checkpoint.saveIfDue(nowUs);
    if (cursor != null) {
      cursor.advance(informedAtUs, reportedFromUs, this::reportOutcome);
      cursor.declareNeeds(requests);
      requests.sendTopUpRequests();
    } else if (streamName != null) {
      requests.needDirectory(records.getDirectory().version());
    }
  }

  /**
   * Match time jumps by minutes after a restart of all servers. Skipping by an earlier timeline
   * would then report thousands of unused numbers, and a backlog before its publication.
   */
  private void updateInformedTime(long nowUs) {
    long offsetUs = clock.getEarliestTimeUs(0);
    if (informedAtUs != Times.FOREVER_US && offsetUs - clockOffsetUs > MIN_JUMP_US) {
      informedAtUs = Times.FOREVER_US;
      jumped = true;
      if (cursor != null) {
        cursor.retainPosition();
      }
    }
    clockOffsetUs = offsetUs;
    long timelineMs = records.getTimeline().timeMs();
    jumped &= nowUs + offsetUs - 1000 * timelineMs > MIN_JUMP_US;
    if (!jumped && (cursor != null || timelineMs > 0) && !isAwaitingTimeline(nowUs)) {
      informedAtUs = Math.min(informedAtUs, nowUs);
      reportedFromUs = Math.min(reportedFromUs, nowUs);
    }
  }

  /** By an old timeline, the phone would skip late what had expired before it knew the time. */
  private boolean isAwaitingTimeline(long nowUs) {
    timelineDueUs =
        Math.min(timelineDueUs, nowUs + 1000L * records.getDirectory().playoutDelayMs() / 4);
    return reportedFromUs == Times.FOREVER_US
        && cursor != null
        && cursor.hasExpiredUnpublishedNumber()
        && !timer.pollDeadline(timelineDueUs);
  }

  private void reportOutcome(PlayedSegment played) {
    resumeNumbers.put(getStreamId(), played.number() + 1);
    missedCount += played.outcome().isWhole() ? 0 : 1;
    requests.onSegmentPlayed(played);
    playback.addOutcome(getStreamId(), played.outcome(), played.bytes().length, getDelayMs(played));
    listener.onSegmentPlayed(played);
  }

  /** Returns the time since the capture of {@code played} began; 0 if it was skipped. */
  private long getDelayMs(PlayedSegment played) {
    Manifest manifest = cache.findManifestFor(new SegmentId(getStreamId(), played.number()));
    return manifest == null
        ? 0
        : clock.getTowerTimeUs(timer.getNowUs()) / 1000
            - manifest.capturedAtMs()
            + manifest.durationMs();
  }
}
