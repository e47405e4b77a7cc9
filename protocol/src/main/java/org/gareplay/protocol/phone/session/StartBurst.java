package org.gareplay.protocol.phone.session;

import java.util.function.Predicate;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.relay.HeadRelay;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.Urgency;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/**
 * Has a new head in a long cycle send a few frames out of turn, of a generation that its neighbours
 * still lack. By its first turn, other heads would have delivered most of what it holds.
 */
final class StartBurst {
  /** In a shorter cycle, a turn follows about as soon as the next heartbeat's burst would. */
  private static final long MIN_CYCLE_US = 2 * Heartbeat.INTERVAL_US;

  private static final int FRAME_COUNT = 3;

  /** Unless they have a backlog, heads have delivered an older generation. */
  private static final long MAX_AGE_US = 400_000;

  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SegmentCache cache;
  private final SymbolReceiver receiver;
  private final HeadRelay relay;
  private long endUs = Times.NEVER_US;
  private boolean backlogSent;

  StartBurst(
      LocalTimer timer,
      ProtocolClock clock,
      SegmentCache cache,
      SymbolReceiver receiver,
      HeadRelay relay) {
    this.timer = timer;
    this.clock = clock;
    this.cache = cache;
    this.receiver = receiver;
    this.relay = relay;
  }

  void onTermStarted(long cycleUs) {
    endUs = cycleUs > MIN_CYCLE_US ? timer.getNowUs() + FailoverBudget.LIMIT_US : Times.NEVER_US;
    backlogSent = false;
  }

  /** Sends a new generation once, and before that at most one of the heads' backlog. */
  void sendDueFrames() {
    long nowUs = timer.getNowUs();
    if (nowUs >= endUs || receiver.isQuarantined()) {
      return;
    }
    long minSignedAtMs = (clock.getTimeUs(nowUs) - MAX_AGE_US) / 1000;
    if (trySend(generation -> generation.record.getSignedAtMs() > minSignedAtMs)) {
      endUs = Times.NEVER_US;
    } else if (!backlogSent) {
      backlogSent =
          trySend(
              generation ->
                  !generation.complete
                      && nowUs - generation.proactiveAtUs <= Heartbeat.INTERVAL_US);
    }
  }

  private boolean trySend(Predicate<GenerationState> condition) {
    long nowUs = timer.getNowUs();
    for (GenerationState generation : cache.listRecentGenerations(nowUs - MAX_AGE_US)) {
      if (condition.test(generation)
          && generation.getUrgency(nowUs) != Urgency.REPLAY
          && generation.canRecode(FRAME_COUNT)) {
        relay.addRecodingQuota(generation, FRAME_COUNT, true);
        relay.startBurst(FRAME_COUNT + 1); // A stripe may be queued ahead of them.
        return true;
      }
    }
    return false;
  }
}
