package org.gareplay.emulator.realtime;

import java.util.ArrayDeque;
import java.util.Queue;
import org.gareplay.emulator.realtime.control.HostHealth;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.radio.RadioSession;
import org.gareplay.protocol.time.Times;
import org.gareplay.server.transport.Connection;
import org.jspecify.annotations.Nullable;

/** The medium's record of one incarnation of a node process. */
final class RemoteProcess {
  /** A resumed phone has run its overdue timer within this time. */
  private static final long RESUMPTION_US = 1_000_000;

  final Placement placement;
  final int incarnation;
  final boolean wipe;

  /** The commands that await {@link #isReachable}. */
  final Queue<Message> deferredMessages = new ArrayDeque<>();

  Message.ProcessState state = Message.ProcessState.RUNNING;
  @Nullable Connection connection;
  @Nullable RadioSession session;
  long nonce;

  /** The copy of its disk that a replica starts on. */
  @Nullable Integer diskCopyId;

  boolean ready;
  boolean started;
  boolean finished;
  boolean leader;
  long eventCount;

  /** The true time before which the medium has all events of this process. */
  long reportedUntilUs;

  /** The number of liveness checks since the last status. */
  int missedCheckCount;

  /** Whether the process stopped answering for a reason outside the scenario. */
  boolean lost;

  /** Describes an exit that the scenario did not cause. */
  @Nullable String exitReason;

  private boolean resuming;
  private long resumedAtUs = Times.NEVER_US;

  RemoteProcess(Placement placement, int incarnation, boolean wipe) {
    this.placement = placement;
    this.incarnation = incarnation;
    this.wipe = wipe;
  }

  /** Notes the end of a scenario's pause of this process, or of one of its phones. */
  void markResumed() {
    resuming = true;
  }

  /**
   * Returns the health of a status, without the timers that a scenario's pause may have delayed.
   */
  HostHealth takeHealth(long timeUs, HostHealth health) {
    resumedAtUs = resuming ? timeUs : resumedAtUs;
    resuming = false;
    return timeUs - resumedAtUs < RESUMPTION_US ? health.withoutSenderTimers() : health;
  }

  boolean isKilled() {
    return state == Message.ProcessState.KILLED;
  }

  boolean isReachable() {
    return started && !lost && !isKilled();
  }

  boolean isResponsive() {
    return isReachable() && state == Message.ProcessState.RUNNING;
  }
}
