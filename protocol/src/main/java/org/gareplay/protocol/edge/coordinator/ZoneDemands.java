package org.gareplay.protocol.edge.coordinator;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gareplay.protocol.record.Directory;

/**
 * What the phones of one zone watch.
 *
 * @param streams the relayed cameras, in rank order
 * @param clips the pushed clips, largest audience first
 */
record ZoneDemands(
    List<Directory.Entry> streams,
    Map<Integer, Integer> audiencesByStreamId,
    List<Demand> clips,
    int playoutDelayMs) {
  /** Sums the {@code reports} of the zone's {@code blocks}. */
  static ZoneDemands sumDemands(
      List<ZoneSchedule.Block> blocks,
      Collection<BlockReport> reports,
      Directory directory,
      List<Demand> clips) {
    Map<Integer, Integer> audiencesByStreamId = new HashMap<>();
    for (BlockReport report : reports) {
      int streamCount = Math.min(report.viewerCounts().size(), directory.streams().size());
      for (int rank = 0; rank < streamCount; rank++) {
        audiencesByStreamId.merge(
            directory.streams().get(rank).streamId(),
            report.viewerCounts().get(rank),
            Integer::sum);
      }
    }
    return new ZoneDemands(
        listWatchedStreams(blocks, directory),
        audiencesByStreamId,
        clips,
        directory.playoutDelayMs());
  }

  int getAudience(Directory.Entry stream) {
    return audiencesByStreamId.getOrDefault(stream.streamId(), 0);
  }

  static List<Directory.Entry> listWatchedStreams(
      List<ZoneSchedule.Block> blocks, Directory directory) {
    int mask =
        blocks.stream()
            .mapToInt(ZoneSchedule.Block::relayedMask)
            .reduce(0, (first, second) -> first | second);
    return directory.streams().stream()
        .filter(
            stream -> !stream.stopped() && (mask >> directory.getRank(stream.streamId()) & 1) != 0)
        .collect(Collectors.toList());
  }
}
