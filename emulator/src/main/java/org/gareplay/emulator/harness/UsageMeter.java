package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.emulator.channel.RadioUsage;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Measurements;

/** Once a second, drains the batteries and samples the load of the channel and the tower. */
final class UsageMeter {
  private static final long INTERVAL_US = 1_000_000;
  private static final double CAPACITY_MA_US = 4400 * 3600e6;
  private static final double TRANSMIT_MA = 470;
  private static final double RECEIVE_MA = 98;
  private static final double IDLE_MA = 38;
  private static final double DOWNLOAD_MA = 145;

  /** The number of levels that a device's battery gauge distinguishes. */
  private static final int GAUGE_STEP_COUNT = 1000;

  private final RunContext context;
  private final Consumer<PhoneState> emptyBatteryListener;
  private final RadioUsage[] previousUsages;
  private final long[] previousDownloadUs;
  private final List<Measurements.Sample> timeline = new ArrayList<>();
  private long previousSampleUs;
  private int recordedCollapseCount;

  UsageMeter(RunContext context, Consumer<PhoneState> emptyBatteryListener) {
    this.context = context;
    this.emptyBatteryListener = emptyBatteryListener;
    previousUsages = new RadioUsage[context.phones.size()];
    previousDownloadUs = new long[context.phones.size()];
    Arrays.setAll(previousUsages, context.channel::getUsage);
    context.scheduler.scheduleRepeatedTask(INTERVAL_US, this::takeSample);
  }

  List<Measurements.Sample> getTimeline() {
    return timeline;
  }

  /** Accounts for the time since the previous sample, if any has passed. */
  void takeSample() {
    long elapsedUs = context.getNowUs() - previousSampleUs;
    if (elapsedUs == 0) {
      return;
    }
    previousSampleUs = context.getNowUs();
    context.tower.advanceTo(previousSampleUs);
    for (;
        recordedCollapseCount < context.tower.getTotals().collapseCount();
        recordedCollapseCount++) {
      context.history.accept(new HistoryEvent.TowerCollapsed(previousSampleUs));
    }
    long heardUs = 0;
    long controlUs = 0;
    for (PhoneState phone : context.phones) {
      RadioUsage usage = context.channel.getUsage(phone.index);
      heardUs += usage.heardUs() - previousUsages[phone.index].heardUs();
      controlUs += usage.controlUs() - previousUsages[phone.index].controlUs();
      drainBattery(phone, usage, elapsedUs);
      previousUsages[phone.index] = usage;
    }
    double totalUs = (double) elapsedUs * context.phones.size();
    int second = timeline.size();
    timeline.add(
        new Measurements.Sample(
            heardUs / totalUs,
            controlUs / totalUs,
            Arrays.stream(context.tower.getDownlinkMbps(second)).max().orElseThrow(),
            Arrays.stream(context.tower.getUplinkMbps(second)).max().orElseThrow()));
  }

  private void drainBattery(PhoneState phone, RadioUsage usage, long elapsedUs) {
    RadioUsage previous = previousUsages[phone.index];
    long downloadUs = context.tower.getDownloadUs(phone.index);
    double chargeMaUs =
        (phone.isStarted ? IDLE_MA * elapsedUs : 0)
            + (TRANSMIT_MA - IDLE_MA) * (usage.transmitUs() - previous.transmitUs())
            + (RECEIVE_MA - IDLE_MA) * (usage.receiveUs() - previous.receiveUs())
            + DOWNLOAD_MA * (downloadUs - previousDownloadUs[phone.index]);
    previousDownloadUs[phone.index] = downloadUs;
    int previousStep = (int) (phone.batteryLevel * GAUGE_STEP_COUNT);
    phone.batteryDrain += chargeMaUs / CAPACITY_MA_US;
    phone.batteryLevel = Math.max(0, phone.batteryLevel - chargeMaUs / CAPACITY_MA_US);
    if (phone.isStarted && phone.batteryLevel == 0) {
      emptyBatteryListener.accept(phone);
    } else if (phone.isStarted && previousStep != (int) (phone.batteryLevel * GAUGE_STEP_COUNT)) {
      context.driver.sendCommand(phone.index, new PhoneCommand.SetBattery(phone.batteryLevel));
    }
  }
}
