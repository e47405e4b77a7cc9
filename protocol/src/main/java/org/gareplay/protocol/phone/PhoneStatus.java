package org.gareplay.protocol.phone;

import java.util.Map;

/**
 * A snapshot for dashboards and tests.
 *
 * @param block the cluster that the phone belongs to now
 * @param protocolTimeUs the phone's estimate of the origin's clock
 * @param counters event counts by name, such as dropped frames by cause
 */
public record PhoneStatus(
    boolean enrolled, boolean head, int block, long protocolTimeUs, Map<String, Long> counters) {}
