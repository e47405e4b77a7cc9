package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.gareplay.emulator.channel.ChannelSettings;
import org.jspecify.annotations.Nullable;

/** Samples the difference between the protocol clocks of recent senders within radio range. */
final class ClockErrorMeter {
  private static final long SAMPLE_INTERVAL_US = 1_000_000;
  private static final int PARTNER_DRAW_COUNT = 64;
  private static final double REFERENCE_LOSS_DB = 46.7;
  private static final double DETECTION_SNR_DB = 12;

  private final RunContext context;
  private final RecentTransmissions transmissions;
  private final SplittableRandom random;
  private final Histogram errorsUs = new Histogram(3);

  ClockErrorMeter(RunContext context, RecentTransmissions transmissions) {
    this.context = context;
    this.transmissions = transmissions;
    random = context.scenario.createRandom("clock error partners", 0);
    context.scheduler.scheduleRepeatedTask(SAMPLE_INTERVAL_US, this::sampleClocks);
  }

  /** Returns the 99th percentile after warm-up, or null if no two senders were within range. */
  @Nullable Double getP99Ms() {
    return errorsUs.getTotalCount() == 0 ? null : errorsUs.getValueAtPercentile(99) / 1000.0;
  }

  private void sampleClocks() {
    if (context.getNowUs() < Scheduler.toMicroseconds(context.scenario.warmupS())) {
      return;
    }
    record Sender(PhoneState phone, long clockOffsetUs) {}
    List<Sender> senders = new ArrayList<>();
    long[] byteCounts = transmissions.countBytesSince(context.getNowUs() - SAMPLE_INTERVAL_US);
    for (PhoneState phone : context.phones) {
      PhoneSample sample =
          byteCounts[phone.index] > 0 && phone.isRunning()
              ? context.driver.getPhoneSample(phone.index)
              : null;
      if (sample != null) {
        senders.add(new Sender(phone, sample.clockOffsetUs()));
      }
    }
    double rangeM = computeRangeM(context.channel.getSettings());
    for (Sender sender : senders) {
      for (int draw = 0; draw < PARTNER_DRAW_COUNT; draw++) {
        Sender partner = senders.get(random.nextInt(senders.size()));
        if (partner.phone().index != sender.phone().index
            && sender.phone().getDistanceM(partner.phone().position) <= rangeM) {
          errorsUs.recordValue(Math.abs(sender.clockOffsetUs() - partner.clockOffsetUs()));
        }
      }
    }
  }

  /** Returns the median distance at which a preamble sent at full power is detected. */
  private static double computeRangeM(ChannelSettings radio) {
    double budgetDb =
        radio.maxPowerDbm()
            - REFERENCE_LOSS_DB
            - radio.getRadioProfile().getNoiseDbm()
            - DETECTION_SNR_DB;
    return StrictMath.pow(10, budgetDb / (10 * radio.pathLossExponent()));
  }
}
