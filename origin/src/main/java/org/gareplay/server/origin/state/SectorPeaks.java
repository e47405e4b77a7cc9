package org.gareplay.server.origin.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.server.message.OriginMessage.SectorPeak;
import org.gareplay.server.origin.entry.MatchEntry;

/** Each edge's latest {@link SectorPeak}. The log stores changes, for a restart of all servers. */
public final class SectorPeaks {
  private static final long MIN_ENTRY_INTERVAL_MS = 5000;

  private final Map<Integer, SectorPeak> latestByEdgeId = new HashMap<>();
  private final Map<Integer, SectorPeak> recordedByEdgeId = new HashMap<>();
  private final Map<Integer, SectorPeak> unrecordedByEdgeId = new HashMap<>();
  private long dueMs;

  public void storePeak(SectorPeak peak) {
    latestByEdgeId.put(peak.edgeId(), peak);
    updateUnrecorded(peak.edgeId());
  }

  public void applyPeak(SectorPeak peak) {
    recordedByEdgeId.put(peak.edgeId(), peak);
    latestByEdgeId.merge(
        peak.edgeId(),
        peak,
        (latest, recorded) -> latest.timeUs() > recorded.timeUs() ? latest : recorded);
    updateUnrecorded(peak.edgeId());
  }

  private void updateUnrecorded(int edgeId) {
    SectorPeak latest = latestByEdgeId.get(edgeId);
    SectorPeak recorded = recordedByEdgeId.get(edgeId);
    if (latest == null || (recorded != null && latest.equalsExceptForTime(recorded))) {
      unrecordedByEdgeId.remove(edgeId);
    } else {
      unrecordedByEdgeId.put(edgeId, latest);
    }
  }

  public List<SectorPeak> listPeaks(int sector) {
    return latestByEdgeId.values().stream().filter(peak -> peak.sector() == sector).toList();
  }

  public boolean isEntryDue(long nowMs) {
    return nowMs >= dueMs && !unrecordedByEdgeId.isEmpty();
  }

  /** Returns the peaks for the next entry. If that is lost, the edges' next reports replace it. */
  public List<SectorPeak> takeUnrecorded(long nowMs) {
    List<SectorPeak> peaks =
        unrecordedByEdgeId.values().stream().limit(MatchEntry.MAX_PEAK_COUNT).toList();
    peaks.forEach(peak -> unrecordedByEdgeId.remove(peak.edgeId()));
    if (unrecordedByEdgeId.isEmpty()) {
      dueMs = nowMs + MIN_ENTRY_INTERVAL_MS;
    }
    return peaks;
  }
}
