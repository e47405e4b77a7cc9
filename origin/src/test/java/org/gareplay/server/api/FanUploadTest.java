package org.gareplay.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.server.api.LoopbackOrigins.parseSuccess;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fan's upload in pieces, through the API. */
@Timeout(300)
class FanUploadTest {
  private static final int PIECE_BYTES = AddPiece.MIN_UPLOAD_BYTES;
  private static final byte[] VIDEO =
      BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 2).toMp4();

  @TempDir Path directory;
  private LoopbackOrigins origins;
  private String fan;

  @BeforeEach
  void startOrigins() throws Exception {
    origins = new LoopbackOrigins(directory);
    fan = origins.issueTicket(1);
  }

  @AfterEach
  void stopOrigins() {
    origins.close();
  }

  @Test
  void shouldResumeOnAnotherReplicaAndPublishAllRenditionsAfterTheApproval() throws Exception {
    String name = startTransfer(0, fan, VIDEO.length).path("name").asText();
    sendPiece(0, name, 0, PIECE_BYTES);
    origins.servers[0].close();
    waitUntil(() -> origins.sendRequest(1, fan, "GET uploads/" + name).statusCode() == 200);

    JsonNode resumed = startTransfer(1, fan, VIDEO.length);
    assertThat(resumed.path("name").asText()).isEqualTo(name);
    assertThat(resumed.path("stored_bytes").asInt()).isEqualTo(PIECE_BYTES);
    sendPiece(2, name, PIECE_BYTES, VIDEO.length);
    waitForState(1, name, "accepted");
    assertThat(sendPiece(2, name, PIECE_BYTES, VIDEO.length).path("state").asText())
        .isEqualTo("accepted");
    assertThat(requestPreview(name, 0)).isEqualTo(200);
    assertThat(requestPreview(name, 1)).isEqualTo(404);

    assertThat(approveUpload(name).path("duration_ms").asInt()).isEqualTo(4000);
    assertThat(requestPreview(name, 5)).isEqualTo(200);

    assertThat(
            origins.sendRequest(1, origins.issueTicket(2), "DELETE uploads/" + name).statusCode())
        .isEqualTo(404);
    for (int id = 1; id < 3; id++) {
      origins.requestJson(id, fan, "DELETE uploads/" + name, "");
    }
    assertThat(origins.requestJson(1, fan, "GET clips", "").path("clips")).isEmpty();
    assertThat(requestPreview(name, 0)).isEqualTo(404);
    assertThat(listBlobFiles(2)).isEmpty();
    assertThat(startTransfer(1, fan, VIDEO.length).path("state").asText()).isEqualTo("deleted");
    assertThat(sendStart(1, fan, VIDEO.length + 1).statusCode()).isEqualTo(409);
  }

  @Test
  void shouldStoreAPieceThatIsInFlightWhenTheReplicaStops() throws Exception {
    try (Socket socket = openPiece(fan)) {
      Thread stopper = new Thread(origins.servers[0]::close);
      stopper.start();
      waitUntil(() -> stopper.getState() == Thread.State.TIMED_WAITING);

      socket.getOutputStream().write(VIDEO, 1000, PIECE_BYTES - 1000);

      assertThat(socket.getInputStream().readNBytes(12)).asString().endsWith("200");
      stopper.join();
    }
  }

  /** Starts a transfer on replica 0, and sends 1,000 bytes of its first piece. */
  private Socket openPiece(String ticket) throws Exception {
    String request =
        "POST /api/v1/uploads/%s/data?offset=0 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n"
            .formatted(
                startTransfer(0, ticket, VIDEO.length).path("name").asText(), ticket, PIECE_BYTES);
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), origins.servers[0].getHttpPort());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(25)).asString().startsWith("HTTP/1.1 100");
    socket.getOutputStream().write(VIDEO, 0, 1000);
    return socket;
  }

  @Test
  void shouldKeepADeletedTransfersPiecesOutOfTheNextUnderItsKey() throws Exception {
    String name = startTransfer(0, fan, VIDEO.length).path("name").asText();
    try (Socket delayed = openPiece(fan)) {
      origins.requestJson(1, fan, "DELETE uploads/" + name, "");
      startTransfer(1, fan, VIDEO.length);

      delayed.getOutputStream().write(VIDEO, 1000, PIECE_BYTES - 1000);

      assertThat(delayed.getInputStream().readNBytes(12)).asString().endsWith("409");
    }
    assertThat(startTransfer(1, fan, VIDEO.length).path("stored_bytes").asInt(-1)).isZero();
    waitForState(2, name, "deleted");
  }

  @Test
  void shouldRefuseATruncatedFileAndDeleteIt() throws Exception {
    int sizeBytes = VIDEO.length * 3 / 4;
    String name = startTransfer(0, fan, sizeBytes).path("name").asText();
    sendPiece(0, name, 0, sizeBytes);

    assertThat(waitForState(1, name, "refused").path("error").asText()).contains("truncated");
    assertThat(origins.requestAsOperator(1, "GET clips").path("clips")).isEmpty();
    assertThat(listBlobFiles(1)).isEmpty();
  }

  @Test
  void shouldTakeOverTheCheckOfAStoppedReplica() throws Exception {
    String name = startTransfer(0, fan, VIDEO.length).path("name").asText();
    sendPiece(0, name, 0, VIDEO.length);
    waitUntil(() -> findWorkerId(name) >= 0);
    int workerId = findWorkerId(name);

    origins.servers[workerId].close();

    waitForState((workerId + 1) % 3, name, "accepted");
  }

  @Test
  void shouldNotPublishThePreviewIfEveryCopyOfTheFileIsDamaged() throws Exception {
    String name =
        parseSuccess(origins.sendRequest(0, fan, "POST uploads", VIDEO)).path("name").asText();
    for (int id = 0; id < 3; id++) {
      origins.requestAsOperator(id, "GET clips");
      int replicaId = id;
      waitUntil(() -> listBlobFiles(replicaId).size() == 3);
      for (Path file : listBlobFiles(id)) {
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
          output.setLength(output.length() > VIDEO.length ? 100 : output.length());
        }
      }
    }

    origins.servers[0].getReplica().executeCommand(new Command.ModerateClip(name, true));

    waitUntil(() -> !origins.requestAsOperator(0, "GET clips/" + name).has("transcoding"));
    JsonNode clip = origins.requestAsOperator(0, "GET clips/" + name);
    assertThat(clip.path("transcoding_error").asText()).contains("damaged");
    assertThat(clip.path("state").asText()).isEqualTo("pending");
    assertThat(requestPreview(name, 0)).isEqualTo(200);
    assertThat(requestPreview(name, 1)).isEqualTo(404);
  }

  @Test
  @ExpectedToFail("Only the key and the size identify a file")
  void shouldRefuseAnotherFileOfTheSameSizeUnderAUsedKey() throws Exception {
    sendPiece(0, startTransfer(0, fan, VIDEO.length).path("name").asText(), 0, PIECE_BYTES);
    String name = startTransfer(0, fan, VIDEO.length).path("name").asText();

    HttpResponse<byte[]> response =
        origins.sendRequest(
            0, fan, "POST uploads/" + name + "/data?offset=0", new byte[PIECE_BYTES]);

    assertThat(response.statusCode()).isEqualTo(409);
  }

  @Test
  void shouldCopyNoByteOfARecordingThatWouldTakeTheReserve() throws Exception {
    String name = startTransfer(0, fan, VIDEO.length).path("name").asText();
    sendPiece(0, name, 0, PIECE_BYTES);
    OriginReplica replica = origins.servers[0].getReplica();
    StoredRecording recording =
        replica.queryMatch(match -> match.getRecordings().listRecordings(name).get(0));
    Path copy = directory.resolve("copy");

    assertThatThrownBy(
            () -> RecordingReader.writeFile(replica, recording, copy, Long.MAX_VALUE / 2))
        .hasMessageStartingWith("disk full");
    assertThat(copy).isEmptyFile();
  }

  /** There are more of them than the threads that fans' requests may use. */
  @Test
  void shouldReceiveManySlowPiecesAtOnce() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int phoneId = 0; phoneId < 150; phoneId++) {
        sockets.add(openPiece(origins.issueTicket(phoneId)));
      }
      sockets.get(0).shutdownOutput();
      assertThat(sockets.get(0).getInputStream().readNBytes(12)).asString().endsWith("400");
      for (Socket socket : sockets.subList(1, sockets.size())) {
        socket.getOutputStream().write(VIDEO, 1000, PIECE_BYTES - 1000);
        assertThat(socket.getInputStream().readNBytes(12)).asString().endsWith("200");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    assertThat(startTransfer(1, origins.issueTicket(0), VIDEO.length).path("stored_bytes").asInt())
        .isZero();
  }

  @Test
  void shouldRefuseInvalidRequestsAndStoreNothing() throws Exception {
    String name = startTransfer(0, fan, VIDEO.length).path("name").asText();
    String route = "POST uploads/" + name + "/data";
    String other = origins.issueTicket(2);
    byte[] piece = Arrays.copyOf(VIDEO, PIECE_BYTES);

    assertThat(
            List.of(
                origins.sendRequest(0, other, route + "?offset=0", piece),
                origins.sendRequest(0, other, "GET uploads/" + name),
                origins.sendRequest(0, fan, route, piece),
                origins.sendRequest(0, fan, route + "?offset=1", piece),
                origins.sendRequest(0, fan, route + "?offset=0", new byte[10]),
                sendStart(0, fan, VIDEO.length + 1),
                sendStart(0, other, 0),
                sendStart(0, other, 1L << 40),
                sendStart(0, origins.adminToken, 1)))
        .map(HttpResponse::statusCode)
        .containsExactly(404, 404, 400, 409, 400, 409, 400, 400, 403);
    assertThat(listBlobFiles(0)).isEmpty();
  }

  private HttpResponse<byte[]> sendStart(int id, String token, long sizeBytes) throws Exception {
    String body = "{\"key\":\"goal\",\"size_bytes\":" + sizeBytes + "}";
    return origins.sendRequest(id, token, "POST uploads/start", body.getBytes(UTF_8));
  }

  private JsonNode startTransfer(int id, String token, int sizeBytes) throws Exception {
    return parseSuccess(sendStart(id, token, sizeBytes));
  }

  private JsonNode sendPiece(int id, String name, int start, int end) throws Exception {
    String route = "POST uploads/" + name + "/data?offset=" + start;
    return parseSuccess(origins.sendRequest(id, fan, route, Arrays.copyOfRange(VIDEO, start, end)));
  }

  private JsonNode waitForState(int id, String name, String expectedState) throws Exception {
    String route = "GET uploads/" + name;
    waitUntil(
        () ->
            new String(origins.sendRequest(id, fan, route).body(), UTF_8).contains(expectedState));
    return origins.requestJson(id, fan, route, "");
  }

  private JsonNode approveUpload(String name) throws Exception {
    origins.approveUpload(1, name);
    JsonNode clip = origins.requestAsOperator(2, "GET clips/" + name);
    assertThat(clip.path("state").asText()).isEqualTo("published");
    return clip;
  }

  private int requestPreview(String name, int rendition) throws Exception {
    String route = "GET clips/" + name + "/preview?rendition=" + rendition;
    return origins.sendRequest(2, origins.adminToken, route).statusCode();
  }

  private int findWorkerId(String name) {
    return origins
        .servers[0]
        .getReplica()
        .queryMatch(
            match ->
                Objects.requireNonNull(match.getUploads().findUpload(name)).claim().replicaId());
  }

  private List<Path> listBlobFiles(int id) throws IOException {
    return Directories.listEntries(origins.getDataDirectory(id)).stream()
        .filter(file -> file.getFileName().toString().startsWith("segment-"))
        .toList();
  }
}
