package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** Gives each segment of the watched stream exactly one outcome, in order and by its deadline. */
final class LivePlayout {
  /** A degraded outcome is handed over this long before the deadline, to absorb timer delay. */
  private static final long DEADLINE_MARGIN_US = 10_000;

  /** A phone that was not running at the deadline skips the segment instead of playing it late. */
  private static final long MAX_LATENESS_US = 80_000;

  /** The feed counts as ended once the edge reports no new segment for this long. */
  private static final long FEED_TIMEOUT_MS = 10_000;

  private static final int MAX_INFERRED_SKIP_COUNT = 64;
  private static final long CLOCK_WAIT_US = 1_800_000;
  private static final long MANIFEST_LOOKUP_US = 400_000;
  private static final long DIRECT_RETRY_US = 250_000;
  private static final long DIRECT_ROUND_TRIP_US = 70_000;
  private static final long REQUEST_LIFETIME_US = 4_000_000;
  private static final byte[] NO_BYTES = new byte[0];

  /** Direct downloads start this share of the playout delay before the deadline, plus jitter. */
  private static final double DIRECT_LEAD_SHARE = 0.25;

  private static final double DIRECT_JITTER_SHARE = 0.15;

  private final PhoneContext context;
  private final SegmentCache cache;
  private final RecordStore records;
  private final RecordRequests requests;
  private final EdgeSelector edge;
  private final Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);

  /** For each stream watched earlier, the first segment that has no outcome yet. */
  private final Map<Integer, Integer> resumeNumbers = new HashMap<>();

  private @Nullable String streamName;
  private int streamId;
  private boolean clockKnown;
  private long subscribedAtUs;
  private long firstSubscribedAtUs = PhoneContext.FOREVER_US;

  /** The next segment to play, or -1 until the phone has learned where the stream is. */
  private int nextNumber = -1;

  /** Whether no segment is expected, because the feed has ended or has not been found. */
  private boolean awaitingFeed = true;

  /** The expected end of capture of the next segment, on the origin's clock. */
  private long expectedAtMs;

  /** The next segment was not published before this time. */
  private long unpublishedAtMs;

  private long directRequestDueUs = PhoneContext.NEVER_US;

  LivePlayout(
      PhoneContext context,
      SegmentCache cache,
      RecordStore records,
      RecordRequests requests,
      EdgeSelector edge) {
    this.context = context;
    this.cache = cache;
    this.records = records;
    this.requests = requests;
    this.edge = edge;
  }

  /** Returns the watched stream, or 0. */
  int getStreamId() {
    return streamId;
  }

  boolean isAwaitingFeed() {
    return streamName != null && awaitingFeed;
  }

  boolean isNeeded(SegmentId segment) {
    return segment.streamId() == streamId && nextNumber >= 0 && segment.number() >= nextNumber;
  }

  /** Returns and resets the counts of full, key-only and skipped segments. */
  List<Integer> takeOutcomeCounts() {
    List<Integer> counts = new ArrayList<>();
    for (Outcome outcome : Outcome.values()) {
      counts.add(Math.min(255, outcomeCounts.getOrDefault(outcome, 0)));
    }
    outcomeCounts.clear();
    return counts;
  }

  void subscribeStream(@Nullable String name) {
    streamName = name;
    subscribedAtUs = context.nowUs;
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
      locateFeed();
    }
  }

  private void locateFeed() {
    nextNumber = -1;
    awaitingFeed = true;
    Manifest latest = records.findLatestManifest(streamId);
    if (latest != null) {
      onManifest(latest);
    }
  }

  /** Handles a new, verified record. */
  void onRecord(SignedRecord record) {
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
      if (number == nextNumber) {
        unpublishedAtMs = Math.max(unpublishedAtMs, record.getSignedAtMs());
      }
    }
  }

  /**
   * Starts at a manifest's segment if the phone watched its capture or holds it, else at the next.
   */
  private void onManifest(Manifest manifest) {
    int leadCount = nextNumber - manifest.segment().number();
    if (leadCount > 0) {
      // Skips inferred while the camera paused ran ahead of the feed; wait for it to catch up.
      expectedAtMs =
          Math.max(
              expectedAtMs,
              manifest.capturedAtMs() + (long) Manifest.NOMINAL_DURATION_MS * leadCount);
    }
    if (awaitingFeed
        && manifest.segment().number() >= nextNumber
        && isRecent(manifest.deadlineMs())) {
      SegmentState segment = cache.findSegment(manifest.segment());
      boolean held = segment != null && segment.isComplete(true);
      boolean watched =
          context.clock.getEarliestLocalUs(manifest.capturedAtMs() - manifest.durationMs() / 2)
              > subscribedAtUs;
      if (!context.clock.isStale()
          && (watched || (held && getDeadlineUs(manifest) > context.nowUs))) {
        startFeed(manifest.segment().number(), manifest.capturedAtMs());
      } else if (!manifest.last()) {
        startFeed(
            manifest.segment().number() + 1,
            manifest.capturedAtMs() + Manifest.NOMINAL_DURATION_MS);
      }
    }
  }

  private boolean isRecent(long originTimeMs) {
    return context.clock.getEarliestLocalUs(originTimeMs + Manifest.NOMINAL_DURATION_MS)
        > context.nowUs;
  }

  private void startFeed(int number, long capturedAtMs) {
    // A feed that resumes continues at nextNumber, so that no segment is left without an outcome.
    int firstNumber =
        Math.max(
            resumeNumbers.getOrDefault(streamId, 0),
            nextNumber >= 0 && number - nextNumber < MAX_INFERRED_SKIP_COUNT ? nextNumber : number);
    expectedAtMs = capturedAtMs + (long) Manifest.NOMINAL_DURATION_MS * (firstNumber - number);
    nextNumber = firstNumber;
    awaitingFeed = false;
    unpublishedAtMs = 0;
    directRequestDueUs = PhoneContext.NEVER_US;
    requests.cancelRequest(new RecordKey(RecordKey.Kind.LATEST_MANIFEST, streamId));
  }

  void onNotPublished(DownlinkMessage.NotPublished message) {
    if (message.segment().equals(new SegmentId(streamId, nextNumber))) {
      unpublishedAtMs = Math.max(unpublishedAtMs, message.edgeTimeUs() / 1000);
      awaitingFeed |= unpublishedAtMs - expectedAtMs > FEED_TIMEOUT_MS;
      requests.cancelRequest(RecordKey.forManifest(message.segment()));
    }
  }

  void onTimer() {
    // Until a round trip bounds the clock, an old record cannot be told from a fresh one.
    if (!clockKnown
        && (context.clock.hasRoundTrip() || context.isDue(firstSubscribedAtUs + CLOCK_WAIT_US))) {
      clockKnown = true;
      if (!awaitingFeed && !isRecent(expectedAtMs)) {
        locateFeed();
      }
    }
    while (clockKnown && !awaitingFeed && playNextSegment()) {
      directRequestDueUs = PhoneContext.NEVER_US;
      nextNumber++;
    }
    if (streamName == null || edge.isConnected()) {
      return;
    }
    if (streamId == 0) {
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.DIRECTORY, records.getDirectory().version()),
          1_200_000,
          PhoneContext.FOREVER_US,
          REQUEST_LIFETIME_US);
    } else {
      // Repeating this request also keeps the heads relaying the stream.
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.LATEST_MANIFEST, streamId),
          awaitingFeed ? 200_000 : 1_000_000,
          PhoneContext.FOREVER_US,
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
    boolean playable = context.nowUs < deadlineUs + MAX_LATENESS_US;
    byte[] bytes = playable ? cache.assembleSegment(segment, false) : null;
    if (bytes != null) {
      reportOutcome(Outcome.FULL, bytes);
    } else if (context.isDue(deadlineUs)) {
      bytes = playable ? cache.assembleSegment(segment, true) : null;
      reportOutcome(
          bytes == null ? Outcome.SKIPPED : Outcome.KEY_ONLY, bytes == null ? NO_BYTES : bytes);
    } else {
      requestDirectDownload(segment, deadlineUs);
      return false;
    }
    expectedAtMs = manifest.capturedAtMs() + Manifest.NOMINAL_DURATION_MS;
    unpublishedAtMs =
        Math.max(unpublishedAtMs, manifest.deadlineMs() - records.getDirectory().playoutDelayMs());
    awaitingFeed =
        manifest.last() && cache.findSegment(new SegmentId(streamId, nextNumber + 1)) == null;

    return true;
  }

  private long getDeadlineUs(Manifest manifest) {
    return context.clock.getEarliestLocalUs(manifest.deadlineMs()) - DEADLINE_MARGIN_US;
  }

  /**
   * Requests an overdue manifest, and skips its segment at the earliest deadline that it can have.
   */
  private boolean skipWithoutManifest(SegmentId id) {
    long publishedAtUs = context.clock.getEarliestLocalUs(Math.max(expectedAtMs, unpublishedAtMs));
    long playoutDelayUs = 1000L * records.getDirectory().playoutDelayMs();
    long overdueUs = Math.min(playoutDelayUs / 3, 150_000 + 3 * context.getSymbolGapUs());
    if (!context.isDue(publishedAtUs + overdueUs)) {
      return false;
    }
    RecordKey key = RecordKey.forManifest(id);
    if (!context.isDue(publishedAtUs + playoutDelayUs - DEADLINE_MARGIN_US)) {
      // The radio is asked first only during time that the edge's answer does not need.
      long slackUs = Math.max(0, playoutDelayUs - MANIFEST_LOOKUP_US);
      requests.requestRecord(
          key, 0, slackUs / 8 + context.drawDelayUs(5 * slackUs / 24), REQUEST_LIFETIME_US);
      return false;
    }
    requests.cancelRequest(key);
    reportOutcome(Outcome.SKIPPED, NO_BYTES);
    expectedAtMs += Manifest.NOMINAL_DURATION_MS;

    return true;
  }

  /** Asks the edge for what is still missing, at a random time shortly before the deadline. */
  private void requestDirectDownload(SegmentState segment, long deadlineUs) {
    if (directRequestDueUs == PhoneContext.NEVER_US) {
      long playoutDelayUs = 1000L * Math.min(2000, records.getDirectory().playoutDelayMs());
      directRequestDueUs =
          deadlineUs
              - (long) (DIRECT_LEAD_SHARE * playoutDelayUs)
              - context.drawDelayUs((long) (DIRECT_JITTER_SHARE * playoutDelayUs));
    }
    if (context.isDue(directRequestDueUs)
        && context.nowUs < deadlineUs - DIRECT_ROUND_TRIP_US
        && context.hasMobileData()) {
      edge.sendMessage(new UplinkMessage.SymbolRequest(segment.id, segment.listDeficits()));
      directRequestDueUs = context.nowUs + DIRECT_RETRY_US + context.drawDelayUs(DIRECT_RETRY_US);
      context.scheduleTimer(directRequestDueUs);
    }
  }

  private void reportOutcome(Outcome outcome, byte[] bytes) {
    outcomeCounts.merge(outcome, 1, Integer::sum);
    context.listener.onSegmentPlayed(
        Objects.requireNonNull(streamName), nextNumber, outcome, bytes, context.nowUs);
  }
}
