package org.gareplay.server.api;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.UnauthorizedResponse;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.ingest.FfmpegMissingException;
import org.gareplay.server.ingest.InvalidVideoException;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.StorageFormatException;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.Role;

/**
 * Registers routes below {@code /api/v1/} with authentication, error mapping and timing. A handler
 * runs only after the replica has proved that it is current, so its reads are linearizable.
 * Operators need the role that {@link RouteRoles} gives, and their commands are audited.
 */
public final class ApiRouter {
  static final String STALE_HEADER = "X-Stale";

  private static final String PREFIX = "/api/v1/";
  private static final String CALLER_ATTRIBUTE = "caller";
  private static final String ROUTE_ATTRIBUTE = "route";
  private static final String ARRIVAL_ATTRIBUTE = "arrivedAtNs";
  private static final String INVALID_TOKEN_MESSAGE = "the bearer token is missing or invalid";
  private static final String ROUTER_ATTRIBUTE = "router";

  private final HttpService http;
  private final String adminToken;
  private final String replicaToken;
  private final String monitorToken;
  private final byte[] ticketSecret;
  private final OriginReplica replica;
  private final List<String> routes = new ArrayList<>();
  private final Set<String> peerRoutes = new HashSet<>();
  private final CountDownLatch shutdown = new CountDownLatch(1);

  // Together fewer than the 250 server threads, so no pool starves another or the health checks.
  private final RequestPool fanRequests = new RequestPool("requests", 140, 12);
  private final RequestPool fanTransfers = new RequestPool("video transfers", 40, 2);
  private final RequestPool operatorRequests = new RequestPool("requests", 50, 50);

