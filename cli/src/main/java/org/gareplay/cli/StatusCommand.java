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
import org.gareplay.server.dashboard.StatusClient;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.transport.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description =
        "Show the state of every origin replica and edge. Exits with 1 if any has a problem.")
final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Option(names = "--json", description = "Print the complete reports as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    DeploymentStatus status =
        new StatusClient(deployment.readVenue(), deployment.getKeys()).fetchStatus();
    List<String> problems = status.listProblems();
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      ObjectNode document = Json.MAPPER.valueToTree(status);
      output.println(document.set("problems", Json.MAPPER.valueToTree(problems)).toPrettyString());
    } else {
      status
          .origins()
          .forEach(origin -> printNode(output, "origin", origin, StatusCommand::describeOrigin));
      status.edges().forEach(edge -> printNode(output, "edge", edge, StatusCommand::describeEdge));
      problems.forEach(problem -> output.println("problem: " + problem));
    }
    return problems.isEmpty() ? 0 : 1;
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
        "%d blocks, %d phones, %d heads",
        clusters.size(),
        clusters.stream().mapToInt(EdgeStatus.Cluster::phoneCount).sum(),
        clusters.stream().mapToInt(cluster -> cluster.headPhoneIds().size()).sum());
  }
}
