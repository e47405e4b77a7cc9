package org.gareplay.emulator.calibrate;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.ChannelConfig;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.emulator.channel.Frame;
import org.gareplay.protocol.radio.Rate;

/** Measures per-link frame rates of synthetic traffic, for comparison with ns-3. */
public final class Calibration {
  /** MAC header, LLC/SNAP and FCS; the reference frames have no IP or UDP header. */
  private static final int HEADER_BYTES = 36;

  private static final long WARMUP_US = 200_000;
  private static final int WINDOW_US = 1000;

  /** More frames than one sender can transmit in a window. */
  private static final int BACKLOG_FRAME_COUNT = 100;

  /** The frame rates of one directed link, by node identifier. */
  public record LinkRate(int sender, int receiver, double sentFps, double receivedFps) {}

  private record PeriodicSource(int nodeIndex, Frame frame, long phaseUs, long periodUs) {}

  private final List<CalibrationNode> nodes;
  private final Channel channel;
  private final List<PeriodicSource> periodicSources = new ArrayList<>();

  public Calibration(List<CalibrationNode> nodes, ChannelSettings settings, long seed) {
    this.nodes = List.copyOf(nodes);
    this.channel =
        new Channel(
            new ChannelConfig(seed, settings, List.of(), 0, nodes.size(), HEADER_BYTES),
            nodes.stream().mapToDouble(CalibrationNode::xM).toArray(),
            nodes.stream().mapToDouble(CalibrationNode::yM).toArray());
  }

  /** Makes a listener send {@code frame} once per {@code periodUs}, which is at least 1,000. */
  void addPeriodicSource(int nodeIndex, Frame frame, long phaseUs, long periodUs) {
    periodicSources.add(new PeriodicSource(nodeIndex, frame, phaseUs, periodUs));
  }

  /** Saturates every sender and returns the rate to every other node, after a warm-up. */
  public List<LinkRate> measureLinks(Rate rate, int payloadBytes, double durationS) {
    Frame frame = createFrame(rate, payloadBytes);
    int nodeCount = nodes.size();
    runTraffic(frame, WARMUP_US, new int[nodeCount], new int[nodeCount][nodeCount]);
    int[] sentCounts = new int[nodeCount];
    int[][] receivedCounts = new int[nodeCount][nodeCount];
    runTraffic(frame, Math.round(durationS * 1e6), sentCounts, receivedCounts);
    List<LinkRate> links = new ArrayList<>();
    for (int sender = 0; sender < nodeCount; sender++) {
      for (int receiver = 0; receiver < nodeCount; receiver++) {
        if (nodes.get(sender).isSender() && receiver != sender) {
          links.add(
              new LinkRate(
                  nodes.get(sender).id(),
                  nodes.get(receiver).id(),
                  sentCounts[sender] / durationS,
                  receivedCounts[sender][receiver] / durationS));
        }
      }
    }
    return links;
  }

  /** Returns a frame at the channel's maximum power. */
  static Frame createFrame(Rate rate, int payloadBytes) {
    return new Frame(new byte[payloadBytes], 0, rate, Integer.MAX_VALUE);
  }

  private void runTraffic(Frame frame, long durationUs, int[] sentCounts, int[][] receivedCounts) {
    long endUs = channel.getTimeUs() + durationUs;
    while (channel.getTimeUs() < endUs) {
      long windowEndUs = Math.min(endUs, channel.getTimeUs() + WINDOW_US);
      enqueueFrames(frame, windowEndUs);
      channel.advanceTo(windowEndUs, (sender, startUs, sent) -> sentCounts[sender]++);
      channel.deliverFrames(
          0,
          (receiver, timeUs, received, rssiDbm) -> {
            if (received.attachment() instanceof Integer sender) {
              receivedCounts[sender][receiver]++;
            }
          });
    }
  }

  private void enqueueFrames(Frame frame, long windowEndUs) {
    long nowUs = channel.getTimeUs();
    for (int index = 0; index < nodes.size(); index++) {
      while (nodes.get(index).isSender()
          && channel.getQueuedFrameCount(index, nowUs) < BACKLOG_FRAME_COUNT) {
        channel.send(
            index,
            nowUs,
            new Frame(
                frame.payload(), frame.sizeBytes(), 0, frame.rate(), frame.powerDbm(), index));
      }
    }
    for (PeriodicSource source : periodicSources) {
      long dueUs = nowUs + Math.floorMod(source.phaseUs() - nowUs, source.periodUs());
      if (dueUs < windowEndUs) {
        channel.send(source.nodeIndex(), dueUs, source.frame());
      }
    }
  }
}
