package org.gareplay.protocol.phone.playout;

import java.util.function.Consumer;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.acquire.LiveRequests;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * Gives each segment of one live stream exactly one outcome, in order and by its deadline. A number
 * without a manifest is skipped at the earliest deadline that it can have.
 */
final class LiveCursor {
  /** A degraded outcome is handed over this long before the deadline, to absorb timer delay. */
  private static final long DEADLINE_MARGIN_US = 10_000;

  /** Within the promise's 100 ms tolerance; a phone that was suspended for longer skips. */
  private static final long MAX_LATENESS_US = 80_000;

  private static final int NO_RENDITION = -1;

  private Directory.Entry stream;
  private final long watchedSinceUs;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SegmentCache cache;
  private final RecordStore records;
  private final StreamSchedule schedule;

  /** No number below this gets an outcome, because an earlier subscription passed it. */
  private final int minNumber;

  private int earlierResumeNumber;
  private boolean watchedThroughRestore;
  private int nextNumber;

  private boolean started;

  /** Whether {@link #nextNumber} was chosen with knowledge of the time and the schedule. */
  private boolean positioned;

  /** From this number on, a segment gets an outcome even if it looks expired. */
  private int firstReportedNumber = Integer.MAX_VALUE;

  /** No number without a manifest is skipped before this time. */
  private long minSkipUs = Times.NEVER_US;

  /** The rendition in which the previous segment played whole. */
  private int referenceRendition = NO_RENDITION;

  LiveCursor(
      Directory.Entry stream,
      int minNumber,
      long watchedSinceUs,
      LocalTimer timer,
      ProtocolClock clock,
      SegmentCache cache,
      RecordStore records) {
    this.stream = stream;
    this.minNumber = minNumber;
    nextNumber = minNumber;
    this.watchedSinceUs = watchedSinceUs;
    this.timer = timer;
    this.clock = clock;
    this.cache = cache;
    this.records = records;
    schedule = new StreamSchedule(stream.streamId());
    schedule.addTimeline(records.getTimeline());
    Manifest latest = records.findLatestManifest(stream.streamId());
    if (latest != null) {
      onManifest(latest);
    }
  }

  Directory.Entry getStream() {
    return stream;
  }

  /** Takes over the stream's format from a new directory. */
  void setStream(Directory.Entry update) {
    stream = update;
  }

  /**
   * Continues after the outcomes from before a restore, unless that would cost later video.
   *
   * @param watched whether the phone watched this stream at the restore, so that the next outcome
   *     is for {@code number} itself
   */
  void setEarlierResumeNumber(int number, boolean watched) {
    earlierResumeNumber = number;
    watchedThroughRestore = watched && number > 0;
  }

  void onTimeline(Timeline timeline) {
    Timeline.Stream progress = timeline.findStream(stream.streamId());
    if (progress == null || checkJumpTime(progress.latestNumber(), timeline.timeMs())) {
      schedule.addTimeline(timeline);
    }
  }

  void onManifest(Manifest manifest) {
    long publishedAtMs = manifest.deadlineMs() - getPlayoutDelayMs();
    // A segment from before the directory may have another duration, and so gives no schedule.
    if (manifest.segment().streamId() == stream.streamId()
        && (schedule.hasGrid() || publishedAtMs >= records.getDirectorySignedAtMs())
        && checkJumpTime(manifest.segment().number(), publishedAtMs)) {
      schedule.addManifest(manifest, stream.format().segmentMs(), getPlayoutDelayMs());
    }
  }

  /** Keeps the first number, which a jump of match time or of the numbers would otherwise move. */
  void retainPosition() {
    if (positioned && !started) {
      started = true;
      firstReportedNumber = Math.min(firstReportedNumber, nextNumber);
    }
  }

  /**
   * Returns false, and requests the time, if a record after reserved numbers looks old. Match time
   * may have resumed behind this clock, and skips on the new schedule would then cost later video.
   */
  private boolean checkJumpTime(int number, long timeMs) {
    if (schedule.followsReservedNumbers(number, timeMs)) {
      if (clock.getEarliestTimeUs(timer.getNowUs()) / 1000 > timeMs + getPlayoutDelayMs() / 2) {
        clock.requestRoundTrip();
        return false;
      }
      retainPosition();
    }
    return true;
  }

  /** Returns whether the position or a record is beyond {@code number} or {@code timeMs}. */
  boolean exceedsLimits(int number, long timeMs) {
    return Math.max(nextNumber, schedule.getLatestNumber()) > number
        || schedule.getKnownAtMs() > timeMs;
  }

  /** Returns whether a watched number is past its deadline, and no record shows it as published. */
  boolean hasExpiredUnpublishedNumber() {
    int number = Math.max(findFirstNumber(), schedule.getLatestNumber() + 1);
    return schedule.hasGrid() && isExpiredAt(number, timer.getNowUs());
  }

