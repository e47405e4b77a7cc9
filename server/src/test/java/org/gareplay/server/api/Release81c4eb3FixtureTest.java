package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.api.ReleaseFixture.downloadLiveHashes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the files that release 81c4eb3 wrote. */
class Release81c4eb3FixtureTest {
  @TempDir Path directory;
  private ReleaseFixture fixture;

  @BeforeEach
  void extractFixture() throws IOException {
    fixture = ReleaseFixture.extractFixture("81c4eb3", directory);
  }

  @Test
  void shouldReadTheVenueFileAndTheKeyDirectory() throws IOException {
    VenueFile venue = VenueFile.readFile(directory.resolve("venue.json"));
    assertThat(venue.origins())
        .extracting(VenueFile.Node::fanPort)
        .containsExactly(27850, 27851, 27852);
    assertThat(venue.blocks()).hasSize(2);
    fixture.assertKeysAreUsable();
  }

  @Test
  void shouldServeTheStoredMatchFromEveryReplica() throws Exception {
    assertServesStoredMatch();
  }

  @Test
  void shouldRestoreTheBackup() throws Exception {
    fixture.restoreBackup(23);
    assertServesStoredMatch();
  }

  @Test
  void shouldPublishTheSpoolAndContinueTheMatch() throws Exception {
    List<String> expectedHashes = fixture.readExpected("segments-0").findValuesAsText("sha256");
    expectedHashes.addAll(fixture.readSpooledHashes());
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      List<Manifest> manifests =
          origins.publishRecording(
              "live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1));
      assertThat(manifests).hasSize(4);
      expectedHashes.add(manifests.get(3).sha256().toString());
      origins.requestAsOperator(0, "POST clips/upload-84a6fd9efe/approve");
      origins.requestAsOperator(0, "POST clips/cut/withdraw");
    }
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        assertThat(downloadLiveHashes(origins, id, 0)).isEqualTo(expectedHashes);
        assertThat(
                origins.requestAsOperator(id, "GET clips?state=published").findValuesAsText("name"))
            .containsExactly("feed-cut", "upload-84a6fd9efe", "upload", "live-0-11");
      }
    }
  }

  private void assertServesStoredMatch() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        fixture.assertServesMatch(origins, id, "upload-84a6fd9efe");
      }
      assertThat(
              origins
                  .requestJson(0, fixture.readTicket(), "GET clips", "")
                  .findValuesAsText("name"))
          .contains("upload", "live-0-11", "cut")
          .doesNotContain("withdrawn", "upload-84a6fd9efe");
    }
  }
}
