package org.gareplay.server.api;

import io.javalin.http.TooManyRequestsResponse;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Command;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the transcoders of this replica's fan feeds, and ends the feeds that have lost theirs. */
final class FeedHost implements AutoCloseable {
  /** How long a fan has to resume a feed whose transcoder was lost. */
  static final Duration RESUME_TIMEOUT = Duration.ofSeconds(30);

  private static final Logger logger = LoggerFactory.getLogger(FeedHost.class);
  private static final int MAX_FEED_COUNT = 4;

  private final OriginReplica replica;
  private final int replicaId;
  private final Map<String, FanFeed> feeds = new ConcurrentHashMap<>();
  private final ScheduledExecutorService watchdog =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("feed-watchdog", true));

  /** Used only by the watchdog. */
  private Map<Clip, Long> orphanedAtNsByClip = Map.of();

  @SuppressWarnings("FutureReturnValueIgnored") // checkFeeds handles its own failures.
  FeedHost(OriginReplica replica) {
    this.replica = replica;
    replicaId = replica.getOptions().replicaId();
    watchdog.scheduleWithFixedDelay(this::checkFeeds, 1, 1, TimeUnit.SECONDS);
  }

  /**
   * Starts a transcoder for {@code clip} once {@code command} has made this replica its host.
   *
   * @param admission runs if the replica has room, and throws to refuse the feed
   */
  void startFeed(Clip clip, Command command, Runnable admission) throws IOException {
    FanFeed feed = admitFeed(clip, admission);
    try {
      replica.executeCommand(command);
    } catch (RuntimeException e) {
      feeds.remove(clip.name(), feed);
      feed.release();
      throw e;
    }
    feed.start();
  }

  private synchronized FanFeed admitFeed(Clip clip, Runnable admission) throws IOException {
    feeds.values().removeIf(FanFeed::isFinished);
    if (feeds.values().stream().filter(feed -> feed.getPhoneId() != clip.phoneId()).count()
        >= MAX_FEED_COUNT) {
      throw new TooManyRequestsResponse(
          "this replica already hosts its limit of " + MAX_FEED_COUNT + " live feeds");
    }
    admission.run();
    FanFeed feed = new FanFeed(replica, clip);
    FanFeed previous = feeds.put(clip.name(), feed);
    if (previous != null) {
      previous.release();
    }
    // A fan who reloads the page replaces the earlier feed.
    feeds.forEach(
        (name, other) -> {
          if (other.getPhoneId() == clip.phoneId() && !name.equals(clip.name())) {
            other.abort("the same ticket started another camera");
          }
        });
    return feed;
  }

  /** Returns null if this replica has no transcoder for the feed. */
  @Nullable FanFeed findFeed(String name) {
    FanFeed feed = feeds.get(name);
    return feed == null || feed.isFinished() || feed.isReleased() ? null : feed;
  }

  private void checkFeeds() {
    try {
      feeds.values().removeIf(FanFeed::isFinished);
      feeds.values().forEach(FanFeed::abortIfTimedOut);
      // A feed that has started by now is in the list below, with its current host.
      List<FanFeed> started = feeds.values().stream().filter(FanFeed::isRunning).toList();
      List<Clip> openClips =
          replica.queryMatch(
              match ->
                  match
                      .getCatalogue()
                      .listClips(clip -> clip.kind() == Clip.Kind.FAN_FEED && clip.isOpen()));
      for (FanFeed feed : started) {
        if (openClips.stream()
            .noneMatch(
                clip -> clip.name().equals(feed.getName()) && clip.feed().hostId() == replicaId)) {
          feed.release();
        }
      }
      endOrphans(openClips);
    } catch (RuntimeException e) {
      logger.debug("cannot check the feeds now", e);
    }
  }

  private void endOrphans(List<Clip> openClips) {
    ReplicaStatus status = replica.getStatus().replica();
    long nowNs = System.nanoTime();
    Map<Clip, Long> orphans = new HashMap<>();
    for (Clip clip : openClips) {
      int hostId = clip.feed().hostId();
      if (hostId == replicaId
          ? findFeed(clip.name()) == null
          : status.role() == ReplicaStatus.Role.LEADER
              && !status.reachablePeerIds().contains(hostId)) {
        orphans.put(clip, orphanedAtNsByClip.getOrDefault(clip, nowNs));
      }
    }
    orphanedAtNsByClip = orphans;
    orphans.forEach(
        (clip, orphanedAtNs) -> {
          if (nowNs - orphanedAtNs > RESUME_TIMEOUT.toNanos()) {
            replica.executeCommand(
                new Command.EndFeed(
                    clip.name(),
                    new Clip.Feed(
                        clip.feed().hostId(), "the connection to the venue's server was lost")));
          }
        });
  }

  /** Leaves the feeds open, so that their fans can resume them on another replica. */
  @Override
  public void close() {
    watchdog.shutdown();
    feeds.values().forEach(FanFeed::release);
    try {
      for (FanFeed feed : feeds.values()) {
        feed.awaitFinished();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
