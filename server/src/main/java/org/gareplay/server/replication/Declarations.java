package org.gareplay.server.replication;

import java.util.HashSet;
import java.util.Set;

/**
 * Limits {@link StartMode#CURRENT_DISK} to one start. Each replica keeps an empty marker file for
 * every replica that has used it, until that one starts without it. The peers' markers cover an
 * option that stays in a unit file while its host gets an old disk.
 */
final class Declarations {
  private static final String FILE_PREFIX = "disk-is-current-";

  private final ReplicaContext context;
  private final Set<String> markerNames = new HashSet<>();

  Declarations(ReplicaContext context) {
    this.context = context;
    context.getDisk().listFiles().stream()
        .filter(name -> name.startsWith(FILE_PREFIX))
        .forEach(markerNames::add);
  }

  boolean isUsed(int replicaId) {
    return markerNames.contains(FILE_PREFIX + replicaId);
  }

  /** Updates the marker of this replica or a peer from the state of its running process. */
  void updateMarker(int replicaId, boolean startedWithDeclaration, boolean caughtUp) {
    String name = FILE_PREFIX + replicaId;
    if (!startedWithDeclaration) {
      if (markerNames.remove(name)) {
        context.getDisk().deleteFile(name);
        context.runAfterSync(() -> {});
      }
    } else if (caughtUp && markerNames.add(name)) {
      context.getDisk().appendBytes(name, new byte[0]);
      context.runAfterSync(() -> {});
    }
  }
}
