package org.gareplay.emulator.tower;

/**
 * A message between a phone and an edge.
 *
 * @param epoch the value of {@link Flow#epoch} when the message was sent
 */
@SuppressWarnings("ArrayRecordComponent") // Passed through without copying; never compared.
record TowerMessage(Flow flow, int epoch, int edgeId, byte[] bytes, boolean isVideo) {}
