package org.gareplay.server.publisher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.feed.LeaderLink;
import org.gareplay.server.feed.ReceiptFile;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.Names;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.OriginMessage.Refusal.Action;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.message.PublisherIds;
import org.gareplay.server.message.PublisherReport;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.SyncQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends one live stream to the origin, without I/O of its own. Each chunk goes through the spool,
 * which keeps it until its segment is acknowledged. Every {@code nowUs} is a monotonic time that
 * starts at the wall-clock time.
 *
 * <p>The origin numbers the segments and recognises a retry by the segment's random token, so a
 * publisher needs no memory of earlier runs. It sends a window of segments ahead of the
 * acknowledgements, so an overloaded origin slows it down.
 */
public final class Publisher {
  private static final long PROBE_INTERVAL_US = 50_000;

  /** Leaves time to reach the leader through a follower within 1 s. */
  private static final long LEADER_TIMEOUT_US = 500_000;

  private static final long RECOUNT_INTERVAL_US = 1_000_000;

  private final String stream;
  private final StreamFormat format;
  private final int replicaCount;
  private final long randomSeed;
  private final PublisherHost host;
  private final Spool spool;
  private final @Nullable Long previousRunId;
  private final ReceiptFile receipts;
  private final SyncQueue syncQueue;
  private final SuspendLog suspends;

  private LeaderLink link = new LeaderLink(LEADER_TIMEOUT_US);

  /** The latest receipt when the latest suspend began. */
  private OriginMessage.CommitReceipt suspendReceipt = OriginMessage.CommitReceipt.NONE;

  private @Nullable SplittableRandom random;
  private long publisherId;
  private boolean runIdWritten;
  private long nextProbeUs;

  /** The replica that takes the chunks, or -1 until a probe is answered. */
  private int receiverId = -1;

  private long sentSequence;

  /** Changes whenever sending restarts, which makes the replies to earlier probes obsolete. */
  private int attempt;

  /** The permanent refusal of the oldest segment, if there is one. */
  private OriginMessage.@Nullable Refusal rejection;

  private boolean onBackup;
  private long skippedMs;

  /** The video that this run has discarded, unless an operator or another publisher replaced it. */
  private long discardedMs;

  /** Whether the key frame of the next segments was discarded while this was a standby. */
  private boolean keyFrameSuperseded;

  private boolean mainCamera;
  private String spoolLocation = "";
  private long nextRecountUs;

  /** The number of withheld segments that the origin has last confirmed, or -1. */
  private int confirmedCount = -1;

  private String lastRefusalReason = "";
  private OriginMessage.Title title = OriginMessage.Title.NONE;
  private long segmentToken;
  private @Nullable CaptureContext captureContext;
  private boolean drainOnly;
  private boolean forgetting;
  private boolean failingOnFullDisk;
  private boolean diskFull;
  private boolean standby;
  private boolean atSegmentStart = true;

  /** Whether a chunk did not fit on the disk, and no segment with a key frame has started since. */
  private boolean overflowing;

  /** {@code format} applies to new chunks; those in the spool keep their own. */
  public Publisher(
      String stream,
      StreamFormat format,
      int replicaCount,
      long randomSeed,
      PublisherHost host,
      Disk disk) {
    this(stream, format, replicaCount, randomSeed, host, disk, /* releasing= */ false);
  }

  /** If {@code releasing}, the origin saves the withheld segments whatever their capture times. */
  public Publisher(
      String stream,
      StreamFormat format,
      int replicaCount,
      long randomSeed,
      PublisherHost host,
      Disk disk,
      boolean releasing) {
    this.stream = Names.checkStreamName(stream);
    this.format = format;
    this.replicaCount = replicaCount;
    this.randomSeed = randomSeed;
    this.host = host;
    suspends = new SuspendLog(host.getWallClockOffsetUs());
    receipts = new ReceiptFile(disk);
    spool = new Spool(disk, stream, receipts.getLatest().matchId(), releasing);
    discardedMs = (long) spool.getDamagedCount() * format.segmentMs();
    previousRunId = spool.readRunId();
    link.addReceipt(receipts.getLatest());
    syncQueue = new SyncQueue(disk, host::requestDiskSync);
  }

  /** Sets the title that fans see; "" keeps the stream's. Must precede {@link #onTimer}. */
  public void setTitle(String text) {
    title = new OriginMessage.Title(Names.checkStreamTitle(text), /* replacing= */ true);
  }

