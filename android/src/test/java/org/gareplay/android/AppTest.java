package org.gareplay.android;

import static android.content.pm.PackageManager.PERMISSION_DENIED;
import static android.net.NetworkCapabilities.TRANSPORT_CELLULAR;
import static android.net.NetworkCapabilities.TRANSPORT_WIFI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.robolectric.Shadows.shadowOf;

import android.app.Application;
import android.app.Notification;
import android.app.NotificationManager;
import android.content.Context;
import android.content.DialogInterface;
import android.content.Intent;
import android.net.ConnectivityManager;
import android.net.Network;
import android.net.Uri;
import android.net.wifi.WifiManager;
import android.os.BatteryManager;
import android.os.Handler;
import android.os.Looper;
import android.webkit.WebView;
import android.widget.TextView;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.awaitility.Awaitility;
import org.gareplay.android.app.JoinActivity;
import org.gareplay.client.JoinLink;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.After;
import org.junit.ClassRule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.android.controller.ServiceController;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.ConscryptMode;
import org.robolectric.annotation.GraphicsMode;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.shadows.ShadowAlertDialog;

/** Runs the app on Robolectric's Android 8 and 15, against a venue of real processes. */
@RunWith(RobolectricTestRunner.class)
@Config(
    sdk = {26, 35},
    shadows = {TestWifi.class, TestNetworks.class, TestNetworks.ResolvingNetwork.class})
@GraphicsMode(GraphicsMode.Mode.LEGACY)
@ConscryptMode(ConscryptMode.Mode.ON)
public class AppTest {
  @ClassRule public static final TestVenue VENUE = new TestVenue();

  private final Application application = RuntimeEnvironment.getApplication();
  private final TestNetworks networks =
      Shadow.extract(application.getSystemService(ConnectivityManager.class));
  private ServiceController<FanService> service =
      Robolectric.buildService(FanService.class).create();

  @After
  public void destroyService() {
    service.destroy();
    waitUntil(() -> networks.getRequestCount() == 0 && findNotification() == null);
    assertThat(getWifiLockCount()).isZero();
  }

  @Test
  public void playsVerifiedVideoThroughNetworkChangesAndSleep() throws Exception {
    FanPage page = joinVenue();
    assertThat(page.sendRequest("GET", "", "").body())
        .asString(StandardCharsets.UTF_8)
        .contains("<video");
    waitForStatus("Turn on mobile data");
    Network firstCellular = networks.connectNetwork(TRANSPORT_CELLULAR, "rmnet0");
    waitForStatus("Join the venue’s Wi-Fi");
    Network firstWifi = networks.connectNetwork(TRANSPORT_WIFI, "wlan0");
    waitForStatus("Sharing video");
    waitForNewVerifiedSegment(page);
    assertThat(shadowOf(firstCellular).boundSocketCount()).isPositive();

    Network secondCellular = networks.connectNetwork(TRANSPORT_CELLULAR, "rmnet1");
    waitForNewVerifiedSegment(page);
    int edgeSocketCount = shadowOf(secondCellular).boundSocketCount();
    assertThat(edgeSocketCount).isPositive();
    String cut = "{\"stream\": \"live\", \"last_seconds\": 10}";
    assertThat(page.sendRequest("POST", "api/origin/clips", cut).body())
        .asString(StandardCharsets.UTF_8)
        .contains("\"duration_ms\"");
    assertThat(shadowOf(secondCellular).boundSocketCount()).isGreaterThan(edgeSocketCount);
    assertThat(shadowOf(firstWifi).boundSocketCount()).isZero();

    application.sendBroadcast(new Intent(Intent.ACTION_SCREEN_OFF));
    waitUntil(() -> getWifiLockCount() == 0);
    int publishedCount = VENUE.readPublishedHashes().size();
    waitUntil(() -> VENUE.readPublishedHashes().size() > publishedCount + 20);
    assertThat(findLatestSegmentIndex(page)).isLessThanOrEqualTo(publishedCount + 2);
    application.sendBroadcast(new Intent(Intent.ACTION_SCREEN_ON));
    waitUntil(() -> getWifiLockCount() == 2);
    waitForNewVerifiedSegment(page);

    // Without cellular, video can come only from the other phone, on the new Wi-Fi network.
    Process otherPhone = VENUE.startPhone("wlan1");
    networks.loseNetwork(TRANSPORT_WIFI, firstWifi);
    networks.connectNetwork(TRANSPORT_WIFI, "wlan1");
    networks.loseNetwork(TRANSPORT_CELLULAR, secondCellular);
    waitForStatus("Turn on mobile data");
    waitForNewVerifiedSegment(page);
    otherPhone.destroyForcibly().waitFor();
  }

