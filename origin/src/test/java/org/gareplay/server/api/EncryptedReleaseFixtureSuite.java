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

/** Opens the files of a release that has encrypted segments and match tickets. */
abstract class EncryptedReleaseFixtureSuite {
  @TempDir Path directory;
  ReleaseFixture fixture;
  private final String release;
  private final String pendingUpload;
  private final List<String> ticketFiles;

  /** In each of {@code ticketFiles}, the first ticket is valid and the second is revoked. */
  EncryptedReleaseFixtureSuite(String release, String pendingUpload, String... ticketFiles) {
    this.release = release;
    this.pendingUpload = pendingUpload;
    this.ticketFiles = List.of(ticketFiles);
  }

  @BeforeEach
  void extractFixture() throws IOException {
    fixture = ReleaseFixture.extractFixture(release, directory);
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
      fixture.restoreWholeBackup();
    }
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      for (int id = 0; id < 3; id++) {
        fixture.assertServesMatch(origins, id, pendingUpload);
      }
      for (String file : ticketFiles) {
        List<Integer> statusCodes = new ArrayList<>();
        for (String row : Files.readAllLines(directory.resolve(file)).subList(1, 3)) {
          String token = row.substring(row.lastIndexOf(',') + 1);
          statusCodes.add(origins.sendRequest(0, token, "GET clips").statusCode());
        }
        assertThat(statusCodes).as(file).containsExactly(200, 401);
      }
    }
  }
}
