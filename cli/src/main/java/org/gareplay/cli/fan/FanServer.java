package org.gareplay.cli.fan;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Header;
import io.javalin.json.JavalinJackson;
import io.javalin.util.JavalinException;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;
import org.gareplay.client.GaReplayClient;
import org.gareplay.protocol.phone.DutyLimits;
import org.jspecify.annotations.Nullable;

/** A phone's local HTTP server: the fan page, its API, and HLS for any player. */
public final class FanServer implements AutoCloseable {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; media-src 'self' blob:; base-uri 'none'; form-action 'none'";

  /**
   * The server's configuration.
   *
   * @param host the address to bind; whoever can connect to it acts as the fan
   * @param port 0 for an ephemeral port
   * @param originApis the base URL of each origin replica's HTTP API; empty disables sharing
   * @param stream the stream that the client is subscribed to at the start
   * @param limits the limits that the client has at the start
   */
  public record Options(
      String host,
      int port,
      List<URI> originApis,
      String ticketToken,
      @Nullable String stream,
      DutyLimits limits) {}

  private final GaReplayClient client;
  private final FanSession session;
  private final Javalin server;
  private final Pattern allowedHosts;

  private FanServer(GaReplayClient client, Options options) {
    this.client = client;
    session = new FanSession(client, options);
    allowedHosts =
        Pattern.compile(
            "(?i)(localhost|[0-9.]+|\\[[0-9a-f:.]+]|"
                + Pattern.quote(options.host())
                + ")(:\\d+)?");
    server = Javalin.create(FanServer::configureServer);
    server.before(this::checkRequest);
    FanApi.addRoutes(server, client, session);
    HlsRoutes.addRoutes(server, session.getLivePlaylist(), session.getReplays());
    new OriginProxy(options.originApis(), options.ticketToken()).addRoutes(server);
  }

  /**
   * Starts serving the output of {@code client}.
   *
   * @throws IOException if the address cannot be bound
   */
  public static FanServer start(GaReplayClient client, Options options) throws IOException {
    FanServer fanServer = new FanServer(client, options);
    try {
      fanServer.server.start(options.host(), options.port());
    } catch (JavalinException e) {
      throw new IOException(
          "cannot serve the fan page on "
              + options.host()
              + ":"
              + options.port()
              + ": "
              + e.getMessage(),
          e);
    }
    client.addListener(fanServer.session);
    return fanServer;
  }

  public int getPort() {
    return server.port();
  }

  /** Stops the server and leaves the client running. */
  @Override
  public void close() {
    client.removeListener(session);
    session.getLivePlaylist().markEnded();
    server.stop();
  }

  private static void configureServer(JavalinConfig config) {
    config.showJavalinBanner = false;
    config.http.disableCompression();
    config.jsonMapper(new JavalinJackson(FanApi.JSON, false));
    config.staticFiles.add("/fan");
    config.staticFiles.enableWebjars();
  }

  /** Stops other web sites from acting as the fan, directly or through DNS rebinding. */
  private void checkRequest(Context context) {
    String host = String.valueOf(context.host());
    if (!allowedHosts.matcher(host).matches()) {
      throw new ForbiddenResponse(
          "the Host header must be localhost, an IP address or the bound host name");
    }
    String origin = context.header(Header.ORIGIN);
    if (origin != null && !origin.equalsIgnoreCase("http://" + host)) {
      throw new ForbiddenResponse("cross-origin requests are refused");
    }
    context.header(Header.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
    context.header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff");
    context.header(Header.CACHE_CONTROL, "no-store");
  }
}
