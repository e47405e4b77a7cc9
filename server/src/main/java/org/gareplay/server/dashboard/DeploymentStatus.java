package org.gareplay.server.dashboard;

import java.net.URI;
import java.util.List;
import java.util.Objects;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.origin.OriginStatus;
import org.jspecify.annotations.Nullable;

/** The answers of all origin replicas and edges to one round of status requests. */
public record DeploymentStatus(List<Node<OriginStatus>> origins, List<Node<EdgeReport>> edges) {
  /** One server's answer: either {@code report} or {@code error} is null. */
  public record Node<T>(int id, URI url, @Nullable T report, @Nullable String error) {}

  List<EdgeReport> listEdgeReports() {
    return edges.stream().map(Node::report).filter(Objects::nonNull).toList();
  }
}
