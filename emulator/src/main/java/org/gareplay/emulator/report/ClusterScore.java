package org.gareplay.emulator.report;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryReader;
import org.gareplay.emulator.scenario.Scenario;

/** A report's live figures for one cluster. The means are 0 if {@code scoredCount} is. */
public record ClusterScore(long scoredCount, double playedMbps, double motionShare) {
  /** Scores the history of a finished run, by initial cluster. */
  public static List<ClusterScore> readScores(Scenario scenario, Path runDirectory)
      throws IOException {
    LiveScorer scorer = new LiveScorer();
    try (InputStream input =
        Files.newInputStream(runDirectory.resolve(RunRecorder.HISTORY_FILE_NAME))) {
      HistoryReader.readEvents(input, scorer);
    }
    scorer.finishHistory(Math.round(scenario.durationS() * 1e6));
    return IntStream.range(0, scenario.getClusterCount())
        .mapToObj(scorer::getClusterScore)
        .toList();
  }
}
