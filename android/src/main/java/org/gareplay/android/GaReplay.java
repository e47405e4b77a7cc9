package org.gareplay.android;

import android.content.Context;
import android.content.Intent;
import android.security.NetworkSecurityPolicy;
import org.jspecify.annotations.Nullable;

/**
 * The library's API. An app's branding is the directory {@code assets/gareplay}, and its network
 * security configuration must permit cleartext traffic to 127.0.0.1.
 */
public final class GaReplay {
  /** The library's only shared preferences, which hold the fan's limits and no secret. */
  public static final String PREFERENCES_NAME = "gareplay";

  private GaReplay() {}

  /**
   * Joins the venue and shows the fan page. The fan confirms a new link first, so it may come from
   * an untrusted intent. The phone stays in the venue after the page is closed.
   *
   * @param joinLink the output of {@code gareplay link}, or null for the saved ticket
   * @throws IllegalStateException if the app's branding or network security is misconfigured
   */
  public static void openFanPage(Context context, @Nullable String joinLink) {
    if (!NetworkSecurityPolicy.getInstance().isCleartextTrafficPermitted(VenueSession.PAGE_HOST)) {
      throw new IllegalStateException(
          "the app's network security configuration must permit cleartext traffic to "
              + VenueSession.PAGE_HOST);
    }
    AppBranding.loadBranding(context);
    context.startActivity(FanPageActivity.createIntent(context, joinLink));
  }

  /** Returns whether the fan has joined with a link that is still saved. */
  public static boolean hasTicket(Context context) {
    return new StoredTicket(context).readLink() != null;
  }

  /** Stops video and relaying, and closes the fan page. The ticket stays saved. */
  public static void leaveVenue(Context context) {
    context.stopService(new Intent(context, FanService.class));
  }
}
