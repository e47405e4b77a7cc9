package org.gareplay.protocol.edge;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.tower.DownlinkMessage;

/**
 * Keeps the number of phones that download video within this edge's share of the sector's limit.
 */
final class DownloaderBudget {
  private static final long WINDOW_US = 1_050_000;

  /** How long a download may last if the phone never confirms its end. */
  private static final long TRANSFER_TIMEOUT_US = 5_000_000;

  private final Map<Integer, Long> expiryByPhoneId = new HashMap<>();
  private int limit;

  private int optionalLimit;

  /** Sets the limit, and the part of it from which downloads that can wait are admitted. */
  void setLimits(int limit, int settledLimit) {
    this.limit = limit;
    int failoverReserve =
        Math.max(DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT, settledLimit / 12);
    optionalLimit = settledLimit - failoverReserve;
  }

  void expireDownloaders(long nowUs) {
    expiryByPhoneId.values().removeIf(expiryUs -> expiryUs <= nowUs);
  }

  /** Returns whether the phone may replace a failed head. */
  boolean canAdmit(int phoneId) {
    return expiryByPhoneId.containsKey(phoneId) || expiryByPhoneId.size() < limit;
  }

  /** Returns whether the phone may download directly or take over in a planned handover. */
  boolean canAdmitOptional(int phoneId) {
    return expiryByPhoneId.size() < optionalLimit + (expiryByPhoneId.containsKey(phoneId) ? 1 : 0);
  }

  /** Counts the phone until {@link #endDownload}. */
  void beginDownload(int phoneId) {
    expiryByPhoneId.put(phoneId, Long.MAX_VALUE);
  }

  /** Records that the last video for the phone has been queued. */
  void endDownload(long nowUs, int phoneId) {
    expiryByPhoneId.put(phoneId, nowUs + TRANSFER_TIMEOUT_US + WINDOW_US);
  }

  /** Records that the phone has fallen silent, and so downloads nothing more. */
  void abandonDownload(long nowUs, int phoneId) {
    expiryByPhoneId.put(phoneId, nowUs + WINDOW_US);
  }

  /** Records that the phone has received everything that was queued up to {@code confirmedUs}. */
  void confirmDownload(long nowUs, int phoneId, long confirmedUs) {
    expiryByPhoneId.computeIfPresent(
        phoneId,
        (unused, expiryUs) ->
            confirmedUs < expiryUs - TRANSFER_TIMEOUT_US - WINDOW_US
                ? expiryUs
                : Math.min(expiryUs, nowUs + WINDOW_US));
  }
}
