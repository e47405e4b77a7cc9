package org.gareplay.emulator.report;

import java.util.List;
import java.util.Map;
import org.gareplay.emulator.channel.ChannelTotals;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a run that its history does not contain. The driver collects them.
 *
 * @param timeline one sample per second of the run
 * @param warnings sentences that qualify the results, such as a medium that lagged behind real time
 * @param extras further keys for report.json, such as phone counters; values that Jackson can write
 */
public record Measurements(
    Run run,
    Radio radio,
    Tower tower,
    Phones phones,
    List<Sample> timeline,
    List<String> warnings,
    Map<String, ?> extras) {
  /**
   * How the run was executed.
   *
   * @param driver {@code simulate} or {@code emulate}
   */
  public record Run(String driver, int payloadPhoneCount, double wallS) {}

  /**
   * Channel counters.
   *
   * @param totals for the whole run
   * @param controlAirtimeShares by phone, the share of time in which it heard control messages
   */
  public record Radio(ChannelTotals totals, List<Double> controlAirtimeShares) {}

  /**
   * Tower counters.
   *
   * @param downlinkBytes for the whole run, control messages included
   */
  public record Tower(long downlinkBytes, int collapseCount) {}

  /**
   * Figures that only the harness can observe on phones.
   *
   * @param clockErrorP99Ms null if no two senders heard each other
   * @param batteryDrains by phone, the share of the capacity that it used in the whole run
   */
  public record Phones(
      @Nullable Double clockErrorP99Ms, int falseTakeoverCount, List<Double> batteryDrains) {}

  /**
   * One second of the run.
   *
   * @param airtimeShare the mean over phones of the share of time in which they heard a sender
   * @param controlAirtimeShare the control part of {@code airtimeShare}
   * @param towerDownlinkMbps the rate in the sector with the most downlink traffic in this second
   * @param towerUplinkMbps the rate in the sector with the most uplink traffic in this second
   */
  public record Sample(
      double airtimeShare,
      double controlAirtimeShare,
      double towerDownlinkMbps,
      double towerUplinkMbps) {}
}
