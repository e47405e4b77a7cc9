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
import org.assertj.core.api.ThrowingConsumer;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;

/**
 * The files that an earlier release wrote in {@code create-RELEASE-fixture}. No test performs a TLS
 * handshake, so the expiry of their certificates has no effect.
 */
public final class ReleaseFixture {
  interface ReplicaAssertion {
    void checkReplica(LoopbackOrigins origins, int id) throws Exception;
  }

  private final Path directory;

  private ReleaseFixture(Path directory) {
    this.directory = directory;
  }

  public static ReleaseFixture extractFixture(String release, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(
            ReleaseFixture.class.getResourceAsStream("release-" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
    return new ReleaseFixture(directory);
  }

  JsonNode readExpected(String name) throws IOException {
    return Json.MAPPER.readTree(directory.resolve("expected/" + name + ".json").toFile());
  }

  List<String> readSpooledHashes() throws IOException {
    List<String> hashes = new ArrayList<>();
    for (String line : Files.readAllLines(directory.resolve("expected/spool.jsonl"))) {
      hashes.add(Json.MAPPER.readTree(line).path("sha256").asText());
    }
    return hashes;
  }

  String readTicket() throws IOException {
    return Files.readAllLines(directory.resolve("tickets.csv")).get(1).split(",", 3)[2];
  }

  void assertKeysAreUsable() throws IOException {
    KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
    assertThat(HexFormat.of().formatHex(SignedRecord.derivePublicKey(keys.readSigningKey())))
        .isEqualTo(keys.readPublicKeyHex());
    try (HttpService service = new HttpService(new Address("localhost", 0), keys, config -> {})) {
      service.start();
      assertThat(service.getPort()).isPositive();
    }
  }

  /** Asserts that each item of the response's list has the fields that the release returned. */
  void assertContainsFields(JsonNode response, String expectedName) throws IOException {
    String field = expectedName.split("-", 2)[0];
    JsonNode expectedItems = readExpected(expectedName).path(field);
    assertThat(response.path(field)).isNotEmpty().hasSameSizeAs(expectedItems);
    for (int index = 0; index < expectedItems.size(); index++) {
      assertThat(response.path(field).get(index).properties())
          .containsAll(expectedItems.get(index).properties());
    }
  }

  static List<String> downloadLiveHashes(LoopbackOrigins origins, int id, int rendition)
      throws Exception {
    List<String> hashes = new ArrayList<>();
    for (String number :
        origins.requestAsOperator(id, "GET streams/live/segments").findValuesAsText("segment")) {
      String route = "GET streams/live/segments/" + number + "?rendition=" + rendition;
      hashes.add(
          Sha256.hashBytes(origins.sendRequest(id, origins.adminToken, route).body()).toString());
    }
    return hashes;
  }

  static List<String> readClipHashes(LoopbackOrigins origins, int id, String name)
      throws IOException, InterruptedException {
    OriginReplica replica = origins.servers[id].getReplica();
    List<String> hashes = new ArrayList<>();
    new SegmentReader(replica)
        .readSegments(
            replica.queryMatch(match -> match.getCatalogue().getClip(name).listSegments()),
            source -> hashes.add(Sha256.hashBytes(source).toString()));
    return hashes;
  }

  /** Asserts that replica {@code id} serves the match of {@code fixture-match.bash}. */
  void assertServesMatch(LoopbackOrigins origins, int id, String pendingUpload) throws Exception {
    // An ended fan camera is archived once the wall clock is 15 minutes past the fixture's
    // creation.
    JsonNode streams = origins.requestAsOperator(id, "GET streams");
    if (!readExpected("streams").path("archived").isMissingNode()) {
      streams.withArrayProperty("streams").addAll(streams.withArrayProperty("archived"));
    }
    assertContainsFields(streams, "streams");
    assertContainsFields(origins.requestAsOperator(id, "GET clips"), "clips");
    for (int rendition = 0; rendition < 2; rendition++) {
      String expectedName = "segments-" + rendition;
      assertContainsFields(
          origins.requestAsOperator(id, "GET streams/live/segments?rendition=" + rendition),
          expectedName);
      assertThat(downloadLiveHashes(origins, id, rendition))
          .isEqualTo(readExpected(expectedName).findValuesAsText("sha256"));
    }
    assertThat(readClipHashes(origins, id, "cut"))
        .isEqualTo(downloadLiveHashes(origins, id, 0).subList(0, 8));
    assertThat(readClipHashes(origins, id, "upload"))
        .hasSize(1)
        .isEqualTo(readClipHashes(origins, id, pendingUpload));
    assertThat(readClipHashes(origins, id, "feed-cut")).hasSize(1);
    assertThat(origins.requestAsOperator(id, "GET status").path("key_index").asInt()).isOne();
  }

  /**
   * Sends the spool and one new segment, and runs {@code commands}. Then it restarts the replicas,
   * checks the live stream on each, and runs {@code assertion}.
   *
   * @param expectedName the release's listing of the live stream
   */
  void assertContinuesMatch(
      String expectedName, ThrowingConsumer<LoopbackOrigins> commands, ReplicaAssertion assertion)
      throws Exception {
    List<String> expectedHashes = readExpected(expectedName).findValuesAsText("sha256");
    expectedHashes.addAll(readSpooledHashes());
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      List<Manifest> manifests =
          origins.publishRecording(
              "live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1));
      assertThat(manifests).hasSize(readSpooledHashes().size() + 1);
      expectedHashes.add(manifests.get(manifests.size() - 1).sha256().toString());
      commands.accept(origins);
    }
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        assertThat(downloadLiveHashes(origins, id, 0)).isEqualTo(expectedHashes);
        assertion.checkReplica(origins, id);
      }
    }
  }

  static List<String> listPublishedClips(LoopbackOrigins origins, int id) throws Exception {
    return origins.requestAsOperator(id, "GET clips?state=published").findValuesAsText("name");
  }

  /** Like {@link #restoreBackup}, with the segment count that the release recorded. */
  void restoreWholeBackup() throws IOException {
    JsonNode summary = Json.MAPPER.readTree(directory.resolve("backup/backup.json").toFile());
    restoreBackup(summary.path("segment_count").asInt());
  }

  /** Replaces the data directories by the backup. */
  void restoreBackup(int expectedSegmentCount) throws IOException {
    for (int id = 0; id < 3; id++) {
      Directories.deleteRecursively(directory.resolve("origin-" + id));
    }
    Backups backups = new Backups(new KeyDirectory(directory.resolve("keys")).readSigningKey());
    Path backup = directory.resolve("backup");
    assertThat(backups.verifyBackup(backup).segmentCount()).isEqualTo(expectedSegmentCount);
    backups.restoreBackup(backup, directory.resolve("origin-1"));
  }
}
