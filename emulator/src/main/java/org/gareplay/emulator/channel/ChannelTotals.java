package org.gareplay.emulator.channel;

/**
 * Cumulative counters of the whole channel.
 *
 * @param airBytes payload bytes radiated, without link headers
 * @param controlBytes the control part of {@code airBytes}
 * @param queueDropCount frames refused because the sender's queue was full
 * @param nearReceptionCount receptions within 25 m that would have succeeded without overlap
 * @param collisionCount the part of {@code nearReceptionCount} that was lost to overlap
 */
public record ChannelTotals(
    long transmissionCount,
    long frameCount,
    long airBytes,
    long controlBytes,
    long queueDropCount,
    long deliveryCount,
    long nearReceptionCount,
    long collisionCount) {}