  boolean isNeeded(SegmentId segment) {
    return segment.streamId() == stream.streamId()
        && segment.number() >= nextNumber
        && segment.rendition() == selectRendition(segment.number());
  }

  /**
   * Reports every outcome that is decided, and sets a timer for the next one.
   *
   * @param informedAtUs when the phone learned the time, or {@link Times#FOREVER_US} while it does
   *     not know it
   * @param reportedFromUs what had been published and had expired by then gets no outcome, unless
   *     an earlier number has had one
   */
  void advance(long informedAtUs, long reportedFromUs, Consumer<PlayedSegment> listener) {
    nextNumber = started ? nextNumber : findFirstNumber();
    if (informedAtUs != Times.FOREVER_US) {
      positioned = schedule.hasGrid();
      if (watchedThroughRestore && nextNumber == earlierResumeNumber) {
        firstReportedNumber = Math.min(firstReportedNumber, nextNumber);
      }
      minSkipUs = findMinSkipUs(informedAtUs);
      Timeline.Stream progress = records.getTimeline().findStream(stream.streamId());
      if (progress != null) {
        firstReportedNumber = Math.min(firstReportedNumber, progress.backlogNumber());
      }
      for (PlayedSegment played = decideOutcome(); played != null; played = decideOutcome()) {
        referenceRendition = played.outcome().isWhole() ? played.rendition() : NO_RENDITION;
        nextNumber = played.number() + 1;
        started = true;
        if (!isExpiredAt(played.number(), reportedFromUs)) {
          firstReportedNumber = Math.min(firstReportedNumber, played.number());
        }
        if (played.number() >= firstReportedNumber
            || played.number() > schedule.getLatestNumber()) {
          listener.accept(played);
        }
      }
    }
    schedule.discardBefore(nextNumber);
  }

  private int passReservedNumbers(int number) {
    int next = schedule.getUnreservedNumber(number);
    return next == number || cache.findManifestFor(getId(number)) != null ? number : next;
  }

  private boolean isExpiredAt(int number, long localUs) {
    return getEarliestDeadlineUs(number) + MAX_LATENESS_US < localUs;
  }

  /**
   * A number that looks expired only by its schedule may be in a backlog, with a later deadline. It
   * waits for its manifest until the first unexpired number is due.
   */
  private long findMinSkipUs(long informedAtUs) {
    int unexpiredNumber = nextNumber;
    while (schedule.hasGrid() && isExpiredAt(unexpiredNumber, informedAtUs)) {
      unexpiredNumber = passReservedNumbers(unexpiredNumber + 1);
    }
    return unexpiredNumber > nextNumber ? getEarliestDeadlineUs(unexpiredNumber) : Times.NEVER_US;
  }

  /** Returns the first key-frame segment that the phone has watched or mostly holds, or may. */
  private int findFirstNumber() {
    long watchedSinceMs = clock.getEarliestTimeUs(watchedSinceUs) / 1000;
    int currentNumber = schedule.getNumberAt(clock.getEarliestTimeUs(timer.getNowUs()) / 1000);
    if (watchedThroughRestore && earlierResumeNumber <= currentNumber) {
      return earlierResumeNumber;
    }
    int lowest =
        Math.max(minNumber, earlierResumeNumber <= currentNumber ? earlierResumeNumber : 0);
    int first = Math.max(lowest, schedule.getNumberAt(watchedSinceMs));
    int from = Math.min(nextNumber, first - schedule.countNumbersIn(getPlayoutDelayMs()));
    for (SegmentState segment : cache.listSegmentsFrom(getId(Math.max(lowest, from)))) {
      Manifest manifest = segment.getManifest();
      if (manifest == null) {
        continue;
      }
      if (manifest.previousNumber() >= first) {
        break;
      }
      if (manifest.keyFrame()
          && (manifest.capturedAtMs() - manifest.durationMs() / 2 > watchedSinceMs
              || (segment.isMostlyHeld()
                  && getDeadlineUs(segment.id.number()) > timer.getNowUs()))) {
        return segment.id.number();
      }
      first = Math.max(first, segment.id.number() + 1);
    }
    return first;
  }

