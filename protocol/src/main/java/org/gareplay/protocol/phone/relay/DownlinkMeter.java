package org.gareplay.protocol.phone.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Measures a head's downlink from the spacing of messages that the edge sent together. */
final class DownlinkMeter {
  /** The median of this many bursts ignores a stall, and follows a change within seconds. */
  private static final int SAMPLE_COUNT = 5;

  /** A shorter burst shows the jitter of the link, and not its rate. */
  private static final int MIN_BURST_BYTES = 12_000;

  /**
   * A rate measured under congestion selects video too small to measure it again. Without a sample
   * for this long, the estimate therefore starts to double as often.
   */
  private static final long DOUBLING_US = 3_000_000;

  /**
   * A rate that returns after such a rise then doubles only in the time for which it has lasted, up
   * to this. An overload of seconds is thus forgotten in seconds, and a slow link is seldom tested.
   */
  private static final long MAX_DOUBLING_US = 30_000_000;

  private final Deque<Integer> samplesKbps = new ArrayDeque<>();
  private int kbps;
  private int confirmedKbps;
  private long confirmedDoublingUs = DOUBLING_US;

  /** When the rate last changed by a factor of two. */
  private long changedAtUs;

  private long sampledAtUs;

  /** The long pauses since then. They do not count, or a returning head would be flooded. */
  private long idleUs;

  private long burstEdgeTimeUs;
  private long startedAtUs;
  private long endedAtUs;
  private int burstBytes;

  void addStripe(long nowUs, DownlinkMessage.Stripe stripe) {
    if (stripe.edgeTimeUs() == burstEdgeTimeUs) {
      burstBytes += stripe.getSizeBytes();
      endedAtUs = nowUs;
      return;
    }
    if (burstBytes >= MIN_BURST_BYTES) {
      addSample(
          nowUs, (int) Math.min(0xffff, 8000L * burstBytes / Math.max(1, endedAtUs - startedAtUs)));
    }
    if (nowUs - Math.max(startedAtUs, sampledAtUs) > DOUBLING_US) {
      idleUs += nowUs - Math.max(startedAtUs, sampledAtUs);
    }
    burstEdgeTimeUs = stripe.edgeTimeUs();
    startedAtUs = nowUs;
    burstBytes = 0;
  }

  private void addSample(long nowUs, int sampleKbps) {
    if (getKbps() > kbps && sampleKbps < 2 * kbps) {
      confirmedKbps = Math.max(confirmedKbps, kbps);
      confirmedDoublingUs =
          Math.min(MAX_DOUBLING_US, Math.max(confirmedDoublingUs, nowUs - changedAtUs));
    }
    if (nowUs - sampledAtUs > 2 * DOUBLING_US) {
      samplesKbps.clear();
    }
    sampledAtUs = nowUs;
    idleUs = 0;
    samplesKbps.addLast(sampleKbps);
    if (samplesKbps.size() > SAMPLE_COUNT) {
      samplesKbps.removeFirst();
    }
    int medianKbps =
        samplesKbps.stream().sorted().skip(samplesKbps.size() / 2).findFirst().orElse(0);
    changedAtUs = medianKbps > 2 * kbps || 2 * medianKbps < kbps ? nowUs : changedAtUs;
    kbps = medianKbps;
  }

  /** Returns the rate, or 0 if it is unknown. */
  int getKbps() {
    double doublingCount =
        Math.max(0, (double) (startedAtUs - sampledAtUs - idleUs) / DOUBLING_US - 1);
    double limitKbps =
        confirmedKbps == 0
            ? 0xffff
            : Math.max(kbps, confirmedKbps)
                * StrictMath.pow(2, doublingCount * DOUBLING_US / confirmedDoublingUs);
    return (int)
        Math.min(
            Math.min(0xffff, limitKbps),
            kbps * StrictMath.pow(2, Math.min(Short.SIZE, doublingCount)));
  }
}
