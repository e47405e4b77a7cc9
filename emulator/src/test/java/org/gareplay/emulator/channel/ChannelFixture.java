package org.gareplay.emulator.channel;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.radio.Rate;

/** Phones on the x axis of a channel that has no random gains unless a test enables them. */
final class ChannelFixture {
  record Start(int sender, long timeUs, Frame frame) {}

  record Delivery(int receiver, long timeUs, Frame frame, float rssiDbm) {}

  final List<Start> starts = new ArrayList<>();
  final List<Delivery> deliveries = new ArrayList<>();
  int widthMhz = 20;
  Rate maxRate = Rate.MBPS_54;
  double pathLossExponent = 3;
  double shadowingDb;
  Double ricianKDb;
  double busyDbm = -82;
  Double captureDb;
  double corruptShare;
  double duplicateShare;
  double lateShare;
  boolean powerControl = true;
  boolean rssi = true;
  boolean rateControl = true;
  boolean aggregation = true;
  int hostLatencyUs;
  List<Wall> walls = List.of();

  private final byte[] payload = new byte[1400];
  private Channel channel;

  ChannelSettings createSettings() {
    return new ChannelSettings(
        widthMhz,
        maxRate,
        15,
        pathLossExponent,
        shadowingDb,
        ricianKDb,
        50,
        busyDbm,
        captureDb,
        corruptShare,
        duplicateShare,
        lateShare,
        powerControl,
        rssi,
        rateControl,
        aggregation);
  }

  Channel createChannel(double... xM) {
    ChannelConfig config = new ChannelConfig(1, createSettings(), walls, hostLatencyUs, 100);
    channel = new Channel(config, xM, new double[xM.length]);
    return channel;
  }

  /** Queues a 1,400-byte frame whose attachment is its sender. */
  void sendFrame(int sender, long timeUs, Rate rate, int powerDbm) {
    channel.send(sender, timeUs, new Frame(payload, payload.length, 0, rate, powerDbm, sender));
  }

  /** Queues a frame that lasts 512 microseconds at 20 MHz. */
  void sendFrame(int sender, long timeUs) {
    sendFrame(sender, timeUs, Rate.MBPS_24, 15);
  }

  void runUntil(long endUs) {
    do {
      long windowEndUs = Math.min(endUs - 500, channel.getNextEventUs()) + 500;
      channel.advanceTo(
          windowEndUs, (sender, timeUs, frame) -> starts.add(new Start(sender, timeUs, frame)));
      for (int partition = 0; partition < channel.getPartitionCount(); partition++) {
        channel.deliverFrames(
            partition,
            (receiver, timeUs, frame, rssiDbm) ->
                deliveries.add(new Delivery(receiver, timeUs, frame, rssiDbm)));
      }
    } while (channel.getTimeUs() < endUs);
  }

  List<Delivery> getDeliveries(int receiver) {
    return deliveries.stream().filter(delivery -> delivery.receiver() == receiver).toList();
  }

  List<Object> getDecodedSenders(int receiver) {
    return getDeliveries(receiver).stream().map(delivery -> delivery.frame().attachment()).toList();
  }
}
