package org.gareplay.server.edge;

import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.origin.OriginMessage;
import org.jspecify.annotations.Nullable;

/**
 * Copies the sector's {@link PhonePeak} to every origin replica, and reads it back after a start.
 * Edges store nothing, so their restart would otherwise end the report of lost phones.
 */
public final class PeakReplicator {
  /** For this many samples with a leader, a new edge requests the peak and overwrites none. */
  private static final int REQUEST_SAMPLE_COUNT = 3;

  private final int sector;
  private final OriginFeed feed;
  private final StatusWindow window;
  private long matchId;
  private int requestCount;
  private OriginMessage.@Nullable SectorPeak newestPeak;

  public PeakReplicator(int sector, OriginFeed feed, StatusWindow window) {
    this.sector = sector;
    this.feed = feed;
    this.window = window;
    feed.setPeakListener(this::onStoredPeak);
  }

  /** Must follow each sample of the window. {@code nowUs} is on the feed's clock. */
  public void exchangePeak(long nowUs, EdgeStatus status) {
    if (feed.getMatchId() != matchId || !window.hasPhoneHistory()) {
      matchId = feed.getMatchId();
      requestCount = 0;
      newestPeak = null;
    }
    if (matchId == 0 || !feed.isConnected(nowUs)) {
      return;
    }
    if (requestCount < REQUEST_SAMPLE_COUNT) {
      requestCount++;
      feed.sendToAllReplicas(new OriginMessage.PeakRequest(sector));
      return;
    }
    if (requestCount == REQUEST_SAMPLE_COUNT) {
      requestCount++;
      if (newestPeak != null) {
        window.addEarlierPeak(new PhonePeak(newestPeak.phoneCount(), newestPeak.timedOutCount()));
      }
    }
    PhonePeak peak = window.measurePeak(status);
    feed.sendToAllReplicas(
        new OriginMessage.SectorPeak(
            sector, matchId, feed.getMatchTimeUs(nowUs), peak.phoneCount(), peak.timedOutCount()));
  }

  private void onStoredPeak(OriginMessage.SectorPeak peak) {
    if (newestPeak == null || peak.timeUs() > newestPeak.timeUs()) {
      newestPeak = peak;
    }
  }
}
