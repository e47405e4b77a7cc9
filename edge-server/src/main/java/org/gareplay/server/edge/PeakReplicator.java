package org.gareplay.server.edge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.message.OriginMessage;

/**
 * Copies the sector's {@link PhonePeak} to every origin replica, and reads it back after a start.
 * An edge does not store it, so its restart would otherwise end the report of lost phones.
 */
public final class PeakReplicator {
  /** For this many samples with a leader, a new edge requests the peak and overwrites none. */
  private static final int REQUEST_SAMPLE_COUNT = 3;

  private final int edgeId;
  private final int sector;
  private final OriginFeed feed;
  private final StatusWindow window;
  private final LongConsumer earlierRunListener;
  private long matchId;
  private int requestCount;
  private final List<OriginMessage.SectorPeak> storedPeaks = new ArrayList<>();

  /** {@code earlierRunListener} receives the last match time of this edge's previous process. */
  public PeakReplicator(
      int edgeId,
      int sector,
      OriginFeed feed,
      StatusWindow window,
      LongConsumer earlierRunListener) {
    this.earlierRunListener = earlierRunListener;
    this.edgeId = edgeId;
    this.sector = sector;
    this.feed = feed;
    this.window = window;
    feed.setPeakListener(storedPeaks::add);
  }

  /** Must follow each sample of the window. {@code nowUs} is on the feed's clock. */
  public void exchangePeak(long nowUs, EdgeStatus status) {
    if (feed.getMatchId() != matchId || !window.hasPhoneHistory()) {
      matchId = feed.getMatchId();
      requestCount = 0;
      storedPeaks.clear();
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
      findNewestPeak(peak -> true).ifPresent(window::addEarlierPeak);
      storedPeaks.stream()
          .filter(peak -> peak.edgeId() == edgeId)
          .forEach(peak -> earlierRunListener.accept(peak.timeUs()));
      // Only the edge that served a few phones knows that they fell silent.
      findNewestPeak(peak -> peak.edgeId() == edgeId)
          .filter(peak -> peak.phoneCount() < PhonePeak.MIN_PHONE_COUNT)
          .ifPresent(window::addEarlierPeak);
    }
    PhonePeak peak = window.measurePeak(status);
    feed.sendToAllReplicas(
        new OriginMessage.SectorPeak(
            sector,
            edgeId,
            matchId,
            feed.getMatchTimeUs(nowUs),
            peak.phoneCount(),
            peak.timedOutCount()));
  }

  private Optional<PhonePeak> findNewestPeak(Predicate<OriginMessage.SectorPeak> condition) {
    return storedPeaks.stream()
        .filter(condition)
        .max(Comparator.comparingLong(OriginMessage.SectorPeak::timeUs))
        .map(peak -> new PhonePeak(peak.phoneCount(), peak.timedOutCount()));
  }
}
