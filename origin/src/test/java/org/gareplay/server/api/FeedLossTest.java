package org.gareplay.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.fancamera.RecordingIds;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.publisher.WithheldFiles;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.Frames;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An approved feed on replica 0 saves its accepted video, or its end says that it did not. */
@Timeout(120)
class FeedLossTest {
  private static final int DURATION_MS = 12_000;
  private static final Recording RECORDING =
      BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 0.4, DURATION_MS / 2000);
  private static final byte[] VIDEO = RECORDING.toMp4();

  @TempDir Path directory;
  private LoopbackOrigins origins;
  private String fan;
  private String name;

  @BeforeEach
  void startFeed() throws Exception {
    origins = new LoopbackOrigins(directory);
    fan = origins.issueTicket(1);
    name = origins.startApprovedFeed(fan);
  }

  @AfterEach
  void stopOrigins() {
    origins.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldSaveAllVideoFromTheOnlyIntactCopy(int damagedId) throws Exception {
    sendPiece(0, VIDEO.length);
    waitUntil(() -> !listCopies(1).isEmpty() && !listCopies(2).isEmpty());
    origins.servers[0].close();
    damageCopies(damagedId);

    assertThat(endFeed(2).statusCode()).isEqualTo(200);
    assertThat(measureSavedMs(2)).isEqualTo(DURATION_MS);
    waitUntil(() -> listCopies(1).isEmpty() && listCopies(2).isEmpty());
  }

  @Test
  void shouldNameTheLossIfEveryCopyIsDamaged() throws Exception {
    sendPiece(0, VIDEO.length);
    waitUntil(() -> !listCopies(1).isEmpty() && !listCopies(2).isEmpty());
    origins.servers[0].close();
    for (int id = 0; id < 3; id++) {
      damageCopies(id);
    }
    origins.startServer(0);

    assertEndNamesLoss(2, "its last video was not saved");
  }

  @Test
  void shouldAwaitTheOnlyCopyWhileItsReplicaIsDown() throws Exception {
    sendPiece(0, VIDEO.length);
    waitUntil(() -> !listCopies(1).isEmpty() && !listCopies(2).isEmpty());
    origins.servers[0].close();
    damageCopies(1);
    damageCopies(2);
    waitUntil(
        () -> origins.sendRequest(2, fan, "POST feeds/" + name + "/resume").statusCode() == 200);
    Objects.requireNonNull(origins.servers[2].getFeeds().findFeed(name))
        .abort("the camera was stopped");
    waitUntil(() -> origins.servers[2].getReplica().getStatus().replica().missingFileCount() > 0);
    long endMs = origins.servers[2].getReplica().getMatchTimeMs() + 3000;
    waitUntil(() -> origins.servers[2].getReplica().getMatchTimeMs() >= endMs);
    assertThat(readClip(2).path("state").asText()).isEqualTo("published");

    origins.startServer(0);

    waitUntil(() -> readClip(2).path("state").asText().equals("ended"));
    assertThat(readClip(2).path("end_reason").asText()).isEqualTo("the camera was stopped");
    assertThat(measureSavedMs(2)).isEqualTo(DURATION_MS);
  }

  @Test
  void shouldNotRuleOutALossAfterBothDisksWithThePiecesAndTheirEntriesAreLost() throws Exception {
    readClip(2);
    origins.isolatedIds.add(2);
    sendPiece(0, VIDEO.length);
    for (int id = 0; id < 2; id++) {
      origins.servers[id].close();
      Directories.deleteRecursively(origins.getDataDirectory(id));
    }
    origins.isolatedIds.clear();
    origins.startServer(0);
    origins.startServer(1);

    assertEndNamesLoss(2, "video may be missing");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldNameTheLossOfARecordingBeforeAResumption(int newHostId) throws Exception {
    sendPiece(0, VIDEO.length / 3);
    waitUntil(() -> measureSavedMs(0) > 0);
    origins.requestAsOperator(0, "POST streams/" + name + "/stop");
    sendPiece(VIDEO.length / 3, VIDEO.length * 2 / 3);
    origins.requestJson(0, fan, "POST feeds/" + name + "/resume", "");
    waitUntil(() -> listCopies(0).isEmpty());
    origins.requestAsOperator(0, "POST streams/" + name + "/resume");
    origins.requestJson(newHostId, fan, "POST feeds/" + name + "/resume", "");

    assertEndNamesLoss(newHostId, "s of its video were not saved");
  }

  @Test
  void shouldTakeOverFromAHostWhoseDiskHangs() throws Exception {
    sendPiece(0, VIDEO.length);
    origins.minSyncsUs.set(0, 40_000_000);
    String route = "POST feeds/" + name + "/data?offset=" + VIDEO.length;

    waitUntil(() -> origins.sendRequest(1, fan, route).statusCode() == 412);
    origins.minSyncsUs.set(0, 0);

    assertThat(endFeed(1).statusCode()).isEqualTo(200);
    assertThat(measureSavedMs(1)).isEqualTo(DURATION_MS);
  }

  @Test
  void shouldHandOverARecoveryThatFailsWithAnIoError() throws Exception {
    sendPiece(0, VIDEO.length);
    origins.servers[0].close();
    Files.createFile(origins.getDataDirectory(1).resolve("gareplay-feeds"));

    assertThat(endFeed(1).statusCode()).isEqualTo(200);
    assertThat(measureSavedMs(1)).isEqualTo(DURATION_MS);
  }

  @Test
  void shouldLeaveAnInterruptedSegmentOfASpoolToTheRecovery() throws Exception {
    sendPiece(0, VIDEO.length);
    List<StoredRecording> stored =
        origins
            .servers[0]
            .getReplica()
            .queryMatch(match -> match.getRecordings().listRecordings(name));
    origins.servers[0].close();
    Path spool = origins.getDataDirectory(0).resolve("gareplay-feeds/" + name + ".1");
    long token = RecordingIds.getSegmentToken(stored.get(0).id(), DURATION_MS - 2000);
    Files.write(
        Files.createDirectories(spool).resolve("0".repeat(16) + ".spool"), encodeSpoolFile(token));
    origins.startServer(0);
    waitUntil(() -> Files.notExists(spool));

    assertThat(endFeed(0).statusCode()).isEqualTo(200);
    assertThat(measureSavedMs(0)).isEqualTo(DURATION_MS);
  }

  @Test
  void shouldNotSaveTheSegmentThatAnAbandonmentInterrupts() throws Exception {
    sendPiece(0, VIDEO.length);
    waitUntil(() -> measureSavedMs(0) >= 4000);
    Path spools = origins.getDataDirectory(0).resolve("gareplay-feeds");

    Objects.requireNonNull(origins.servers[0].getFeeds().findFeed(name)).abandonRecordings();

    waitUntil(() -> Directories.listEntries(spools).isEmpty());
    assertThat(measureSavedMs(0) % Clip.Feed.FORMAT.segmentMs()).isZero();
    assertThat(endFeed(1).statusCode()).isEqualTo(200);
    assertThat(measureSavedMs(1)).isEqualTo(DURATION_MS);
  }

  @Test
  void shouldRefuseAPieceWithoutAnOffset() throws Exception {
    HttpResponse<byte[]> response =
        origins.sendRequest(1, fan, "POST feeds/" + name + "/data", VIDEO);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).asString().contains("offset");
    assertThat(endFeed(0).statusCode()).isEqualTo(200);
    assertThat(measureSavedMs(0)).isZero();
  }

  @Test
  void shouldKeepTheWithheldVideoOfAnEndedFeedThroughARestart() throws Exception {
    endFeed(0);
    origins.servers[0].close();
    Path spools = origins.getDataDirectory(0).resolve("gareplay-feeds");
    byte[] file = encodeSpoolFile(77);
    Files.write(
        WithheldFiles.getPath(Files.createDirectories(spools.resolve(name + ".1")), 1), file);
    Files.createDirectories(spools.resolve(name + ".2"));

    origins.startServer(0);
    waitUntil(() -> Directories.listEntries(spools).isEmpty());

    assertThat(
            origins.sendRequest(1, origins.adminToken, "GET feeds/" + name + "/withheld/77").body())
        .isEqualTo(file);
  }

  /** Returns a spool file with only the first chunk of a segment. */
  private byte[] encodeSpoolFile(long token) {
    StreamFormat format = Clip.Feed.FORMAT;
    WireWriter chunk =
        new WireWriter().writeInt8(4).writeString(name).writeInt64(token).writeInt64(0);
    StreamFormats.writeFormat(chunk, format);
    chunk.writeInt64(-1).writeInt64(-1).writeInt64(0).writeInt32(0).writeBoolean(false);
    LayerChunk layers = RECORDING.segments().get(0).get(0).renditions().get(0);
    CaptureChunk capture =
        new CaptureChunk(
            Collections.nCopies(format.getRenditionCount(), layers), /* keyFrame= */ true);
    return Frames.encodeFrame(OriginMessage.writeChunk(chunk, capture).toByteArray());
  }

  private void assertEndNamesLoss(int id, String expectedText) throws Exception {
    HttpResponse<byte[]> response = endFeed(id);
    assertThat(response.statusCode()).isEqualTo(410);
    assertThat(response.body())
        .asString()
        .contains(expectedText, readClip(id).path("end_reason").asText());
  }

  private void sendPiece(int start, int end) throws Exception {
    String route = "POST feeds/" + name + "/data?offset=" + start;
    byte[] piece = Arrays.copyOfRange(VIDEO, start, end);
    waitUntil(() -> origins.sendRequest(0, fan, route, piece).statusCode() == 200);
  }

  private HttpResponse<byte[]> endFeed(int id) throws Exception {
    HttpResponse<byte[]> response;
    do {
      response = origins.sendRequest(id, fan, "DELETE feeds/" + name);
    } while (response.statusCode() == 503);
    return response;
  }

  private JsonNode readClip(int id) throws Exception {
    return origins.requestAsOperator(id, "GET clips/" + name);
  }

  private int measureSavedMs(int id) throws Exception {
    return origins.requestAsOperator(id, "GET streams").findPath("duration_ms").asInt();
  }

  /** Returns the replica's files that hold the start of the recording. */
  private List<Path> listCopies(int id) throws IOException {
    String start = new String(VIDEO, 0, 4096, ISO_8859_1);
    List<Path> copies = new ArrayList<>();
    for (Path file : Directories.listEntries(origins.getDataDirectory(id))) {
      try {
        if (file.getFileName().toString().startsWith("segment-")
            && Files.readString(file, ISO_8859_1).contains(start)) {
          copies.add(file);
        }
      } catch (NoSuchFileException deletedMeanwhile) {
        // It is no copy any more.
      }
    }
    return copies;
  }

  private void damageCopies(int id) throws IOException {
    assertThat(listCopies(id)).isNotEmpty();
    for (Path file : listCopies(id)) {
      try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
        output.seek(output.length() / 2);
        output.write(new byte[VIDEO.length / 4]);
      }
    }
  }
}
