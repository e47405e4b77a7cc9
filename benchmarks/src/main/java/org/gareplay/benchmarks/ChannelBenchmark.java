package org.gareplay.benchmarks;

import java.util.List;
import java.util.Random;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.ChannelConfig;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.emulator.channel.Frame;
import org.gareplay.protocol.radio.Rate;

/**
 * Times the channel alone, on one thread, for a bowl of 40,000 phones with seven simultaneous video
 * senders and 10,000 low-power control frames per second.
 *
 * <p>Usage: {@code benchmarks/run channel [PARTITION_SIZE]}
 */
public final class ChannelBenchmark {
  private static final int PHONE_COUNT = 40_000;
  private static final int WINDOW_US = 500;
  private static final int TURN_US = 5000;
  private static final int GUARD_US = 1000;
  private static final Frame VIDEO = new Frame(new byte[1472], 20, Rate.MBPS_18, 15);
  private static final Frame CONTROL = new Frame(new byte[40], 40, Rate.MBPS_12, -5);

  private ChannelBenchmark() {}

  public static void main(String[] arguments) {
    Random random = new Random(1);
    int partitionSize = arguments.length == 0 ? 320 : Integer.parseInt(arguments[0]);
    Channel channel = createBowl(partitionSize, random);
    for (int second = 1; second <= 3; second++) {
      long startNs = System.nanoTime();
      while (channel.getTimeUs() < second * 1_000_000L) {
        runWindow(channel, random);
      }
      System.out.printf("second %d: %.2f s%n", second, (System.nanoTime() - startNs) / 1e9);
    }
    System.out.println(channel.getTotals());
  }

  private static Channel createBowl(int partitionSize, Random random) {
    double[] xM = new double[PHONE_COUNT];
    double[] yM = new double[PHONE_COUNT];
    for (int phone = 0; phone < PHONE_COUNT; phone++) {
      int cluster = phone / 100;
      int arc = cluster / 5;
      double angle = (arc + random.nextDouble()) * 2 * Math.PI / 80;
      double radiusM = 77 + 7.5 * (cluster % 5 + random.nextDouble());
      xM[phone] = radiusM * Math.cos(angle);
      yM[phone] = radiusM * Math.sin(angle);
    }
    ChannelSettings settings =
        new ChannelSettings(
            40, Rate.MBPS_54, 15, 3, 4, 6.0, 50, -82, 10.0, 0, 0, 0, true, true, true, true);
    Channel channel =
        new Channel(new ChannelConfig(1, settings, List.of(), WINDOW_US, partitionSize), xM, yM);
    for (int phone = 0; phone < PHONE_COUNT; phone++) {
      channel.setBaseLoss(phone, 0.2, 10);
    }
    return channel;
  }

  private static void runWindow(Channel channel, Random random) {
    long nowUs = channel.getTimeUs();
    for (int group = 0; group < 7 && nowUs % TURN_US < TURN_US - GUARD_US; group++) {
      int sender = (int) ((nowUs / TURN_US + group * 57L) % 400) * 100;
      while (channel.getQueuedFrameCount(sender, nowUs) < 3) {
        channel.send(sender, nowUs, VIDEO);
        channel.send(sender, nowUs, VIDEO);
      }
    }
    for (int count = 0; count < 5; count++) {
      channel.send(random.nextInt(PHONE_COUNT), nowUs - random.nextInt(WINDOW_US), CONTROL);
    }
    channel.advanceTo(nowUs + WINDOW_US, (sender, startUs, frame) -> {});
    for (int partition = 0; partition < channel.getPartitionCount(); partition++) {
      channel.deliverFrames(partition, (receiver, timeUs, frame, rssiDbm) -> {});
    }
  }
}
