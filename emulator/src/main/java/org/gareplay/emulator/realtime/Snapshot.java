package org.gareplay.emulator.realtime;

import java.util.List;
import org.gareplay.emulator.channel.ChannelTotals;
import org.gareplay.emulator.report.Measurements;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.emulator.tower.TowerTotals;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * The live state of an {@link Emulation}.
 *
 * @param seats by phone
 * @param timeline the latest seconds of airtime and tower load, oldest first
 * @param failures describes each process that has exited on its own, and a failure of the medium
 */
public record Snapshot(
    double timeS,
    ProtocolKind protocol,
    List<Seat> seats,
    List<Measurements.Sample> timeline,
    ChannelTotals channel,
    TowerTotals tower,
    List<String> failures) {
  static final int MAX_TIMELINE_SIZE = 120;

  /**
   * One phone at its initial position.
   *
   * @param outcome of its latest live segment, or null if it had none in the last seconds
   */
  public record Seat(
      double xM,
      double yM,
      int cluster,
      boolean crashed,
      boolean head,
      @Nullable Outcome outcome) {}
}
