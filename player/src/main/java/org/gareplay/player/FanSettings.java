package org.gareplay.player;

import com.fasterxml.jackson.databind.JsonNode;
import org.gareplay.player.http.Exchange;
import org.gareplay.protocol.phone.DutyLimits;

/** Converts {@link DutyLimits} to and from JSON, where null is an unlimited data allowance. */
final class FanSettings {
  private static final String HEAD_DUTY = "head_duty_allowed";
  private static final String MIN_BATTERY = "min_battery_level";
  private static final String MAX_BYTES = "max_mobile_bytes";

  private FanSettings() {}

  static JsonNode formatLimits(DutyLimits limits) {
    Long maxBytes = limits.maxMobileBytes() == Long.MAX_VALUE ? null : limits.maxMobileBytes();
    return Exchange.createObject()
        .put(HEAD_DUTY, limits.headDutyAllowed())
        .put(MIN_BATTERY, limits.minBatteryLevel())
        .put(MAX_BYTES, maxBytes);
  }

  static DutyLimits parseLimits(JsonNode body) {
    JsonNode headDuty = body.path(HEAD_DUTY);
    if (!headDuty.isBoolean()) {
      throw new IllegalArgumentException(HEAD_DUTY + " must be true or false, got " + headDuty);
    }
    JsonNode battery = body.path(MIN_BATTERY);
    if (!battery.isNumber() || battery.doubleValue() < 0 || battery.doubleValue() > 1) {
      throw new IllegalArgumentException(MIN_BATTERY + " must be from 0 to 1, got " + battery);
    }
    JsonNode maxBytes = body.path(MAX_BYTES);
    if (!maxBytes.isNull() && !(maxBytes.canConvertToLong() && maxBytes.longValue() >= 0)) {
      throw new IllegalArgumentException(
          MAX_BYTES + " must be null or a non-negative integer, got " + maxBytes);
    }
    return new DutyLimits(
        headDuty.booleanValue(), battery.doubleValue(), maxBytes.asLong(Long.MAX_VALUE));
  }
}
