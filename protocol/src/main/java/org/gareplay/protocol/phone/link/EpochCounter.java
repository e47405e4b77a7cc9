package org.gareplay.protocol.phone.link;

import org.gareplay.protocol.tower.UplinkMessage;

/** Counts frames in each of the recent epochs of match time. */
public final class EpochCounter {
  /** A power of two, so that wrapping epoch numbers keep their positions. */
  private static final int CAPACITY = 2 * UplinkMessage.DeliveryReport.EPOCH_COUNT;

  private final int[] epochs = new int[CAPACITY];
  private final int[] counts = new int[CAPACITY];

  public void countFrame(long timeUs) {
    int epoch = UplinkMessage.DeliveryReport.getEpoch(timeUs);
    int index = epoch & (CAPACITY - 1);
    counts[index] = getCount(epoch) + 1;
    epochs[index] = epoch;
  }

  public int getCount(int epoch) {
    int index = epoch & (CAPACITY - 1);
    return epochs[index] == epoch ? counts[index] : 0;
  }
}
