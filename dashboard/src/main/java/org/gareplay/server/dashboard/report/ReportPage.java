package org.gareplay.server.dashboard.report;

import static org.eclipse.jetty.util.StringUtil.sanitizeXmlString;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.server.dashboard.report.MatchReport.Figures;
import org.gareplay.server.edge.Playback;
import org.jspecify.annotations.Nullable;

/** Formats a report as one HTML file without scripts or links. */
final class ReportPage {
  private static final String HEAD =
      """
      <!doctype html>
      <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
      <title>Match report</title>
      <style>
        body { font: 15px/1.45 system-ui, sans-serif; color: #1c2430; max-width: 64rem; margin: 2rem auto; padding: 0 1rem; }
        h2 { font-size: 1.15rem; margin: 2rem 0 .5rem; }
        dl { display: flex; flex-wrap: wrap; gap: .75rem; }
        dl div { flex: 1 1 9rem; background: #eef2f7; border-radius: .5rem; padding: .75rem 1rem; }
        dd { font-size: 1.6rem; font-weight: 600; margin: 0; white-space: nowrap; }
        aside { background: #fff4dc; border-left: 4px solid #c98200; padding: .25rem 1rem; }
        aside h2 { margin-top: .5rem; }
        svg { width: 100%; height: 10rem; fill: #2a6fc9; border-bottom: 1px solid #8792a2; }
        table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
        @media (max-width: 40rem) { table { display: block; overflow-x: auto; } td:first-child { min-width: 6rem; } }
        th, td { border-bottom: 1px solid #dde3ea; padding: .3rem .5rem; text-align: right; }
        th:first-child, td:first-child { text-align: left; overflow-wrap: anywhere; }
      </style>
      <h1>Match report</h1>
      """;

  private ReportPage() {}

  static String formatPage(MatchReport report) {
    Figures total = report.total().figures();
    MatchReport.Tower tower = report.tower();
    return String.join(
        "\n",
        HEAD,
        formatElement(
            "p",
            "Match %s, from %s to %s UTC"
                .formatted(report.match(), formatTime(report.start()), formatTime(report.end()))),
        "<dl>",
        formatCard("Peak viewers", formatNumber("%,.0f", report.total().peakViewers())),
        formatCard("Minutes watched", formatNumber("%,.0f", total.minutesWatched())),
        formatCard("Moving video", Playback.formatShare(total.motionShare())),
        formatCard("Delay", formatNumber("%,.0f ms", total.delayMs())),
        formatCard("Tower bytes saved", formatBytes(tower.savedBytes())),
        "</dl>",
        formatElement(
            "p",
            "Phones played %s of live video. The edges sent %s over the tower, replays included."
                .formatted(formatBytes(tower.playedBytes()), formatBytes(tower.sentBytes()))),
        report.missing().isEmpty()
            ? ""
            : "<aside>" + formatList("Missing from the totals", report.missing()) + "</aside>",
        "<h2>Viewers per minute</h2>",
        formatChart(report),
        formatTable(
            "Cameras", "Peak viewers", report.cameras().stream().map(ReportPage::formatGroup)),
        formatTable(
            "Stands", "Peak viewers", report.stands().stream().map(ReportPage::formatGroup)),
        formatReplays(report.replays()),
        formatList(
            "Incidents", report.incidents().stream().map(ReportPage::formatIncident).toList()),
        formatList("Not measured", report.notMeasured()),
        formatTable(
            "Minutes",
            "Viewers",
            report.minutes().stream()
                .map(row -> formatRow(formatTime(row.minute()), row.viewers(), row.figures()))),
        "</html>\n");
  }

  private static String formatChart(MatchReport report) {
    List<MatchReport.Minute> minutes = report.minutes();
    Instant first = Instant.parse(minutes.get(0).minute());
    StringBuilder bars = new StringBuilder();
    long index = 0;
    for (MatchReport.Minute minute : minutes) {
      index = Duration.between(first, Instant.parse(minute.minute())).toMinutes();
      double height = 100 * minute.viewers() / report.total().peakViewers();
      bars.append(
          String.format(
              Locale.ROOT,
              "<rect x='%d' y='%.2f' width='.85' height='%.2f'><title>%s: %,.0f</title></rect>",
              index,
              100 - height,
              height,
              formatTime(minute.minute()),
              minute.viewers()));
    }
    return "<svg role='img' aria-label='Viewers per minute' preserveAspectRatio='none' viewBox='0 0 "
        + (index + 1)
        + " 100'>"
        + bars
        + "</svg>"
        + formatElement(
            "p",
            "From %s to %s UTC. The full height is the peak of %s viewers."
                .formatted(
                    formatTime(minutes.get(0).minute()),
                    formatTime(minutes.get(minutes.size() - 1).minute()),
                    formatNumber("%,.1f", report.total().peakViewers())));
  }

  private static String formatTable(String heading, String viewersHeading, Stream<String> rows) {
    return formatElement("h2", heading)
        + "<table>"
        + formatCells(
            "th",
            "",
            viewersHeading,
            "Minutes watched",
            "Full quality",
            "Moving video",
            "Mbit/s",
            "Delay")
        + rows.collect(Collectors.joining("\n"))
        + "</table>";
  }

  private static String formatReplays(List<MatchReport.Replay> replays) {
    return replays.stream()
        .map(
            replay ->
                formatCells(
                    "td",
                    replay.title(),
                    replay.name(),
                    formatNumber("%,.0f", (double) replay.plays())))
        .collect(
            Collectors.joining(
                "\n",
                "<h2>Replays</h2><table>" + formatCells("th", "", "Name", "Plays"),
                "</table>"));
  }

  private static String formatGroup(MatchReport.Group group) {
    return formatRow(group.title(), group.peakViewers(), group.figures());
  }

  private static String formatRow(String label, double viewers, Figures figures) {
    return formatCells(
        "td",
        label,
        formatNumber("%,.1f", viewers),
        formatNumber("%,.1f", figures.minutesWatched()),
        Playback.formatShare(figures.fullShare()),
        Playback.formatShare(figures.motionShare()),
        formatNumber("%.2f", figures.playedMbps()),
        formatNumber("%,.0f ms", figures.delayMs()));
  }

  private static String formatCells(String tag, String... texts) {
    return Stream.of(texts)
        .map(text -> formatElement(tag, text))
        .collect(Collectors.joining("", "<tr>", "</tr>"));
  }

  private static String formatIncident(MatchReport.Incident incident) {
    return "%s to %s: %s."
        .formatted(
            formatTime(incident.start()), formatTime(incident.end()), incident.description());
  }

  private static String formatList(String heading, List<String> items) {
    return formatElement("h2", heading)
        + (items.isEmpty()
            ? "<p>None.</p>"
            : items.stream()
                .map(item -> formatElement("li", item))
                .collect(Collectors.joining("\n", "<ul>", "</ul>")));
  }

  private static String formatCard(String label, String value) {
    return "<div>" + formatElement("dt", label) + formatElement("dd", value) + "</div>";
  }

  private static String formatElement(String tag, String text) {
    return "<" + tag + ">" + sanitizeXmlString(text) + "</" + tag + ">";
  }

  private static String formatTime(String isoTime) {
    return isoTime.replace('T', ' ').replace("Z", "");
  }

  private static String formatBytes(long byteCount) {
    return Math.abs(byteCount) < 1_000_000_000
        ? formatNumber("%,.1f MB", byteCount / 1e6)
        : formatNumber("%,.1f GB", byteCount / 1e9);
  }

  private static String formatNumber(String format, @Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, format, value);
  }
}
