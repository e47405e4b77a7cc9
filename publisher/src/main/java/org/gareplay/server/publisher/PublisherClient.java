package org.gareplay.server.publisher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Discontinuity;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.Names;
import org.gareplay.server.message.OriginMessage.Refusal.Action;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.MessageClient;
import org.gareplay.server.transport.NodeRunner;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Publisher} on real sockets and files. Thread-safe. */
public final class PublisherClient implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PublisherClient.class);

  /** A report takes one commit; this also covers a TLS handshake and an election. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  private record Waiter(BooleanSupplier condition, CompletableFuture<Boolean> result) {}

  private final String stream;
  private final NodeRunner runner;
  private final Consumer<Manifest> acknowledgementListener;
  private final Publisher publisher;
  private final List<MessageClient> replicas = new CopyOnWriteArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private volatile int withheldCount;
  private volatile String latestRefusal = "";
  private volatile Set<Integer> unreachableReplicas = Set.of();
  private final Map<String, Integer> discardCountsByReason = new ConcurrentSkipListMap<>();

  /** A standby discards segments for hours, so a reason is logged once between acknowledgements. */
  private String loggedRejectionReason = "";

  private PublisherClient(
      String stream,
      StreamFormat format,
      int replicaCount,
      NodeRunner runner,
      Consumer<Manifest> acknowledgementListener,
      boolean releasing) {
    this.stream = stream;
    this.runner = runner;
    this.acknowledgementListener = acknowledgementListener;
    publisher =
        new Publisher(
            stream,
            format,
            replicaCount,
            new SecureRandom().nextLong(),
            new Host(),
            runner.getDisk(),
            releasing);
    withheldCount = publisher.getWithheldSegmentCount();
    int damagedCount = publisher.getDamagedSegmentCount();
    if (damagedCount > 0) {
      logger
          .atWarn()
          .addKeyValue("stream", stream)
          .addKeyValue("segments", damagedCount)
          .log("discarded the torn or corrupt part of spool files");
      discardCountsByReason.put("the spool file was torn or corrupt", damagedCount);
    }
  }

  /** Starts a publisher that keeps the stream's title. */
  public static PublisherClient start(
      VenueFile venue,
      KeyDirectory keys,
      String stream,
      StreamFormat format,
      Path spoolDirectory,
      Consumer<Manifest> acknowledgementListener)
      throws IOException {
    return start(
        venue, keys, stream, format, spoolDirectory, acknowledgementListener, publisher -> {});
  }

  /**
   * Starts to send what the spool holds.
   *
   * @param acknowledgementListener receives the manifest of each segment's top rendition, and must
   *     not block
   * @param initializer may call the setters of {@link Publisher}
   */
  public static PublisherClient start(
      VenueFile venue,
      KeyDirectory keys,
      String stream,
      StreamFormat format,
      Path spoolDirectory,
      Consumer<Manifest> acknowledgementListener,
      Consumer<Publisher> initializer)
      throws IOException {
    return start(
        venue,
        keys,
        stream,
        format,
        spoolDirectory,
        acknowledgementListener,
        initializer,
        /* releasing= */ false);
  }

  /** Starts to send what the spool holds, including its withheld segments, and adds no chunk. */
  public static PublisherClient startRelease(
      VenueFile venue,
      KeyDirectory keys,
      String stream,
      Path spoolDirectory,
      Consumer<Manifest> acknowledgementListener)
      throws IOException {
    return start(
        venue,
        keys,
        stream,
        StreamFormat.BASIC,
        spoolDirectory,
        acknowledgementListener,
        Publisher::setDrainOnly,
        /* releasing= */ true);
  }

  /**
   * Tells the origin that the spool at {@code location} has no withheld segments, and returns
   * whether it answered. It does not open the spool, which another publisher may be using.
   *
   * @param stream the spool's stream, or null for any
   */
  public static boolean reportNoneWithheld(
      VenueFile venue, KeyDirectory keys, @Nullable String stream, String location)
      throws IOException {
    Path emptySpool = Files.createTempDirectory("gareplay-spool");
    try (PublisherClient client =
        start(
            venue,
            keys,
            Objects.requireNonNullElse(stream, "any"),
            StreamFormat.BASIC,
            emptySpool,
            manifest -> {},
            publisher -> {
              publisher.setDrainOnly();
              publisher.setSpoolLocation(location);
              publisher.setForgetting(stream == null);
            })) {
      return client.awaitReported();
    } finally {
      Directories.deleteRecursively(emptySpool);
    }
  }

  private static PublisherClient start(
      VenueFile venue,
      KeyDirectory keys,
      String stream,
      StreamFormat format,
      Path spoolDirectory,
      Consumer<Manifest> acknowledgementListener,
      Consumer<Publisher> initializer,
      boolean releasing)
      throws IOException {
    NodeRunner runner =
        new NodeRunner(
            "publisher-" + Names.checkStreamName(stream), spoolDirectory, ServerClock::getNowUs);
    try {
      PublisherClient client =
          new PublisherClient(
              stream, format, venue.origins().size(), runner, acknowledgementListener, releasing);
      client.publisher.setSpoolLocation(SpoolPaths.describeLocation(spoolDirectory));
      initializer.accept(client.publisher);
      for (VenueFile.Node node : venue.origins()) {
        int replicaId = client.replicas.size();
        client.replicas.add(
            MessageClient.connect(
                runner.getLoop(),
                node.getMessageAddress(),
                keys,
                Role.PUBLISHER,
                message -> runner.runEvent(nowUs -> client.onMessage(nowUs, replicaId, message))));
      }
      runner.startTimer(client.publisher::getNextTimerUs, client.publisher::onTimer);
      return client;
    } catch (IOException | RuntimeException e) {
      runner.close();
      throw e;
    }
  }

  /** Queues a chunk whose capture ended now. */
  public void addChunk(CaptureChunk chunk, boolean endOfFeed) {
    addChunk(chunk, endOfFeed, 0);
  }

  /**
   * Queues a chunk whose capture ended {@code ageUs} ago.
   *
   * @throws UncheckedIOException if the spool has failed or every replica refuses the token
   */
  public void addChunk(CaptureChunk chunk, boolean endOfFeed, long ageUs) {
    submitChunk(chunk, endOfFeed, ServerClock.getNowUs() - ageUs, PictureTiming.NONE);
  }

  /**
   * Queues a chunk that left its encoder now, and whose pictures ended at the {@link
   * System#nanoTime} {@code pictureEndNs}.
   */
  public void addChunk(
      CaptureChunk chunk,
      boolean endOfFeed,
      long pictureEndNs,
      @Nullable Discontinuity discontinuity) {
    long capturedAtUs = ServerClock.getNowUs();
    int delayMs = PictureTiming.limitMs((System.nanoTime() - pictureEndNs) / 1_000_000);
    submitChunk(chunk, endOfFeed, capturedAtUs, new PictureTiming(delayMs, discontinuity));
  }

  private void submitChunk(
      CaptureChunk chunk, boolean endOfFeed, long capturedAtUs, PictureTiming timing) {
    runner.submitEvent(nowUs -> publisher.addChunk(nowUs, chunk, endOfFeed, capturedAtUs, timing));
    checkFailure();
  }

  /** See {@link Publisher#setSegmentToken}. */
  public void setSegmentToken(long token) {
    runner.submitEvent(nowUs -> publisher.setSegmentToken(token));
  }

  /** See {@link Publisher#setCaptureContext}. */
  public void setCaptureContext(CaptureContext context) {
    runner.submitEvent(nowUs -> publisher.setCaptureContext(context));
  }

  /** See {@link Publisher#setSkippedMs}. */
  public void setSkippedMs(long skippedMs) {
    runner.submitEvent(nowUs -> publisher.setSkippedMs(skippedMs));
  }

  /** See {@link Publisher#setOnBackup}. */
  public void setOnBackup(boolean onBackup) {
    runner.submitEvent(nowUs -> publisher.setOnBackup(onBackup));
  }

  /** Returns whether each segment was saved, discarded or withheld within {@code timeout}. */
  public boolean awaitDrained(Duration timeout) {
    return awaitCondition(() -> publisher.getSpooledSegmentCount() == 0, timeout);
  }

  /** Returns whether the origin has recorded {@link #getWithheldCount} within a few seconds. */
  public boolean awaitReported() {
    return awaitCondition(publisher::isReportConfirmed, REPORT_TIMEOUT);
  }

  /** See {@link Publisher#getWithheldSegmentCount}. */
  public int getWithheldCount() {
    return withheldCount;
  }

  private boolean awaitCondition(BooleanSupplier condition, Duration timeout) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    runner.submitEvent(
        nowUs -> {
          waiters.add(new Waiter(condition, result));
          notifyWaiters();
        });
    boolean met =
        result
            .applyToEither(
                runner.getTermination().handle((unused, failure) -> false), Function.identity())
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    checkFailure();
    return met;
  }

  /** Returns the number of segments that this run has discarded or cut short, by reason. */
  public Map<String, Integer> getDiscardCounts() {
    return new TreeMap<>(discardCountsByReason);
  }

  /** Returns the reason for which the origin has last refused a segment, or "". */
  public String getLatestRefusal() {
    return latestRefusal;
  }

  /** Drops all messages to and from these replicas, as a network fault would. */
  public void setUnreachableReplicas(Set<Integer> replicaIds) {
    unreachableReplicas = replicaIds;
  }

  private void onMessage(long nowUs, int replicaId, byte[] message) {
    if (!unreachableReplicas.contains(replicaId)) {
      publisher.onMessage(nowUs, replicaId, message);
      notifyWaiters();
    }
  }

  private void notifyWaiters() {
    withheldCount = publisher.getWithheldSegmentCount();
    for (Waiter waiter : waiters) {
      if (waiter.condition.getAsBoolean()) {
        waiter.result.complete(true);
      }
    }
    waiters.removeIf(waiter -> waiter.result.isDone());
  }

  private void checkFailure() {
    if (runner.getTermination().isCompletedExceptionally()) {
      NodeRunner.awaitResult(runner.getTermination());
    }
    if (replicas.stream()
        .allMatch(replica -> String.valueOf(replica.getLastError()).endsWith("invalid token"))) {
      throw new UncheckedIOException(
          new IOException("the origin refused publisher.token; use the venue's key directory"));
    }
  }

  /** Stops sending. Unacknowledged segments stay in the spool. */
  @Override
  public void close() {
    runner.close();
  }

  private final class Host implements PublisherHost {
    @Override
    public void sendToOrigin(int replicaId, byte[] message) {
      if (!unreachableReplicas.contains(replicaId)) {
        replicas.get(replicaId).sendMessage(message);
      }
    }

    @Override
    public long getWallClockOffsetUs() {
      return ServerClock.getWallClockOffsetUs();
    }

    @Override
    public void requestDiskSync() {
      runner.requestSync(0, publisher::onDiskSynced);
    }

    @Override
    public void onAcknowledged(Manifest manifest) {
      loggedRejectionReason = "";
      acknowledgementListener.accept(manifest);
    }

    @Override
    public void onRefused(String reason, Action action) {
      latestRefusal = reason;
      if (action == Action.RETRY || !reason.equals(loggedRejectionReason)) {
        logger
            .atWarn()
            .addKeyValue("stream", stream)
            .addKeyValue("reason", reason)
            .log(
                switch (action) {
                  case RETRY -> "segment refused";
                  case DISCARD -> "segment discarded";
                  case WITHHOLD -> "segment withheld";
                });
      }
      if (action != Action.RETRY) {
        loggedRejectionReason = reason;
      }
      if (action == Action.DISCARD) {
        discardCountsByReason.merge(reason, 1, Integer::sum);
      }
      notifyWaiters();
    }
  }
}
