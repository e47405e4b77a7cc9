package org.gareplay.protocol.edge;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the number of phones that download video within this edge's share of the sector's limit.
 */
final class DownloaderBudget {
  private static final long WINDOW_US = 1_050_000;

  /** How long a download may last if the phone never confirms its end. */
  private static final long TRANSFER_TIMEOUT_US = 5_000_000;

  private final Map<Integer, Long> expiryByPhoneId = new HashMap<>();
  private int limit;

  void setLimit(int limit) {
    this.limit = limit;
  }

  int getLimit() {
    return limit;
  }

  void expireDownloaders(long nowUs) {
    expiryByPhoneId.values().removeIf(expiryUs -> expiryUs <= nowUs);
  }

  /** Returns whether the phone may download while {@code reserve} further phones still could. */
  boolean canAdmit(int phoneId, int reserve) {
    return expiryByPhoneId.containsKey(phoneId) || expiryByPhoneId.size() + reserve < limit;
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
