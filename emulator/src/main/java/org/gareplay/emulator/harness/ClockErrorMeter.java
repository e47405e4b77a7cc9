package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Samples the difference between the protocol clocks of recent senders within radio range. */
final class ClockErrorMeter {
  private static final long SAMPLE_INTERVAL_US = 1_000_000;
  private static final int PARTNER_DRAW_COUNT = 64;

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

    for (Sender sender : senders) {
      for (int draw = 0; draw < PARTNER_DRAW_COUNT; draw++) {
        Sender partner = senders.get(random.nextInt(senders.size()));
        if (partner.phone().index != sender.phone().index
            && context.channel.isInRange(sender.phone().index, partner.phone().index)) {
          errorsUs.recordValue(Math.abs(sender.clockOffsetUs() - partner.clockOffsetUs()));
        }
      }
    }
  }
}