  private @Nullable PlayedSegment decideOutcome() {
    nextNumber = passReservedNumbers(nextNumber);
    Manifest manifest = cache.findManifestFor(getId(nextNumber));
    if (!clock.isCurrent() || (manifest == null && !schedule.covers(nextNumber))) {
      return null;
    }
    nextNumber = manifest == null ? nextNumber : manifest.segment().number();
    long deadlineUs = getDeadlineUs(nextNumber);
    boolean due = timer.pollDeadline(deadlineUs);
    PlayedSegment played = null;
    if (manifest != null
        && clock.isConfirmed()
        && !clock.mayHavePassed(
            timer.getNowUs() + DEADLINE_MARGIN_US - MAX_LATENESS_US, manifest.deadlineMs())
        && timer.getNowUs() < deadlineUs + MAX_LATENESS_US) {
      boolean decodable = manifest.keyFrame() || referenceRendition != NO_RENDITION;
      // Until the deadline, only the selected rendition ends the wait.
      int rendition = due && manifest.keyFrame() ? NO_RENDITION : selectRendition(nextNumber);
      played = decodable ? assembleBest(manifest, rendition, false) : null;
      if (played == null && (due || !decodable)) {
        played = assembleBest(manifest, NO_RENDITION, true);
      }
    }
    return played == null && due
        ? PlayedSegment.createSkipped(stream.name(), nextNumber, timer.getNowUs())
        : played;
  }

  /** Returns the segment or its key layer in {@code rendition}, or in the best that verifies. */
  private @Nullable PlayedSegment assembleBest(
      Manifest manifest, int rendition, boolean keyLayerOnly) {
    for (SegmentState segment : cache.listRenditions(manifest.segment())) {
      int held = segment.id.rendition();
      byte[] bytes =
          rendition == NO_RENDITION || rendition == held
              ? cache.assembleSegment(segment, keyLayerOnly)
              : null;
      if (bytes != null) {
        Outcome wholeOutcome = held == 0 ? Outcome.FULL : Outcome.REDUCED;
        return new PlayedSegment(
            stream.name(),
            segment.id.number(),
            keyLayerOnly ? Outcome.KEY_ONLY : wholeOutcome,
            held,
            manifest.keyFrame(),
            bytes,
            timer.getNowUs());
      }
    }
    return null;
  }

  /** Returns the rendition of {@code number} to work on. */
  private int selectRendition(int number) {
    if (referenceRendition != NO_RENDITION
        && number - nextNumber < stream.format().getSegmentsPerGop()) {
      // A segment plays whole only in its predecessor's rendition.
      int earlier = nextNumber;
      while (earlier <= number && isDependent(earlier)) {
        earlier++;
      }
      if (earlier > number) {
        return referenceRendition;
      }
    }
    SegmentState best = cache.findBestRendition(getId(number));
    return best == null ? 0 : best.id.rendition();
  }

  private boolean isDependent(int number) {
    Manifest manifest = cache.findManifestFor(getId(number));
    return manifest != null && !manifest.keyFrame();
  }

  /** Declares what the segments of one playout delay lack, and when the next timeline is due. */
  void declareNeeds(LiveRequests requests) {
    int number = nextNumber;
    for (int count = schedule.countNumbersIn(getPlayoutDelayMs());
        count > 0 && number <= schedule.getLatestNumber();
        count--) {
      Manifest manifest = cache.findManifestFor(getId(number));
      if (manifest == null) {
        requests.needManifest(RecordKey.forRelayedManifest(getId(number)), getDeadlineUs(number));
      } else {
        number = manifest.segment().number();
        SegmentId id = manifest.segment().withRendition(selectRendition(number));
        requests.needSegment(id, stream.format(), getDeadlineUs(number));
      }
      number++;
    }
    int unpublished = Math.max(nextNumber, schedule.getLatestNumber() + 1);
    long delayUs = 1000L * getPlayoutDelayMs();
    long deadlineUs = Math.max(getDeadlineUs(unpublished), watchedSinceUs + delayUs);
    requests.needTimeline(
        stream.streamId(), schedule.getKnownAtMs(), deadlineUs - delayUs, deadlineUs);
  }

  private SegmentId getId(int number) {
    return new SegmentId(stream.streamId(), number);
  }

  private long getDeadlineUs(int number) {
    long deadlineUs = getEarliestDeadlineUs(number);
    return deadlineUs < minSkipUs && cache.findManifestFor(getId(number)) == null
        ? minSkipUs
        : deadlineUs;
  }

  /** Uses the signed deadline, or else the earliest that the number can have. */
  private long getEarliestDeadlineUs(int number) {
    Manifest manifest = cache.findManifestFor(getId(number));
    long localUs =
        manifest != null
            ? clock.getPlayoutLocalUs(
                manifest.deadlineMs(), getPlayoutDelayMs(), stream.format().segmentMs())
            : clock.getEarliestLocalUs(
                schedule.getEarliestPublicationMs(number) + getPlayoutDelayMs());
    return localUs - DEADLINE_MARGIN_US;
  }

  private int getPlayoutDelayMs() {
    return records.getDirectory().playoutDelayMs();
  }
}
