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

/**
 * Fills the turns of a head that gets no stripes with recoded video whose deadline has not passed.
 */
final class ShareRecoder {
  /** The rest of each turn is left for repair, and keeps the queue empty for the first stripe. */
  private static final double TURN_SHARE = 0.75;

  /** Video can be of use for a segment's duration plus the playout delay. */
  private static final long MAX_AGE_US = 4_000_000;

  private final LocalTimer timer;
  private final FrameSender sender;
  private final SegmentCache cache;
  private final SymbolReceiver receiver;
  private final HeadRelay relay;
  private final Map<GenerationState, Integer> frameCounts = new HashMap<>();

  private boolean running;
  private double creditFrameCount;

  /** Until then a new sender also fills its turns beside stripes, which may be too few at first. */
  private long startEndUs = Times.NEVER_US;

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
    cache.addReferenceSource(frameCounts.keySet()::forEach);
  }

  void onTermStarted() {
    creditFrameCount = Double.POSITIVE_INFINITY;
    startEndUs = timer.getNowUs() + FailoverBudget.LIMIT_US;
  }

  void setRunning(boolean running) {
    creditFrameCount =
        this.running || timer.getNowUs() < startEndUs ? creditFrameCount : Double.POSITIVE_INFINITY;
    this.running = running;
  }

  /**
   * Queues the frames of one heartbeat interval.
   *
   * @param deadlineMarginUs by how much this phone's deadlines precede the signed ones
   */
  void queueFrames(DownlinkMessage.HeadAssignment assignment, long deadlineMarginUs) {
    if (!running && timer.getNowUs() >= startEndUs) {
      frameCounts.clear();
      return;
    }
    ClusterSchedule schedule = assignment.schedule();
    double framesPerUs =
        TURN_SHARE
            * sender.getProfile().getFramesPerSecond(schedule.rate())
            / 1e6
            * schedule.slots().size()
            / schedule.slotCount()
            / assignment.headIds().size();
    int headCount = assignment.headIds().size();
    long nowUs = timer.getNowUs();
    RadioProfile radio = sender.getProfile();

    double turnFrameCount = framesPerUs * Math.max(Heartbeat.INTERVAL_US, schedule.getCycleUs());
    creditFrameCount =
        Math.min(
            Math.max(2, radio.getAggregation()) + turnFrameCount,
            creditFrameCount + framesPerUs * Heartbeat.INTERVAL_US);
    if (creditFrameCount < radio.getAggregation() || relay.hasWork()) {
      return;
    }
    List<GenerationState> recent = cache.listRecentGenerations(nowUs - MAX_AGE_US);
    recent.removeIf(
        generation ->
            generation.getUrgency(nowUs - deadlineMarginUs) == Urgency.REPLAY
                || (!running && generation.suppliedAtUs > nowUs - MAX_AGE_US));
    frameCounts.keySet().retainAll(recent);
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
        org.gareplay.protocol.Dbg.add("shareRec", count);
        relay.addRecodingQuota(generation, count, false);
      }
    }
  }

  /** The queue holds back recoded frames of a generation that is still arriving. */
  private boolean isArriving(GenerationState generation) {
    return !generation.complete
        && timer.getNowUs() - generation.progressAtUs < FailoverBudget.SILENCE_US;
  }
}
