package org.gareplay.android.app;

import android.content.Context;
import android.content.SharedPreferences;
import org.gareplay.android.GaReplay;
import org.jspecify.annotations.Nullable;

/** Reads what release da272c7e stored, under names that a library must leave to its app. */
final class EarlierRelease {
  private static final String LIMITS_PREFERENCES = "limits";

  private EarlierRelease() {}

  static @Nullable String readLink(Context context) {
    return context.getSharedPreferences("session", Context.MODE_PRIVATE).getString("link", null);
  }

  static void moveLimits(Context context) {
    SharedPreferences source =
        context.getSharedPreferences(LIMITS_PREFERENCES, Context.MODE_PRIVATE);
    SharedPreferences.Editor target =
        context.getSharedPreferences(GaReplay.PREFERENCES_NAME, Context.MODE_PRIVATE).edit();
    source
        .getAll()
        .forEach(
            (key, value) -> {
              if (value instanceof Boolean flag) {
                target.putBoolean(key, flag);
              } else {
                target.putLong(key, (Long) value);
              }
            });
    if (target.commit()) {
      source.edit().clear().apply();
    }
  }
}
