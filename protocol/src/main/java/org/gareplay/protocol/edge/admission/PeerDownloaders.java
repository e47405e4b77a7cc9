package org.gareplay.protocol.edge.admission;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Exchanges the holders of downloader permits with the other edges of the sector. A block takes its
 * share along when it changes edges, but the carrier still counts the previous edge's downloads.
 */
public final class PeerDownloaders {
  /** Follows the message types of the coordinator and of pushes. */
  private static final int MESSAGE_TYPE = 8;

  private static final long INTERVAL_US = 100_000;

  /** After this long without a report, an edge may have granted any permit of its shares. */
  private static final long TIMEOUT_US = 3 * INTERVAL_US;

  /** In this time phones leave a silent edge, and the carrier stops counting its downloads. */
  private static final long RETENTION_US = 3 * FailoverBudget.LIMIT_US;

  /** This many identifiers fit into a message between edges. */
  private static final int MAX_PHONE_COUNT = 15_000;

  private record Report(long sentAtUs, List<Integer> phoneIds) {}

  private final EdgeHost host;
  private final int edgeId;
  private final Map<Integer, Report> reportsByPeerId = new HashMap<>();
  private long sentAtUs = Times.NEVER_US;

  public PeerDownloaders(EdgeConfig config, EdgeHost host) {
    this.host = host;
    edgeId = config.edgeId();
    int edgeCount = config.venue().edgesPerSector();
    for (int index = 0; index < edgeCount; index++) {
      reportsByPeerId.put(
          edgeId - edgeId % edgeCount + index, new Report(Times.NEVER_US, Collections.emptyList()));
    }
    reportsByPeerId.remove(edgeId);
  }

  public static boolean isReport(byte[] message) {
    return message.length > 0 && message[0] == MESSAGE_TYPE;
  }

  /** Stores a report. Its age counts from its departure, because a pause can delay its reading. */
  public void onReport(long nowUs, byte[] message) {
    WireReader in = new WireReader(message, 1, message.length);
    int peerId = in.readInt32();
    long reportedAtUs = Math.min(nowUs, in.readInt64());
    reportsByPeerId.replace(
        peerId, new Report(reportedAtUs, in.readList(MAX_PHONE_COUNT, WireReader::readInt32)));
  }

  /** Returns whether every other edge of the sector has recently reported. */
  public boolean areReportsCurrent(long nowUs) {
    return reportsByPeerId.values().stream()
        .allMatch(report -> report.sentAtUs > nowUs - TIMEOUT_US);
  }

  /** Returns the phones that the carrier may count because of another edge's video. */
  public Set<Integer> getPhoneIds(long nowUs) {
    Set<Integer> phoneIds = new HashSet<>();
    for (Report report : reportsByPeerId.values()) {
      if (report.sentAtUs > nowUs - RETENTION_US) {
        phoneIds.addAll(report.phoneIds);
      }
    }
    return phoneIds;
  }

  /** Reports {@code phoneIds}, the holders of this edge's permits, once per interval. */
  public void sendDueReport(long nowUs, Collection<Integer> phoneIds) {
    if (nowUs - sentAtUs < INTERVAL_US) {
      return;
    }
    sentAtUs = nowUs;
    byte[] message =
        new WireWriter()
            .writeInt8(MESSAGE_TYPE)
            .writeInt32(edgeId)
            .writeInt64(nowUs)
            .writeList(
                new ArrayList<>(phoneIds).subList(0, Math.min(phoneIds.size(), MAX_PHONE_COUNT)),
                WireWriter::writeInt32)
            .toByteArray();
    reportsByPeerId.keySet().forEach(peerId -> host.sendToEdges(peerId, message));
  }
}
