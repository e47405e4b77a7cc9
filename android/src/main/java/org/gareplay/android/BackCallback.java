package org.gareplay.android;

import android.app.Activity;
import android.window.OnBackInvokedDispatcher;

/** The only code above API 26. Load it from {@link #MIN_API_LEVEL} on. */
@BackCallback.AboveMinimumApi
final class BackCallback {
  static final int MIN_API_LEVEL = 33;

  /** Exempts a class from Animal Sniffer. */
  @interface AboveMinimumApi {}

  private BackCallback() {}

  /** An app that targets API 36, or enables predictive back, gets no call of onBackPressed. */
  static void registerCallback(Activity activity, Runnable listener) {
    activity
        .getOnBackInvokedDispatcher()
        .registerOnBackInvokedCallback(OnBackInvokedDispatcher.PRIORITY_DEFAULT, listener::run);
  }
}
