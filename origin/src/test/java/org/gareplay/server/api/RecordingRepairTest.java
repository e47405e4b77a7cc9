package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.fancamera.FanFeed;
import org.gareplay.server.fancamera.RecordingBackup;
import org.gareplay.server.fancamera.RecordingStore;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.storage.Directories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replicas 0 and 2 have stored a feed's accepted video. Replica 0 returns on an empty disk, and
 * replica 2 cannot read its recording.
 */
@Timeout(120)
class RecordingRepairTest {
  private static final int SEGMENT_COUNT = 4;
  private static final byte[] VIDEO =
      BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, SEGMENT_COUNT).toMp4();

  @TempDir Path directory;
  private LoopbackOrigins origins;
  private String fan;
  private String name;
  private Path recording;

  @BeforeEach
  void replaceTheHostsDisk() throws Exception {
    origins = new LoopbackOrigins(directory);
    fan = origins.issueTicket(1);
    name = origins.requestJson(0, fan, "POST feeds", "").path("name").asText();
    origins.requestAsOperator(0, "POST clips/" + name + "/approve");
    origins.isolatedIds.add(1);
    waitUntil(() -> listReachablePeerIds(0).size() == 1);
    String route = "POST feeds/" + name + "/data?offset=0";
    waitUntil(() -> origins.sendRequest(0, fan, route, VIDEO).statusCode() == 200);
    origins.isolatedIds.clear();
    origins.waitUntilHealthy(1);
    origins.servers[0].close();
    Directories.deleteRecursively(origins.getDataDirectory(0));
    recording = new RecordingStore(origins.getDataDirectory(2)).listRecordings().get(0).getFile();
    Files.move(recording, directory.resolve("recording"));
    startReplica(0);
  }

  @AfterEach
  void stopOrigins() {
    origins.close();
  }

  @Test
  void shouldNotCountAsRecoveredUntilBothPeersHaveSentTheirCopies() throws Exception {
    JsonNode status = origins.requestAsOperator(0, "GET status");
    assertThat(status.path("problem").asText()).startsWith("catching up").contains(name);
    assertThat(status.path("replica").path("role").asText()).isNotEqualTo("FOLLOWER");
    assertThat(origins.sendRequest(0, "none", "GET /healthz").statusCode()).isEqualTo(503);

    Files.move(directory.resolve("recording"), recording);
    origins.waitUntilHealthy(0);

    assertThat(RecordingBackup.countBytes(origins.getDataDirectory(0))).isEqualTo(VIDEO.length);
  }

  @Test
  void shouldAwaitTheOnlyCopyThroughASecondFaultAndARestart() throws Exception {
    origins.servers[2].close();
    Files.move(directory.resolve("recording"), recording);
    attemptToEndFeed(1);
    origins.servers[0].close();
    startReplica(0);
    attemptToEndFeed(0);

    origins.startServer(2);

    waitUntil(() -> origins.sendRequest(0, fan, "DELETE feeds/" + name).statusCode() != 503);
    assertThat(origins.requestAsOperator(0, "GET streams/" + name + "/segments").path("segments"))
        .hasSize(SEGMENT_COUNT);
  }

  @Test
  void shouldNotCountTowardsTheMajorityOfABackup() throws Exception {
    origins.close();
    Files.move(directory.resolve("recording"), recording);
    List<Path> sources = IntStream.range(0, 3).mapToObj(origins::getDataDirectory).toList();
    Backups backups = new Backups(origins.keys.readSigningKey());
    Path backup = directory.resolve("backup");

    assertThatThrownBy(() -> backups.createBackup(sources.subList(0, 2), backup))
        .hasMessageContaining(name);
    assertThat(backups.createBackup(sources, backup).recordingBytes()).isEqualTo(VIDEO.length);
  }

  @Test
  void shouldEndTheFeedAfterAnIntactRestartBesideAnExcludedReplica() throws Exception {
    Files.move(directory.resolve("recording"), recording);
    origins.waitUntilHealthy(0);
    origins.servers[2].close();
    waitForMatchTime(2000);
    origins.servers[0].close();
    startReplica(0);

    origins.waitUntilHealthy(0);
    origins.requestJson(0, fan, "DELETE feeds/" + name, "");

    assertThat(origins.requestAsOperator(0, "GET streams/" + name + "/segments").path("segments"))
        .hasSize(SEGMENT_COUNT);
  }

  private void startReplica(int id) throws Exception {
    origins.startServer(id);
    waitUntil(() -> origins.servers[id].getReplica().getStatus().problem() == null);
  }

  /** Does what a DELETE does, without its wait of 20 s. */
  private void attemptToEndFeed(int id) throws Exception {
    waitUntil(() -> listReachablePeerIds(id).size() == 1);
    String route = "POST feeds/" + name + "/resume";
    waitUntil(() -> origins.sendRequest(id, fan, route).statusCode() != 503);
    Objects.requireNonNull(origins.servers[id].getFeeds().findFeed(name))
        .abort(FanFeed.STOPPED_REASON);
    waitForMatchTime(2000);
    assertThat(origins.requestAsOperator(id, "GET clips/" + name).path("state").asText())
        .isEqualTo("published");
  }

  private List<Integer> listReachablePeerIds(int id) {
    return origins.servers[id].getReplica().getStatus().replica().reachablePeerIds();
  }

  private void waitForMatchTime(long durationMs) throws Exception {
    long endMs = origins.servers[1].getReplica().getMatchTimeMs() + durationMs;
    waitUntil(() -> origins.servers[1].getReplica().getMatchTimeMs() >= endMs);
  }
}