  /**
   * Replaces the random token of the next segment, so that the origin saves it once if several
   * publishers have it. Must precede each segment, with a {@code token} other than 0.
   */
  public void setSegmentToken(long token) {
    segmentToken = token;
  }

  /** Replaces the latest receipt as the context of the next chunks, which were captured earlier. */
  public void setCaptureContext(CaptureContext context) {
    captureContext = context;
  }

  /** Tells the operator whether a backup input replaces the camera. */
  public void setOnBackup(boolean onBackup) {
    this.onBackup = onBackup;
  }

  /** Tells the operator how much video the camera has lost in this run. */
  public void setSkippedMs(long skippedMs) {
    this.skippedMs = skippedMs;
  }

  /** Ranks the stream first, unless it has been first or an operator has ranked it. */
  public void setMainCamera(boolean mainCamera) {
    this.mainCamera = mainCamera;
  }

  /** Names the spool in reports of withheld segments, in at most 255 bytes. */
  public void setSpoolLocation(String spoolLocation) {
    this.spoolLocation = spoolLocation;
  }

  /**
   * Declares that this run adds no chunk, so it claims the stream only for what the spool holds.
   */
  public void setDrainOnly() {
    drainOnly = true;
  }

  /**
   * Makes {@link #addChunk} throw {@link UncheckedIOException} instead of discarding video on a
   * full disk, for a caller that can repeat the interrupted segment whole.
   */
  public void setFailingOnFullDisk() {
    failingOnFullDisk = true;
  }

  /** Makes the report of an empty spool clear the counts of all streams at its location. */
  public void setForgetting(boolean forgetting) {
    this.forgetting = forgetting;
  }

  /** Mixes the start time into the seed, so that a restart with the same seed reuses no token. */
  private SplittableRandom ensureStarted(long nowUs) {
    if (random == null) {
      random =
          new SplittableRandom(
              new SplittableRandom(randomSeed + stream.hashCode()).nextLong() + nowUs);
      long randomBits = random.nextLong();
      publisherId =
          previousRunId == null
              ? randomBits
              : PublisherIds.createSuccessorId(previousRunId, randomBits);
    }
    return random;
  }

  /**
   * Forgets the offset to match time after a suspend, which has changed it by an unknown amount.
   */
  private void checkForSuspend(long nowUs) {
    if (suspends.detectSuspend(nowUs, host.getWallClockOffsetUs())) {
      suspendReceipt = receipts.getLatest();
      link = new LeaderLink(LEADER_TIMEOUT_US);
      link.addReceipt(suspendReceipt);
      restartSending(-1, 0);
      nextProbeUs = nowUs;
    }
  }

  /** Adds a chunk of continuous pictures that took no time to encode. */
  public void addChunk(long nowUs, CaptureChunk chunk, boolean endOfFeed, long capturedAtUs) {
    addChunk(nowUs, chunk, endOfFeed, capturedAtUs, PictureTiming.NONE);
  }

  /**
   * Adds a chunk whose capture ended at {@code capturedAtUs}. {@code endOfFeed} marks the last
   * chunk of the feed. While the disk is full, new video is discarded and older video still sent.
   */
  public void addChunk(
      long nowUs, CaptureChunk chunk, boolean endOfFeed, long capturedAtUs, PictureTiming timing) {
    checkForSuspend(nowUs);
    MatchClock clock = link.getClock();
    // The chunk may have waited in the encoder during a suspend.
    boolean suspended = suspends.precedesSuspend(capturedAtUs - 1000L * chunk.getDurationMs());
    long capturedAtMs =
        clock.isRunning() && !suspended
            ? clock.convertPastUs(capturedAtUs) / 1000
            : MatchClock.UNKNOWN;
    boolean alreadyReported = overflowing && !atSegmentStart;
    diskFull = !spool.hasSpaceFor(chunk);
    if (diskFull && failingOnFullDisk) {
      throw new UncheckedIOException(new IOException("the spool's disk is full"));
    }
    overflowing = diskFull || (overflowing && !(atSegmentStart && chunk.keyFrame()));
    atSegmentStart = chunk.isEndOfSegment();
    discardedMs += overflowing ? chunk.getDurationMs() : 0;
    if (!overflowing) {
      OriginMessage.CommitReceipt receipt = suspended ? suspendReceipt : receipts.getLatest();
      spool.appendChunk(
          chunk,
          new Spool.CaptureTime(
              capturedAtMs,
              capturedAtUs,
              captureContext != null
                  ? captureContext
                  : new CaptureContext(
                      CaptureContext.Source.CURRENT_RUN, receipt.matchId(), receipt.index())),
          timing,
          endOfFeed,
          format,
          segmentToken != 0 ? segmentToken : ensureStarted(nowUs).nextLong() | 1);
    } else if (!alreadyReported) {
      spool.interruptCapture();
      host.onRefused("the spool's disk is full", Action.DISCARD);
    }
    removeRejectedSegment(nowUs);
    sendChunks();
    syncQueue.runAfterSync(() -> {});
    syncQueue.startPendingSync(nowUs);
  }

