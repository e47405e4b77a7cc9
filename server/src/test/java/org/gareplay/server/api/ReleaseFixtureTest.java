package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the files that release 0.1.0 wrote in {@code create-release-fixture}. No test performs a
 * TLS handshake, so the expiry of the fixture's certificates has no effect.
 */
class ReleaseFixtureTest {
  /** The segments of both uploads, as release 0.1.0 reads them. */
  private static final List<String> UPLOAD_HASHES =
      List.of(
          "5c6ed009871219588b51f6dc42d3d411ca0b2904bd95c666f097ba88c11eac64",
          "51431210437836299970a5764389023347db8d20a250957482d57fa52f7cca22");

  @TempDir Path directory;

  @BeforeEach
  void extractFixture() throws IOException {
    extractFixture(directory);
  }

  static void extractFixture(Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(ReleaseFixtureTest.class.getResourceAsStream("release-0.1.0.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }

  @Test
  void shouldReadTheVenueFileAndTheKeyDirectory() throws IOException {
    VenueFile venue = VenueFile.readFile(directory.resolve("venue.json"));
    assertThat(venue.origins()).hasSize(3);
    assertThat(venue.edges()).containsExactly(new VenueFile.Node("localhost", 27743, 28743));
    assertThat(venue.blocks()).hasSize(2);

    KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
    assertThat(HexFormat.of().formatHex(SignedRecord.derivePublicKey(keys.readSigningKey())))
        .isEqualTo(keys.readPublicKeyHex());
    try (HttpService service = new HttpService(new Address("localhost", 0), keys, config -> {})) {
      service.start();
      assertThat(service.getPort()).isPositive();
    }
  }

  @Test
  void shouldServeTheStoredMatchFromEveryReplica() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        assertContainsFields(origins.requestAsOperator(id, "GET streams"), "streams");
        assertContainsFields(origins.requestAsOperator(id, "GET clips"), "clips");
        assertContainsFields(
            origins.requestAsOperator(id, "GET streams/live/segments"), "segments");
        List<String> liveHashes = downloadLiveHashes(origins, id);
        assertThat(liveHashes).isEqualTo(readExpected("segments").findValuesAsText("sha256"));
        assertThat(readClipHashes(origins, id, "cut")).isEqualTo(liveHashes.subList(0, 2));
        assertThat(readClipHashes(origins, id, "upload")).isEqualTo(UPLOAD_HASHES);
        assertThat(readClipHashes(origins, id, "upload-26f6edc759")).isEqualTo(UPLOAD_HASHES);
        assertThat(origins.requestAsOperator(id, "GET status").path("key_index").asInt()).isOne();
      }
      String ticket = Files.readAllLines(directory.resolve("tickets.csv")).get(1).split(",", 3)[2];
      assertThat(origins.requestJson(0, ticket, "GET clips", "").findValuesAsText("name"))
          .containsExactly("upload", "cut");
    }
  }

  @Test
  void shouldPublishTheSpoolAndContinueTheMatch() throws Exception {
    List<String> expectedHashes = readExpected("segments").findValuesAsText("sha256");
    for (String line : Files.readAllLines(directory.resolve("expected/spool.jsonl"))) {
      expectedHashes.add(Json.MAPPER.readTree(line).path("sha256").asText());
    }
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      List<Manifest> manifests =
          origins.publishRecording(
              "live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1));
      assertThat(manifests).hasSize(3);
      expectedHashes.add(manifests.get(2).sha256().toString());
      origins.requestJson(
          0, origins.adminToken, "POST clips", "{'stream':'live','name':'new','first':3,'last':4}");
      origins.requestAsOperator(0, "POST clips/upload-26f6edc759/approve");
      origins.requestAsOperator(0, "POST clips/cut/withdraw");
    }
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        assertThat(downloadLiveHashes(origins, id)).isEqualTo(expectedHashes);
        assertThat(readClipHashes(origins, id, "new")).isEqualTo(expectedHashes.subList(3, 5));
        assertThat(
                origins.requestAsOperator(id, "GET clips?state=published").findValuesAsText("name"))
            .containsExactly("new", "upload-26f6edc759", "upload");
      }
    }
  }

  private JsonNode readExpected(String name) throws IOException {
    return Json.MAPPER.readTree(directory.resolve("expected/" + name + ".json").toFile());
  }

  /** Asserts that each item of the list {@code name} has the fields that the release returned. */
  private void assertContainsFields(JsonNode response, String name) throws IOException {
    JsonNode expectedItems = readExpected(name).path(name);
    assertThat(response.path(name)).isNotEmpty().hasSameSizeAs(expectedItems);
    for (int index = 0; index < expectedItems.size(); index++) {
      assertThat(response.path(name).get(index).properties())
          .containsAll(expectedItems.get(index).properties());
    }
  }

  private static List<String> downloadLiveHashes(LoopbackOrigins origins, int id) throws Exception {
    List<String> hashes = new ArrayList<>();
    for (String number :
        origins.requestAsOperator(id, "GET streams/live/segments").findValuesAsText("segment")) {
      String route = "GET streams/live/segments/" + number;
      hashes.add(
          Sha256.hashBytes(origins.sendRequest(id, origins.adminToken, route).body()).toString());
    }
    return hashes;
  }

  private static List<String> readClipHashes(LoopbackOrigins origins, int id, String name)
      throws IOException, InterruptedException {
    OriginReplica replica = origins.servers[id].getReplica();
    List<String> hashes = new ArrayList<>();
    new SegmentReader(replica)
        .readSegments(
            replica.queryMatch(match -> match.getCatalogue().getClip(name).listSegments()),
            source -> hashes.add(Sha256.hashBytes(source).toString()));
    return hashes;
  }
}
