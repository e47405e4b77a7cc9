package org.gareplay.protocol.edge.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.tower.DownlinkMessage;

/**
 * Keeps the number of phones that download video within this edge's share of the sector's limit.
 */
public final class DownloaderBudget {
  private static final long WINDOW_US = 1_050_000;

  /** How long a download may last if the phone never confirms its end. */
  private static final long TRANSFER_TIMEOUT_US = 5_000_000;

  private static final long PROMPT_ROUND_TRIP_US = 300_000;

  /** The last slots are kept for clusters that have lost all their supplied heads. */
  private static final int MARGIN_SLOT_COUNT = 2;

  private final Map<Integer, Long> expiryByPhoneId = new HashMap<>();

  /** When each head was removed for silence, until it answers or its slot is released. */
  private final Map<Integer, Long> removedAtUsBySilentId = new HashMap<>();

  /** When each slot that moved to another edge stops counting against downloads that can wait. */
  private final List<Long> transferredExpiriesUs = new ArrayList<>();

  private int limit;

  private int optionalLimit;

  /** Sets the limit, and the part of it from which downloads that can wait are admitted. */
  public void setLimits(int limit, int settledLimit) {
    this.limit = limit;
    int failoverReserve =
        Math.max(DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT, settledLimit / 12);
    optionalLimit = settledLimit - failoverReserve;
  }

  public void expireDownloaders(long nowUs) {
    transferredExpiriesUs.removeIf(expiryUs -> expiryUs <= nowUs);
    expiryByPhoneId.values().removeIf(expiryUs -> expiryUs <= nowUs);
    removedAtUsBySilentId.keySet().retainAll(expiryByPhoneId.keySet());
  }

  /** Returns whether the phone may replace a failed head. */
  public boolean canAdmit(int phoneId) {
    return expiryByPhoneId.containsKey(phoneId) || expiryByPhoneId.size() < limit;
  }

  /** Returns whether the phone may download for a cluster that already has a supplied head. */
  public boolean canAdmitWithMargin(int phoneId) {
    return expiryByPhoneId.containsKey(phoneId)
        || expiryByPhoneId.size() + MARGIN_SLOT_COUNT < limit;
  }

  /** Frees the slot of a phone whose cluster has moved, with its limit, to another edge. */
  public void transferDownload(long nowUs, int phoneId) {
    Long expiryUs = expiryByPhoneId.remove(phoneId);
    if (expiryUs != null) {
      transferredExpiriesUs.add(Math.min(expiryUs, nowUs + 2 * WINDOW_US));
    }
  }

  /** Returns whether appointing dead standbys could leave too few slots for live ones. */
  public boolean isNearLimit() {
    return limit - expiryByPhoneId.size() < 2 * DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
  }

  /** Returns whether the phone may download directly or take over in a planned handover. */
  public boolean canAdmitOptional(int phoneId) {
    return expiryByPhoneId.size() + transferredExpiriesUs.size()
        < optionalLimit + (expiryByPhoneId.containsKey(phoneId) ? 1 : 0);
  }

  /** Counts the phone until {@link #endDownload}. */
  public void beginDownload(int phoneId) {
    expiryByPhoneId.put(phoneId, Long.MAX_VALUE);
    removedAtUsBySilentId.remove(phoneId);
  }

  /** Records that the last video for the phone has been queued. */
  public void endDownload(long nowUs, int phoneId) {
    expiryByPhoneId.put(phoneId, nowUs + TRANSFER_TIMEOUT_US + WINDOW_US);
    removedAtUsBySilentId.remove(phoneId);
  }

  /** Records that a phone whose download has ended is silent: gone, or behind a slow uplink. */
  public void abandonDownload(long nowUs, int phoneId) {
    removedAtUsBySilentId.put(phoneId, nowUs);
  }

  /**
   * Records an answer to what the edge sent at {@code requestedAtUs}. If it is prompt, neither the
   * tower nor the edge is congested, so the phones that were silent before are presumed gone.
   */
  public void recordRoundTrip(long nowUs, long requestedAtUs) {
    if (nowUs - requestedAtUs < PROMPT_ROUND_TRIP_US) {
      removedAtUsBySilentId.forEach(
          (phoneId, removedAtUs) -> {
            if (removedAtUs <= requestedAtUs) {
              expiryByPhoneId.replace(phoneId, removedAtUs + WINDOW_US);
            }
          });
    }
  }

  /** Holds the slot of an abandoned phone that proves to be alive; returns whether it was one. */
  public boolean resumeDownload(long nowUs, int phoneId) {
    boolean abandoned = removedAtUsBySilentId.containsKey(phoneId);
    if (abandoned) {
      endDownload(nowUs, phoneId);
    }
    return abandoned;
  }

  /** Records that the phone has received everything that was queued up to {@code confirmedUs}. */
  public void confirmDownload(long nowUs, int phoneId, long confirmedUs) {
    expiryByPhoneId.computeIfPresent(
        phoneId,
        (unused, expiryUs) ->
            confirmedUs < expiryUs - TRANSFER_TIMEOUT_US - WINDOW_US
                ? expiryUs
                : Math.min(expiryUs, nowUs + WINDOW_US));
  }
}
