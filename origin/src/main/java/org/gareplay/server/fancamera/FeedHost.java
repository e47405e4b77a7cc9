package org.gareplay.server.fancamera;

import io.javalin.http.Context;
import io.javalin.http.ServiceUnavailableResponse;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.gareplay.server.api.RateLimiter;
import org.gareplay.server.ingest.SandboxPolicy;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.plan.FeedPlanner;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.publisher.WithheldFiles;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the transcoders of this replica's fan feeds, and ends the feeds that have lost theirs. */
final class FeedHost implements AutoCloseable {
  /** How long a fan has to resume a feed whose transcoder was lost. */
  static final Duration RESUME_TIMEOUT = Duration.ofSeconds(30);

  private static final String LOST_REASON = "the connection to the venue's server was lost";

  private static final String NO_SPACE_REASON =
      "this replica lacks the disk space to transcode the feed's unsaved video";

  private static final Logger logger = LoggerFactory.getLogger(FeedHost.class);

  /** Of one ticket, including those that only save their remaining video. */
  private static final int MAX_TRANSCODER_COUNT = 3;

  private final OriginReplica replica;
  private final int replicaId;
  private final ReplicaMonitor monitor;
  private final RecoveryFailures recoveryFailures;

  /** The latest recording of each feed. */
  private final Map<String, FanFeed> feeds = new ConcurrentHashMap<>();

  /** All recordings from their admission until their video is saved, oldest first. */
  private final List<FanFeed> recordings = new CopyOnWriteArrayList<>();

  /** The spools that an earlier process left. */
  private final List<Path> recoveredSpools;

  private final ScheduledExecutorService watchdog =
      Executors.newScheduledThreadPool(4, new DefaultThreadFactory("feed-watchdog", true));

  /** Used only by {@link #importLegacyRecordings}. */
  private boolean legacyRecordingsImported;

  /** Used only by {@link #checkFeeds}. */
  private Map<Clip, Integer> orphanSecondsByClip = Map.of();

  @SuppressWarnings("FutureReturnValueIgnored") // The tasks handle their own failures.
  FeedHost(OriginReplica replica, ReplicaMonitor monitor) throws IOException {
    this.monitor = monitor;
    this.replica = replica;
    replicaId = replica.getOptions().replicaId();
    recoveryFailures =
        new RecoveryFailures(replicaId, replica.getOptions().venue().origins().size());
    recoveredSpools = new CopyOnWriteArrayList<>(FeedSpool.listDirectories(replica.getOptions()));
    watchdog.scheduleWithFixedDelay(this::sampleReplicas, 0, 1, TimeUnit.SECONDS);
    watchdog.scheduleWithFixedDelay(this::checkFeeds, 1, 1, TimeUnit.SECONDS);
    watchdog.scheduleWithFixedDelay(this::saveRecoveredSpools, 0, 1, TimeUnit.SECONDS);
    watchdog.scheduleWithFixedDelay(this::importLegacyRecordings, 0, 1, TimeUnit.SECONDS);
  }

  /**
   * Starts a transcoder for {@code clip} once {@code command} has made this replica its host.
   *
   * @param limiter counts the request if the replica has room
   */
  void startFeed(Context context, Clip clip, Command command, RateLimiter limiter)
      throws IOException {
    FanFeed feed = admitFeed(context, clip, limiter);
    try {
      becomeHost(feed, command);
    } catch (CommandException e) {
      throw e.toResult().status() == CommandResult.Status.LIMIT_REACHED
          ? createRetryError(context, e.toResult().message())
          : e;
    }
    activateFeed(feed, command instanceof Command.MoveFeed);
  }

  /**
   * Ends a feed that has lost its transcoder. An approved one ends once this replica has saved its
   * remaining video, by the returned transcoder. If that cannot start, the feed stays open.
   */
  @Nullable FanFeed endOrphan(Clip clip, String reason) {
    if (clip.state() == Clip.State.PENDING) {
      endFeed(clip.name(), clip.feed().hostId(), reason);
      return null;
    }
    FanFeed feed;
    try {
      if (!hasRecoverySpace(clip.name())) {
        throw new IOException(NO_SPACE_REASON);
      }
      feed = addRecording(clip);
    } catch (IOException e) {
      logger
          .atWarn()
          .addKeyValue("feed", clip.name())
          .addKeyValue("reason", e.getMessage())
          .log("cannot recover a fan feed");
      moveToPeer(clip.name());
      return null;
    }
    becomeHost(feed, new Command.MoveFeed(clip.name(), replicaId));
    feed.abort(reason);
    activateFeed(feed, /* resuming= */ true);
    return feed;
  }

  /** Makes a healthy peer the feed's host, if there is one and this replica still is the host. */
  void handOverFeed(String name) {
    try {
      if (isCurrentHost(name)) {
        moveToPeer(name);
      }
    } catch (CommandException e) {
      logger.debug("cannot hand over feed {} now: {}", name, e.getMessage());
    }
  }

