package org.gareplay.server.dashboard.report;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.gareplay.server.transport.Json;

/** The files of a match report. */
public enum ReportFormat {
  HTML("text/html; charset=utf-8"),
  JSON("application/json"),
  CSV("text/csv; charset=utf-8");

  private final String contentType;

  ReportFormat(String contentType) {
    this.contentType = contentType;
  }

  public String getFileName() {
    return "match-report." + name().toLowerCase(Locale.ROOT);
  }

  public String getContentType() {
    return contentType;
  }

  public byte[] formatReport(MatchReport report) throws IOException {
    return switch (this) {
      case HTML -> ReportPage.formatPage(report).getBytes(StandardCharsets.UTF_8);
      case JSON -> Json.MAPPER.writeValueAsBytes(report);
      case CSV -> ReportTable.formatTable(report).getBytes(StandardCharsets.UTF_8);
    };
  }
}
