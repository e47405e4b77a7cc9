package org.gareplay.server.replication;

import io.microraft.RaftEndpoint;
import org.jspecify.annotations.Nullable;

/** A replica in MicroRaft's terms. The hash code fixes the order of MicroRaft's hash maps. */
record ReplicaEndpoint(int replicaId) implements RaftEndpoint {
  static int getReplicaId(@Nullable RaftEndpoint endpoint) {
    return endpoint == null ? -1 : ((ReplicaEndpoint) endpoint).replicaId;
  }

  @Override
  public Object getId() {
    return replicaId;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ReplicaEndpoint endpoint && endpoint.replicaId == replicaId;
  }

  @Override
  public int hashCode() {
    return replicaId;
  }
}
