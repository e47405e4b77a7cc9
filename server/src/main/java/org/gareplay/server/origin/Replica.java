package org.gareplay.server.origin;

import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;

/** What the services of one {@link Origin} share. */
record Replica(
    OriginConfig config,
    OriginHost host,
    ReplicaContext context,
    ReplicatedLog log,
    MatchState state) {}
