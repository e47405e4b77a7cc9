package org.gareplay.server.edge;

import org.gareplay.protocol.edge.EdgeStatus;
import org.jspecify.annotations.Nullable;

/**
 * The body of an edge's {@code GET /status}.
 *
 * @param timeMs the edge's match time when the snapshot was taken
 * @param originConnected whether the origin's leader answered recently
 * @param clockSkewMs how far this machine's wall clock is ahead of the median origin replica's
 * @param sectorMbps the declared capacity of the edge's tower sector
 * @param diskProblem why the edge cannot store its receipts or audience records, or null if it can
 */
public record EdgeReport(
    long timeMs,
    boolean originConnected,
    long clockSkewMs,
    double sectorMbps,
    EdgeStatus status,
    RecentActivity recent,
    @Nullable String diskProblem) {}
