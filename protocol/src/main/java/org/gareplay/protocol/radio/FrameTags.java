package org.gareplay.protocol.radio;

import java.util.Arrays;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.venue.Ticket;

/**
 * The tags of one head's frames. Each is a MAC of a short period of the turn clock, which only the
 * head and the edges can compute. A peer that repeats one shows that the head transmitted then.
 */
public final class FrameTags {
  /** A sample has a tag in its low 8 bits, and above those the low 3 bits of the period. */
  public static final int SAMPLE_BITS = 11;

  private static final int TAG_BITS = 8;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  /** A sample can name this many periods, which last about a second. */
  private static final int PERIOD_COUNT = 1 << (SAMPLE_BITS - TAG_BITS);

  /** A period is 131 ms. */
  private static final int PERIOD_BITS = 17;

  private final Ticket ticket;
  private final long[] periods = new long[PERIOD_COUNT];
  private final int[] tags = new int[PERIOD_COUNT];

  public FrameTags(Ticket ticket) {
    this.ticket = ticket;
    Arrays.fill(periods, Long.MIN_VALUE);
  }

  /** Returns the period and the tag of a frame, as a peer reports them to the edge. */
  public static int createSample(int clockUs, int tag) {
    return (((clockUs >> PERIOD_BITS) & (PERIOD_COUNT - 1)) << TAG_BITS) | tag;
  }

  /**
   * Returns the tag for the time nearest to {@code referenceUs} with the low bits {@code clockUs}.
   */
  public int getTag(int clockUs, long referenceUs) {
    return getPeriodTag((referenceUs + (clockUs - (int) referenceUs)) >> PERIOD_BITS);
  }

  /**
   * Returns the end of the period of {@code sample}, or {@link Times#NEVER_US} if its tag is wrong.
   *
   * @param heardAtUs when the peer last heard the head; their clocks may differ by a period
   */
  public long verifySample(int sample, long heardAtUs) {
    long latest = (heardAtUs >> PERIOD_BITS) + 1;
    long period = latest - ((latest - (sample >> TAG_BITS)) & (PERIOD_COUNT - 1));
    return getPeriodTag(period) == (sample & TAG_MASK)
        ? (period + 1) << PERIOD_BITS
        : Times.NEVER_US;
  }

  private int getPeriodTag(long period) {
    int index = (int) (period & (PERIOD_COUNT - 1));
    if (periods[index] != period) {
      periods[index] = period;
      tags[index] = (int) ticket.computeFrameMac(period) & TAG_MASK;
    }
    return tags[index];
  }
}
