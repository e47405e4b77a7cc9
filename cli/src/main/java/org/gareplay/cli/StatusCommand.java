package org.gareplay.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.server.dashboard.DeploymentStatus;
import org.gareplay.server.dashboard.Health;
import org.gareplay.server.dashboard.StatusClient;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.Playback;
import org.gareplay.server.edge.StreamHealth;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.VenueFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description =
        "Show every server's state and what fans receive of each stream. Exits with 1 on a problem.")
final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Option(names = "--json", description = "Print the complete reports as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    VenueFile venue = deployment.readVenue();
    DeploymentStatus status = new StatusClient(venue, deployment.getKeys()).fetchStatus();
    Health health = Health.assessDeployment(status, venue.tower());
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      ObjectNode document = Json.MAPPER.valueToTree(status);
      output.println(document.setAll(Json.MAPPER.<ObjectNode>valueToTree(health)).toPrettyString());
    } else {
      status
          .origins()
          .forEach(origin -> printNode(output, "origin", origin, StatusCommand::describeOrigin));
      status.edges().forEach(edge -> printNode(output, "edge", edge, StatusCommand::describeEdge));
      health.streams().forEach(stream -> output.println(describeStream(stream)));
      health.problems().forEach(problem -> output.println("problem: " + problem));
    }
    return health.problems().isEmpty() ? 0 : 1;
  }

  private static <T> void printNode(
      PrintWriter output,
      String kind,
      DeploymentStatus.Node<T> node,
      Function<T, String> describer) {
    output.printf(
        "%-9s %-28s %s%n",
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
        "stream %s: %s, %d viewers, full quality %s, moving video %s",
        stream.name(),
        stream.state().name().toLowerCase(Locale.ROOT),
        stream.viewerCount(),
        Health.formatShare(playback.computeShare(playback.full())),
        Health.formatShare(playback.computeMotionShare()));
  }
}
