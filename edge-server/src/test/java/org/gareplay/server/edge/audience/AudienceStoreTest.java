package org.gareplay.server.edge.audience;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.gareplay.protocol.edge.AudienceSample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AudienceStoreTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long MATCH_ID = 0xabcdef01_00000001L;
  private static final AudienceSample SAMPLE =
      new AudienceSample(Map.of(), List.of(), List.of(), Map.of(), List.of(), 1);

  @TempDir Path directory;

  @Test
  void samplesAreCountedOnceAcrossMinutesClockStepsAndRestores() throws IOException {
    try (AudienceStore store = new AudienceStore(null)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      for (int second : List.of(58, 59, 60, 61, 58, 59, 70)) {
        recorder.addSample(MATCH_ID + second, START_MS + 1000L * second, true, SAMPLE);
      }
      recorder.addSample(1L << 32, START_MS + 71_000, true, SAMPLE);

      assertThat(store.listMatches()).containsOnlyKeys("abcdef01", "00000001");
      assertThat(readRecords(store))
          .extracting(record -> (record.startMs() - START_MS) / 1000 + ":" + record.towerBytes())
          .containsExactly("58:2", "58:2", "59:2", "70:1");
    }
  }

  @Test
  void recordsOutlastAFailingDiskAndAProcessThatIsNotClosed() throws Exception {
    Path obstacle = Files.createFile(directory.resolve("audience"));
    try (AudienceStore store = new AudienceStore(obstacle);
        AudienceStore restarted = new AudienceStore(obstacle)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      var failedWrite = recorder.addSample(MATCH_ID, START_MS, true, SAMPLE).toCompletableFuture();
      assertThat(readRecords(store)).hasSize(1);
      assertThat(readRecords(restarted)).isEmpty();

      while (store.findProblem() == null) {
        Thread.sleep(5);
      }
      assertThat(failedWrite).isNotDone();
      Files.delete(obstacle);
      recorder.addSample(MATCH_ID, START_MS + 60_000, true, SAMPLE).toCompletableFuture().get();
      assertThat(store.findProblem()).isNull();
      assertThat(readRecords(restarted)).hasSize(2).isEqualTo(readRecords(store));
    }
  }

  @Test
  void recordKeepsItsRepeatableIdsAndOnlyTheNewestHasTheUnsettledOnes() throws IOException {
    try (AudienceStore store = new AudienceStore(null)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      for (long second = 58; second <= 61; second++) {
        recorder.addSample(
            MATCH_ID,
            START_MS + 1000 * second,
            true,
            new AudienceSample(
                Map.of(),
                List.of(),
                List.of(-second),
                Map.of(),
                List.of(),
                0,
                List.of(second),
                Map.of()));
      }

      assertThat(readRecords(store))
          .extracting(AudienceRecord::unsettledReportIds)
          .containsExactly(List.of(58L, 59L), List.of(60L, 61L, -61L));
    }
  }

  @Test
  void recordWithManyIdsIsNotExtended() throws IOException {
    try (AudienceStore store = new AudienceStore(null)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      List<Long> ids = LongStream.range(0, 5000).boxed().toList();
      recorder.addSample(
          MATCH_ID,
          START_MS,
          true,
          new AudienceSample(
              Map.of(), List.of(), List.of(), Map.of(), List.of(), 0, ids, Map.of()));
      recorder.addSample(MATCH_ID, START_MS + 1000, true, SAMPLE);

      assertThat(readRecords(store))
          .extracting(record -> record.unsettledReportIds().size())
          .containsExactly(5000, 0);
    }
  }

  private static List<AudienceRecord> readRecords(AudienceStore store) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    store.copyRecords("abcdef01", lines);
    return AudienceRecord.MAPPER
        .readerFor(AudienceRecord.class)
        .<AudienceRecord>readValues(lines.toByteArray())
        .readAll();
  }
}
