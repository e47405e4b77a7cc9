package org.gareplay.emulator.simulate;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A server machine in virtual time.
 *
 * @param <P> the state of its process, which a crash discards
 */
abstract class VirtualServer<P> extends WindowTask {
  /** The servers' clock at the start of the run, in microseconds since 1970. */
  static final long EPOCH_US = 1_800_000_000_000_000L;

  /** The one-way delay between two servers. It is at least one window. */
  private static final long LINK_DELAY_US = 1000;

  /** A call into the process, at a server time. */
  interface Input<P> {
    void applyTo(P process, long serverTimeUs);
  }

  private record PendingInput<P>(long timeUs, long sequence, Input<P> input) {}

  private final int nodeOrder;
  private final PriorityQueue<PendingInput<P>> inputs =
      new PriorityQueue<>(
          Comparator.<PendingInput<P>>comparingLong(PendingInput::timeUs)
              .thenComparingLong(PendingInput::sequence));
  private @Nullable P process;
  private boolean isPaused;
  private long wallClockErrorUs;

  /**
   * The monotonic clock at the start of the run. Like a real one, it starts from the wall clock.
   */
  private long epochUs = EPOCH_US;

  private Set<Integer> unreachableReplicas = Set.of();
  private long nextSequence;
  private long nowUs;
  private long timerUs = Long.MAX_VALUE;

  VirtualServer(int serverId) {
    nodeOrder = -1 - serverId;
  }

  abstract void onTimer(P runningProcess, long serverTimeUs);

  /** Returns the server time at which {@link #onTimer} is due. */
  abstract long getNextTimerUs(P runningProcess);

  /** Returns the process, or null after a crash. */
  final @Nullable P getProcess() {
    return process;
  }

  final boolean isPaused() {
    return isPaused;
  }

  final long getNowUs() {
    return nowUs;
  }

  final long getServerTimeUs() {
    return toServerTimeUs(nowUs);
  }

  final long toServerTimeUs(long timeUs) {
    return epochUs + timeUs;
  }

  final void setWallClockError(long errorUs) {
    wallClockErrorUs = errorUs;
  }

  /** Returns how far the wall clock has moved against the server time since the process started. */
  final long getWallClockStepUs() {
    return EPOCH_US + wallClockErrorUs - epochUs;
  }

  final void setUnreachableReplicas(Set<Integer> replicaIds) {
    unreachableReplicas = replicaIds;
  }

  final boolean canReachReplica(int replicaId) {
    return !unreachableReplicas.contains(replicaId);
  }

  /** Creates the process; {@code factory} receives the server time. */
  final void startProcess(long timeUs, LongFunction<P> factory) {
    nowUs = timeUs;
    timerUs = timeUs;
    epochUs = EPOCH_US + wallClockErrorUs;
    process = factory.apply(epochUs + timeUs);
  }

  void crashProcess() {
    process = null;
    isPaused = false;
    inputs.clear();
  }

  final void setPaused(boolean paused) {
    isPaused = paused;
  }

  /** Queues an input from outside, between two windows. A crashed server drops it. */
  final void addInput(long timeUs, Input<P> input) {
    if (process != null) {
      scheduleInput(timeUs, input);
    }
  }

  /** Queues an input for this server's own process. */
  final void scheduleInput(long timeUs, Input<P> input) {
    inputs.add(new PendingInput<>(timeUs, nextSequence++, input));
  }

  /** Sends a message to another server. */
  final <Q> void sendMessage(VirtualServer<Q> receiver, Input<Q> input) {
    addEffect(timeUs -> receiver.addInput(timeUs + LINK_DELAY_US, input));
  }

  /** Defers {@code action} to the serial phase; it receives the current true time. */
  final void addEffect(LongConsumer action) {
    long timeUs = nowUs;
    addEffect(timeUs, nodeOrder, () -> action.accept(timeUs));
  }

  @Override
  final void runWindow(long startUs, long endUs) {
    while (process != null && !isPaused) {
      long inputUs = inputs.isEmpty() ? Long.MAX_VALUE : inputs.element().timeUs();
      if (Math.min(inputUs, timerUs) >= endUs) {
        return;
      }
      nowUs = Math.max(startUs, Math.min(inputUs, timerUs));
      long minTimerUs = nowUs;
      if (inputUs < timerUs) {
        inputs.remove().input().applyTo(process, getServerTimeUs());
      } else {
        onTimer(process, getServerTimeUs());
        minTimerUs += MIN_TIMER_INTERVAL_US;
      }
      timerUs = Math.max(epochUs + minTimerUs, getNextTimerUs(process)) - epochUs;
    }
  }
}
