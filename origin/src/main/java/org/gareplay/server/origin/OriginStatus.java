package org.gareplay.server.origin;

import java.util.List;
import org.gareplay.server.origin.service.IngestStatus;
import org.gareplay.server.replication.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one origin replica.
 *
 * @param problem why the replica cannot accept video now, or null
 * @param keyIndex number of signing-key rotations
 * @param clockSkewMs how far this replica's wall clock is ahead of the median replica's
 * @param streamsOnBackup the streams whose publisher plays a backup input; only the leader knows
 *     them
 * @param uploadProblems the fans' uploads that make no progress
 */
public record OriginStatus(
    ReplicaStatus replica,
    @Nullable String problem,
    int segmentCount,
    int clipCount,
    int keyIndex,
    int edgeCount,
    long malformedMessageCount,
    long clockSkewMs,
    List<String> streamsOnBackup,
    List<String> uploadProblems,
    IngestStatus ingest) {}
