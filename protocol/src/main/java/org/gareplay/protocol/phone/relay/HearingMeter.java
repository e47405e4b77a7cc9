package org.gareplay.protocol.phone.relay;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.tower.UplinkMessage;

/** Tells the edge which blocks a head hears, from which the coordinator forms the zones. */
final class HearingMeter {
  /** Several cycles, so that every head in range has had turns. */
  private static final long INTERVAL_US = 1_500_000;

  private final LocalTimer timer;
  private final EdgeSelector edge;
  private final int blockCount;
  private int[] frameCountsByBlock = {};
  private long startedAtUs;
  private int startFrameCount;

  HearingMeter(LocalTimer timer, EdgeSelector edge, int blockCount) {
    this.blockCount = blockCount;
    this.timer = timer;
    this.edge = edge;
  }

  /**
   * Starts an interval; {@code sentFrameCount} counts all frames that the phone has sent as a head.
   */
  void restart(int sentFrameCount) {
    frameCountsByBlock = new int[blockCount];
    startedAtUs = timer.getNowUs();
    startFrameCount = sentFrameCount;
  }

  void countFrame(int block) {
    if (block < frameCountsByBlock.length) {
      frameCountsByBlock[block]++;
    }
  }

  void sendDueReport(int sentFrameCount) {
    if (timer.getNowUs() - startedAtUs >= INTERVAL_US) {
      double factor = 1e6 / (timer.getNowUs() - startedAtUs);
      Map<Integer, Integer> heard = new TreeMap<>();
      IntStream.range(0, blockCount)
          .filter(block -> frameCountsByBlock[block] > 0)
          .forEach(block -> heard.put(block, frameCountsByBlock[block]));
      edge.sendMessage(
          UplinkMessage.HearingReport.createReport(
              factor * (sentFrameCount - startFrameCount), heard.size(), heard, factor));
      restart(sentFrameCount);
    }
  }
}
