package org.gareplay.server.api;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.UnauthorizedResponse;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.gareplay.protocol.access.TicketRegistry;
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

  private final HttpService http;
  private final String adminToken;
  private final String monitorToken;
  private final byte[] ticketSecret;
  private final Supplier<TicketRegistry> tickets;
  private final List<String> routes = new ArrayList<>();

  // Together fewer than the 250 server threads, so no pool starves another or the health checks.
  private final RequestPool fanRequests = new RequestPool("requests", 140, 12);
  private final RequestPool fanTransfers = new RequestPool("video transfers", 40, 2);
  private final RequestPool operatorRequests = new RequestPool("requests", 50, 50);

  ApiRouter(HttpService http, KeyDirectory keys, Supplier<TicketRegistry> tickets)
      throws IOException {
    this.tickets = tickets;
    this.http = http;
    adminToken = keys.readToken(Role.ADMIN);
    monitorToken = keys.readToken(Role.MONITOR);
    ticketSecret = keys.readTicketSecret();
    RoutesConfig errors = http.getRoutes();
    errors.exception(
        CommandException.class,
        (error, context) -> sendError(context, getHttpStatus(error.toResult().status()), error));
    errors.exception(
        IllegalArgumentException.class, (error, context) -> sendError(context, 400, error));
    errors.exception(
        StorageFormatException.class, (error, context) -> sendError(context, 500, error));
    errors.exception(
        InvalidVideoException.class, (error, context) -> sendError(context, 422, error));
    errors.exception(
        FfmpegMissingException.class, (error, context) -> sendError(context, 501, error));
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
    http.getRoutes()
        .get(
            PREFIX + path,
            context -> {
              if (!hasStaffToken(context, monitorToken)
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

  /** Adds an operator's route whose handler limits the size of the body itself. */
  void addBulkRoute(String route, Handler handler) {
    allowStreamedBody(route);
    addOperatorRoute(route, handler);
  }

  /** Adds a route that accepts a ticket token or the admin token. */
  void addFanRoute(String route, Handler handler) {
    addRoute(route, fanRequests, handler);
  }

  /** Adds a fan route whose handler streams a large body, at a pace that the client chooses. */
  void addTransferRoute(String route, Handler handler) {
    allowStreamedBody(route);
    addRoute(route, fanTransfers, handler);
  }

  private void allowStreamedBody(String route) {
    String path = PREFIX + route.substring(route.indexOf(' ') + 1);
    http.allowStreamedBody("^" + path.replace("{name}", "[^/]+") + "$");
  }

  private void addRoute(String route, RequestPool fanPool, Handler handler) {
    routes.add(route);
    Timer timer = http.getRegistry().timer("gareplay.origin.requests", "route", route);
    int separatorIndex = route.indexOf(' ');
    http.getRoutes()
        .addHttpHandler(
            HandlerType.findOrCreate(route.substring(0, separatorIndex)),
            PREFIX + route.substring(separatorIndex + 1),
            context -> {
              int phoneId = authenticateCaller(context);
              context.attribute(PHONE_ID_ATTRIBUTE, phoneId);
              RequestPool pool = isOperator(context) ? operatorRequests : fanPool;
              pool.acquireSlot(context, phoneId);
              Timer.Sample sample = Timer.start();
              try {
                handler.handle(context);
              } finally {
                sample.stop(timer);
                pool.releaseSlot(phoneId);
              }
            });
  }

  private static String readToken(Context context) {
    String header = Objects.requireNonNullElse(context.header("Authorization"), "");
    return header.regionMatches(true, 0, "Bearer ", 0, 7) ? header.substring(7).strip() : "";
  }

  /** The fans' port knows only tickets, so a leaked token is of no use there. */
  private boolean hasStaffToken(Context context, String expectedToken) {
    return !http.isOnPublicPort(context)
        && KeyDirectory.matchesToken(readToken(context), expectedToken);
  }

  private int authenticateCaller(Context context) {
    if (hasStaffToken(context, adminToken)) {
      return Clip.OPERATOR;
    }
    TicketRegistry.Validity validity = TicketRegistry.Validity.INVALID;
    try {
      Ticket ticket = Ticket.parseToken(readToken(context));
      TicketRegistry registry = tickets.get();
      if (!registry.canCheckTicket(ticket)) {
        throw new CommandException(
            CommandResult.Status.UNAVAILABLE, "the replica has not loaded the match yet");
      }
      validity = registry.checkTicket(ticketSecret, ticket);
      if (validity == TicketRegistry.Validity.VALID) {
        return ticket.phoneId();
      }
    } catch (IllegalArgumentException ignored) {
      // A malformed token gets the same answer as a wrong one.
    }
    context.header("WWW-Authenticate", "Bearer");
    throw new UnauthorizedResponse(
        validity == TicketRegistry.Validity.REVOKED
            ? "the ticket has been revoked"
            : "the bearer token is missing or invalid");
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

  /** Refuses new requests, and waits up to {@code timeout} for the running ones. */
  void drainRequests(Duration timeout) {
    List<RequestPool> pools = List.of(operatorRequests, fanRequests, fanTransfers);
    pools.forEach(RequestPool::close);
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    try {
      for (RequestPool pool : pools) {
        pool.awaitIdle(deadlineNs);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