  public void onMessage(long nowUs, int replicaId, byte[] bytes) {
    checkForSuspend(nowUs);
    OriginMessage message;
    try {
      message = OriginMessage.parseMessage(bytes);
    } catch (MalformedMessageException e) {
      reportRefusal("malformed message from replica " + replicaId + ": " + e.getMessage());
      return;
    }
    if (message instanceof OriginMessage.LeaderReply reply) {
      if (!link.getClock().isRunning() && spool.getSegmentCount() > 0) {
        nextProbeUs = nowUs;
      }
      // A round trip that contains a suspend would restore the old offset.
      if (!suspends.precedesSuspend(reply.echoedUs())) {
        link.onReply(nowUs, replicaId, reply);
      }
      storeReceipt(nowUs, reply.receipt());
    } else if (message instanceof OriginMessage.ReportConfirmation confirmation) {
      confirmedCount = confirmation.withheldCount();
    } else if (message instanceof OriginMessage.StandbyNotice) {
      standby = true;
    } else if (message instanceof OriginMessage.ProbeReply reply) {
      standby = false;
      title = new OriginMessage.Title(title.text(), /* replacing= */ false);
      if (rejection == null
          && reply.attempt() == attempt
          && replicaId == link.getReplicaId(nowUs)
          && (replicaId != receiverId || reply.nextSequence() < reply.sentSequence())) {
        restartSending(reply.nextSequence() < 0 ? -1 : replicaId, reply.nextSequence());
      }
    } else if (message instanceof OriginMessage.Acknowledgement acknowledgement
        && isOldestSegment(acknowledgement.segmentToken())
        && spool.isOldestComplete()) {
      lastRefusalReason = "";
      keyFrameSuperseded = false;
      spool.removeOldestSegment();
      continueWithNextSegment(nowUs);
      if (!runIdWritten && spool.writeRunId(publisherId)) {
        runIdWritten = true;
        syncQueue.runAfterSync(() -> {});
      }
      storeReceipt(nowUs, acknowledgement.receipt());
      host.onAcknowledged((Manifest) acknowledgement.manifest().getBody());
      sendChunks();
    } else if (message instanceof OriginMessage.Refusal refusal
        && isOldestSegment(refusal.segmentToken())) {
      restartSending(-1, 0);
      if (refusal.action() != Action.RETRY) {
        rejection = refusal;
      }
      if (!removeRejectedSegment(nowUs)) {
        reportRefusal(refusal.reason());
      }
    }
  }

  private void storeReceipt(long nowUs, OriginMessage.CommitReceipt receipt) {
    link.addReceipt(receipt);
    if (receipts.storeReceipt(receipt)) {
      syncQueue.runAfterSync(() -> {});
      syncQueue.startPendingSync(nowUs);
    }
  }

  /** Waits for the segment's last chunk, because its remainder must not become a segment. */
  private boolean removeRejectedSegment(long nowUs) {
    if (rejection == null || !spool.isOldestComplete()) {
      return false;
    }
    String reason = rejection.reason();
    Action action = spool.isOldestTiedToWithheldVideo() ? Action.WITHHOLD : rejection.action();
    if (action == Action.WITHHOLD) {
      spool.withholdOldestSegment();
    } else {
      keyFrameSuperseded = standby || (keyFrameSuperseded && !spool.hasOldestKeyFrame());
      discardedMs += keyFrameSuperseded && !standby ? format.segmentMs() : 0;
      spool.removeOldestSegment();
    }
    continueWithNextSegment(nowUs);
    host.onRefused(reason, action);
    return true;
  }

