package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.backup.DirectoryRotation;
import org.gareplay.server.backup.DirectoryRotation.Revocations;
import org.gareplay.server.fancamera.FanFeed;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.storage.Directories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The origins stop while an approved feed has accepted video that is not saved yet. After the
 * restore, the only replica that got the backup stops too.
 */
@Timeout(120)
class FeedBackupTest {
  private static final int SEGMENT_COUNT = 8;

  @TempDir Path directory;

  @Test
  void shouldRestoreTheAcceptedVideoOfAnOpenFeed() throws Exception {
    byte[] video =
        BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, SEGMENT_COUNT).toMp4();
    Path backup = directory.resolve("backup");
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String fan = origins.issueTicket(1);
      String name = origins.startApprovedFeed(fan);
      LoopbackOrigins.parseSuccess(
          origins.sendRequest(0, fan, "POST feeds/" + name + "/data?offset=0", video));
      int restoredId = restoreFromBackup(origins, backup);
      origins.servers[restoredId].close();
      LoopbackOrigins.waitUntil(
          () -> origins.sendRequest(0, fan, "DELETE feeds/" + name).statusCode() != 503);
      assertThat(origins.requestAsOperator(0, "GET clips/" + name).path("end_reason").asText())
          .isEqualTo(FanFeed.STOPPED_REASON);
      assertThat(origins.requestAsOperator(0, "GET streams/" + name + "/segments").path("segments"))
          .hasSize(SEGMENT_COUNT);

      Path piece =
          Directories.listEntries(backup).stream()
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow();
      assertThat(Files.size(piece)).isGreaterThan(video.length);
      Files.delete(piece);
      assertThatThrownBy(() -> new Backups(origins.keys.readSigningKey()).verifyBackup(backup))
          .hasMessageContaining(piece.getFileName().toString());
    }
  }

  @Test
  void shouldRestoreWithheldVideoWithoutItsHost() throws Exception {
    byte[] video = BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, 2).toMp4();
    Path backup = directory.resolve("backup");
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String fan = origins.issueTicket(1);
      String name = origins.startApprovedFeed(fan);
      origins.requestAsOperator(0, "POST streams/" + name + "/stop");
      LoopbackOrigins.parseSuccess(
          origins.sendRequest(0, fan, "POST feeds/" + name + "/data?offset=0", video));
      assertThat(origins.sendRequest(0, fan, "DELETE feeds/" + name).statusCode()).isEqualTo(410);
      origins.requestAsOperator(0, "POST streams/" + name + "/resume");
      restoreFromBackup(origins, backup);

      origins.publishWithheldSegments(name);

      assertThat(origins.requestAsOperator(0, "GET streams/" + name + "/segments").path("segments"))
          .hasSize(2);
      assertThat(origins.requestAsOperator(0, "GET feeds/" + name + "/withheld").path("tokens"))
          .isEmpty();
      assertThat(origins.requestAsOperator(0, "GET audit?limit=2").findValuesAsText("action"))
          .containsExactly("publish_withheld", "publish_withheld");
    }
  }

  /** Restarts {@code origins} from a new backup, and returns the replica that received it. */
  private static int restoreFromBackup(LoopbackOrigins origins, Path backup) throws Exception {
    origins.close();
    List<Path> sources = IntStream.range(0, 3).mapToObj(origins::getDataDirectory).toList();
    Backups backups = new Backups(origins.keys.readSigningKey());
    int replicaId = backups.createBackup(sources.subList(1, 3), backup).replicaId();
    DirectoryRotation.rotateDirectories(sources, ".old", Revocations.ALL, (source, target) -> {});
    backups.restoreBackup(backup, sources.get(replicaId));
    origins.startServers();
    for (int id = 0; id < 3; id++) {
      origins.waitUntilHealthy(id);
    }
    return replicaId;
  }
}
