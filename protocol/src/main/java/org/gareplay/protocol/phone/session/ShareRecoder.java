package org.gareplay.protocol.phone.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.relay.HeadRelay;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.Urgency;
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

  /** The share of its turns that a head fills beside its stripes during {@link #STARTUP_US}. */
  private static final double STARTUP_TURN_SHARE = 0.35;

  /** The share of its peak rate that a head keeps during {@link #STARTUP_US}. */
  private static final double STARTUP_PEAK_SHARE = 1.0 / 3;

  /**
   * The share of its peak rate that a head keeps if no standby could replace it. It is then its own
   * replacement after a fault of its transmitter, which it cannot observe.
   */
  private static final double STEADY_PEAK_SHARE = 1.0 / 8;

  private final LocalTimer timer;
  private final FrameSender sender;
  private final SegmentCache cache;
  private final SymbolReceiver receiver;
  private final HeadRelay relay;
  private final Map<GenerationState, Integer> frameCounts = new HashMap<>();
  private final RateFloor floor;
  private int floorSequence;
  private boolean running;
  private double creditFrameCount;
  private long startupAtUs = Times.NEVER_US;
  private long urgentAtUs = Times.NEVER_US;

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
    floor = new RateFloor(relay);
  }

  void setRunning(boolean running) {
    creditFrameCount = this.running ? creditFrameCount : Double.POSITIVE_INFINITY;
    this.running = running;
  }

  /**
   * Starts the period in which a new or returning head supplements too few stripes. Only an {@code
   * urgent} one recodes video that is past its deadline.
   */
  void beginStartup(boolean urgent) {
    if (urgent) {
      urgentAtUs = timer.getNowUs();
      frameCounts.clear();
    }
    startupAtUs = timer.getNowUs();
    floor.clearSurplus();
  }

  /** Queues the frames of one heartbeat interval. */
  void queueFrames(DownlinkMessage.HeadAssignment assignment) {
    ClusterSchedule schedule = assignment.schedule();
    double framesPerUs =
        (running ? TURN_SHARE : STARTUP_TURN_SHARE)
            * sender.getProfile().getFramesPerSecond(schedule.rate())
            / 1e6
            * schedule.slots().size()
            / schedule.slotCount()
            / assignment.headIds().size();
    queueShareFrames(schedule, assignment.headIds().size(), framesPerUs);
    queueFloorFrames(assignment, framesPerUs);
  }

  /** Repeats live video in idle turns, while the head sends far less than it recently did. */
  private void queueFloorFrames(DownlinkMessage.HeadAssignment assignment, double framesPerUs) {
    long nowUs = timer.getNowUs();
    boolean scarce = assignment.standbyIds().size() < assignment.headIds().size();
    double peakShare =
        nowUs - startupAtUs <= STARTUP_US ? STARTUP_PEAK_SHARE : scarce ? STEADY_PEAK_SHARE : 0;
    double deficitBytes =
        floor.updateDeficit(nowUs, peakShare, framesPerUs * AirtimePlan.SYMBOL_BYTES);
    if (deficitBytes <= 0 || relay.hasWork()) {
      return;
    }
    List<GenerationState> held = cache.listRecentGenerations(nowUs - MAX_AGE_US);
    held.removeIf(
        generation ->
            !(generation.complete || canRecodePart(generation))
                || (nowUs - urgentAtUs > STARTUP_US
                    && generation.getUrgency(nowUs) == Urgency.REPLAY));
    if (!held.isEmpty()) {
      GenerationState generation = held.get(Math.floorMod(floorSequence++, held.size()));
      relay.addRecodingQuota(generation, (int) Math.ceil(deficitBytes / generation.symbolBytes));
    }
  }

  private boolean canRecodePart(GenerationState generation) {
    return generation.getDeficit() < generation.symbolCount
        && !isArriving(generation)
        && !receiver.isQuarantined();
  }

  /** The queue holds back recoded frames of a generation that is still arriving. */
  private boolean isArriving(GenerationState generation) {
    return !generation.complete
        && timer.getNowUs() - generation.progressAtUs < FailoverBudget.SILENCE_US;
  }

  /** Queues the head's part of each recent generation, newest first. */
  private void queueShareFrames(ClusterSchedule schedule, int headCount, double framesPerUs) {
    long nowUs = timer.getNowUs();
    RadioProfile radio = sender.getProfile();

    if (!running && nowUs - startupAtUs > STARTUP_US) {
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
    if (nowUs - urgentAtUs > STARTUP_US
        && recent.stream().allMatch(generation -> generation.getUrgency(nowUs) == Urgency.REPLAY)) {
      return;
    }
    for (GenerationState generation : recent) {
      // A head's share is at most its part of the generation and as much redundancy.
      int heldCount = generation.symbolCount - generation.getDeficit();

      int fullShare = (2 * heldCount + headCount - 1) / headCount;
      int share = isArriving(generation) ? Math.min(fullShare, heldCount / 3) : fullShare;
      double frameCost = Math.min(1, (double) generation.symbolBytes / AirtimePlan.SYMBOL_BYTES);
      int count =
          Math.min(
              (int) (creditFrameCount / frameCost),
              share - frameCounts.getOrDefault(generation, 0));
      if (count > 0 && (generation.complete || !receiver.isQuarantined())) {
        creditFrameCount -= count * frameCost;
        frameCounts.merge(generation, count, Integer::sum);
        relay.addRecodingQuota(generation, count);
      }
    }
  }
}
