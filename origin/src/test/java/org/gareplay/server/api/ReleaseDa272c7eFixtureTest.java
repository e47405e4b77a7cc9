package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.feed.ReceiptFile;
import org.gareplay.server.message.OriginMessage.CommitReceipt;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.transport.KeyDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This release adds tickets with rows, an edge's receipts, and recordings of open feeds. */
class ReleaseDa272c7eFixtureTest extends EncryptedReleaseFixtureSuite {
  ReleaseDa272c7eFixtureTest() {
    super(
        "da272c7e",
        "upload-5c2e63db50",
        "tickets.csv",
        "expected/match-tickets.csv",
        "expected/row-tickets.csv");
  }

  @Test
  void shouldReadTheReceiptOfAnEdge() throws Exception {
    ReceiptFile receipts = new ReceiptFile(new ReadOnlyDisk(directory.resolve("open-feed/edge-0")));
    assertThat(receipts.getLatest()).isNotEqualTo(CommitReceipt.NONE);
  }

  @Test
  void shouldBackUpTheRecordingOfAnOpenFeedFromAMajority() throws Exception {
    Path venue = directory.resolve("open-feed");
    Backups backups = new Backups(new KeyDirectory(venue.resolve("keys")).readSigningKey());
    List<Path> sources = List.of(venue.resolve("origin-0"), venue.resolve("origin-1"));
    Path backup = venue.resolve("new-backup");

    assertThatThrownBy(() -> backups.createBackup(sources.subList(0, 1), backup))
        .hasMessageContaining(Files.readString(venue.resolve("feed-name")));
    assertThat(backups.createBackup(sources, backup).recordingBytes())
        .isPositive()
        .isEqualTo(backups.verifyBackup(venue.resolve("backup")).recordingBytes());
    Directories.deleteRecursively(backup.resolve("gareplay-recordings"));
    assertThatThrownBy(() -> backups.verifyBackup(backup)).hasMessageContaining("recordings");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldSaveTheAcceptedVideoOfAnOpenFeed(boolean restored) throws Exception {
    Path venue = directory.resolve("open-feed");
    if (restored) {
      for (int id = 0; id < 3; id++) {
        Directories.deleteRecursively(venue.resolve("origin-" + id));
      }
      new Backups(new KeyDirectory(venue.resolve("keys")).readSigningKey())
          .restoreBackup(venue.resolve("backup"), venue.resolve("origin-0"));
    }
    String name = Files.readString(venue.resolve("feed-name"));
    String ticket = fixture.readTicket();
    try (LoopbackOrigins origins = new LoopbackOrigins(venue)) {
      LoopbackOrigins.waitUntil(
          () -> origins.sendRequest(0, ticket, "DELETE feeds/" + name).statusCode() != 503);
      List<JsonNode> durations =
          origins
              .requestAsOperator(0, "GET streams/" + name + "/segments")
              .findValues("duration_ms");
      assertThat(durations.stream().mapToInt(JsonNode::asInt).sum()).isEqualTo(6000);
    }
  }
}
