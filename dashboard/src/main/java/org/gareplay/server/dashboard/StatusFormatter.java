package org.gareplay.server.dashboard;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.Playback;
import org.gareplay.server.edge.StreamHealth;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.transport.Json;

/** Formats the output of the {@code status} command. */
public final class StatusFormatter {
  private StatusFormatter() {}

  public static String formatJson(DeploymentStatus status, Health health) {
    ObjectNode document = Json.MAPPER.valueToTree(status);
    return document.setAll(Json.MAPPER.<ObjectNode>valueToTree(health)).toPrettyString();
  }

  /** Returns one line for each server, stream, problem and notice. */
  public static String formatText(DeploymentStatus status, Health health) {
    List<String> lines = new ArrayList<>();
    status
        .origins()
        .forEach(
            origin -> lines.add(formatNode("origin", origin, StatusFormatter::describeOrigin)));
    status
        .edges()
        .forEach(edge -> lines.add(formatNode("edge", edge, StatusFormatter::describeEdge)));
    health.streams().forEach(stream -> lines.add(describeStream(stream)));
    health.problems().forEach(problem -> lines.add("problem: " + problem));
    health.notices().forEach(notice -> lines.add("notice: " + notice));
    return String.join("\n", lines);
  }

  private static <T> String formatNode(
      String kind, DeploymentStatus.Node<T> node, Function<T, String> describer) {
    return String.format(
        "%-9s %-28s %s",
        kind + " " + node.id(),
        node.url(),
        node.report() == null ? "no report" : describer.apply(node.report()));
  }

  private static String describeOrigin(OriginStatus status) {
    return String.format(
        Locale.ROOT,
        "%s, term %d, %d segments, %d clips, %.1f GB free",
        status.replica().role().name().toLowerCase(Locale.ROOT),
        status.replica().term(),
        status.segmentCount(),
        status.clipCount(),
        status.replica().freeBytes() / 1e9);
  }

  private static String describeEdge(EdgeReport report) {
    List<EdgeStatus.Cluster> clusters = report.status().clusters();
    return String.format(
        Locale.ROOT,
        "%d blocks, %d phones, %d heads, %.1f Mbit/s",
        clusters.size(),
        clusters.stream().mapToInt(EdgeStatus.Cluster::phoneCount).sum(),
        clusters.stream().mapToInt(cluster -> cluster.headPhoneIds().size()).sum(),
        report.recent().towerMbps());
  }

  private static String describeStream(StreamHealth stream) {
    Playback playback = stream.playback();
    return String.format(
        Locale.ROOT,
        "stream %s: %s, %d viewers, full quality %s, moving video %s, played %s",
        stream.name(),
        stream.state().name().toLowerCase(Locale.ROOT),
        stream.viewerCount(),
        Playback.formatShare(playback.computeShare(playback.full())),
        Playback.formatShare(playback.computeMotionShare()),
        stream.playedMbps() == null
            ? "-"
            : String.format(Locale.ROOT, "%.1f Mbit/s", stream.playedMbps()));
  }
}
