package org.gareplay.server.replication;

/**
 * Limits {@link StartMode#CURRENT_DISK} to one start. Each replica keeps an empty marker file for
 * every replica that has used it, until that one starts without it. The peers' markers cover an
 * option that stays in a unit file while its host gets an old disk.
 */
final class Declarations {
  private final ReplicaMarkers markers;

  Declarations(ReplicaContext context) {
    markers = new ReplicaMarkers(context, "disk-is-current-");
  }

  boolean isUsed(int replicaId) {
    return markers.isMarked(replicaId);
  }

  /** Updates the marker of this replica or a peer from the state of its running process. */
  void updateMarker(int replicaId, boolean startedWithDeclaration, boolean caughtUp) {
    if (!startedWithDeclaration || caughtUp) {
      markers.setMarked(replicaId, startedWithDeclaration);
    }
  }
}