  /** The peer has no transcoder yet, so it treats the feed as an orphan. */
  private void moveToPeer(String name) {
    int peerId = monitor.findHealthyPeerId();
    if (peerId >= 0) {
      replica.executeCommand(new Command.MoveFeed(name, peerId));
    }
  }

  /**
   * Has no effect unless {@code hostId} is the feed's host. The log adds any loss to the reason.
   */
  void endFeed(String name, int hostId, String reason) {
    markPossibleLoss(name);
    replica.executeCommand(new Command.EndFeed(name, new Clip.Feed(hostId, reason)));
    logger.atInfo().addKeyValue("feed", name).addKeyValue("reason", reason).log("fan feed ended");
  }

  /** Only the replicas that were running know of lost disks, so the first of them records it. */
  private void markPossibleLoss(String name) {
    if (replica.queryMatch(match -> match.getRecordings().hasUnmarkedPossibleLoss(name))) {
      replica.executeCommand(
          new Command.ChangeRecording(new RecordingChange.MarkPossibleLoss(name)));
    }
  }

  private void becomeHost(FanFeed feed, Command command) {
    try {
      replica.executeCommand(command);
    } catch (RuntimeException e) {
      recordings.remove(feed);
      feed.cancelTranscoding();
      throw e;
    }
  }

  private synchronized FanFeed admitFeed(Context context, Clip clip, RateLimiter limiter)
      throws IOException {
    recordings.removeIf(FanFeed::isFinished);
    if (recordings.stream()
            .map(FanFeed::getPhoneId)
            .filter(id -> id != clip.phoneId())
            .distinct()
            .count()
        >= FeedPlanner.MAX_FEED_COUNT) {
      throw createRetryError(context, FeedPlanner.LIMIT_REASON);
    }
    if (clip.state() == Clip.State.PENDING) {
      FeedSpace.checkUnapprovedSpace(replica);
    } else if (!hasRecoverySpace(clip.name())) {
      throw createRetryError(context, NO_SPACE_REASON);
    }
    limiter.acquireToken(context);
    return addRecording(clip);
  }

  private static ServiceUnavailableResponse createRetryError(Context context, String reason) {
    context.header("Retry-After", "10");
    return new ServiceUnavailableResponse(reason);
  }

  private boolean hasRecoverySpace(String name) throws IOException {
    List<StoredRecording> stored =
        replica.queryMatch(match -> match.getRecordings().listRecordings(name)).stream()
            .filter(recording -> !isTranscoding(recording.id()))
            .toList();
    return Files.getFileStore(replica.getOptions().getTemporaryDirectory()).getUsableSpace()
        >= FeedSpace.getRecoveryBytes(stored);
  }

  private synchronized FanFeed addRecording(Clip clip) throws IOException {
    if (clip.phoneId() != Clip.OPERATOR) {
      SandboxPolicy.checkFanVideo();
    }
    FanFeed feed = new FanFeed(replica, this, clip);
    recordings.add(feed);
    return feed;
  }

  private synchronized void activateFeed(FanFeed feed, boolean resuming) {
    FanFeed previous = feeds.put(feed.getName(), feed);
    if (previous != null) {
      previous.release();
    }
    feed.start(previous, resuming);
    List<FanFeed> ofTicket =
        recordings.stream()
            .filter(other -> other.getPhoneId() == feed.getPhoneId() && other.isRunning())
            .toList();
    // A fan who reloads the page replaces the earlier feed, also if its resumption arrives late.
    FanFeed newest =
        ofTicket.stream()
            .reduce(
                feed,
                (best, other) -> other.getCreatedAtMs() > best.getCreatedAtMs() ? other : best);
    for (FanFeed other : ofTicket) {
      if (!other.getName().equals(newest.getName())) {
        other.abort("the same ticket started another camera");
      }
    }
    ofTicket.stream()
        .filter(other -> other.isReleased() || other.getAbortReason() != null)
        .limit(Math.max(0, ofTicket.size() - MAX_TRANSCODER_COUNT))
        .forEach(FanFeed::cancelTranscoding);
  }

  /** Blocks until this replica is current. Returns false if the feed has moved or ended. */
  boolean isCurrentHost(String name) {
    replica.awaitCurrent();
    Clip clip = replica.queryMatch(match -> match.getCatalogue().getClip(name));
    return isHostedHere(name, List.of(clip)) && clip.isOpen();
  }

  RecoveryFailures getRecoveryFailures() {
    return recoveryFailures;
  }

  /** Returns whether a transcoder of this replica has the recording. */
  boolean isTranscoding(long recordingId) {
    return recordings.stream()
        .anyMatch(feed -> feed.getRecordingId() == recordingId && !feed.isFinished());
  }

  /** Returns whether video of the feed is still in a spool or a recording outside the log. */
  boolean isRecovering(String name) {
    return recoveredSpools.stream().map(FeedSpool::getFeedName).anyMatch(name::equals)
        || replica.queryMatch(match -> match.getRecordings().awaitsImport(name));
  }

