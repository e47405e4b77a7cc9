package org.gareplay.emulator.channel;

/**
 * Cumulative radio times of one phone.
 *
 * @param transmitUs time spent transmitting
 * @param receiveUs time for which the receiver was synchronised to a transmission
 * @param heardUs time for which at least one other phone's transmission was at or above the
 *     detection threshold, whether or not it decoded
 * @param controlUs the part of {@code heardUs} that carried control bytes, pro rata
 */
public record RadioUsage(long transmitUs, long receiveUs, long heardUs, long controlUs) {}
