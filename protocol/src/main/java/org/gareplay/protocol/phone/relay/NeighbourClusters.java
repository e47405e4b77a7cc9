package org.gareplay.protocol.phone.relay;

import java.util.Arrays;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** Which slots a head hears in use, and which streams the clusters in them watch. */
final class NeighbourClusters {
  /** Each head sends a notice at this interval, so each cluster sends several per timeout. */
  static final long NOTICE_INTERVAL_US = 2_000_000;

  private static final long TIMEOUT_US = 2 * NOTICE_INTERVAL_US + 700_000;

  /** A new head presumes that every slot is in use until it has listened for this long. */
  private static final long LISTENING_US = NOTICE_INTERVAL_US + 400_000;

  private final LocalTimer timer;
  private final long[] rankWatchedAtUs = new long[Directory.MAX_STREAM_COUNT];
  private long[] slotHeardAtUs = new long[0];
  private int ownSlot;
  private int otherSlotCount;
  private long otherPlanHeardAtUs = Times.NEVER_US;
  private long listeningSinceUs;

  NeighbourClusters(LocalTimer timer) {
    this.timer = timer;
  }

  /** Starts listening, as a new head or with a new plan. */
  void reset(int ownSlot, int slotCount) {
    this.ownSlot = ownSlot;
    slotHeardAtUs = new long[slotCount];
    Arrays.fill(slotHeardAtUs, Times.NEVER_US);
    Arrays.fill(rankWatchedAtUs, Times.NEVER_US);
    listeningSinceUs = timer.getNowUs();
  }

  void onNotice(FrameBody.ClusterNotice notice) {
    if (notice.slotCount() != 0 && notice.slotCount() != slotHeardAtUs.length) {
      if (timer.getNowUs() - otherPlanHeardAtUs > NOTICE_INTERVAL_US / 4) {
        otherSlotCount = notice.slotCount();
        otherPlanHeardAtUs = timer.getNowUs();
      }
    } else if (notice.slot() < slotHeardAtUs.length) {
      slotHeardAtUs[notice.slot()] = timer.getNowUs();
    }
    for (int rank = 0; rank < rankWatchedAtUs.length; rank++) {
      if ((notice.watchedMask() >> rank & 1) != 0) {
        rankWatchedAtUs[rank] = timer.getNowUs();
      }
    }
  }

  void markWatched(int rank) {
    if (rank >= 0) {
      rankWatchedAtUs[rank] = timer.getNowUs();
    }
  }

  private boolean isListening() {
    return timer.getNowUs() - listeningSinceUs < LISTENING_US;
  }

  boolean isSlotInUse(int slot) {
    return slot == ownSlot || isListening() || timer.getNowUs() - slotHeardAtUs[slot] < TIMEOUT_US;
  }

  UplinkMessage.Neighbourhood createReport() {
    int slotCount = 0;
    for (int slot = 0; slot < slotHeardAtUs.length && !isListening(); slot++) {
      slotCount += isSlotInUse(slot) ? 1 : 0;
    }
    int watchedMask = 0;
    for (int rank = 0; rank < rankWatchedAtUs.length; rank++) {
      watchedMask |= timer.getNowUs() - rankWatchedAtUs[rank] < TIMEOUT_US ? 1 << rank : 0;
    }
    return new UplinkMessage.Neighbourhood(
        slotCount,
        watchedMask,
        timer.getNowUs() - otherPlanHeardAtUs < TIMEOUT_US ? otherSlotCount : 0);
  }

  /** Returns the own slot and its share of the unused ones, as distances from the own slot. */
  int[] listUsableSlotOffsets() {
    int usedCount = 0;
    int ownPosition = 0;
    for (int slot = 0; slot < slotHeardAtUs.length; slot++) {
      ownPosition = slot == ownSlot ? usedCount : ownPosition;
      usedCount += isSlotInUse(slot) ? 1 : 0;
    }
    int[] offsets = new int[slotHeardAtUs.length];
    int offsetCount = 1;
    int unusedCount = 0;
    for (int slot = 0; slot < slotHeardAtUs.length; slot++) {
      if (!isSlotInUse(slot) && unusedCount++ % usedCount == ownPosition) {
        offsets[offsetCount++] = slot - ownSlot;
      }
    }
    return Arrays.copyOf(offsets, offsetCount);
  }
}