  @Test
  public void restartUsesTheSavedLinkAndPortDespiteALaterInvalidLink() throws Exception {
    FanPage page = joinVenue();
    String link = VENUE.createLink();
    FanPageActivity activity = openLink(link.substring(0, link.length() - 8));
    waitUntil(() -> getMessage(activity).contains("damaged"));
    assertThat(page.fetchState().get("stream").textValue()).isEqualTo("live");
    String settings =
        "{\"head_duty_allowed\":false,\"min_battery_level\":0.4,\"max_mobile_bytes\":5}";
    page.sendRequest("PUT", "api/settings", settings);

    destroyService();
    assertThatThrownBy(page::fetchState).isInstanceOf(IOException.class);
    service = Robolectric.buildService(FanService.class).create();
    service.get().onStartCommand(/* intent= */ null, 0, 1);
    waitForStatus("Turn on mobile data");
    assertThat(page.fetchState().get("sharing_available").booleanValue()).isTrue();
    assertThat(page.fetchState().get("settings").toString()).isEqualTo(settings);

    Intent leave = shadowOf(findNotification().actions[0].actionIntent).getSavedIntent();
    service.get().onStartCommand(leave, 0, 2);
    assertThat(shadowOf(service.get()).isStoppedBySelf()).isTrue();
  }

  @Test
  public void refusesOtherAppsOnThePagesPort() throws Exception {
    FanPage otherApp = new FanPage(joinVenue().baseUrl().resolve("/"));

    assertThat(otherApp.sendRequest("GET", "api/state", "").statusCode()).isEqualTo(403);
    assertThat(otherApp.sendRequest("POST", "api/origin/clips", "{}").statusCode()).isEqualTo(403);
  }

  @Test
  @Config(sdk = 35)
  public void joinsTheAcceptedLinkIfAnotherArrivesDuringThePermissionPrompt() {
    FanPageActivity activity = launchApp("gareplay://accepted");
    acceptDialog();

    activity.onNewIntent(FanPageActivity.createIntent(application, "gareplay://unconfirmed"));
    var request = shadowOf(activity).getLastRequestedPermission();
    activity.onRequestPermissionsResult(
        request.requestCode, request.requestedPermissions, new int[] {PERMISSION_DENIED});

    assertThat(shadowOf(application).getNextStartedService().getStringExtra(FanService.EXTRA_LINK))
        .isEqualTo("gareplay://accepted");
  }

  @Test
  @Config(sdk = 35)
  public void predictiveBackLeavesTheReplayAndThenThePage() throws Exception {
    application.getApplicationInfo().setEnableOnBackInvokedCallback(true);
    FanPageActivity activity = openLink(VENUE.createLink());
    String url = awaitPage(activity).baseUrl().toString();
    WebView view = activity.findViewById(android.R.id.primary);
    shadowOf(view).pushEntryToHistory(url);
    shadowOf(view).pushEntryToHistory(url);
    var callback = view.getViewRootImpl().getOnBackInvokedDispatcher().getTopCallback();

    callback.onBackInvoked();
    assertThat(view.canGoBack()).isFalse();
    assertThat(activity.isFinishing()).isFalse();
    callback.onBackInvoked();
    assertThat(activity.isFinishing()).isTrue();
  }

  @Test
  public void launchWithoutTicketAsksForOne() {
    FanPageActivity activity = launchApp(null);
    startService();

    waitUntil(() -> getMessage(activity).contains("scan its QR code"));
    waitUntil(shadowOf(service.get())::isStoppedBySelf);
  }

