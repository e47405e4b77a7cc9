package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.api.ReleaseFixture.downloadLiveHashes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the files that release 1b9a51d0 wrote, which has encrypted segments and match tickets. */
class Release1b9a51d0FixtureTest {
  @TempDir Path directory;
  private ReleaseFixture fixture;

  @BeforeEach
  void extractFixture() throws IOException {
    fixture = ReleaseFixture.extractFixture("1b9a51d0", directory);
  }

  @Test
  void shouldReadTheVenueFileAndTheKeyDirectory() throws IOException {
    assertThat(VenueFile.readFile(directory.resolve("venue.json")).origins()).hasSize(3);
    fixture.assertKeysAreUsable();
  }

  @Test
  void shouldPublishTheSpoolAndContinueTheMatch() throws Exception {
    fixture.assertContinuesMatch(
        "segments-0",
        origins -> {},
        (origins, id) -> assertThat(downloadLiveHashes(origins, id, 0)).hasSize(21));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldServeTheStoredMatchFromEveryReplica(boolean restored) throws Exception {
    if (restored) {
      fixture.restoreBackup(23);
    }
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        fixture.assertServesMatch(origins, id, "upload-27eeae3950");
      }
      // The second ticket of each file is revoked.
      for (String file : List.of("tickets.csv", "expected/match-tickets.csv")) {
        List<Integer> statusCodes = new ArrayList<>();
        for (String row : Files.readAllLines(directory.resolve(file)).subList(1, 3)) {
          statusCodes.add(origins.sendRequest(0, row.split(",", 3)[2], "GET clips").statusCode());
        }
        assertThat(statusCodes).as(file).containsExactly(200, 401);
      }
    }
  }
}
