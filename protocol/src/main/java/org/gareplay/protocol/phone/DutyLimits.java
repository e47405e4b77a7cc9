package org.gareplay.protocol.phone;

/**
 * A fan's limits on work for other phones.
 *
 * @param minBatteryLevel below this charge (0 to 1) the phone is neither a head nor a relay.
 *     Between it and 0.15, the phone is a head only if its block has no other candidate
 * @param maxMobileBytes after this many tower bytes the phone downloads no more video. The count
 *     starts again in each match. It continues after a restore, and after a restart with the same
 *     cache. It leaves out the fan's own uploads and thumbnails
 */
public record DutyLimits(boolean headDutyAllowed, double minBatteryLevel, long maxMobileBytes) {
  public static final DutyLimits DEFAULT = new DutyLimits(true, 0.01, Long.MAX_VALUE);
}