  private void importLegacyRecordings() {
    try {
      if (!legacyRecordingsImported) {
        LegacyRecordings.importRecordings(replica);
        legacyRecordingsImported = true;
      }
    } catch (CommandException unavailable) {
      logger.debug("cannot import the recordings now: {}", unavailable.getMessage());
    } catch (IOException | RuntimeException e) {
      logger.atWarn().addKeyValue("reason", e.toString()).log("cannot import a feed's recording");
    }
  }

  private void saveRecoveredSpools() {
    for (Path directory : List.copyOf(recoveredSpools)) {
      String name = FeedSpool.getFeedName(directory);
      try {
        replica.awaitCurrent();
        if (isHostedHere(name, listOpenClips()) || !WithheldFiles.listFiles(directory).isEmpty()) {
          try (FeedSpool spool = FeedSpool.reopen(replica, directory)) {
            spool.awaitSaved(watchdog::isShutdown);
          }
        } else {
          Directories.deleteRecursively(directory);
        }
      } catch (CommandException unavailable) {
        return;
      } catch (IOException | RuntimeException e) {
        logger
            .atWarn()
            .addKeyValue("feed", name)
            .addKeyValue("reason", e.getMessage())
            .log("cannot save the spool of a fan feed");
      }
      recoveredSpools.remove(directory);
    }
  }

  /** Returns null if this replica has no transcoder for the feed. */
  @Nullable FanFeed findFeed(String name) {
    FanFeed feed = feeds.get(name);
    return feed == null || feed.isFinished() || feed.isReleased() ? null : feed;
  }

  private void sampleReplicas() {
    try {
      monitor.addSample(replica.listStoringReplicaIds());
    } catch (RuntimeException e) {
      logger.debug("cannot sample the replicas now", e);
    }
  }

  private void checkFeeds() {
    try {
      feeds.values().removeIf(FanFeed::isFinished);
      recordings.removeIf(FanFeed::isFinished);
      if (recordings.isEmpty() && listOpenClips().isEmpty()) {
        return;
      }
      // A feed that has started by now is in the list below, with its current host.
      List<FanFeed> started = recordings.stream().filter(FanFeed::isRunning).toList();
      if (monitor.isDiskFull() && monitor.findHealthyPeerId() >= 0) {
        // A spool would take the log's reserve, and then discard video.
        started.forEach(FanFeed::abandonRecordings);
        listOpenClips().forEach(clip -> handOverFeed(clip.name()));
        return;
      }
      boolean available = isAvailable();
      started.forEach(feed -> feed.abortIfTimedOut(available));
      List<Clip> openClips = listOpenClips();
      recoveryFailures.addSample(
          openClips.stream().collect(Collectors.toMap(Clip::name, clip -> clip.feed().hostId())));
      started.stream()
          .filter(feed -> !isHostedHere(feed.getName(), openClips))
          .forEach(FanFeed::release);
      endOrphans(available ? openClips : List.of());
      if (available) {
        openClips.forEach(clip -> markPossibleLoss(clip.name()));
      }
    } catch (RuntimeException e) {
      logger.debug("cannot check the feeds now", e);
    }
  }

  private boolean isAvailable() {
    try {
      replica.awaitCurrent();
      return true;
    } catch (CommandException e) {
      return false;
    }
  }

  private List<Clip> listOpenClips() {
    return replica.queryMatch(
        match ->
            match
                .getCatalogue()
                .listClips(clip -> clip.kind() == Clip.Kind.FAN_FEED && clip.isOpen()));
  }

  private boolean isHostedHere(String name, List<Clip> openClips) {
    return openClips.stream()
        .anyMatch(clip -> clip.name().equals(name) && clip.feed().hostId() == replicaId);
  }

  private void endOrphans(List<Clip> openClips) {
    ReplicaStatus status = replica.getStatus().replica();
    Map<Clip, Integer> orphans = new HashMap<>();
    for (Clip clip : openClips) {
      int hostId = clip.feed().hostId();
      if (hostId == replicaId
          ? findFeed(clip.name()) == null && !isRecovering(clip.name())
          : status.role() == ReplicaStatus.Role.LEADER
              && (!status.reachablePeerIds().contains(hostId) || monitor.isDegraded(hostId))) {
        orphans.put(clip, orphanSecondsByClip.getOrDefault(clip, 0) + 1);
      }
    }
    orphanSecondsByClip = orphans;
    orphans.forEach(
        (clip, seconds) -> {
          if (seconds > RESUME_TIMEOUT.toSeconds()) {
            endOrphan(clip, LOST_REASON);
            // A recovery that could not start is repeated after another timeout.
            orphans.replace(clip, 0);
          }
        });
  }

  /** Leaves the feeds open, so that their fans can resume them on another replica. */
  @Override
  public void close() {
    watchdog.shutdown();
    long startNs = System.nanoTime();
    recordings.forEach(FanFeed::release);
    try {
      for (FanFeed feed : recordings) {
        feed.awaitShutdown(startNs);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
