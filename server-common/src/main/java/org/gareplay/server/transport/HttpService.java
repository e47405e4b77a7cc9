package org.gareplay.server.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.UnauthorizedResponse;
import io.javalin.json.JavalinJackson;
import io.javalin.util.JavalinException;
import io.javalin.util.JavalinLogger;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.pathmap.RegexPathSpec;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.EagerContentHandler;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP endpoint of a server process: TLS where the address requires it, JSON errors, {@code
 * /healthz} and Prometheus {@code /metrics}. Add routes and meters, then call {@link #start}.
 */
public final class HttpService implements AutoCloseable {
  static {
    // Javalin logs a bind failure in addition to throwing it. This class logs handler failures.
    JavalinLogger.enabled = false;
  }

  public static final int MAX_BODY_BYTES = 16 << 10;

  private static final int PUBLIC_THREAD_COUNT = 250;

  /** Bounds a request, a deferred response and the TLS buffers. */
  private static final int BYTES_PER_CONNECTION = 4 * DeferredResponseHandler.MAX_DEFERRED_BYTES;

  private static final long CLOSE_TIMEOUT_SECONDS = 2;
  private static final long OVERLOAD_IDLE_TIMEOUT_MS = 5000;
  private static final Logger logger = LoggerFactory.getLogger(HttpService.class);

  /** A request body arrives whole before its handler runs, so a slow client holds no thread. */
  private final EagerContentHandler bodyLoader =
      new EagerContentHandler(
          new EagerContentHandler.RetainedContentLoaderFactory(
              MAX_BODY_BYTES + 1, /* framingOverhead= */ 0, /* reject= */ true));

  private final GracefulHandler exchanges =
      new GracefulHandler(new HeadAsGetHandler(new DeferredResponseHandler(bodyLoader)));

  private final Address address;
  private final int publicPort;
  private final Javalin app;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private volatile BooleanSupplier healthCheck = () -> true;

  public HttpService(Address address, KeyDirectory keys, Consumer<JavalinConfig> customizer)
      throws IOException {
    this(address, 0, keys, customizer);
  }

  /** Also listens on {@code publicPort}, unless it is 0. That port does not serve the metrics. */
  public HttpService(
      Address address, int publicPort, KeyDirectory keys, Consumer<JavalinConfig> customizer)
      throws IOException {
    this(address, publicPort, computePublicConnectionLimit(), keys, customizer);
  }

  HttpService(
      Address address,
      int publicPort,
      int publicConnectionLimit,
      KeyDirectory keys,
      Consumer<JavalinConfig> customizer)
      throws IOException {
    this.address = address;
    this.publicPort = publicPort;
    SslContextFactory.Server tls = address.usesTls() ? new NativeTlsFactory(keys, address) : null;
    app =
        Javalin.create(
            config -> {
              config.startup.showJavalinBanner = false;
              config.startup.showOldJavalinVersionWarning = false;
              config.startup.startupWatcherEnabled = false;
              config.jsonMapper(new JavalinJackson(Json.MAPPER, false));
              config.jetty.addConnector(
                  (server, configuration) ->
                      createConnector(server, server.getThreadPool(), configuration, address, tls));
              if (publicPort != 0) {
                config.jetty.addConnector(
                    (server, configuration) ->
                        createPublicConnector(server, configuration, publicConnectionLimit, tls));
              }
              config.jetty.modifyServer(
                  server -> {
                    server.setErrorHandler(new JsonErrorHandler());
                    server.setHandler(exchanges);
                  });
              customizer.accept(config);
            });
    addCommonRoutes(getRoutes());
    ProcessMetrics.registerMeters(registry);
  }

  /** The public port gets at most half of the file descriptors and the heap. */
  private static int computePublicConnectionLimit() {
    long fileLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    long heapLimit = Runtime.getRuntime().maxMemory() / BYTES_PER_CONNECTION;
    return (int) Math.min(fileLimit, heapLimit) / 2;
  }

  /** The public port has its own threads. */
  private ServerConnector createPublicConnector(
      Server server,
      HttpConfiguration configuration,
      int connectionLimit,
      SslContextFactory.@Nullable Server tls) {
    ServerConnector connector =
        createConnector(
            server,
            new QueuedThreadPool(PUBLIC_THREAD_COUNT),
            configuration,
            getPublicAddress(),
            tls);
    NetworkConnectionLimit limit = new NetworkConnectionLimit(connectionLimit, connector);
    limit.setEndPointIdleTimeout(OVERLOAD_IDLE_TIMEOUT_MS);
    server.addBean(limit);
    return connector;
  }

  private static ServerConnector createConnector(
      Server server,
      Executor executor,
      HttpConfiguration configuration,
      Address address,
      SslContextFactory.@Nullable Server tls) {
    // There is one certificate and no virtual host, and load balancers probe by IP address.
    configuration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    ServerConnector connector =
        new ServerConnector(
            server,
            executor,
            null,
            null,
            /* acceptors= */ -1,
            /* selectors= */ -1,
            AbstractConnectionFactory.getFactories(tls, new HttpConnectionFactory(configuration)));
    connector.setAcceptQueueSize(NetUtil.SOMAXCONN);
    connector.setHost(address.getBindHost());
    connector.setPort(address.port());
    return connector;
  }

  private void addCommonRoutes(RoutesConfig routes) {
    routes.before(context -> context.header("X-Content-Type-Options", "nosniff"));
    routes.exception(
        HttpResponseException.class,
        (error, context) -> sendError(context, error.getStatus(), Failures.describeFailure(error)));
    routes.exception(Exception.class, HttpService::handleFailure);
    routes.get(
        "/healthz",
        context -> {
          boolean healthy = healthCheck.getAsBoolean();
          context.status(healthy ? 200 : 503).json(Map.of("healthy", healthy));
        });
    routes.get(
        "/metrics",
        context -> {
          if (isOnPublicPort(context)) {
            throw new NotFoundResponse("this port does not serve /metrics");
          }
          context.contentType("text/plain; version=0.0.4; charset=utf-8").result(registry.scrape());
        });
  }

  /** Returns whether the request's connection was accepted on the public port. */
  public boolean isOnPublicPort(Context context) {
    return context.req().getLocalPort() == publicPort;
  }

  private Address getPublicAddress() {
    return new Address(address.host(), publicPort);
  }

  private static void handleFailure(Exception error, Context context) {
    if (error instanceof EofException) {
      sendError(context, 400, "the request body is incomplete or malformed");
    } else if (error instanceof IOException && error.getCause() instanceof TimeoutException) {
      sendError(context, 408, "the connection was idle for too long");
    } else {
      logger.atError().addKeyValue("path", context.path()).setCause(error).log("request failed");
      sendError(context, 500, "internal error");
    }
  }

  /**
   * Refuses the request with 401 unless its bearer token is {@code token}, that of {@code role}.
   */
  public static void requireToken(Context context, Role role, String token) {
    String header = Objects.requireNonNullElse(context.header("Authorization"), "");
    if (!KeyDirectory.matchesToken(header, "Bearer " + token)) {
      context.header("WWW-Authenticate", "Bearer");
      throw new UnauthorizedResponse("the bearer token does not match " + role.getTokenFileName());
    }
  }

  /** If the response has begun, closes the connection, so that the client sees it as incomplete. */
  public static void sendError(Context context, int status, String message) {
    if (context.res().isCommitted()) {
      ServletContextRequest.getServletContextRequest(context.req())
          .getServletChannel()
          .abort(new IOException(message));
    } else {
      context.res().resetBuffer();
      context.status(status).json(Map.of("error", message));
    }
  }

  /** Serves {@code content} without a token. A client that reads nothing holds no thread. */
  public void addPublicFile(String path, String contentType, byte[] content) {
    getRoutes()
        .get(
            path,
            context ->
                context
                    .contentType(contentType)
                    .future(
                        () -> {
                          Callback.Completable sent = new Callback.Completable();
                          ServletContextRequest.getServletContextRequest(context.req())
                              .getHttpOutput()
                              .sendContent(ByteBuffer.wrap(content), sent);
                          // A failed write has closed the connection.
                          return sent.exceptionally(failure -> null);
                        }));
  }

  public RoutesConfig getRoutes() {
    return app.unsafe.routes;
  }

  /**
   * Exempts the paths that match {@code pathRegex} from {@link #MAX_BODY_BYTES}. Its handler blocks
   * a thread while it reads the body, so it must limit its concurrency.
   */
  public void allowStreamedBody(String pathRegex) {
    bodyLoader.exclude(new RegexPathSpec(pathRegex));
  }

  public MeterRegistry getRegistry() {
    return registry;
  }

  /** Sets the condition under which {@code /healthz} answers 200 rather than 503. */
  public void setHealthCheck(BooleanSupplier healthCheck) {
    this.healthCheck = healthCheck;
  }

  public void start() throws IOException {
    try {
      app.start();
    } catch (JavalinException e) {
      String alternative = publicPort == 0 ? "" : " or " + getPublicAddress();
      throw Listeners.createBindError(address + alternative, e);
    }
  }

  /** Returns the bound port, after {@link #start}. */
  public int getPort() {
    return app.port();
  }

  /** Briefly waits for the responses that are still being written. */
  @Override
  public void close() {
    exchanges
        .shutdown()
        .copy()
        .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    app.stop();
  }
}
