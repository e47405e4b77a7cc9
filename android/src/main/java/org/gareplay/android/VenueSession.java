package org.gareplay.android;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.os.Handler;
import java.io.IOException;
import java.net.BindException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.gareplay.client.ClientBuilder;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.JoinLink;
import org.gareplay.client.VenueProfile;
import org.gareplay.player.FanServer;

/** One stay in a venue: the client, its networks and the fan page's server. Not thread-safe. */
final class VenueSession implements AutoCloseable {
  private static final String PAGE_HOST = "127.0.0.1";
  private static final String MAIN_STREAM = "live";

  private final Context context;
  private final Handler handler;
  private final Consumer<String> statusListener;
  private final JoinLink link;
  private final VenueProfile venue;
  private final ClientBuilder builder;
  private final CellularNetwork cellular = new CellularNetwork(this::reportStatus);
  private final WifiRadio radio;
  private final StoredLimits limits;
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private int port;

  /**
   * Validates {@code link} and starts nothing. All later calls must run on {@code handler}.
   *
   * @throws IllegalArgumentException if the profile or the ticket is malformed
   */
  VenueSession(Context context, Handler handler, JoinLink link, Consumer<String> statusListener) {
    this.context = context;
    this.handler = handler;
    this.link = link;
    limits = new StoredLimits(context);
    this.statusListener = statusListener;
    venue = VenueProfile.parseProfile(link.profileText());
    builder =
        new ClientBuilder(
            venue, link.ticketToken(), context.getCacheDir().toPath().resolve("content"));
    radio = new WifiRadio(link.radioUri(), venue.radio(), this::reportStatus);
  }

  /** Starts the client, and serves the page on {@code preferredPort} if that is free. */
  void startSession(int preferredPort) throws IOException {
    PowerMonitor power = new PowerMonitor(context, handler);
    closeActions.push(power::close);
    GaReplayClient client =
        builder
            .setBatteryLevel(power::getBatteryLevel)
            .setSuspendSwitch(power.getSuspendSwitch())
            .setTowerNetwork(cellular)
            .startClient(radio);
    closeActions.push(client::close);
    client.setDutyLimits(limits.loadLimits());
    requestNetwork(
        new NetworkRequest.Builder()
            .addTransportType(NetworkCapabilities.TRANSPORT_CELLULAR)
            .addCapability(NetworkCapabilities.NET_CAPABILITY_INTERNET),
        cellular);
    requestNetwork(
        new NetworkRequest.Builder().addTransportType(NetworkCapabilities.TRANSPORT_WIFI), radio);
    try {
      startServer(client, preferredPort);
    } catch (IOException e) {
      if (!(e.getCause() instanceof BindException)) {
        throw e;
      }
      startServer(client, 0);
    }
    client.subscribeStream(MAIN_STREAM);
    reportStatus();
  }

  int getPort() {
    return port;
  }

  String getPageUrl() {
    return "http://" + PAGE_HOST + ":" + port + "/";
  }

  @Override
  public void close() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }

  private void startServer(GaReplayClient client, int requestedPort) throws IOException {
    FanServer.Options options =
        new FanServer.Options(
            PAGE_HOST,
            requestedPort,
            venue.originApis(),
            link.ticketToken(),
            MAIN_STREAM,
            limits.loadLimits(),
            venue.createTlsContext());
    FanServer server = FanServer.start(client, options, cellular);
    closeActions.push(server::close);
    server.setLimitsListener(limits::saveLimits);
    port = server.getPort();
  }

  private void requestNetwork(
      NetworkRequest.Builder request, ConnectivityManager.NetworkCallback callback) {
    ConnectivityManager connectivity = context.getSystemService(ConnectivityManager.class);
    connectivity.requestNetwork(request.build(), callback, handler);
    closeActions.push(() -> connectivity.unregisterNetworkCallback(callback));
  }

  private void reportStatus() {
    if (!cellular.isConnected()) {
      statusListener.accept("Turn on mobile data to get video.");
    } else if (!radio.isConnected()) {
      statusListener.accept("Join the venue's Wi-Fi to get video from nearby phones.");
    } else {
      statusListener.accept("Sharing video with nearby phones.");
    }
  }
}
