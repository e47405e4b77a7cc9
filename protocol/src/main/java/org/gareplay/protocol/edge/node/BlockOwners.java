package org.gareplay.protocol.edge.node;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Tells the other edges of the sector which blocks have working heads here, and remembers theirs.
 * Phones change edges one by one, and the first to arrive must not become a second set of heads.
 */
final class BlockOwners {
  /** Follows the message types of the coordinator. */
  private static final int MESSAGE_TYPE = 3;

  private static final long INTERVAL_US = 100_000;

  /** Phones take longer than this to leave an edge that has failed. */
  private static final long TIMEOUT_US = 3 * INTERVAL_US;

  private record BlockEntry(int block, List<Integer> senderIds) {}

  private final EdgeHost host;
  private final int edgeId;
  private final int edgeCount;

  /** By block, when another edge last reported heads for it. */
  private final long[] reportedAtUs;

  /** By block, the senders that were in that report. */
  private final Map<Integer, List<Integer>> senderIdsByBlock = new HashMap<>();

  private long sentAtUs = Times.NEVER_US;
  private List<Integer> sentBlocks = Collections.emptyList();

  BlockOwners(EdgeConfig config, EdgeHost host) {
    this.host = host;
    edgeId = config.edgeId();
    edgeCount = config.venue().edgesPerSector();
    reportedAtUs = new long[config.venue().blocks().size()];

    Arrays.fill(reportedAtUs, Times.NEVER_US);
  }

  static boolean isReport(byte[] message) {
    return message.length > 0 && message[0] == MESSAGE_TYPE;
  }

  void onReport(long nowUs, byte[] message) {
    new WireReader(message, 1, message.length)
        .readList(
            reportedAtUs.length,
            in ->
                new BlockEntry(
                    WireReader.checkRange("block", in.readUint16(), 0, reportedAtUs.length - 1),
                    in.readList(HeadAssignment.MAX_HEAD_COUNT, WireReader::readInt32)))
        .forEach(
            entry -> {
              reportedAtUs[entry.block] = nowUs;
              senderIdsByBlock.put(entry.block, entry.senderIds);
            });
  }

  /**
   * Returns the senders that the block had at another edge, until a move would be over. Those that
   * fail during it never arrive, and each needs a new head.
   */
  List<Integer> listRecentSenderIds(long nowUs, int block) {
    return nowUs - reportedAtUs[block] < FailoverBudget.LIMIT_US + TIMEOUT_US
        ? senderIdsByBlock.getOrDefault(block, Collections.emptyList())
        : Collections.emptyList();
  }

  boolean isOwnedElsewhere(long nowUs, int block) {
    return nowUs - reportedAtUs[block] < TIMEOUT_US;
  }

  /** Returns whether another edge has had heads for {@code block} well after {@code timeUs}. */
  boolean wasOwnedElsewhereAfter(long timeUs, int block) {
    return reportedAtUs[block] > timeUs + TIMEOUT_US;
  }

  void sendDueReport(long nowUs, Map<Integer, Cluster> clustersByBlock) {
    List<Integer> blocks =
        clustersByBlock.entrySet().stream()
            .filter(entry -> entry.getValue().roster.hasWorkingHead(nowUs))
            .map(Map.Entry::getKey)
            .collect(Collectors.toList());
    // A newly owned block is reported at once, because the other edge may be about to appoint
    // heads.
    if (nowUs - sentAtUs < INTERVAL_US && sentBlocks.containsAll(blocks)) {
      return;
    }
    sentAtUs = nowUs;
    sentBlocks = blocks;
    byte[] message =
        new WireWriter()
            .writeInt8(MESSAGE_TYPE)
            .writeList(
                blocks,
                (out, block) ->
                    out.writeInt16(block)
                        .writeList(
                            Objects.requireNonNull(clustersByBlock.get(block))
                                .roster
                                .listSenderIds(),
                            WireWriter::writeInt32))
            .toByteArray();
    int firstId = edgeId - edgeId % edgeCount;
    for (int peerId = firstId; peerId < firstId + edgeCount && !blocks.isEmpty(); peerId++) {
      if (peerId != edgeId) {
        host.sendToEdges(peerId, message);
      }
    }
  }
}
