package org.gareplay.cli.fan;

import org.gareplay.protocol.phone.DutyLimits;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of {@link DutyLimits}.
 *
 * @param maxMobileBytes null for no limit
 */
record FanSettings(boolean headDutyAllowed, double minBatteryLevel, @Nullable Long maxMobileBytes) {
  FanSettings {
    if (!(minBatteryLevel >= 0 && minBatteryLevel <= 1)) {
      throw new IllegalArgumentException(
          "min_battery_level must be from 0 to 1, got " + minBatteryLevel);
    }
    if (maxMobileBytes != null && maxMobileBytes < 0) {
      throw new IllegalArgumentException(
          "max_mobile_bytes must not be negative, got " + maxMobileBytes);
    }
  }

  static FanSettings fromLimits(DutyLimits limits) {
    Long maxBytes = limits.maxMobileBytes() == Long.MAX_VALUE ? null : limits.maxMobileBytes();
    return new FanSettings(limits.headDutyAllowed(), limits.minBatteryLevel(), maxBytes);
  }

  DutyLimits toLimits() {
    return new DutyLimits(
        headDutyAllowed, minBatteryLevel, maxMobileBytes == null ? Long.MAX_VALUE : maxMobileBytes);
  }
}
