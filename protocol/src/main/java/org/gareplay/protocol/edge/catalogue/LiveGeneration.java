package org.gareplay.protocol.edge.catalogue;

/** A recent live generation, numbered in the order of its arrival at the edge. */
public record LiveGeneration(long sequence, long receivedAtUs, ContentCatalogue.Entry entry) {}
