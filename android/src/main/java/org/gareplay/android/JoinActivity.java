package org.gareplay.android;

import android.app.Activity;
import android.app.AlertDialog;
import android.content.ActivityNotFoundException;
import android.content.Intent;
import android.net.Uri;
import android.os.Build;
import android.os.Bundle;
import android.os.ResultReceiver;
import android.view.Gravity;
import android.widget.TextView;
import org.jspecify.annotations.Nullable;

/**
 * Starts {@link FanService} and opens the fan page in a browser tab. Unlike a WebView, the browser
 * already handles the page's camera, uploads, downloads and full screen.
 */
public final class JoinActivity extends Activity {
  private static final int NOTIFICATION_PERMISSION_API_LEVEL = 33;

  /** With this extra, a browser shows the page as part of the app, in a Custom Tab. */
  private static final String EXTRA_CUSTOM_TAB_SESSION = "android.support.customtabs.extra.SESSION";

  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    showMessage("Joining…");
    if (getIntent().getData() == null) {
      startFanService();
      return;
    }
    // Any web page can open a link, and the link decides whom the phone trusts.
    new AlertDialog.Builder(this)
        .setTitle("Join with this ticket?")
        .setMessage(
            "Your phone will share video with fans nearby, which uses mobile data and battery."
                + " This replaces any earlier ticket.")
        .setPositiveButton("Join", (dialog, button) -> requestNotificationPermission())
        .setNegativeButton("Cancel", (dialog, button) -> finish())
        .setOnCancelListener(dialog -> finish())
        .show();
  }

  /** The service also runs without the permission; its notification is then hidden. */
  @Override
  public void onRequestPermissionsResult(int requestCode, String[] permissions, int[] results) {
    startFanService();
  }

  private void requestNotificationPermission() {
    if (Build.VERSION.SDK_INT < NOTIFICATION_PERMISSION_API_LEVEL) {
      startFanService();
    } else {
      requestPermissions(new String[] {"android.permission.POST_NOTIFICATIONS"}, 0);
    }
  }

  private void startFanService() {
    ResultReceiver receiver =
        new ResultReceiver(/* handler= */ null) {
          @Override
          protected void onReceiveResult(int resultCode, Bundle result) {
            runOnUiThread(() -> showResult(result));
          }
        };
    startForegroundService(
        new Intent(this, FanService.class)
            .putExtra(FanService.EXTRA_LINK, getIntent().getDataString())
            .putExtra(FanService.EXTRA_RECEIVER, receiver));
  }

  private void showResult(Bundle result) {
    String pageUrl = result.getString(FanService.RESULT_PAGE_URL);
    if (pageUrl == null) {
      showMessage(result.getString(FanService.RESULT_ERROR));
      return;
    }
    Bundle extras = new Bundle();
    extras.putBinder(EXTRA_CUSTOM_TAB_SESSION, null);
    try {
      startActivity(new Intent(Intent.ACTION_VIEW, Uri.parse(pageUrl)).putExtras(extras));
      finish();
    } catch (ActivityNotFoundException e) {
      showMessage("Install a web browser, and open " + pageUrl);
    }
  }

  private void showMessage(String message) {
    TextView view = new TextView(this);
    view.setId(android.R.id.message);
    view.setGravity(Gravity.CENTER);
    view.setTextAppearance(android.R.style.TextAppearance_Medium);
    view.setText(message);
    setContentView(view);
  }
}
