package org.gareplay.server.api;

import io.javalin.Javalin;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.UnauthorizedResponse;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.ingest.FfmpegMissingException;
import org.gareplay.server.ingest.InvalidVideoException;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.CommandException;
import org.gareplay.server.origin.CommandResult;
import org.gareplay.server.storage.StorageFormatException;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.Role;

/** Registers routes below {@code /api/v1/} with authentication, error mapping and timing. */
final class ApiRouter {
  private static final String PREFIX = "/api/v1/";
  private static final String PHONE_ID_ATTRIBUTE = "phoneId";

  /**
   * Together fewer than the 250 server threads, so fans never starve operators or health checks.
   */
  private static final int MAX_FAN_REQUEST_COUNT = 180;

  private static final int MAX_OPERATOR_REQUEST_COUNT = 50;

  private final HttpService http;
  private final String adminToken;
  private final String monitorToken;
  private final byte[] ticketSecret;
  private final List<String> routes = new ArrayList<>();
  private final Semaphore fanPermits = new Semaphore(MAX_FAN_REQUEST_COUNT);
  private final Semaphore operatorPermits = new Semaphore(MAX_OPERATOR_REQUEST_COUNT);
  private volatile boolean draining;

  ApiRouter(HttpService http, KeyDirectory keys) throws IOException {
    this.http = http;
    adminToken = keys.readToken(Role.ADMIN);
    monitorToken = keys.readToken(Role.MONITOR);
    ticketSecret = keys.readTicketSecret();
    Javalin app = http.getApp();
    app.exception(
        CommandException.class,
        (error, context) -> sendError(context, getHttpStatus(error.toResult().status()), error));
    app.exception(
        IllegalArgumentException.class, (error, context) -> sendError(context, 400, error));
    app.exception(StorageFormatException.class, (error, context) -> sendError(context, 500, error));
    app.exception(InvalidVideoException.class, (error, context) -> sendError(context, 422, error));
    app.exception(FfmpegMissingException.class, (error, context) -> sendError(context, 501, error));
  }

  private static void sendError(Context context, int status, Exception error) {
    HttpService.sendError(context, status, String.valueOf(error.getMessage()));
  }

  private static int getHttpStatus(CommandResult.Status status) {
    return switch (status) {
      case OK -> 200;
      case INVALID -> 400;
      case NOT_FOUND -> 404;
      case CONFLICT -> 409;
      case UNAVAILABLE -> 503;
      case DISK_FULL -> 507;
    };
  }

  /** Adds a read-only route that also accepts the monitor token, and is never shed under load. */
  void addMonitorRoute(String path, Handler handler) {
    routes.add("GET " + path);
    http.getApp()
        .get(
            PREFIX + path,
            context -> {
              if (!KeyDirectory.matchesToken(readToken(context), monitorToken)
                  && authenticateCaller(context) != Clip.OPERATOR) {
                throw new ForbiddenResponse(
                    "this request needs the admin token or the monitor token");
              }
              handler.handle(context);
            });
  }

  /** Adds a route such as {@code "GET status"} that needs the admin token. */
  void addOperatorRoute(String route, Handler handler) {
    addFanRoute(
        route,
        context -> {
          requireOperator(context, "this request");
          handler.handle(context);
        });
  }

  /** Adds a route that accepts a ticket token or the admin token. */
  void addFanRoute(String route, Handler handler) {
    routes.add(route);
    Timer timer = http.getRegistry().timer("gareplay.origin.requests", "route", route);
    int separatorIndex = route.indexOf(' ');
    http.getApp()
        .addHttpHandler(
            HandlerType.valueOf(route.substring(0, separatorIndex)),
            PREFIX + route.substring(separatorIndex + 1),
            context -> {
              context.attribute(PHONE_ID_ATTRIBUTE, authenticateCaller(context));
              Semaphore permits = isOperator(context) ? operatorPermits : fanPermits;
              if (draining || !permits.tryAcquire()) {
                context.header("Retry-After", "1");
                throw new CommandException(
                    CommandResult.Status.UNAVAILABLE,
                    draining ? "the replica is stopping" : "too many concurrent requests");
              }
              Timer.Sample sample = Timer.start();
              try {
                handler.handle(context);
              } finally {
                sample.stop(timer);
                permits.release();
              }
            });
  }

  private static String readToken(Context context) {
    String header = Objects.requireNonNullElse(context.header("Authorization"), "");
    return header.regionMatches(true, 0, "Bearer ", 0, 7) ? header.substring(7).strip() : "";
  }

  private int authenticateCaller(Context context) {
    String token = readToken(context);
    if (KeyDirectory.matchesToken(token, adminToken)) {
      return Clip.OPERATOR;
    }
    try {
      Ticket ticket = Ticket.parseToken(token);
      if (ticket.isAuthentic(ticketSecret)) {
        return ticket.phoneId();
      }
    } catch (IllegalArgumentException ignored) {
      // A malformed token gets the same answer as a wrong one.
    }
    context.header("WWW-Authenticate", "Bearer");
    throw new UnauthorizedResponse("the bearer token is missing or invalid");
  }

  /** Returns the caller's phone id, or {@link Clip#OPERATOR}. */
  static int getPhoneId(Context context) {
    return Objects.requireNonNull(context.<Integer>attribute(PHONE_ID_ATTRIBUTE));
  }

  static boolean isOperator(Context context) {
    return getPhoneId(context) == Clip.OPERATOR;
  }

  static void requireOperator(Context context, String action) {
    if (!isOperator(context)) {
      throw new ForbiddenResponse(action + " needs the admin token");
    }
  }

  List<String> listRoutes() {
    return routes;
  }

  /** Refuses new requests, and waits for the running ones of operators and of fans. */
  void drainRequests(long timeoutMs) {
    if (draining) {
      return;
    }
    draining = true;
    try {
      operatorPermits.tryAcquire(MAX_OPERATOR_REQUEST_COUNT, timeoutMs, TimeUnit.MILLISECONDS);
      fanPermits.tryAcquire(MAX_FAN_REQUEST_COUNT, timeoutMs, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
