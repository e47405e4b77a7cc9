package org.gareplay.protocol.phone.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.relay.HeadRelay;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/** Fills the turns of a head that gets no or too few stripes with recoded recent video. */
final class ShareRecoder {
  /** The rest of each turn is left for repair, and keeps the queue empty for the first stripe. */
  private static final double TURN_SHARE = 0.75;

  /** Video can be of use for a segment's duration plus the playout delay. */
  private static final long MAX_AGE_US = 4_000_000;

  /** A congested tower delivers a few stripes, which must not end a replacement's recoding. */
  private static final long STARTUP_US = 3 * FailoverBudget.LIMIT_US / 2;

  /** The fraction of the recoding rate that a replacement keeps up during {@link #STARTUP_US}. */
  private static final double MIN_STARTUP_SHARE = 0.5;

  private final LocalTimer timer;
  private final FrameSender sender;
  private final SegmentCache cache;
  private final SymbolReceiver receiver;
  private final HeadRelay relay;
  private final Map<GenerationState, Integer> frameCounts = new HashMap<>();
  private boolean running;
  private double creditFrameCount;
  private long startupAtUs = Times.NEVER_US;
  private long startupFrameCount;

  ShareRecoder(
      LocalTimer timer,
      FrameSender sender,
      SegmentCache cache,
      SymbolReceiver receiver,
      HeadRelay relay) {
    this.receiver = receiver;
    this.timer = timer;
    this.sender = sender;
    this.cache = cache;
    this.relay = relay;
  }

  void setRunning(boolean running) {
    creditFrameCount = this.running ? creditFrameCount : Double.POSITIVE_INFINITY;
    this.running = running;
  }

  /** Starts the period in which the replacement of a lost head supplements too few stripes. */
  void beginStartup() {
    startupAtUs = timer.getNowUs();
    startupFrameCount = sender.getHeadFrameCount();
  }

  private boolean isBelowStartupRate(double framesPerUs) {
    long elapsedUs = timer.getNowUs() - startupAtUs;
    return elapsedUs < STARTUP_US
        && sender.getHeadFrameCount() - startupFrameCount
            < MIN_STARTUP_SHARE * framesPerUs * elapsedUs;
  }

  /** Queues the frames of one heartbeat interval, from the newest generations first. */
  void queueFrames(DownlinkMessage.HeadAssignment assignment) {
    long nowUs = timer.getNowUs();
    RadioProfile radio = sender.getProfile();
    ClusterSchedule schedule = assignment.schedule();
    int headCount = assignment.headIds().size();
    double framesPerUs =
        TURN_SHARE
            * radio.getFramesPerSecond(schedule.rate())
            / 1e6
            * schedule.slots().size()
            / schedule.slotCount()
            / headCount;
    if (!running && !isBelowStartupRate(framesPerUs)) {
      frameCounts.clear();
      return;
    }
    double turnFrameCount = framesPerUs * Math.max(Heartbeat.INTERVAL_US, schedule.getCycleUs());
    creditFrameCount =
        Math.min(
            Math.max(2, radio.getAggregation()) + turnFrameCount,
            creditFrameCount + framesPerUs * Heartbeat.INTERVAL_US);
    if (creditFrameCount < radio.getAggregation() || relay.hasWork()) {
      return;
    }
    List<GenerationState> recent = cache.listRecentGenerations(nowUs - MAX_AGE_US);
    frameCounts.keySet().retainAll(recent);
    for (GenerationState generation : recent) {
      // A head's share is at most its part of the generation and as much redundancy.
      int share =
          (2 * (generation.symbolCount - generation.getDeficit()) + headCount - 1) / headCount;
      int count = Math.min((int) creditFrameCount, share - frameCounts.getOrDefault(generation, 0));
      if (count > 0 && (generation.complete || !receiver.isQuarantined())) {
        creditFrameCount -= count;
        frameCounts.merge(generation, count, Integer::sum);
        relay.addRecodingQuota(generation, count);
      }
    }
  }
}
