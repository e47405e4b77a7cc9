package org.gareplay.server.edge;

import org.gareplay.protocol.edge.EdgeStatus;

/**
 * The body of an edge's {@code GET /status}.
 *
 * @param timeMs the edge's match time when the snapshot was taken
 * @param originConnected whether the origin's leader answered recently
 * @param clockSkewMs how far this machine's wall clock is ahead of the median origin replica's
 */
public record EdgeReport(
    long timeMs,
    boolean originConnected,
    long clockSkewMs,
    EdgeStatus status,
    RecentActivity recent) {}
