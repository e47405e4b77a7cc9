package org.gareplay.server.dashboard;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.origin.OriginStatus;
import org.jspecify.annotations.Nullable;

/** The answers of all origin replicas and edges to one round of status requests. */
public record DeploymentStatus(List<Node<OriginStatus>> origins, List<Node<EdgeReport>> edges) {
  /** One server's answer: either {@code report} or {@code error} is null. */
  public record Node<T>(int id, URI url, @Nullable T report, @Nullable String error) {}

  /** Returns what needs an operator's attention; empty if the deployment is healthy. */
  public List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    for (Node<OriginStatus> origin : origins) {
      String problem = origin.report() == null ? origin.error() : origin.report().problem();
      if (problem != null) {
        problems.add("origin " + origin.id() + ": " + problem);
      }
    }
    List<Double> excessiveDemands = new ArrayList<>();
    for (Node<EdgeReport> edge : edges) {
      EdgeReport report = edge.report();
      if (report == null) {
        problems.add("edge " + edge.id() + ": " + edge.error());
        continue;
      }
      if (!report.originConnected()) {
        problems.add("edge " + edge.id() + ": no connection to the origin's leader");
      }
      report.status().clusters().stream()
          .map(EdgeStatus.Cluster::airtimeDemand)
          .filter(demand -> demand > 1)
          .forEach(excessiveDemands::add);
    }
    if (!excessiveDemands.isEmpty()) {
      problems.add(
          0,
          String.format(
              Locale.ROOT,
              "demand exceeds the channel in %d block(s), at up to %.0f %% of the airtime: the lowest-ranked streams play key frames only",
              excessiveDemands.size(),
              100 * Collections.max(excessiveDemands)));
    }
    return problems;
  }
}
