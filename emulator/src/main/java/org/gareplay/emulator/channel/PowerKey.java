package org.gareplay.emulator.channel;

/**
 * Everything that determines the powers at which the nodes receive a transmission. Those of one
 * turn mostly have the same key, so receivers compute their powers once.
 *
 * @param fadingBlock the coherence block in which the transmission starts
 */
record PowerKey(int sender, double powerMw, long fadingBlock, long rangeVersion) {}
