package org.gareplay.emulator.realtime;

import java.util.ArrayDeque;
import java.util.Queue;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.radio.RadioSession;
import org.gareplay.server.transport.Connection;
import org.jspecify.annotations.Nullable;

/** The medium's record of one incarnation of a node process. */
final class RemoteProcess {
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

  RemoteProcess(Placement placement, int incarnation, boolean wipe) {
    this.placement = placement;
    this.incarnation = incarnation;
    this.wipe = wipe;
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
