package org.gareplay.server.transport;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.UnauthorizedResponse;
import io.javalin.json.JavalinJackson;
import io.javalin.util.JavalinException;
import io.javalin.util.JavalinLogger;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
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

  private static final Logger logger = LoggerFactory.getLogger(HttpService.class);

  private final Address address;
  private final Javalin app;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private volatile BooleanSupplier healthCheck = () -> true;

  public HttpService(Address address, KeyDirectory keys, Consumer<JavalinConfig> customizer)
      throws IOException {
    this.address = address;
    SslContextFactory.Server tls = address.usesTls() ? new SslContextFactory.Server() : null;
    if (tls != null) {
      tls.setSslContext(keys.createServerTlsContext(address.host()));
    }
    app =
        Javalin.create(
            config -> {
              config.showJavalinBanner = false;
              config.startupWatcherEnabled = false;
              config.jsonMapper(new JavalinJackson(Json.MAPPER, false));
              config.jetty.addConnector(
                  (server, httpConfiguration) -> {
                    ServerConnector connector =
                        new ServerConnector(
                            server, tls, new HttpConnectionFactory(httpConfiguration));
                    connector.setHost(address.getBindHost());
                    connector.setPort(address.port());
                    return connector;
                  });
              customizer.accept(config);
            });
    app.before(context -> context.header("X-Content-Type-Options", "nosniff"));
    app.exception(
        HttpResponseException.class,
        (error, context) -> sendError(context, error.getStatus(), Failures.describeFailure(error)));
    app.exception(
        Exception.class,
        (error, context) -> {
          logger
              .atError()
              .addKeyValue("path", context.path())
              .setCause(error)
              .log("request failed");
          sendError(context, 500, "internal error");
        });
    app.get(
        "/healthz",
        context -> {
          boolean healthy = healthCheck.getAsBoolean();
          context.status(healthy ? 200 : 503).json(Map.of("healthy", healthy));
        });
    app.get(
        "/metrics",
        context ->
            context
                .contentType("text/plain; version=0.0.4; charset=utf-8")
                .result(registry.scrape()));
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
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

  public static void sendError(Context context, int status, String message) {
    context.status(status).json(Map.of("error", message));
  }

  public Javalin getApp() {
    return app;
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
      throw Listeners.createBindError(address, e);
    }
  }

  /** Returns the bound port, after {@link #start}. */
  public int getPort() {
    return app.port();
  }

  @Override
  public void close() {
    app.stop();
  }
}