  private void continueWithNextSegment(long nowUs) {
    rejection = null;
    if (receiverId < 0 || sentSequence < spool.getStartSequence()) {
      restartSending(-1, 0);
      nextProbeUs = nowUs;
    }
  }

  private boolean isOldestSegment(long segmentToken) {
    Spool.Header oldest = spool.getOldestHeader();
    return oldest != null && oldest.token() == segmentToken;
  }

  private void reportRefusal(String reason) {
    if (!reason.equals(lastRefusalReason)) {
      lastRefusalReason = reason;
      host.onRefused(reason, Action.RETRY);
    }
  }

  private void restartSending(int replicaId, long sequence) {
    attempt++;
    receiverId = replicaId;
    sentSequence = Math.max(sequence, spool.getStartSequence());
    sendChunks();
  }

  private void sendChunks() {
    long windowEnd =
        spool.getWindowEnd(OriginMessage.MAX_WINDOW_SEGMENT_COUNT, OriginMessage.WINDOW_BYTES);
    for (; receiverId >= 0 && sentSequence < windowEnd; sentSequence++) {
      Spool.Entry entry = spool.readChunk(sentSequence);
      host.sendToOrigin(
          receiverId,
          new OriginMessage.Chunk(
                  stream,
                  publisherId,
                  sentSequence,
                  entry.header().format(),
                  suspends
                      .correctTime(entry.time(), entry.chunk().getDurationMs())
                      .toCapture(entry.header(), entry.chunk().getDurationMs(), link.getClock()),
                  entry.timing(),
                  entry.endOfFeed(),
                  entry.chunk())
              .toBytes());
    }
  }

  public void onDiskSynced(long nowUs) {
    syncQueue.onDiskSynced(nowUs);
    syncQueue.startPendingSync(nowUs);
  }

  public void onTimer(long nowUs) {
    ensureStarted(nowUs);
    checkForSuspend(nowUs);
    if (nowUs < nextProbeUs) {
      return;
    }
    nextProbeUs = nowUs + PROBE_INTERVAL_US;
    Spool.Header oldest = spool.getOldestHeader();
    PublisherReport report = createReport(nowUs);
    for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
      host.sendToOrigin(
          replicaId,
          new OriginMessage.Probe(
                  link.createHeartbeat(nowUs, replicaId),
                  stream,
                  publisherId,
                  oldest == null ? format : oldest.format(),
                  getState(),
                  link.getClock().getSampledMs(),
                  spool.describeOldestChunk(link.getClock(), suspends),
                  spool.getStartSequence(),
                  sentSequence,
                  attempt,
                  title,
                  report)
              .toBytes());
    }
  }

  private PublisherReport createReport(long nowUs) {
    if (nowUs >= nextRecountUs) {
      nextRecountUs = nowUs + RECOUNT_INTERVAL_US;
      spool.recountWithheldSegments();
    }
    return new PublisherReport(
        onBackup,
        skippedMs + discardedMs,
        mainCamera,
        spoolLocation,
        spool.getWithheldCount(),
        forgetting,
        !isReportConfirmed());
  }

  private OriginMessage.PublisherState getState() {
    if (spool.getSegmentCount() == 0 && (drainOnly || diskFull)) {
      // A claim would set the stream's format, and keep a standby from taking over.
      return OriginMessage.PublisherState.IDLE;
    }
    return standby ? OriginMessage.PublisherState.STANDBY : OriginMessage.PublisherState.READY;
  }

  /** Returns 0 before the first {@link #onTimer}. */
  public long getNextTimerUs() {
    return nextProbeUs;
  }

  /** Returns the number of segments that were torn or corrupt in the spool at the start. */
  public int getDamagedSegmentCount() {
    return spool.getDamagedCount();
  }

  /** Returns the number of segments that wait for an operator's decision. */
  public int getWithheldSegmentCount() {
    return spool.getWithheldCount();
  }

  /** Returns whether the origin has recorded {@link #getWithheldSegmentCount}. */
  public boolean isReportConfirmed() {
    return confirmedCount == spool.getWithheldCount();
  }

  /** Returns the number of segments still to be saved, including the one being captured. */
  public int getSpooledSegmentCount() {
    return spool.getSegmentCount();
  }
}
