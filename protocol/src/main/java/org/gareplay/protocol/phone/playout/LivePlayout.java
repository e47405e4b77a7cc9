package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.acquire.RecordRequests;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** Gives each segment of the watched stream exactly one outcome, in order and by its deadline. */
public final class LivePlayout {
  /** A degraded outcome is handed over this long before the deadline, to absorb timer delay. */
  private static final long DEADLINE_MARGIN_US = 10_000;

  /** A phone that was not running at the deadline skips the segment instead of playing it late. */
  private static final long MAX_LATENESS_US = 80_000;

  /**
   * The feed counts as ended once the edge reports no new segment for this long. Until then, a
   * phone that loses all edges skips the possible backlog, which loses as much video if the camera
   * paused.
   */
  private static final long FEED_TIMEOUT_MS = 30_000;

  private static final int MAX_INFERRED_SKIP_COUNT = 64;
  private static final long CLOCK_WAIT_US = 1_800_000;
  private static final long MIN_POLL_INTERVAL_US = 50_000;
  private static final long DIRECT_RETRY_US = 250_000;
  private static final long DIRECT_ROUND_TRIP_US = 70_000;
  private static final long REQUEST_LIFETIME_US = 4_000_000;
  private static final byte[] NO_BYTES = new byte[0];

  /** Direct downloads start this share of the playout delay before the deadline, plus jitter. */
  private static final double DIRECT_LEAD_SHARE = 0.25;