  public ApiRouter(HttpService http, OriginReplica replica) throws IOException {
    KeyDirectory keys = replica.getOptions().keys();
    this.replica = replica;
    this.http = http;
    adminToken = keys.readToken(Role.ADMIN);
    replicaToken = keys.readToken(Role.REPLICA);
    monitorToken = keys.readToken(Role.MONITOR);
    ticketSecret = keys.readTicketSecret();
    RoutesConfig errors = http.getRoutes();
    errors.exception(
        CommandException.class,
        (error, context) -> {
          if (error.toResult().status() == CommandResult.Status.LIMIT_REACHED) {
            context.header("Retry-After", "10");
          }
          sendError(context, getHttpStatus(error.toResult().status()), error);
        });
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
      case FORBIDDEN -> 403;
      case NOT_FOUND -> 404;
      case CONFLICT -> 409;
      case LIMIT_REACHED -> 429;
      case UNAVAILABLE -> 503;
      case DISK_FULL -> 507;
    };
  }

  /** Adds a read-only route that also accepts the monitor token, and is never shed under load. */
  public void addMonitorRoute(String path, Handler handler) {
    routes.add("GET " + path);
    http.getRoutes()
        .get(
            PREFIX + path,
            context -> {
              if (!hasStaffToken(context, monitorToken) && !hasStaffToken(context, adminToken)) {
                handleRequest(
                    context,
                    "GET " + path,
                    fanRequests,
                    this::awaitCurrent,
                    restrictToOperator(handler));
                return;
              }
              handler.handle(context);
            });
  }

  /** Adds a route such as {@code "GET status"} that only operators may call. */
  public void addOperatorRoute(String route, Handler handler) {
    addFanRoute(route, restrictToOperator(handler));
  }

  /**
   * Adds an operator's route for immutable data, which is also served without a majority. Such a
   * response has the header {@code X-Stale}, and missing data gives 503 instead of 404.
   */
  void addImmutableRoute(String route, Handler handler) {
    addRoute(
        route,
        fanRequests,
        context -> {
          if (!hasStaffToken(context, adminToken)) {
            awaitCurrent(context);
          }
        },
        restrictToOperator(
            context -> {
              if (isCurrent()) {
                handler.handle(context);
              } else {
                handleStaleRequest(context, handler);
              }
            }));
  }

  private boolean isCurrent() {
    if (replica.isLagging()) {
      return false;
    }
    try {
      replica.awaitCurrent();
      return true;
    } catch (CommandException e) {
      return false;
    }
  }

  private static void handleStaleRequest(Context context, Handler handler) throws Exception {
    try {
      handler.handle(context.header(STALE_HEADER, "true"));
    } catch (CommandException e) {
      throw e.toResult().status() != CommandResult.Status.NOT_FOUND
          ? e
          : new CommandException(
              CommandResult.Status.UNAVAILABLE,
              "this replica lacks the data, and cannot prove that it is current");
    }
  }

  private static Handler restrictToOperator(Handler handler) {
    return context -> {
      requireOperator(context, "this request");
      handler.handle(context);
    };
  }

  /** Adds an operator's route whose handler limits the size of the body itself. */
  void addBulkRoute(String route, Handler handler) {
    allowStreamedBody(route);
    addOperatorRoute(route, handler);
  }

  /** Lets peers call {@code route} as the operator, if its parameter {@code name} is a feed's. */
  public void allowReplicaToken(String route) {
    peerRoutes.add(route);
  }

  /** Adds a route that accepts a ticket's or an operator's token. */
  public void addFanRoute(String route, Handler handler) {
    addRoute(route, fanRequests, this::awaitCurrent, handler);
  }

  /** Adds a fan route whose handler streams a large body, at a pace that the client chooses. */
  public void addTransferRoute(String route, Handler handler) {
    allowStreamedBody(route);
    addRoute(route, fanTransfers, this::awaitCurrent, handler);
  }

  /** Adds a fan route whose handler reads a large body without a thread, and limits those reads. */
  public void addAsyncTransferRoute(String route, Handler handler) {
    allowStreamedBody(route);
    addFanRoute(route, handler);
  }

  private void allowStreamedBody(String route) {
    String path = PREFIX + route.substring(route.indexOf(' ') + 1);
    http.allowStreamedBody("^" + path.replace("{name}", "[^/]+") + "$");
  }

  private void addRoute(
      String route, RequestPool fanPool, Consumer<Context> barrier, Handler handler) {
    routes.add(route);
    Timer timer =
        Timer.builder("gareplay.origin.requests")
            .description("Duration of API requests")
            .tag("route", route)
            .register(http.getRegistry());
    int separatorIndex = route.indexOf(' ');
    http.getRoutes()
        .addHttpHandler(
            HandlerType.findOrCreate(route.substring(0, separatorIndex)),
            PREFIX + route.substring(separatorIndex + 1),
            context -> {
              Timer.Sample sample = Timer.start();
              try {
                handleRequest(context, route, fanPool, barrier, handler);
              } finally {
                sample.stop(timer);
              }
            });
  }

  /**
   * All that can block runs with a permit: the barrier, the handler and the write of the response.
   */
  private void handleRequest(
      Context context,
      String route,
      RequestPool fanPool,
      Consumer<Context> barrier,
      Handler handler)
      throws Exception {
    context.attribute(ARRIVAL_ATTRIBUTE, System.nanoTime());
    context.attribute(ROUTE_ATTRIBUTE, route);
    int callerId = identifyCaller(context).phoneId();
    RequestPool pool = callerId == Clip.OPERATOR ? operatorRequests : fanPool;
    pool.acquirePermit(context, callerId);
    try {
      barrier.accept(context);
      Caller caller = authoriseCaller(context);
      context.attribute(CALLER_ATTRIBUTE, caller);
      context.attribute(ROUTER_ATTRIBUTE, this);
      replica.setCurrentActor(caller.actor());
      handler.handle(context);
      InputStream result = context.resultInputStream();
      if (result != null) {
        result.transferTo(context.outputStream());
      }
    } finally {
      replica.setCurrentActor(null);
      pool.releasePermit(callerId);
    }
  }

  /** {@code Retry-After} marks a refusal that precedes the handler, and thus has no effect. */
  private void awaitCurrent(Context context) {
    try {
      replica.awaitCurrent();
    } catch (CommandException e) {
      context.header("Retry-After", "1");
      throw e;
    }
  }

  /** Repeats the barrier and the authentication, for a request that has run for a long time. */
  public static void recheckCaller(Context context) {
    ApiRouter router = getRouter(context);
    router.replica.awaitCurrent();
    context.attribute(CALLER_ATTRIBUTE, router.authoriseCaller(context));
  }

  private static ApiRouter getRouter(Context context) {
    return Objects.requireNonNull(context.attribute(ROUTER_ATTRIBUTE));
  }

  private static String getRoute(Context context) {
    return Objects.requireNonNull(context.attribute(ROUTE_ATTRIBUTE));
  }

  /** Returns the time since the request arrived, which includes its wait for the barrier. */
  static long getRequestAgeMs(Context context) {
    long arrivedAtNs = Objects.requireNonNull(context.<Long>attribute(ARRIVAL_ATTRIBUTE));
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivedAtNs);
  }

  /** Waits for {@code timeoutMs}, and returns true earlier if the server begins to stop. */
  static boolean awaitShutdown(Context context, long timeoutMs) throws InterruptedException {
    return getRouter(context).shutdown.await(timeoutMs, TimeUnit.MILLISECONDS);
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

  private boolean isPeerRequest(Context context) {
    return peerRoutes.contains(getRoute(context))
        && Directory.FAN_CAMERA_NAME.matcher(context.pathParam("name")).matches()
        && hasStaffToken(context, replicaToken);
  }

  /** Refuses only what no later state accepts: a malformed, revoked or removed token. */
  private Caller identifyCaller(Context context) {
    if (hasStaffToken(context, adminToken)) {
      return Caller.ADMIN_TOKEN;
    } else if (isPeerRequest(context)) {
      return Caller.REPLICA;
    } else if (!http.isOnPublicPort(context) && Account.isToken(readToken(context))) {
      Account account = replica.findAccount(Account.hashToken(readToken(context)));
      if (account != null && account.removed()) {
        throw createTokenError(context, "the operator has been removed");
      }
      return account == null || account.isSuspended()
          ? Caller.UNVERIFIED
          : Caller.forAccount(account);
    }
    Ticket ticket;
    try {
      ticket = Ticket.parseToken(readToken(context));
    } catch (IllegalArgumentException e) {
      throw createTokenError(context, INVALID_TOKEN_MESSAGE);
    }
    return switch (replica.getTickets().checkTicket(ticketSecret, ticket)) {
      case VALID -> Caller.forTicket(ticket.phoneId());
      case INVALID -> Caller.UNVERIFIED;
      case REVOKED -> throw createTokenError(context, "the ticket has been revoked");
    };
  }

  /** Requires a current replica, unless the caller has a token of the key directory. */
  private Caller authoriseCaller(Context context) {
    Caller caller = identifyCaller(context);
    Account.Role role = caller.role();
    if (role == null && replica.getTickets().getMatchId() == 0) {
      throw new CommandException(CommandResult.Status.UNAVAILABLE, "the match has not begun yet");
    }
    if (caller.equals(Caller.UNVERIFIED)) {
      Account account = replica.findAccount(Account.hashToken(readToken(context)));
      throw createTokenError(
          context,
          account != null && account.isSuspended()
              ? account.describeSuspension()
              : INVALID_TOKEN_MESSAGE);
    }
    Account.Role requiredRole = RouteRoles.getRequiredRole(getRoute(context));
    if (role != null && !role.includes(requiredRole)) {
      throw new ForbiddenResponse(
          "this request needs the role %s, but operator \"%s\" has the role %s"
              .formatted(requiredRole.getLabel(), caller.getName(), role.getLabel()));
    }
    return caller;
  }

  private static UnauthorizedResponse createTokenError(Context context, String message) {
    context.header("WWW-Authenticate", "Bearer");
    return new UnauthorizedResponse(message);
  }

  /** Returns the caller's phone id, or {@link Clip#OPERATOR}. */
  public static int getPhoneId(Context context) {
    return getCaller(context).phoneId();
  }

  static Caller getCaller(Context context) {
    return Objects.requireNonNull(context.attribute(CALLER_ATTRIBUTE));
  }

  /** Returns whether the audit log records this request's commands. */
  public static boolean isAudited(Context context) {
    return getCaller(context).actor() != null;
  }

  public static boolean isOperator(Context context) {
    return getPhoneId(context) == Clip.OPERATOR;
  }

  public static boolean isAdmin(Context context) {
    return getCaller(context).role() == Account.Role.ADMIN;
  }

  public static void requireOperator(Context context, String action) {
    if (!isOperator(context)) {
      throw new ForbiddenResponse(action + " needs the admin token or an operator's token");
    }
  }

  public List<String> listRoutes() {
    return routes;
  }

  /** Refuses new requests, and waits up to {@code timeout} for the running ones. */
  public void drainRequests(Duration timeout) {
    List<RequestPool> pools = List.of(operatorRequests, fanRequests, fanTransfers);
    pools.forEach(RequestPool::close);
    shutdown.countDown();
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