  @Test
  public void reopensWithoutAskingAndLeavesFromThePageWithoutNotifications() throws Exception {
    FanPage page = joinVenue();
    long startedAtMs = page.fetchState().get("started_at_ms").longValue();
    FanPageActivity activity = launchApp(VENUE.createLink());
    startService();
    assertThat(awaitPage(activity)).isEqualTo(page);
    assertThat(page.fetchState().get("started_at_ms").longValue()).isEqualTo(startedAtMs);

    page.sendRequest("POST", "api/leave", "");
    assertThat(shadowOf(service.get()).isStoppedBySelf()).isTrue();
    destroyService();
    waitUntil(activity::isFinishing);
    service = Robolectric.buildService(FanService.class).create();
  }

  @Test
  public void offersAnUpdateForANewerProfile() throws Exception {
    openLink(editProfile("version=1", "version=2"));
    assertUpdateIsOffered();
  }

  @Test
  public void offersAnUpdateForANewerEdge() throws Exception {
    try (ServerSocket edge = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FanPageActivity activity =
          openLink(editProfile("192.0.2.1 7200", "127.0.0.1 " + edge.getLocalPort()));
      awaitPage(activity);
      networks.connectNetwork(TRANSPORT_CELLULAR, "rmnet0");
      try (Socket connection = edge.accept()) {
        byte[] rejection = new DownlinkMessage.TicketRejected(Frame.VERSION + 1).toBytes();
        DataOutputStream output = new DataOutputStream(connection.getOutputStream());
        output.writeInt(rejection.length);
        output.write(rejection);

        assertUpdateIsOffered();
        awaitPage(activity);
        waitForStatus("Please update this app");
      }
    }
  }

  @Test
  @Config(sdk = 35, qualifiers = "de-rDE")
  public void usesTheBrandingInTheAppsAssetsAndItsLanguage() throws Exception {
    File assets = VENUE.newFile();
    try (ZipOutputStream zip = new ZipOutputStream(new FileOutputStream(assets))) {
      zip.putNextEntry(new ZipEntry("assets/gareplay/branding.json"));
      zip.write("{\"name\": \"Rovers\"}".getBytes(StandardCharsets.UTF_8));
    }
    application.getAssets().addAssetPath(assets.getPath());
    service = Robolectric.buildService(FanService.class).create();

    FanPage page = joinVenue();
    waitForStatus("Schalte mobile Daten ein");
    assertThat(shadowOf(findNotification()).getContentTitle().toString()).isEqualTo("Rovers");
    assertThat(page.sendRequest("GET", "branding.js", "").body())
        .asString(StandardCharsets.UTF_8)
        .contains("Rovers");
  }

  @Test
  public void keepsTheTicketAndLimitsOfTheEarlierRelease() throws Exception {
    application
        .getSharedPreferences("session", Context.MODE_PRIVATE)
        .edit()
        .putString("link", VENUE.createLink())
        .apply();
    application
        .getSharedPreferences("limits", Context.MODE_PRIVATE)
        .edit()
        .putBoolean("head_duty_allowed", false)
        .putLong("min_battery_level_bits", Double.doubleToLongBits(0.4))
        .putLong("max_mobile_bytes", 5)
        .apply();

    assertThat(awaitPage(openLink(null)).fetchState().get("settings").toString())
        .isEqualTo(
            "{\"head_duty_allowed\":false,\"min_battery_level\":0.4,\"max_mobile_bytes\":5}");
  }

  @Test
  public void readsTheBatteryLevel() {
    try (PowerMonitor power = new PowerMonitor(application, new Handler(Looper.getMainLooper()))) {
      application.sendBroadcast(
          new Intent(Intent.ACTION_BATTERY_CHANGED)
              .putExtra(BatteryManager.EXTRA_LEVEL, 30)
              .putExtra(BatteryManager.EXTRA_SCALE, 200));
      shadowOf(Looper.getMainLooper()).idle();
      assertThat(power.getBatteryLevel()).isEqualTo(0.15);
    }
  }

  private FanPage joinVenue() throws Exception {
    FanPage page = awaitPage(openLink(VENUE.createLink()));
    assertThat(shadowOf(service.get()).getLastForegroundNotification()).isNotNull();
    assertThat(getWifiLockCount()).isEqualTo(2);
    return page;
  }

