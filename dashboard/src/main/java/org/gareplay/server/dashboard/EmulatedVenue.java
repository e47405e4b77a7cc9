package org.gareplay.server.dashboard;

import java.util.List;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** What the dashboard can also see and do when the phones and the radio are emulated. */
public interface EmulatedVenue {
  /** The dashboard's buttons for the emulation. */
  enum Action {
    REPLAY_GOAL,
    KILL_HEADS,
    ADD_INTERFERENCE,
    KILL_EDGE,
    KILL_ORIGIN_LEADER,
    USE_FLOODING,
    USE_GAREPLAY
  }

  /**
   * One phone. Coordinates are in metres.
   *
   * @param outcome that of its latest segment, or null if it had none in the last seconds
   */
  record Seat(double x, double y, boolean online, boolean head, @Nullable Outcome outcome) {}

  /**
   * The emulator's view of the last few seconds.
   *
   * @param busyShare mean share of time during which a phone hears a transmission
   * @param collisionShare share of nearby receptions that were lost to overlapping transmissions
   * @param failures faults of the emulation itself, such as a process that has died
   */
  record Snapshot(
      boolean flooding,
      List<Seat> seats,
      double busyShare,
      double collisionShare,
      List<String> failures) {}

  /** Called once per second, from one thread. */
  Snapshot takeSnapshot();

  /** Returns a sentence for the operator that states what happened. */
  String runAction(Action action) throws InterruptedException;
}
