package org.gareplay.server.fancamera;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.publisher.InterruptedSegments;
import org.gareplay.server.publisher.Publisher;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.publisher.WithheldFiles;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes an approved feed's video through a directory that survives a restart of the replica.
 * One thread uses it, apart from {@link #setConnected}.
 */
final class FeedSpool implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(FeedSpool.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** After a feed has moved, this many polls without progress mean that its new host publishes. */
  private static final int MAX_STALLED_POLL_COUNT = 15;

  private final OriginReplica replica;
  private final String name;
  private final Path directory;
  private final PublisherClient publisher;
  private final AtomicLong savedMs = new AtomicLong();
  private boolean obsolete;

  private FeedSpool(OriginReplica replica, Path directory, Consumer<Publisher> initializer)
      throws IOException {
    this.replica = replica;
    this.directory = directory;
    name = getFeedName(directory);
    OriginOptions options = replica.getOptions();
    publisher =
        PublisherClient.start(
            options.venue(),
            options.keys(),
            name,
            Clip.Feed.FORMAT,
            directory,
            manifest -> savedMs.addAndGet(manifest.durationMs()),
            initializer);
  }

  static FeedSpool create(OriginReplica replica, String name) throws IOException {
    Path parent = Files.createDirectories(getParent(replica.getOptions()));
    return new FeedSpool(
        replica, Files.createTempDirectory(parent, name + "."), Publisher::setFailingOnFullDisk);
  }

  /**
   * Opens a directory of {@link #listDirectories}, to send what it holds. An interrupted segment is
   * left to the recovery of its recording, whose whole version it would otherwise displace.
   */
  static FeedSpool reopen(OriginReplica replica, Path directory) throws IOException {
    String name = getFeedName(directory);
    List<StoredRecording> stored =
        replica.queryMatch(match -> match.getRecordings().listRecordings(name));
    InterruptedSegments.deleteLastSegment(
        directory,
        name,
        token ->
            stored.stream()
                .anyMatch(
                    recording ->
                        recording.checkpoint() != null
                            && recording.id() == RecordingIds.getRecordingId(token)));
    return new FeedSpool(replica, directory, Publisher::setDrainOnly);
  }

  static List<Path> listDirectories(OriginOptions options) throws IOException {
    if (!Files.exists(getParent(options))) {
      return List.of();
    }
    try (Stream<Path> directories = Files.list(getParent(options))) {
      return directories.toList();
    }
  }

  static String getFeedName(Path directory) {
    return directory.getFileName().toString().replaceFirst("\\.[^.]*$", "");
  }

  private static Path getParent(OriginOptions options) {
    return options.dataDirectory().resolve("gareplay-feeds");
  }

  void addChunk(
      CaptureChunk chunk,
      long segmentToken,
      CaptureContext context,
      boolean endOfFeed,
      long ageMs) {
    publisher.setCaptureContext(context);
    publisher.setSegmentToken(segmentToken);
    publisher.addChunk(chunk, endOfFeed, 1000 * ageMs);
  }

  /**
   * A replica that is not current cannot notice a new host, and must not keep the stream from it.
   */
  void setConnected(boolean connected) {
    publisher.setUnreachableReplicas(connected ? Set.of() : Set.of(0, 1, 2));
  }

  /**
   * Waits through any outage until the spool is empty or the feed can no longer take its video. If
   * {@code stopping} becomes true first, the directory stays for the next start.
   *
   * @return whether the spool is empty
   */
  boolean awaitSaved(BooleanSupplier stopping) {
    boolean drained = awaitDrained(stopping);
    while (!commitWithheldSegments()) {
      if (stopping.getAsBoolean()) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return drained;
  }

  /** Makes {@link #close} delete the unsent video, which the recording's pieces still hold. */
  void markObsolete() {
    obsolete = true;
  }

  /** Moves the withheld segments into the log. Returns false if any remains only in the spool. */
  boolean commitWithheldSegments() {
    try {
      for (Path path : WithheldFiles.listFiles(directory)) {
        byte[] file = Files.readAllBytes(path);
        long token = WithheldFiles.parseToken(file);
        if (token != 0) {
          replica.executeCommand(
              new Command.ChangeRecording(
                  new RecordingChange.Withhold(name, token, file.length),
                  Command.ChangeRecording.ANY_HOST,
                  file));
        }
        Files.delete(path);
      }
      return true;
    } catch (CommandException unavailable) {
      logger.debug(
          "cannot commit a withheld segment of {} now: {}", name, unavailable.getMessage());
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean awaitDrained(BooleanSupplier stopping) {
    int stalledPollCount = 0;
    long previousSavedMs = savedMs.get();
    while (!publisher.awaitDrained(POLL_INTERVAL)) {
      if (stopping.getAsBoolean()) {
        return false;
      }
      int hostId = findHostId();
      long currentSavedMs = savedMs.get();
      boolean stalled =
          hostId != replica.getOptions().replicaId() && currentSavedMs == previousSavedMs;
      stalledPollCount = stalled ? stalledPollCount + 1 : 0;
      previousSavedMs = currentSavedMs;
      if (hostId < 0 || stalledPollCount > MAX_STALLED_POLL_COUNT) {
        logger
            .atWarn()
            .addKeyValue("feed", name)
            .log("discarding the spool of a feed that has ended or moved");
        obsolete = true;
        return false;
      }
    }
    obsolete = true;
    return true;
  }

  /** Returns -1 if the feed is closed, and this replica's id while it cannot tell. */
  private int findHostId() {
    try {
      return replica
          .queryMatch(match -> Optional.ofNullable(match.getCatalogue().findClip(name)))
          .filter(Clip::isOpen)
          .map(clip -> clip.feed().hostId())
          .orElse(-1);
    } catch (CommandException e) {
      return replica.getOptions().replicaId();
    }
  }

  @Override
  public void close() throws IOException {
    publisher.close();
    if (obsolete && commitWithheldSegments()) {
      Directories.deleteRecursively(directory);
    }
  }
}
