package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.backup.DirectoryRotation;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.junit.jupiter.api.Test;

/** This release adds uploads in pieces, moments, accounts, seats and withheld video. */
class ReleaseA869f147FixtureTest extends EncryptedReleaseFixtureSuite {
  private static final String PUBLISHED_UPLOAD = "upload-9fcbe14f85";

  private record StoredUpload(String name, String ticket) {}

  ReleaseA869f147FixtureTest() {
    super("a869f147", PUBLISHED_UPLOAD, "tickets.csv", "expected/match-tickets.csv");
  }

  @Test
  void shouldServeMomentsAccountsAndWithheldFeedSegments() throws Exception {
    Path venue = directory.resolve("later");
    try (LoopbackOrigins origins = new LoopbackOrigins(venue)) {
      JsonNode moment = readLater("clips").findParent("moment");
      assertThat(moment.findPath("angles")).hasSize(2);
      JsonNode served = origins.requestAsOperator(1, "GET clips/" + moment.path("name").asText());
      assertThat(served.properties()).containsAll(moment.properties());
      assertThat(origins.requestAsOperator(1, "GET audit").path("entries"))
          .containsAll(readLater("entries").path("entries"));
      assertThat(List.of("anna", "boris"))
          .map(name -> getStatusCode(origins, Files.readString(venue.resolve(name + ".token"))))
          .containsExactly(200, 401);
      String feedName = Files.readString(venue.resolve("feed-name"));
      assertThat(origins.requestAsOperator(2, "GET feeds/" + feedName + "/withheld").path("tokens"))
          .isNotEmpty()
          .isEqualTo(readLater("withheld").path("tokens"));
    }
  }

  @Test
  void shouldContinueTheUploadsOfEveryState() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory.resolve("later"))) {
      StoredUpload receiving = findUpload("receiving");
      byte[] file = Files.readAllBytes(directory.resolve("later/receiving.mp4"));
      int offset = requestUpload(origins, "receiving").path("stored_bytes").asInt();
      assertThat(offset).isEqualTo(256 << 10);
      LoopbackOrigins.parseSuccess(
          origins.sendRequest(
              0,
              receiving.ticket,
              "POST uploads/" + receiving.name + "/data?offset=" + offset,
              Arrays.copyOfRange(file, offset, file.length)));

      for (String key : List.of("receiving", "checking", "pending")) {
        LoopbackOrigins.waitUntil(
            () -> requestUpload(origins, key).path("state").asText().equals("accepted"));
      }
      origins.approveUpload(0, findUpload("pending").name);
      for (String key : List.of("transcoding", "pending")) {
        String name = findUpload(key).name;
        LoopbackOrigins.waitUntil(
            () -> ReleaseFixture.listPublishedClips(origins, 0).contains(name));
        assertThat(ReleaseFixture.readClipHashes(origins, 0, name))
            .isEqualTo(ReleaseFixture.readClipHashes(origins, 0, findUpload("transcoding").name));
      }
      assertThat(requestUpload(origins, "refused").path("state").asText()).isEqualTo("refused");
      assertThat(ReleaseFixture.listPublishedClips(origins, 0))
          .doesNotContain(findUpload("deleted").name, findUpload("withdrawn").name);
    }
  }

  @Test
  void shouldRevokeExactlyTheSeatOfALineWithASection() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory.resolve("later"))) {
      String request =
          """
          {'seats': [{'stand': 'North', 'section': 'Main', 'block': 1, 'row': 'A', 'seat': 2},
                     {'stand': 'North', 'section': 'Main', 'block': 0, 'row': 'A', 'seat': 3}]}
          """;

      assertThat(origins.requestJson(0, origins.adminToken, "POST tickets/revoke", request))
          .hasToString("{\"results\":[\"revoked\",\"invalid\"]}");
      assertThat(Files.readAllLines(directory.resolve("later/section-tickets.csv")).subList(1, 4))
          .map(line -> getStatusCode(origins, line.substring(line.lastIndexOf(',') + 1)))
          .containsExactly(200, 401, 200);
    }
  }

  @Test
  void shouldRepeatTheDeletionOfAnUploadThatFollowedTheBackup() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      origins.requestAsOperator(0, "DELETE uploads/" + PUBLISHED_UPLOAD);
    }
    Files.move(directory.resolve("origin-0"), directory.resolve("origin-0.until-1"));
    fixture.restoreWholeBackup();

    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      assertThat(
              origins
                  .servers[0]
                  .getReplica()
                  .<Boolean>queryMatch(
                      match ->
                          match.isSaved(
                              match.getCatalogue().getClip(PUBLISHED_UPLOAD).firstSegment())))
          .isFalse();
    }
  }

  @Test
  void shouldRepeatTheDeletionOfAnUploadThatTheBackupHoldsUnchecked() throws Exception {
    Path venue = directory.resolve("later");
    Backups backups = new Backups(new KeyDirectory(venue.resolve("keys")).readSigningKey());
    List<Path> replicas =
        IntStream.range(0, 3).mapToObj(id -> venue.resolve("origin-" + id)).toList();
    int restoredId = backups.createBackup(replicas, venue.resolve("backup")).replicaId();
    try (LoopbackOrigins origins = new LoopbackOrigins(venue)) {
      origins.requestAsOperator(0, "DELETE uploads/" + findUpload("checking").name);
    }
    DirectoryRotation.rotateDirectories(
        replicas, ".until-1", DirectoryRotation.Revocations.ALL, (source, target) -> {});

    backups.restoreBackup(venue.resolve("backup"), replicas.get(restoredId));

    try (LoopbackOrigins origins = new LoopbackOrigins(venue)) {
      assertThat(requestUpload(origins, "checking").path("state").asText()).isEqualTo("deleted");
    }
  }

  @Test
  void shouldPublishAWithheldSpool() throws Exception {
    Path venue = directory.resolve("later/next-match");
    try (LoopbackOrigins origins = new LoopbackOrigins(venue)) {

      try (PublisherClient release =
          PublisherClient.startRelease(
              origins.venue, origins.keys, "live", venue.resolve("spool"), manifest -> {})) {
        assertThat(release.awaitDrained(Duration.ofSeconds(60))).isTrue();
      }
      assertThat(ReleaseFixture.downloadLiveHashes(origins, 0, 0))
          .isEqualTo(fixture.readSpooledHashes());
    }
  }

  private JsonNode readLater(String name) throws IOException {
    return Json.MAPPER.readTree(directory.resolve("later/expected/" + name + ".json").toFile());
  }

  private StoredUpload findUpload(String key) throws IOException {
    return Files.readAllLines(directory.resolve("later/uploads.csv")).stream()
        .map(line -> line.split(",", 3))
        .filter(cells -> cells[0].equals(key))
        .map(cells -> new StoredUpload(cells[1], cells[2]))
        .findFirst()
        .orElseThrow();
  }

  private JsonNode requestUpload(LoopbackOrigins origins, String key) throws Exception {
    StoredUpload upload = findUpload(key);
    return origins.requestJson(0, upload.ticket, "GET uploads/" + upload.name, "");
  }

  private static int getStatusCode(LoopbackOrigins origins, String token) throws Exception {
    return origins.sendRequest(0, token.strip(), "GET clips").statusCode();
  }
}
