package org.gareplay.emulator.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;

/**
 * 1,000 phones over 250 m relay a share of the frames that they decode, from the parallel phase.
 */
class ChannelDeterminismTest {
  private static final int PHONE_COUNT = 1000;

  private record Result(ChannelTotals totals, List<Long> deliveryHashes, List<RadioUsage> usage) {}

  @Test
  void resultIsIndependentOfThreadsPartitionsAndWindows() {
    Result expected = runTraffic(1, 1, PHONE_COUNT, 500);

    assertThat(expected.totals().transmissionCount()).isGreaterThan(2000);
    assertThat(expected.totals().collisionCount()).isPositive();
    assertThat(runTraffic(1, 4, 37, 500)).isEqualTo(expected);
    assertThat(runTraffic(1, 3, 128, 125)).isEqualTo(expected);
    assertThat(runTraffic(2, 1, PHONE_COUNT, 500)).isNotEqualTo(expected);
  }

  private static Result runTraffic(long seed, int threadCount, int partitionSize, int windowUs) {
    SplittableRandom random = new SplittableRandom(0);
    ChannelSettings settings =
        new ChannelSettings(
            40, Rate.MBPS_54, 15, 3, 4, 6.0, 50, -82, 10.0, 0.01, 0.01, 0, true, true, true, true);
    Channel channel =
        new Channel(
            new ChannelConfig(seed, settings, List.of(), 500, partitionSize),
            random.doubles(PHONE_COUNT, 0, 250).toArray(),
            random.doubles(PHONE_COUNT, 0, 100).toArray());
    channel.addInterferer(new Interferer(50, 50, 10, 3000, 20_000, true));
    for (int phone = 0; phone < PHONE_COUNT; phone++) {
      channel.setBaseLoss(phone, 0.2, phone % 2 * 10);
      if (phone % 10 == 0) {
        channel.send(phone, 0, createFrame(random.nextLong()));
      }
    }
    long[] hashes = new long[PHONE_COUNT];
    FrameSink sink =
        (receiver, timeUs, frame, rssiDbm) -> {
          long hash =
              CounterRandom.hash(
                  hashes[receiver] + timeUs,
                  Float.floatToIntBits(rssiDbm) + frame.payload().length);
          hashes[receiver] = hash;
          for (int copy = 0; copy < 2 && hash >>> 59 == 0; copy++) {
            channel.send(
                receiver,
                timeUs,
                createFrame(hash + channel.getQueuedFrameCount(receiver, timeUs) / 2));
          }
        };
    try (WindowExecutor executor = new WindowExecutor(threadCount)) {
      while (channel.getTimeUs() < 300_000) {
        if (channel.getTimeUs() % 1000 == 0) {
          channel.send(
              random.nextInt(PHONE_COUNT), channel.getTimeUs(), createFrame(random.nextLong()));
        }
        channel.advanceTo(channel.getTimeUs() + windowUs, (sender, startUs, frame) -> {});
        executor.runTasks(channel.getPartitionCount(), index -> channel.deliverFrames(index, sink));
      }
    }
    return new Result(
        channel.getTotals(),
        Arrays.stream(hashes).boxed().toList(),
        IntStream.range(0, PHONE_COUNT).mapToObj(channel::getUsage).toList());
  }

  private static Frame createFrame(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return new Frame(
        new byte[random.nextInt(20, 1473)],
        20,
        Rate.findAtMost(random.nextInt(60)),
        random.nextInt(16));
  }
}
