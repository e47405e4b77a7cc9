package org.gareplay.server.dashboard;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.RecentActivity;
import org.gareplay.server.origin.OriginStatus;
import org.jspecify.annotations.Nullable;

/** The answers of all origin replicas and edges to one round of status requests. */
public record DeploymentStatus(List<Node<OriginStatus>> origins, List<Node<EdgeReport>> edges) {
  /** One server's answer: either {@code report} or {@code error} is null. */
  public record Node<T>(int id, URI url, @Nullable T report, @Nullable String error) {}

  List<EdgeReport> listEdgeReports() {
    return edges.stream().map(Node::report).filter(Objects::nonNull).toList();
  }

  List<RecentActivity.Block> listBlocks() {
    return listEdgeReports().stream().flatMap(edge -> edge.recent().blocks().stream()).toList();
  }

  List<Sector> listSectors(int edgesPerSector) {
    Map<Integer, List<EdgeReport>> reportsBySector = new TreeMap<>();
    for (Node<EdgeReport> edge : edges) {
      List<EdgeReport> reports =
          reportsBySector.computeIfAbsent(edge.id() / edgesPerSector, id -> new ArrayList<>());
      if (edge.report() != null) {
        reports.add(edge.report());
      }
    }
    return reportsBySector.entrySet().stream()
        .map(entry -> new Sector(entry.getKey(), entry.getValue()))
        .toList();
  }
}
