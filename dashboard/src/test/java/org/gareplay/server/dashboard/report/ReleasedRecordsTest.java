package org.gareplay.server.dashboard.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.server.api.ReleaseFixture;
import org.gareplay.server.edge.audience.AudienceStore;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleasedRecordsTest {
  @Test
  void shouldReportTheFiguresThatAnEdgeOfA869f147Stored(@TempDir Path directory)
      throws IOException {
    ReleaseFixture.extractFixture("a869f147", directory);
    Path venue = directory.resolve("later");
    JsonNode expected = Json.MAPPER.readTree(venue.resolve("expected/match-report.json").toFile());
    String match = expected.path("match").asText();
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    try (AudienceStore store = new AudienceStore(venue.resolve("edge-0/audience"))) {
      store.copyRecords(match, records);
    }
    ReportBuilder builder =
        new ReportBuilder(VenueFile.readFile(venue.resolve("venue.json")).blocks());
    builder.addEdge(0, records.toString(StandardCharsets.UTF_8));

    JsonNode report =
        Json.MAPPER.readTree(ReportFormat.JSON.formatReport(builder.buildReport(match, List.of())));

    for (String field : List.of("minutes_watched", "motion_share", "played_mbps", "delay_ms")) {
      assertThat(report.path("total").path(field)).isEqualTo(expected.path("total").get(field));
    }
  }
}
