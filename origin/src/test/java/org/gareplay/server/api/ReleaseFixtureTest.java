package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.api.ReleaseFixture.downloadLiveHashes;
import static org.gareplay.server.api.ReleaseFixture.readClipHashes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the files that release 0.1.0 wrote. */
class ReleaseFixtureTest {
  /** The segments of both uploads, as release 0.1.0 reads them. */
  private static final List<String> UPLOAD_HASHES =
      List.of(
          "5c6ed009871219588b51f6dc42d3d411ca0b2904bd95c666f097ba88c11eac64",
          "51431210437836299970a5764389023347db8d20a250957482d57fa52f7cca22");

  @TempDir Path directory;
  private ReleaseFixture fixture;

  @BeforeEach
  void extractFixture() throws IOException {
    fixture = ReleaseFixture.extractFixture("0.1.0", directory);
  }

  @Test
  void shouldReadTheVenueFileAndTheKeyDirectory() throws IOException {
    VenueFile venue = VenueFile.readFile(directory.resolve("venue.json"));
    assertThat(venue.origins()).hasSize(3);
    assertThat(venue.edges()).containsExactly(new VenueFile.Node("localhost", 27743, 28743));
    assertThat(venue.blocks()).hasSize(2);
    fixture.assertKeysAreUsable();
  }

  @Test
  void shouldServeTheStoredMatchFromEveryReplica() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        fixture.assertContainsFields(origins.requestAsOperator(id, "GET streams"), "streams");
        fixture.assertContainsFields(origins.requestAsOperator(id, "GET clips"), "clips");
        fixture.assertContainsFields(
            origins.requestAsOperator(id, "GET streams/live/segments"), "segments");
        List<String> liveHashes = downloadLiveHashes(origins, id, 0);
        assertThat(liveHashes)
            .isEqualTo(fixture.readExpected("segments").findValuesAsText("sha256"));
        assertThat(readClipHashes(origins, id, "cut")).isEqualTo(liveHashes.subList(0, 2));
        assertThat(readClipHashes(origins, id, "upload")).isEqualTo(UPLOAD_HASHES);
        assertThat(readClipHashes(origins, id, "upload-26f6edc759")).isEqualTo(UPLOAD_HASHES);
        assertThat(origins.requestAsOperator(id, "GET status").path("key_index").asInt()).isOne();
      }
      assertThat(
              origins
                  .requestJson(0, fixture.readTicket(), "GET clips", "")
                  .findValuesAsText("name"))
          .containsExactly("upload", "cut");
    }
  }

  @Test
  void shouldPublishTheSpoolAndContinueTheMatch() throws Exception {
    assertThat(fixture.readSpooledHashes()).hasSize(2);
    fixture.assertContinuesMatch(
        "segments",
        origins -> {
          origins.requestJson(
              0,
              origins.adminToken,
              "POST clips",
              "{'stream':'live','name':'new','first':3,'last':4}");
          origins.requestAsOperator(0, "POST clips/upload-26f6edc759/approve");
          origins.requestAsOperator(0, "POST clips/cut/withdraw");
        },
        (origins, id) -> {
          assertThat(readClipHashes(origins, id, "new"))
              .isEqualTo(downloadLiveHashes(origins, id, 0).subList(3, 5));
          assertThat(ReleaseFixture.listPublishedClips(origins, id))
              .containsExactly("new", "upload-26f6edc759", "upload");
        });
  }
}
