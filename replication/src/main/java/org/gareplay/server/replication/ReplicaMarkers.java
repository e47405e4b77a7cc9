package org.gareplay.server.replication;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** A durable set of replica ids, stored as one empty file per id. */
final class ReplicaMarkers {
  private final ReplicaContext context;
  private final String filePrefix;
  private final Set<String> markerNames = new HashSet<>();

  ReplicaMarkers(ReplicaContext context, String filePrefix) {
    this.context = context;
    this.filePrefix = filePrefix;
    IntStream.range(0, context.getConfig().replicaCount())
        .mapToObj(replicaId -> filePrefix + replicaId)
        .filter(context.getDisk()::hasFile)
        .forEach(markerNames::add);
  }

  boolean isMarked(int replicaId) {
    return markerNames.contains(filePrefix + replicaId);
  }

  void setMarked(int replicaId, boolean marked) {
    String name = filePrefix + replicaId;
    if (marked && markerNames.add(name)) {
      context.getDisk().appendBytes(name, new byte[0]);
      context.runAfterSync(() -> {});
    } else if (!marked && markerNames.remove(name)) {
      context.getDisk().deleteFile(name);
      context.runAfterSync(() -> {});
    }
  }
}