  private static final double DIRECT_JITTER_SHARE = 0.15;

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SplittableRandom random;
  private final Locality locality;
  private final DutyBudget duty;
  private final SegmentCache cache;
  private final RecordStore records;
  private final RecordRequests requests;
  private final EdgeSelector edge;
  private final PublicationBounds publications = new PublicationBounds();
  private final Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);

  /** For each stream watched earlier, the first segment that has no outcome yet. */
  private final Map<Integer, Integer> resumeNumbers = new HashMap<>();

  private @Nullable String streamName;
  private int streamId;
  private boolean clockKnown;
  private long subscribedAtUs;
  private long firstSubscribedAtUs = Times.FOREVER_US;

  /** When the phone last resumed from a suspension. */
  private long resumedAtUs = Times.NEVER_US;

  /** The next segment to play, or -1 until the phone has learned where the stream is. */
  private int nextNumber = -1;

  /** Whether no segment is expected, because the feed has ended or has not been found. */
  private boolean awaitingFeed = true;

  /** Whether the feed is awaited because it timed out without a last segment. */
  private boolean feedStalled;

  /** Whether a segment has had an outcome since the feed was located. */
  private boolean outcomeReported;

  /** The expected end of capture of the next segment, on the origin's clock. */
  private long expectedAtMs;

  private long polledAtUs = Times.NEVER_US;
  private long pingedAtUs = Times.NEVER_US;
  private long directRequestDueUs = Times.NEVER_US;

  public LivePlayout(
      PhoneListener listener,
      LocalTimer timer,
      ProtocolClock clock,
      SplittableRandom random,
      Locality locality,
      DutyBudget duty,
      SegmentCache cache,
      RecordStore records,
      RecordRequests requests,
      EdgeSelector edge) {
    this.listener = listener;
    this.timer = timer;
    this.clock = clock;
    this.random = random;
    this.locality = locality;
    this.duty = duty;
    this.cache = cache;
    this.records = records;
    this.requests = requests;
    this.edge = edge;
  }

  /** Returns the watched stream, or 0. */
  public int getStreamId() {
    return streamId;
  }

  public boolean isAwaitingFeed() {
    return streamName != null && awaitingFeed;
  }

  public boolean isNeeded(SegmentId segment) {
    return segment.streamId() == streamId && nextNumber >= 0 && segment.number() >= nextNumber;
  }

  /** Returns and resets the counts of full, key-only and skipped segments. */
  public List<Integer> takeOutcomeCounts() {
    List<Integer> counts = new ArrayList<>();
    for (Outcome outcome : Outcome.values()) {
      counts.add(Math.min(255, outcomeCounts.getOrDefault(outcome, 0)));
    }
    outcomeCounts.clear();
    return counts;
  }

  public void subscribeStream(@Nullable String name) {
    streamName = name;
    subscribedAtUs = timer.getNowUs();
    firstSubscribedAtUs = Math.min(firstSubscribedAtUs, subscribedAtUs);
    resolveStream();
  }

  private void resolveStream() {
    Directory.Entry stream =
        streamName == null ? null : records.getDirectory().findStream(streamName);
    int resolvedId = stream == null || stream.stopped() ? 0 : stream.streamId();
    if (resolvedId != streamId) {
      resumeNumbers.merge(streamId, nextNumber, Math::max);
      streamId = resolvedId;
      publications.clear();
      locateFeed();
    }
  }

  private void locateFeed() {
    nextNumber = -1;
    awaitingFeed = true;
    feedStalled = false;
    outcomeReported = false;
    Manifest latest = records.findLatestManifest(streamId);
    if (latest != null) {
      onManifest(latest);
    }
  }

  /** Handles a new, verified record. */
  public void onRecord(SignedRecord record) {
    RecordBody body = record.getBody();
    if (body instanceof Directory) {
      resolveStream();
    } else if (body instanceof Manifest manifest && manifest.segment().streamId() == streamId) {
      onManifest(manifest);
    } else if (body instanceof GenerationAnnouncement announcement
        && announcement.generation().segment().streamId() == streamId) {
      GenerationInfo generation = announcement.generation();
      int number = generation.segment().number();
      if (awaitingFeed && number >= nextNumber && isRecent(record.getSignedAtMs())) {
        startFeed(
            number,
            record.getSignedAtMs()
                + (generation.index() == 0 ? Manifest.NOMINAL_DURATION_MS * 3 / 4 : 0));
      }
      // The origin accepts no chunk of a segment until it has published the predecessor.
      publications.addUpperBound(number - 1, record.getSignedAtMs());
      publications.addLowerBound(number, record.getSignedAtMs());
    }
  }

  /**
   * Starts at a manifest's segment if the phone watched its capture or holds it, else at the next.
   */
  private void onManifest(Manifest manifest) {
    int number = manifest.segment().number();
    if (number < nextNumber && !publications.isPublished(number + 1)) {
      // Skips inferred while the camera paused ran ahead of the feed; wait for it to catch up.
      long estimateMs =
          manifest.capturedAtMs() + (long) Manifest.NOMINAL_DURATION_MS * (nextNumber - number);
      expectedAtMs = outcomeReported ? estimateMs : Math.max(expectedAtMs, estimateMs);
    }
    long publishedAtMs = manifest.deadlineMs() - records.getDirectory().playoutDelayMs();
    publications.addLowerBound(number, publishedAtMs);
    publications.addUpperBound(number, publishedAtMs);
    if (feedStalled && number >= nextNumber) {
      startFeed(number, manifest.capturedAtMs());
    } else if (number >= nextNumber && awaitingFeed && isRecent(manifest.deadlineMs())) {
      SegmentState segment = cache.findSegment(manifest.segment());
      boolean held = segment != null && segment.isComplete(true);
      if (wasWatched(manifest.capturedAtMs(), manifest.durationMs())
          || (held && getDeadlineUs(manifest) > timer.getNowUs())) {
        startFeed(number, manifest.capturedAtMs());
      } else if (!manifest.last()) {
        startFeed(number + 1, manifest.capturedAtMs() + Manifest.NOMINAL_DURATION_MS);
      }
    }
  }

  private boolean wasWatched(long capturedAtMs, int durationMs) {
    return clock.getEarliestLocalUs(capturedAtMs - durationMs / 2) > subscribedAtUs;
  }

  /**
   * Moves the start back over the segments that the phone watched, if a later segment's record
   * located the feed. Without a manifest, a segment is assumed to end where its successor begins.
   */
  private void rewindToWatchedSegments() {
    while (nextNumber > Math.max(0, resumeNumbers.getOrDefault(streamId, 0))) {
      Manifest next = findManifest(nextNumber);
      long estimateMs =
          next == null
              ? expectedAtMs - Manifest.NOMINAL_DURATION_MS
              : next.capturedAtMs() - next.durationMs();
      Manifest manifest = findManifest(nextNumber - 1);
      int durationMs = manifest == null ? Manifest.NOMINAL_DURATION_MS : manifest.durationMs();
      long capturedAtMs = manifest == null ? estimateMs : manifest.capturedAtMs();
      boolean pending =
          manifest == null
              ? clock.getEarliestLocalUs(capturedAtMs) + getPlayoutDelayUs() > timer.getNowUs()
              : isRecent(manifest.deadlineMs());
      if (!pending || !wasWatched(capturedAtMs, durationMs)) {
        return;
      }
      startFeed(nextNumber - 1, capturedAtMs);
    }
  }

  private @Nullable Manifest findManifest(int number) {
    SegmentState segment = cache.findSegment(new SegmentId(streamId, number));
    return segment == null ? null : segment.getManifest();
  }

  private boolean isRecent(long originTimeMs) {
    return clock.getEarliestLocalUs(originTimeMs + Manifest.NOMINAL_DURATION_MS) > timer.getNowUs();
  }

  private void startFeed(int number, long capturedAtMs) {
    // A feed that resumes continues at nextNumber, so that no segment is left without an outcome.
    int firstNumber =
        Math.max(
            resumeNumbers.getOrDefault(streamId, 0),
            nextNumber >= 0 && number - nextNumber < MAX_INFERRED_SKIP_COUNT
                ? Math.min(nextNumber, number)
                : number);
    expectedAtMs = capturedAtMs + (long) Manifest.NOMINAL_DURATION_MS * (firstNumber - number);
    nextNumber = firstNumber;
    awaitingFeed = false;
    feedStalled = false;
    directRequestDueUs = Times.NEVER_US;
    requests.cancelRequest(new RecordKey(RecordKey.Kind.LATEST_MANIFEST, streamId));
  }

  public void onNotPublished(DownlinkMessage.NotPublished message) {
    int number = message.segment().number();
    // An edge that resumes from a pause can answer before it has read the origin's records.
    if (message.segment().streamId() == streamId && !publications.isPublished(number)) {
      long unpublishedAtMs = message.edgeTimeUs() / 1000;
      publications.addLowerBound(number, unpublishedAtMs);
      Manifest previous = findManifestBeforeStall();
      if (previous != null && previous.segment().number() == number - 1) {
        startFeed(number, previous.capturedAtMs() + Manifest.NOMINAL_DURATION_MS);
      }
      feedStalled |=
          !awaitingFeed && number == nextNumber && unpublishedAtMs - expectedAtMs > FEED_TIMEOUT_MS;
      awaitingFeed |= feedStalled;
      requests.cancelRequest(RecordKey.forManifest(message.segment()));
    }
  }

  /** Returns the newest manifest if the phone may have subscribed during a stall of the feed. */
  private @Nullable Manifest findManifestBeforeStall() {
    Manifest latest = nextNumber < 0 ? records.findLatestManifest(streamId) : null;
    return latest != null && !latest.last() && isRecent(latest.capturedAtMs() + FEED_TIMEOUT_MS)
        ? latest
        : null;
  }

  /**
   * Starts a stalled feed that no edge has confirmed. After a camera pause, even the next segment
   * may have been captured since the subscription. Waits for a newer record until the earliest
   * deadline of such a segment.
   */
  private void extrapolateStalledFeed() {
    Manifest latest = findManifestBeforeStall();
    long durationUs = 1000L * Manifest.NOMINAL_DURATION_MS;
    if (latest != null
        && timer.pollDeadline(
            subscribedAtUs + durationUs + getPlayoutDelayUs() - DEADLINE_MARGIN_US)) {
      startFeed(
          latest.segment().number() + 1, latest.capturedAtMs() + Manifest.NOMINAL_DURATION_MS);
    }
  }

  /** Handles a timer that fires {@code latenessUs} after it was due. */
  public void onTimer(long latenessUs) {
    resumedAtUs = latenessUs > MAX_LATENESS_US ? timer.getNowUs() : resumedAtUs;
    // Until a round trip bounds the clock, an old record cannot be told from a fresh one.
    if (!clockKnown
        && (clock.hasRoundTrip() || timer.pollDeadline(firstSubscribedAtUs + CLOCK_WAIT_US))) {
      clockKnown = true;
      if (!awaitingFeed && !isRecent(expectedAtMs)) {
        locateFeed();
      }
    }
    if (clockKnown && !edge.isConnected()) {
      extrapolateStalledFeed();
    }
    if (!awaitingFeed && !outcomeReported && clock.isConfirmed()) {
      rewindToWatchedSegments();
    }
    while (clockKnown && !awaitingFeed && playNextSegment()) {
      directRequestDueUs = Times.NEVER_US;
      nextNumber++;
    }
    if (clockKnown && (!awaitingFeed || feedStalled || findManifestBeforeStall() != null)) {
      pollPublication();
    }
    if (streamName == null || edge.isConnected()) {
      return;
    }
    if (streamId == 0) {
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.DIRECTORY, records.getDirectory().version()),
          1_200_000,
          Times.FOREVER_US,
          REQUEST_LIFETIME_US);
    } else {
      // Repeating this request also keeps the heads relaying the stream.
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.LATEST_MANIFEST, streamId),
          awaitingFeed ? 200_000 : 1_000_000,
          Times.FOREVER_US,
          1_100_000);
    }
  }

  /** Hands over the next segment's outcome if it is decided, and returns whether it was. */
  private boolean playNextSegment() {
    SegmentId id = new SegmentId(streamId, nextNumber);
    SegmentState segment = cache.findSegment(id);
    Manifest manifest = segment == null ? null : segment.getManifest();
    if (segment == null || manifest == null) {
      return skipWithoutManifest(id);
    }
    long deadlineUs = getDeadlineUs(manifest);
    boolean playable = clock.isConfirmed() && timer.getNowUs() < deadlineUs + MAX_LATENESS_US;
    byte[] bytes = playable ? cache.assembleSegment(segment, false) : null;
    if (bytes != null) {
      reportOutcome(Outcome.FULL, bytes);
    } else if (timer.pollDeadline(deadlineUs)) {
      bytes = playable ? cache.assembleSegment(segment, true) : null;
      reportOutcome(
          bytes == null ? Outcome.SKIPPED : Outcome.KEY_ONLY, bytes == null ? NO_BYTES : bytes);
    } else {
      requestDirectDownload(segment, deadlineUs);
      return false;
    }
    expectedAtMs = manifest.capturedAtMs() + Manifest.NOMINAL_DURATION_MS;
    awaitingFeed =
        manifest.last() && cache.findSegment(new SegmentId(streamId, nextNumber + 1)) == null;

    return true;
  }

  private long getDeadlineUs(Manifest manifest) {
    return clock.getEarliestLocalUs(manifest.deadlineMs()) - DEADLINE_MARGIN_US;
  }

  private long getPlayoutDelayUs() {
    return 1000L * records.getDirectory().playoutDelayMs();
  }

  /**
   * Returns the earliest local time of a segment's publication, given its expected end of capture.
   */
  private long getEarliestPublicationUs(int number, long capturedAtMs) {
    return clock.getEarliestLocalUs(publications.getEarliestPublicationMs(number, capturedAtMs));
  }

  /**
   * Asks the edge about the first segment that may be unpublished, one round trip before that
   * segment would be skipped. On a slow link, several of these requests are in flight at once.
   */
  private void pollPublication() {
    Manifest latest = records.findLatestManifest(streamId);
    int number = nextNumber;
    long capturedAtMs = expectedAtMs;
    if (latest != null && latest.segment().number() >= nextNumber) {
      number = latest.segment().number() + 1;
      capturedAtMs = latest.capturedAtMs() + Manifest.NOMINAL_DURATION_MS;
    }
    long intervalUs =
        Math.max(
            MIN_POLL_INTERVAL_US,
            getPlayoutDelayUs() - DEADLINE_MARGIN_US - clock.getRoundTripAllowanceUs());
    if (timer.pollDeadline(
        Math.max(polledAtUs, getEarliestPublicationUs(number, capturedAtMs)) + intervalUs)) {
      polledAtUs = timer.getNowUs();
      timer.scheduleTimer(polledAtUs + intervalUs);
      SegmentId id = new SegmentId(streamId, Math.max(number, publications.getPublishedCount()));
      edge.sendMessage(new UplinkMessage.RecordRequest(RecordKey.forManifest(id)));
    }
  }

  /**
   * Requests an overdue manifest, and skips its segment at the earliest deadline that it can have.
   */
  private boolean skipWithoutManifest(SegmentId id) {
    long publishedAtUs = getEarliestPublicationUs(id.number(), expectedAtMs);
    long overdueUs = Math.min(getPlayoutDelayUs() / 3, 150_000 + 3 * locality.getSymbolGapUs());
    if (!timer.pollDeadline(publishedAtUs + overdueUs)) {
      return false;
    }
    // A phone that has just subscribed or resumed has had no time to ask its edge. It can wait
    // until the earliest deadline of a segment whose capture began after that.
    long watchedAtUs =
        publications.isPublished(id.number())
            ? Times.NEVER_US
            : Math.max(subscribedAtUs, resumedAtUs) + 1000L * Manifest.NOMINAL_DURATION_MS;
    long timeoutUs = getPlayoutDelayUs() - DEADLINE_MARGIN_US;
    RecordKey key = RecordKey.forManifest(id);
    if (!timer.pollDeadline(Math.max(publishedAtUs, watchedAtUs) + timeoutUs)) {
      // The radio is asked first only during time that the edge's answer does not need.
      long slackUs =
          Math.max(
              0, publishedAtUs + timeoutUs - clock.getRoundTripAllowanceUs() - timer.getNowUs());
      requests.requestRecord(
          key, 0, slackUs / 8 + Times.drawDelayUs(random, 5 * slackUs / 24), REQUEST_LIFETIME_US);
      if (timer.pollDeadline(
          Math.max(publishedAtUs, Math.max(pingedAtUs, edge.getHeardAtUs())) + timeoutUs / 2)) {
        // Unlike a lookup, an unanswered ping makes the phone look for another edge.
        pingedAtUs = timer.getNowUs();
        edge.sendRequest(new UplinkMessage.Ping(pingedAtUs));
      }
      return false;
    }
    requests.cancelRequest(key);
    reportOutcome(Outcome.SKIPPED, NO_BYTES);
    expectedAtMs += Manifest.NOMINAL_DURATION_MS;

    return true;
  }

  /** Asks the edge for what is still missing, at a random time shortly before the deadline. */
  private void requestDirectDownload(SegmentState segment, long deadlineUs) {
    if (directRequestDueUs == Times.NEVER_US) {
      long playoutDelayUs = 1000L * Math.min(2000, records.getDirectory().playoutDelayMs());
      directRequestDueUs =
          deadlineUs
              - (long) (DIRECT_LEAD_SHARE * playoutDelayUs)
              - Times.drawDelayUs(random, (long) (DIRECT_JITTER_SHARE * playoutDelayUs));
    }
    if (timer.pollDeadline(directRequestDueUs)
        && timer.getNowUs() < deadlineUs - DIRECT_ROUND_TRIP_US
        && duty.hasMobileData()) {
      edge.sendMessage(new UplinkMessage.SymbolRequest(segment.id, segment.listDeficits()));
      directRequestDueUs =
          timer.getNowUs() + DIRECT_RETRY_US + Times.drawDelayUs(random, DIRECT_RETRY_US);
      timer.scheduleTimer(directRequestDueUs);
    }
  }

  private void reportOutcome(Outcome outcome, byte[] bytes) {
    outcomeReported = true;
    outcomeCounts.merge(outcome, 1, Integer::sum);
    listener.onSegmentPlayed(
        Objects.requireNonNull(streamName), nextNumber, outcome, bytes, timer.getNowUs());
  }
}
