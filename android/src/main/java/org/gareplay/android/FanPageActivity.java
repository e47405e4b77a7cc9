package org.gareplay.android;

import android.app.Activity;
import android.app.AlertDialog;
import android.content.ActivityNotFoundException;
import android.content.Context;
import android.content.Intent;
import android.net.Uri;
import android.os.Build;
import android.os.Bundle;
import android.os.ResultReceiver;
import android.view.Gravity;
import android.view.View;
import android.widget.FrameLayout;
import android.widget.TextView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Starts {@link FanService} and shows its page; apps open it through {@link GaReplay}. From Android
 * 14, the service's Wi-Fi lock acts only while an activity of its own app is in the foreground.
 */
public final class FanPageActivity extends Activity {
  private static final String EXTRA_LINK = "link";
  private static final int NOTIFICATION_PERMISSION_API_LEVEL = 33;
  private static final int NOTIFICATION_REQUEST = 0;

  private @Nullable AppBranding texts;
  private @Nullable PageView page;
  private @Nullable AlertDialog linkDialog;

  /** The link that waits for the permission prompt. The intent may have another one by then. */
  private @Nullable String acceptedLink;

  static Intent createIntent(Context context, @Nullable String link) {
    return new Intent(context, FanPageActivity.class)
        .putExtra(EXTRA_LINK, link)
        .addFlags(
            Intent.FLAG_ACTIVITY_NEW_TASK
                | Intent.FLAG_ACTIVITY_CLEAR_TOP
                | Intent.FLAG_ACTIVITY_SINGLE_TOP);
  }

  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    acceptedLink = savedState == null ? null : savedState.getString(EXTRA_LINK);
    texts = AppBranding.loadBranding(this);
    if (Build.VERSION.SDK_INT >= BackCallback.MIN_API_LEVEL) {
      BackCallback.registerCallback(this, this::onBackPressed);
    }
    showMessage(translate("Joining…"));
    joinVenue();
  }

  @Override
  protected void onNewIntent(Intent intent) {
    setIntent(intent);
    joinVenue();
  }

  @Override
  protected void onSaveInstanceState(Bundle state) {
    super.onSaveInstanceState(state);
    state.putString(EXTRA_LINK, acceptedLink);
  }

  @Override
  protected void onStart() {
    super.onStart();
    if (page != null) {
      page.setVisible(true);
    }
  }

  @Override
  protected void onStop() {
    super.onStop();
    if (page != null) {
      page.setVisible(false);
    }
  }

  @Override
  protected void onDestroy() {
    super.onDestroy();
    closePage();
  }

  @Override
  public void onBackPressed() {
    if (page == null || !page.goBack()) {
      finish();
    }
  }

  /** The service also runs without its notification; the page then has the only Leave button. */
  @Override
  public void onRequestPermissionsResult(int requestCode, String[] permissions, int[] results) {
    if (requestCode == NOTIFICATION_REQUEST) {
      startFanService(acceptedLink);
      acceptedLink = null;
    } else if (page != null) {
      page.getPrompts().finishCameraRequest();
    }
  }

  @Override
  protected void onActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    if (page != null) {
      page.getPrompts().finishFileRequest(resultCode, data);
    }
  }

  private void joinVenue() {
    if (linkDialog != null) {
      linkDialog.dismiss(); // The dialogs of two links look alike.
    }
    String link = getIntent().getStringExtra(EXTRA_LINK);
    if (link == null || new StoredTicket(this).isConfirmed(link)) {
      startFanService(null);
      return;
    }
    // Any web page can open a link, and the link decides whom the phone trusts.
    linkDialog =
        new AlertDialog.Builder(this)
            .setTitle(translate("Join with this ticket?"))
            .setMessage(
                translate(
                        "Your phone will share video with fans nearby, using mobile data and battery.")
                    + " "
                    + translate("This replaces any earlier ticket."))
            .setPositiveButton(translate("Join"), (dialog, button) -> acceptLink(link))
            .setNegativeButton(translate("Cancel"), (dialog, button) -> declineLink())
            .setOnCancelListener(dialog -> declineLink())
            .show();
  }

  private void acceptLink(String link) {
    if (Build.VERSION.SDK_INT < NOTIFICATION_PERMISSION_API_LEVEL) {
      startFanService(link);
    } else {
      acceptedLink = link;
      requestPermissions(
          new String[] {"android.permission.POST_NOTIFICATIONS"}, NOTIFICATION_REQUEST);
    }
  }

  private void declineLink() {
    if (page == null && acceptedLink == null) {
      finish();
    }
  }

  private void startFanService(@Nullable String link) {
    ResultReceiver receiver =
        new ResultReceiver(/* handler= */ null) {
          @Override
          protected void onReceiveResult(int resultCode, Bundle result) {
            runOnUiThread(() -> handleResult(resultCode, result.getString(FanService.RESULT_TEXT)));
          }
        };
    startForegroundService(
        new Intent(this, FanService.class)
            .putExtra(FanService.EXTRA_LINK, link)
            .putExtra(FanService.EXTRA_RECEIVER, receiver));
  }

  private void handleResult(int resultCode, String text) {
    if (isFinishing() || isDestroyed()) {
      return;
    }
    switch (resultCode) {
      case FanService.RESULT_JOINED -> showPage(text);
      case FanService.RESULT_OUTDATED -> offerUpdate(text);
      case FanService.RESULT_LEFT -> finish();
      default -> showMessage(text);
    }
  }

  private void showPage(String url) {
    if (page == null || !page.isShowing(url)) {
      PageView newPage = new PageView(this, url);
      showContent(newPage.getView());
      page = newPage;
    }
  }

  /** An open page stays, because it repeats the message and has the Leave button. */
  private void offerUpdate(String message) {
    if (page == null) {
      showMessage(message);
    }
    new AlertDialog.Builder(this)
        .setMessage(message)
        .setPositiveButton(translate("Update"), (dialog, button) -> openAppStore())
        .setNegativeButton(translate("Close"), null)
        .show();
  }

  private void openAppStore() {
    try {
      startActivity(
          new Intent(Intent.ACTION_VIEW, Uri.parse("market://details?id=" + getPackageName())));
    } catch (ActivityNotFoundException e) {
      LoggerFactory.getLogger(FanPageActivity.class).warn("the phone has no app store", e);
    }
  }

  private void showMessage(String message) {
    TextView view = new TextView(this);
    view.setId(android.R.id.message);
    view.setGravity(Gravity.CENTER);
    view.setTextAppearance(android.R.style.TextAppearance_Medium);
    view.setText(message);
    showContent(view);
  }

  private void showContent(View content) {
    FrameLayout root = new FrameLayout(this);
    root.setFitsSystemWindows(true); // From Android 15, a window extends under the system bars.
    root.addView(content);
    setContentView(root);
    closePage();
  }

  private void closePage() {
    if (page != null) {
      page.close();
      page = null;
    }
  }

  private String translate(String text) {
    return Objects.requireNonNull(texts).translate(text);
  }
}
