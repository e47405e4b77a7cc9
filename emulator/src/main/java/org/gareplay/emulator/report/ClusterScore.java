package org.gareplay.emulator.report;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryReader;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.protocol.tower.DownlinkMessage;

/**
 * A report's live figures for one cluster. The means are 0 if {@code scoredCount} is.
 *
 * @param nominalMbps like {@code playedMbps}, but from the declared bitrates of the renditions
 */
public record ClusterScore(
    long scoredCount, double playedMbps, double nominalMbps, double motionShare) {
  /**
   * Scores the history of a finished run, by initial cluster. A sampled cluster is scored without
   * its heads, who miss less and are a far larger share of the sample than of the seats.
   */
  public static List<ClusterScore> readScores(Scenario scenario, Path runDirectory)
      throws IOException {
    List<Venue.Cluster> clusters = scenario.drawVenue().clusters();
    // A history does not record the end of a term, so the heads are those that started last.
    List<Deque<Integer>> headsByCluster =
        Stream.<Deque<Integer>>generate(ArrayDeque::new).limit(clusters.size()).toList();
    LiveScorer scorer =
        new LiveScorer(
            scenario,
            segment ->
                clusters.get(segment.cluster()).getMemberWeight() == 1
                    || !headsByCluster.get(segment.cluster()).contains(segment.phone()));
    try (InputStream input =
        Files.newInputStream(runDirectory.resolve(RunRecorder.HISTORY_FILE_NAME))) {
      HistoryReader.readEvents(
          input,
          event -> {
            scorer.accept(event);
            if (event instanceof HistoryEvent.HeadStarted started) {
              addHead(headsByCluster.get(started.cluster()), started.phone());
            }
          });
    }
    scorer.finishHistory(Math.round(scenario.durationS() * 1e6));
    return IntStream.range(0, scenario.getClusterCount())
        .mapToObj(scorer::getClusterScore)
        .toList();
  }

  private static void addHead(Deque<Integer> heads, int phone) {
    heads.remove(phone);
    heads.addLast(phone);
    if (heads.size() > DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT) {
      heads.removeFirst();
    }
  }
}
