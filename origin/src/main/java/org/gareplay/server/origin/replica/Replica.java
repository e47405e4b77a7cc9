package org.gareplay.server.origin.replica;

import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;

/** What the services of one {@link Origin} share. */
public record Replica(
    OriginConfig config,
    OriginHost host,
    ReplicaContext context,
    ReplicatedLog log,
    MatchState state) {}
