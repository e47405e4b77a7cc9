package org.gareplay.player;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import org.apache.hc.core5.concurrent.DefaultThreadFactory;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.TowerNetwork;
import org.gareplay.player.http.LocalServer;
import org.gareplay.player.http.Router;
import org.gareplay.protocol.phone.DutyLimits;
import org.jspecify.annotations.Nullable;

/** A phone's local HTTP server: the fan page, its API, and HLS for any player. */
public final class FanServer implements AutoCloseable {
  /**
   * The server's configuration.
   *
   * @param host the address to bind
   * @param port 0 for an ephemeral port
   * @param originApis the base URL of each origin replica's HTTP API; empty disables sharing
   * @param stream the stream that the client is subscribed to at the start
   * @param limits the limits that the client has at the start
   * @param originTls trusts the certificates of {@code originApis}; null for the system's trust
   * @param accessToken what every request must carry; if null, whoever can connect acts as the fan
   */
  public record Options(
      String host,
      int port,
      List<URI> originApis,
      String ticketToken,
      @Nullable String stream,
      DutyLimits limits,
      @Nullable SSLContext originTls,
      @Nullable AccessToken accessToken) {
    public Options(
        String host,
        int port,
        List<URI> originApis,
        String ticketToken,
        @Nullable String stream,
        DutyLimits limits,
        @Nullable SSLContext originTls) {
      this(host, port, originApis, ticketToken, stream, limits, originTls, null);
    }

    public Options(
        String host,
        int port,
        List<URI> originApis,
        String ticketToken,
        @Nullable String stream,
        DutyLimits limits) {
      this(host, port, originApis, ticketToken, stream, limits, null);
    }
  }

  private final GaReplayClient client;
  private final FanSession session;
  private final ClipDownloads downloads;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fan-timer", true));
  private final OriginProxy proxy;
  private final LocalServer server;
  private volatile Branding branding = Branding.DEFAULT;

  private FanServer(
      GaReplayClient client, Options options, TowerNetwork network, LongSupplier hlsClockMs)
      throws IOException {
    this.client = client;
    ClipCatalogue catalogue = new ClipCatalogue();
    downloads = new ClipDownloads(client, catalogue, System::nanoTime);
    session = new FanSession(client, catalogue, downloads, options, hlsClockMs);
    // Each ticket starts at another replica, which spreads the crowd's requests.
    List<URI> originApis = new ArrayList<>(options.originApis());
    Collections.rotate(originApis, options.ticketToken().hashCode());
    proxy =
        new OriginProxy(
            originApis, options.ticketToken(), new OriginConnector(network, options.originTls()));
    Router router = new Router();
    FanApi.addRoutes(router, client, session, catalogue, downloads);
    new MediaRoutes(session.getLivePlaylist(), session.getHlsOutput(), catalogue, downloads)
        .addRoutes(router);
    proxy.addRoutes(router, new ThumbnailBudget(client, session)::limitHandler);
    PageRoutes.addRoutes(router, () -> branding);
    try {
      AccessToken token = options.accessToken();
      server =
          new LocalServer(
              options.host(),
              options.port(),
              token == null ? (request, response) -> {} : token::authoriseRequest,
              router);
    } catch (IOException e) {
      proxy.close();
      String address = options.host() + ":" + options.port();
      throw new IOException("cannot serve the fan page on " + address + ": " + e.getMessage(), e);
    }
  }

  /**
   * Starts serving the output of {@code client}.
   *
   * @throws IOException if the address cannot be bound
   */
  public static FanServer start(GaReplayClient client, Options options) throws IOException {
    return start(client, options, TowerNetwork.DEFAULT);
  }

  /** Starts a server whose connections to the origin use {@code network}. */
  public static FanServer start(GaReplayClient client, Options options, TowerNetwork network)
      throws IOException {
    return start(client, options, network, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // close() ends the tasks.
  static FanServer start(
      GaReplayClient client, Options options, TowerNetwork network, LongSupplier hlsClockMs)
      throws IOException {
    FanServer fanServer = new FanServer(client, options, network, hlsClockMs);
    client.addListener(fanServer.session);
    fanServer.timer.scheduleWithFixedDelay(
        fanServer.downloads::closeUnusedClips, 1, 1, TimeUnit.SECONDS);
    fanServer.timer.scheduleWithFixedDelay(
        fanServer.session.getHlsOutput()::fillPause,
        0,
        HlsOutput.FILL_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
    return fanServer;
  }

  /** Reports the limits that the fan sets on the page, so that an app can start with them. */
  public void setLimitsListener(Consumer<DutyLimits> listener) {
    session.setLimitsListener(listener);
  }

  /** Adds a Leave button to the page's settings, which runs {@code listener} on a server thread. */
  public void setLeaveListener(Runnable listener) {
    session.setLeaveListener(listener);
  }

  /** Applies to the pages that load from now on. */
  public void setBranding(Branding newBranding) {
    branding = newBranding;
  }

  public int getPort() {
    return server.getPort();
  }

  /** Stops the server and leaves the client running. */
  @Override
  public void close() {
    client.removeListener(session);
    timer.shutdown();
    server.close();
    downloads.closeAllClips();
    proxy.close();
  }
}
