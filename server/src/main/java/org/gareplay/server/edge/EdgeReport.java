package org.gareplay.server.edge;

import org.gareplay.protocol.edge.EdgeStatus;

/**
 * The body of an edge's {@code GET /status}.
 *
 * @param timeMs the edge's server time when the snapshot was taken
 * @param originConnected whether the origin's leader answered recently
 */
public record EdgeReport(
    long timeMs, boolean originConnected, EdgeStatus status, RecentActivity recent) {}