  /** The Wi-Fi lock needs the app's own activity in the foreground, and so no browser. */
  private static FanPage awaitPage(FanPageActivity activity) {
    waitUntil(() -> activity.findViewById(android.R.id.primary) != null);
    assertThat(activity.isFinishing()).isFalse();
    WebView view = activity.findViewById(android.R.id.primary);
    return new FanPage(URI.create(shadowOf(view).getLastLoadedUrl()));
  }

  private void assertUpdateIsOffered() {
    waitUntil(
        () ->
            shadowOf(ShadowAlertDialog.getLatestAlertDialog())
                .getMessage()
                .toString()
                .startsWith("Please update this app"));
    acceptDialog();
    assertThat(shadowOf(application).getNextStartedActivity().getDataString())
        .isEqualTo("market://details?id=" + application.getPackageName());
  }

  private static String editProfile(String text, String replacement) throws Exception {
    JoinLink link = JoinLink.resolveLink(VENUE.createLink());
    assertThat(link.profileText()).contains(text);
    return new JoinLink(
            link.profileText().replace(text, replacement), link.ticketToken(), link.radioUri())
        .formatLink();
  }

  /** Starts the app, and then the library's activity as Android would. */
  private FanPageActivity launchApp(String link) {
    Intent intent = new Intent(Intent.ACTION_VIEW, link == null ? null : Uri.parse(link));
    Robolectric.buildActivity(JoinActivity.class, intent).setup();
    Intent started = shadowOf(application).getNextStartedActivity();
    return Robolectric.buildActivity(FanPageActivity.class, started).setup().get();
  }

  /** Opens and confirms {@code link}, denies notifications, and starts the service. */
  private FanPageActivity openLink(String link) {
    FanPageActivity activity = launchApp(link);
    assertThat(shadowOf(application).peekNextStartedService()).isNull();
    acceptDialog();
    var request = shadowOf(activity).getLastRequestedPermission();
    if (request != null) {
      activity.onRequestPermissionsResult(
          request.requestCode, request.requestedPermissions, new int[] {PERMISSION_DENIED});
    }
    startService();
    return activity;
  }

  private void startService() {
    service.get().onStartCommand(shadowOf(application).getNextStartedService(), 0, 1);
  }

  private static void acceptDialog() {
    ShadowAlertDialog.getLatestAlertDialog()
        .getButton(DialogInterface.BUTTON_POSITIVE)
        .performClick();
    shadowOf(Looper.getMainLooper()).idle();
  }

  /** Waits for a segment with the source's hash that is captured at least a second from now. */
  private static void waitForNewVerifiedSegment(FanPage page) throws IOException {
    int firstIndex = VENUE.readPublishedHashes().size() + 5;
    waitUntil(() -> findLatestSegmentIndex(page) >= firstIndex);
  }

  /** Returns -1 unless the page's latest key segment has a published hash. */
  private static int findLatestSegmentIndex(FanPage page) throws Exception {
    String hash = Sha256.hashBytes(page.fetchLatestKeySegment()).toString();
    return VENUE.readPublishedHashes().indexOf(hash);
  }

  private void waitForStatus(String prefix) {
    waitUntil(
        () -> {
          Notification notification = findNotification();
          return notification != null
              && shadowOf(notification).getContentText().toString().startsWith(prefix);
        });
  }

  private Notification findNotification() {
    return shadowOf(application.getSystemService(NotificationManager.class))
        .getAllNotifications()
        .stream()
        .findFirst()
        .orElse(null);
  }

  private int getWifiLockCount() {
    return shadowOf(application.getSystemService(WifiManager.class)).getActiveLockCount();
  }

  private static String getMessage(FanPageActivity activity) {
    TextView view = activity.findViewById(android.R.id.message);
    return view == null ? "" : view.getText().toString();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await()
        .pollInSameThread()
        .atMost(Duration.ofSeconds(90))
        .until(
            () -> {
              shadowOf(Looper.getMainLooper()).idle();
              return condition.call();
            });
  }
}
