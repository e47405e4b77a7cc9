package org.gareplay.server.dashboard;

import io.javalin.config.RoutesConfig;
import io.javalin.http.BadGatewayResponse;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.javalin.http.UnauthorizedResponse;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.gareplay.server.dashboard.report.ReportClient;
import org.gareplay.server.dashboard.report.ReportRoutes;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.Failures;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator dashboard: the page, its state, and a proxy to the origin's API. */
public final class DashboardServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(DashboardServer.class);
  private static final String ORIGIN_PREFIX = "/api/origin/";
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String SESSION_ATTRIBUTE = "session";
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src 'self' blob:; media-src blob:; base-uri 'none';"
          + " form-action 'none'; frame-ancestors 'none'";

  private static final List<String> FORWARDED_HEADERS = List.of("X-In-Ms", "X-Segment-Age-Ms");

  /** One polling interval and one request timeout, with a second to spare. */
  private static final Duration MAX_STATE_AGE = StatusClient.TIMEOUT.plusSeconds(2);

  private final StatusClient statusClient;
  private final HttpClient originClient;
  private final SessionVerifier sessions;
  private final HttpService http;
  private final @Nullable EmulatedVenue emulatedVenue;
  private final DashboardModel model;
  private final ScheduledExecutorService poller = Executors.newScheduledThreadPool(2);
  private volatile DashboardModel.@Nullable State state;
  private volatile long polledAtNs;

  private DashboardServer(
      Address address, VenueFile venue, KeyDirectory keys, @Nullable EmulatedVenue emulatedVenue)
      throws IOException {
    this.emulatedVenue = emulatedVenue;
    model = new DashboardModel(System.currentTimeMillis(), venue.tower());
    statusClient = new StatusClient(venue, keys);
    originClient = keys.createHttpClient();
    sessions = new SessionVerifier(keys.readToken(Role.ADMIN), originClient, this::selectReplica);
    http =
        new HttpService(
            address,
            keys,
            config -> {
              config.staticFiles.add("/org/gareplay/server/dashboard/page");
              config.staticFiles.enableWebjars();
            });
    Gauge.builder("gareplay.problems", () -> countLines(Health::problems))
        .description("Problems that the status lists; NaN without current data")
        .register(http.getRegistry());
    Gauge.builder("gareplay.notices", () -> countLines(Health::notices))
        .description("Playback limits that are missed only by the reports of one phone")
        .register(http.getRegistry());
    RoutesConfig app = http.getRoutes();
    app.before(
        context ->
            context
                .header("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                .header("Cache-Control", "no-store"));
    app.before("/api/*", this::authenticateRequest);
    app.get("/api/session", context -> context.json(getSession(context)));
    app.get("/api/venue", context -> context.json(venue));
    app.get("/api/state", context -> context.json(getState()));
    new ReportRoutes(new ReportClient(venue, keys)).addRoutes(app);
    app.get(ORIGIN_PREFIX + "*", this::forwardRequest);
    app.post(ORIGIN_PREFIX + "*", this::forwardRequest);
    app.put(ORIGIN_PREFIX + "*", this::forwardRequest);
    app.delete(ORIGIN_PREFIX + "*", this::forwardRequest);
    if (emulatedVenue != null) {
      app.before("/api/emulation/*", DashboardServer::requireAdmin);
      for (EmulatedVenue.Action action : EmulatedVenue.Action.values()) {
        app.post(
            "/api/emulation/" + action.name().toLowerCase(Locale.ROOT),
            context -> context.json(Map.of("result", emulatedVenue.runAction(action))));
      }
    }
  }

  /** Starts serving and polling. {@code emulatedVenue} is null in a real deployment. */
  @SuppressWarnings("FutureReturnValueIgnored") // pollStatus logs its own failures.
  public static DashboardServer start(
      Address address, VenueFile venue, KeyDirectory keys, @Nullable EmulatedVenue emulatedVenue)
      throws IOException {
    DashboardServer server = new DashboardServer(address, venue, keys, emulatedVenue);
    server.http.start();
    server.poller.scheduleWithFixedDelay(server::pollStatus, 0, 1, TimeUnit.SECONDS);
    server.poller.scheduleWithFixedDelay(server::refreshSessions, 1, 1, TimeUnit.SECONDS);
    return server;
  }

  public int getPort() {
    return http.getPort();
  }

  @Override
  public void close() {
    poller.shutdownNow();
    http.close();
  }

  private void authenticateRequest(Context context) throws InterruptedException {
    try {
      context.attribute(SESSION_ATTRIBUTE, sessions.verifyToken(readToken(context)));
    } catch (UnauthorizedResponse e) {
      context.header("WWW-Authenticate", "Bearer");
      throw e;
    }
  }

  private static String readToken(Context context) {
    String header = Objects.requireNonNullElse(context.header("Authorization"), "");
    return header.startsWith(BEARER_PREFIX) ? header.substring(BEARER_PREFIX.length()) : "";
  }

  private static SessionVerifier.Session getSession(Context context) {
    return Objects.requireNonNull(context.attribute(SESSION_ATTRIBUTE));
  }

  private static void requireAdmin(Context context) {
    if (!getSession(context).role().equals(Account.Role.ADMIN.getLabel())) {
      throw new ForbiddenResponse("this request needs the role admin");
    }
  }

  private void refreshSessions() {
    try {
      sessions.refreshSessions();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void pollStatus() {
    try {
      DeploymentStatus status = statusClient.fetchStatus();
      long fetchedAtNs = System.nanoTime();
      state =
          model.updateState(
              System.currentTimeMillis(),
              status,
              emulatedVenue == null ? null : emulatedVenue.takeSnapshot());
      polledAtNs = fetchedAtNs;
    } catch (RuntimeException e) {
      state = null;
      if (!poller.isShutdown()) {
        logger.error("status poll failed", e);
      }
    }
  }

  private DashboardModel.@Nullable State findCurrentState() {
    return System.nanoTime() - polledAtNs > MAX_STATE_AGE.toNanos() ? null : state;
  }

  /** Returns NaN without a current state, so that no alert rule reads it as healthy. */
  private double countLines(Function<Health, List<String>> getter) {
    DashboardModel.State latest = findCurrentState();
    return latest == null ? Double.NaN : getter.apply(latest.health()).size();
  }

  private DashboardModel.State getState() {
    DashboardModel.State latest = findCurrentState();
    if (latest == null) {
      throw new ServiceUnavailableResponse("waiting for the servers' status");
    }
    return latest;
  }

  /** Prefers a healthy replica; an unhealthy one at least explains its problem. */
  private URI selectReplica() {
    return getState().origins().stream()
        .filter(origin -> origin.report() != null)
        .min(
            Comparator.comparing(
                origin -> Objects.requireNonNull(origin.report()).problem() != null))
        .orElseThrow(() -> new BadGatewayResponse("no origin replica is reachable"))
        .url();
  }

  /** Sends the operator's own token, so that the origin checks the role and records the name. */
  private void forwardRequest(Context context) throws InterruptedException {
    String query = context.queryString() == null ? "" : "?" + context.queryString();
    try {
      URI target =
          new URI(
              selectReplica()
                  + "/api/v1/"
                  + context.path().substring(ORIGIN_PREFIX.length())
                  + query);
      HttpRequest request =
          HttpRequest.newBuilder(target)
              .timeout(Duration.ofSeconds(30))
              .header("Authorization", BEARER_PREFIX + readToken(context))
              .header("Content-Type", "application/json")
              .method(
                  context.method().name(),
                  HttpRequest.BodyPublishers.ofByteArray(context.bodyAsBytes()))
              .build();
      HttpResponse<InputStream> response =
          originClient.send(request, HttpResponse.BodyHandlers.ofInputStream());
      try (InputStream body = response.body()) {
        response.headers().firstValue("Content-Type").ifPresent(context::contentType);
        for (String name : FORWARDED_HEADERS) {
          response.headers().firstValue(name).ifPresent(value -> context.header(name, value));
        }
        body.transferTo(context.status(response.statusCode()).res().getOutputStream());
      }
    } catch (URISyntaxException e) {
      throw new BadRequestResponse("the URL has a character that is not percent-encoded");
    } catch (IOException e) {
      throw new BadGatewayResponse("the origin did not answer: " + Failures.describeFailure(e));
    }
  }
}
