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
import org.gareplay.player.AccessToken;
import org.gareplay.player.Branding;
import org.gareplay.player.FanServer;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;

/** One stay in a venue: the client, its networks and the fan page's server. Not thread-safe. */
final class VenueSession implements AutoCloseable {
  enum Status {
    OUTDATED,
    NO_CELLULAR,
    NO_WIFI,
    SHARING
  }

  static final String PAGE_HOST = "127.0.0.1";
  private static final String MAIN_STREAM = "live";

  /** Lasts as long as the process, and so as long as any web view that has it. */
  private static final AccessToken PAGE_TOKEN = new AccessToken();

  private final Context context;
  private final Handler handler;
  private final Consumer<Status> statusListener;
  private final JoinLink link;
  private final VenueProfile venue;
  private final ClientBuilder builder;
  private final CellularNetwork cellular = new CellularNetwork(this::reportStatus);
  private final WifiRadio radio;
  private final StoredLimits limits;
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private int port;
  private boolean outdated;

  /**
   * Validates {@code link} and starts nothing. All later calls must run on {@code handler}.
   *
   * @throws IllegalArgumentException if the profile or the ticket is malformed
   */
  VenueSession(Context context, Handler handler, JoinLink link, Consumer<Status> statusListener) {
    this.context = context;
    this.handler = handler;
    this.link = link;
    limits = new StoredLimits(context);
    this.statusListener = statusListener;
    venue = VenueProfile.parseProfile(link.profileText());
    builder =
        new ClientBuilder(
            venue, link.ticketToken(), context.getCacheDir().toPath().resolve("gareplay"));
    radio = new WifiRadio(link.radioUri(), venue.radio(), this::reportStatus);
  }

  /** Starts the client, and serves the page on {@code preferredPort} if that is free. */
  void startSession(int preferredPort, Branding branding, Runnable leaveListener)
      throws IOException {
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
    client.addListener(new VersionListener());
    requestNetwork(
        new NetworkRequest.Builder()
            .addTransportType(NetworkCapabilities.TRANSPORT_CELLULAR)
            .addCapability(NetworkCapabilities.NET_CAPABILITY_INTERNET),
        cellular);
    requestNetwork(
        new NetworkRequest.Builder().addTransportType(NetworkCapabilities.TRANSPORT_WIFI), radio);
    FanServer server;
    try {
      server = startServer(client, preferredPort);
    } catch (IOException e) {
      if (!(e.getCause() instanceof BindException)) {
        throw e;
      }
      server = startServer(client, 0);
    }
    closeActions.push(server::close);
    server.setBranding(branding);
    server.setLeaveListener(leaveListener);
    server.setLimitsListener(limits::saveLimits);
    port = server.getPort();
    client.subscribeStream(MAIN_STREAM);
    reportStatus();
  }

  int getPort() {
    return port;
  }

  String getPageUrl() {
    return "http://" + PAGE_HOST + ":" + port + PAGE_TOKEN.getPagePath();
  }

  @Override
  public void close() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }

  private FanServer startServer(GaReplayClient client, int requestedPort) throws IOException {
    FanServer.Options options =
        new FanServer.Options(
            PAGE_HOST,
            requestedPort,
            venue.originApis(),
            link.ticketToken(),
            MAIN_STREAM,
            limits.loadLimits(),
            venue.createTlsContext(),
            PAGE_TOKEN);
    return FanServer.start(client, options, cellular);
  }

  private void requestNetwork(
      NetworkRequest.Builder request, ConnectivityManager.NetworkCallback callback) {
    ConnectivityManager connectivity = context.getSystemService(ConnectivityManager.class);
    connectivity.requestNetwork(request.build(), callback, handler);
    closeActions.push(() -> connectivity.unregisterNetworkCallback(callback));
  }

  Status getStatus() {
    if (outdated) {
      return Status.OUTDATED;
    }
    if (!cellular.isConnected()) {
      return Status.NO_CELLULAR;
    }
    return radio.isConnected() ? Status.SHARING : Status.NO_WIFI;
  }

  private void reportStatus() {
    statusListener.accept(getStatus());
  }

  /** Follows whether the edge has another protocol version. */
  private final class VersionListener implements PhoneListener {
    @Override
    public void onSegmentPlayed(
        String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {}

    @Override
    public void onFailure(Failure failure) {
      postOutdated(failure == Failure.UNSUPPORTED_VERSION);
    }

    @Override
    public void onRejectionEnded() {
      postOutdated(false);
    }

    private void postOutdated(boolean newOutdated) {
      handler.post(
          () -> {
            boolean open = !closeActions.isEmpty();
            if (open && outdated != newOutdated) {
              outdated = newOutdated;
              reportStatus();
            }
          });
    }
  }
}
