package org.gareplay.android.app;

import android.app.Activity;
import android.os.Bundle;
import org.gareplay.android.GaReplay;
import org.jspecify.annotations.Nullable;

/** Opens the fan page, from the launcher or from a ticket's link. */
public final class JoinActivity extends Activity {
  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    EarlierRelease.moveLimits(this);
    String link = getIntent().getDataString();
    if (link == null && !GaReplay.hasTicket(this)) {
      link = EarlierRelease.readLink(this);
    }
    GaReplay.openFanPage(this, link);
    finish();
  }
}
