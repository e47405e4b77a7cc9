package org.gareplay.protocol.roster;

import java.util.Map;

/**
 * The edge's message to the phones of a roster. Each one is complete, so a lost one needs no retry.
 *
 * @param evidence only from heartbeats, and from frames whose tags the edge has verified
 * @param positionsById the senders that the edge selects from that evidence
 */
public record RosterReport(
    Roster roster,
    Timeouts timeouts,
    Evidence evidence,
    Map<Integer, Integer> positionsById,
    long sentAtUs) {}
