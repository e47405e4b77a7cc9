package org.gareplay.server.dashboard.report;

import io.javalin.config.RoutesConfig;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The dashboard's downloads of the match report. Every signed-in operator may read them. */
public final class ReportRoutes {
  private final ReportClient client;

  public ReportRoutes(ReportClient client) {
    this.client = client;
  }

  public void addRoutes(RoutesConfig routes) {
    for (ReportFormat format : ReportFormat.values()) {
      routes.get(
          "/api/" + format.getFileName(),
          context ->
              context
                  .result(formatReport(format, context.queryParam("match")))
                  .contentType(format.getContentType())
                  .header("Content-Disposition", "attachment; filename=" + format.getFileName()));
    }
  }

  /** Builds one report at a time, which bounds the memory. */
  private synchronized byte[] formatReport(ReportFormat format, @Nullable String match)
      throws IOException {
    try {
      return format.formatReport(client.fetchReport(match));
    } catch (IllegalArgumentException e) {
      throw new NotFoundResponse(String.valueOf(e.getMessage()));
    }
  }
}
