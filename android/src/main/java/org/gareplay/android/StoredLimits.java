package org.gareplay.android;

import android.content.Context;
import android.content.SharedPreferences;
import org.gareplay.protocol.phone.DutyLimits;

/** Keeps the fan's duty limits for a service that restarts without the page. */
final class StoredLimits {
  private static final String HEAD_DUTY = "head_duty_allowed";
  private static final String MIN_BATTERY = "min_battery_level_bits";
  private static final String MAX_BYTES = "max_mobile_bytes";

  private final SharedPreferences preferences;

  StoredLimits(Context context) {
    preferences = context.getSharedPreferences(GaReplay.PREFERENCES_NAME, Context.MODE_PRIVATE);
  }

  DutyLimits loadLimits() {
    return preferences.contains(HEAD_DUTY)
        ? new DutyLimits(
            preferences.getBoolean(HEAD_DUTY, false),
            Double.longBitsToDouble(preferences.getLong(MIN_BATTERY, 0)),
            preferences.getLong(MAX_BYTES, 0))
        : DutyLimits.DEFAULT;
  }

  void saveLimits(DutyLimits limits) {
    preferences
        .edit()
        .putBoolean(HEAD_DUTY, limits.headDutyAllowed())
        .putLong(MIN_BATTERY, Double.doubleToLongBits(limits.minBatteryLevel()))
        .putLong(MAX_BYTES, limits.maxMobileBytes())
        .apply();
  }
}
