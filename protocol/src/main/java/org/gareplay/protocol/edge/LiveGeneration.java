package org.gareplay.protocol.edge;

/** A recent live generation, numbered in the order of its arrival at the edge. */
record LiveGeneration(long sequence, long receivedAtUs, ContentCatalogue.Entry entry) {}
