package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void shouldPublishTheSpoolAndContinueTheMatch() throws Exception {
    assertThat(fixture.readSpooledHashes()).hasSize(3);
    fixture.assertContinuesMatch(
        "segments-0",
        origins -> {
          origins.requestAsOperator(0, "POST clips/upload-84a6fd9efe/approve");
          origins.requestAsOperator(0, "POST clips/cut/withdraw");
        },
        (origins, id) ->
            assertThat(ReleaseFixture.listPublishedClips(origins, id))
                .containsExactly("feed-cut", "upload-84a6fd9efe", "upload", "live-0-11"));
  }

  @Test
  @ExpectedToFail("That release wrote the same entry for a camera's end and for its withdrawal")
  void shouldListTheReplayOfACameraThatItsFanEnded() throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      assertThat(
              origins
                  .requestJson(0, fixture.readTicket(), "GET clips", "")
                  .findValuesAsText("name"))
          .contains("feed-cut");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldServeTheStoredMatchFromEveryReplica(boolean restored) throws Exception {
    if (restored) {
      fixture.restoreBackup(23);
    }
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
