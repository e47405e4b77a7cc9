package org.gareplay.server.edge;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.edge.node.Edge;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.edge.audience.AudienceService;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.Connection;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.MessageClient;
import org.gareplay.server.transport.MessageHandler;
import org.gareplay.server.transport.NodeTimer;
import org.gareplay.server.transport.OutboundMessage;
import org.gareplay.server.transport.PhoneServer;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs an {@link EdgeNode} on real sockets, with its origin feed and its HTTP endpoint. */
public final class EdgeServer implements AutoCloseable {
  /**
   * The settings of one edge process.
   *
   * @param clockUs the machine's monotonic time
   * @param nodeFactory creates the state machine
   */
  public record Options(
      VenueFile venue,
      KeyDirectory keys,
      int edgeId,
      LongSupplier clockUs,
      BiFunction<EdgeConfig, EdgeHost, EdgeNode> nodeFactory) {
    public Options {
      if (edgeId < 0 || edgeId >= venue.edges().size()) {
        throw new IllegalArgumentException(
            "edge id must be in [0, " + (venue.edges().size() - 1) + "], got " + edgeId);
      }
    }

    /** Selects the GaReplay protocol and the system clock. */
    public Options(VenueFile venue, KeyDirectory keys, int edgeId) {
      this(
          venue,
          keys,
          edgeId,
          ServerClock::getNowUs,
          (config, host) -> new Edge(config, host, new RlncContentEngine()));
    }
  }

  private final LongSupplier clockUs;
  private final EventLoop loop;
  private final ExecutorService plannerThread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("planner", true));
  private final OriginFeed feed;
  private final @Nullable ReceiptWriter receipts;
  private final AudienceService audience;
  private volatile Set<Integer> unreachableReplicas = Set.of();
  private volatile double sectorMbps;
  private final NodeTimer nodeTimer;
  private final Map<Integer, MessageClient> origins = new ConcurrentHashMap<>();
  private final CompositeMeterRegistry phoneMeters = new CompositeMeterRegistry();
  private final StatusWindow window = new StatusWindow();

  /** Null until the socket is bound, and after {@link #close}. */
  private volatile @Nullable PhoneServer phones;

  /** Null until {@link #startHttp}. */
  private volatile @Nullable HttpService httpService;

  private EdgeServer(Options options, @Nullable Path dataDirectory) throws IOException {
    VenueFile venue = options.venue();
    clockUs = options.clockUs();
    sectorMbps = venue.tower().sectorMbps();
    String ticketSecretHex = HexFormat.of().formatHex(options.keys().readTicketSecret());
    EdgeConfig config =
        new EdgeConfig(
            options.edgeId(),
            venue.toVenueMap(),
            ticketSecretHex,
            venue.toCapacity(),
            new SecureRandom().nextLong());
    feed =
        new OriginFeed(
            options.edgeId(),
            venue.origins().size(),
            this::sendToOrigin,
            () -> {
              window.clearSamples();
              return options.nodeFactory().apply(config, new SocketHost());
            });
    receipts = dataDirectory == null ? null : new ReceiptWriter(dataDirectory, feed);
    loop = EventLoops.createEventLoop("edge-" + options.edgeId());
    audience = new AudienceService(feed, loop, dataDirectory);
    nodeTimer = new NodeTimer(loop, clockUs, feed::getNextTimerUs, feed::onTimer);
  }

  /** Starts an edge that keeps its commit receipt and audience records only in memory. */
  public static EdgeServer start(Options options) throws IOException {
    return start(options, null);
  }

  /** Returns once the edge listens; it connects to the origin in the background. */
  public static EdgeServer start(Options options, @Nullable Path dataDirectory) throws IOException {
    EdgeServer server = new EdgeServer(options, dataDirectory);
    try {
      // Loading the HTTP server takes most of a second, and video does not need it.
      server.connectToOrigins(options);
      server.listenForPhones(options);
      server.startSampling(options);
      server.startHttp(options);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  /** Returns the port for phones. */
  public int getPort() {
    return Objects.requireNonNull(phones, "the edge is closed").getPort();
  }

  public int getHttpPort() {
    return Objects.requireNonNull(httpService).getPort();
  }

  public void setCapacity(EdgeConfig.Capacity capacity) {
    sectorMbps = capacity.sectorMbps();
    loop.execute(
        () -> {
          feed.setCapacity(clockUs.getAsLong(), capacity);
          nodeTimer.reschedule();
        });
  }

  /** Drops all messages to and from these replicas, as a network fault would. For emulators. */
  public void setUnreachableReplicas(Set<Integer> replicaIds) {
    unreachableReplicas = replicaIds;
  }

  /** Takes a snapshot on the event loop and waits for it. */
  public EdgeReport getReport() {
    return CompletableFuture.supplyAsync(
            () -> {
              long nowUs = clockUs.getAsLong();
              EdgeStatus status = feed.getEdgeStatus(nowUs);
              return new EdgeReport(
                  feed.getMatchTimeUs(nowUs) / 1000,
                  feed.isConnected(nowUs),
                  feed.getWallClockSkewMs(nowUs, nowUs + ServerClock.getWallClockOffsetUs()),
                  sectorMbps,
                  status,
                  window.measureActivity(getMonotonicMs(), status),
                  findDiskProblem());
            },
            loop)
        .orTimeout(5, TimeUnit.SECONDS)
        .join();
  }

  private @Nullable String findDiskProblem() {
    String receiptProblem = receipts == null ? null : receipts.findProblem();
    return receiptProblem == null ? audience.findProblem() : receiptProblem;
  }

  /** Closes the phones' connections first, so that heads move to another edge at once. */
  @Override
  public void close() {
    PhoneServer server = phones;
    phones = null;
    if (server != null) {
      server.close();
    }
    HttpService http = httpService;
    if (http != null) {
      http.close();
    }
    EventLoops.stopEventLoop(loop);
    plannerThread.shutdown();
    audience.close();
    if (receipts != null) {
      receipts.close();
    }
  }

  private void startHttp(Options options) throws IOException {
    String monitorToken = options.keys().readToken(Role.MONITOR);
    Address address = options.venue().edges().get(options.edgeId()).getHttpAddress();
    HttpService http = new HttpService(address, options.keys(), javalin -> {});
    httpService = http;
    phoneMeters.add(http.getRegistry());
    Objects.requireNonNull(phones).registerGauges();
    EdgeMetrics metrics = new EdgeMetrics(http.getRegistry(), getReport());
    http.getRoutes().before("/metrics", context -> metrics.updateMeters(getReport()));
    http.getRoutes()
        .get(
            "/status",
            context -> {
              HttpService.requireToken(context, Role.MONITOR, monitorToken);
              context.json(getReport());
            });
    audience.addRoutes(http.getRoutes(), monitorToken);
    http.setHealthCheck(() -> getReport().originConnected());
    http.start();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the event loop.
  private void startSampling(Options options) {
    int sector = options.edgeId() / options.venue().tower().edgesPerSector();
    PeakReplicator replicator =
        new PeakReplicator(
            options.edgeId(),
            sector,
            feed,
            window,
            matchUs -> audience.addEarlierRun(clockUs.getAsLong(), matchUs));
    loop.scheduleWithFixedDelay(
        () -> {
          long nowUs = clockUs.getAsLong();
          runSamplingStep(() -> audience.recordSample(nowUs));
          runSamplingStep(
              () -> {
                EdgeStatus status = feed.getEdgeStatus(nowUs);
                window.addSample(getMonotonicMs(), status);
                replicator.exchangePeak(nowUs, status);
              });
        },
        0,
        StatusWindow.SAMPLE_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
  }

  /** Netty would cancel the periodic task at its first exception, and log nothing. */
  private static void runSamplingStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(EdgeServer.class).error("sampling failed", e);
    }
  }

  private static long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void listenForPhones(Options options) throws IOException {
    byte[] ticketSecret = options.keys().readTicketSecret();
    Address address = options.venue().edges().get(options.edgeId()).getMessageAddress();
    phones =
        new PhoneServer(
            loop,
            new PhoneServer.Options(
                address,
                options.keys(),
                PhoneServer.Limits.DEFAULT,
                message -> authenticatePhone(message, ticketSecret)),
            phoneMeters,
            new PhoneEvents());
  }

  private void connectToOrigins(Options options) throws IOException {
    for (int index = 0; index < options.venue().origins().size(); index++) {
      int replicaId = index;
      Address address = options.venue().origins().get(replicaId).getMessageAddress();
      origins.put(
          replicaId,
          MessageClient.connect(
              loop,
              address,
              options.keys(),
              Role.EDGE,
              message -> {
                if (!unreachableReplicas.contains(replicaId)) {
                  feed.onMessage(clockUs.getAsLong(), replicaId, message);
                  nodeTimer.reschedule();
                }
              }));
    }
    loop.execute(nodeTimer::reschedule);
  }

  private void sendToOrigin(int replicaId, byte[] message) {
    MessageClient origin = origins.get(replicaId);
    if (origin != null && !unreachableReplicas.contains(replicaId)) {
      origin.sendMessage(message);
    }
  }

  private int authenticatePhone(byte[] message, byte[] ticketSecret) {
    try {
      return UplinkMessage.parseMessage(message) instanceof UplinkMessage.Status status
              && feed.getTickets().checkTicket(ticketSecret, status.ticket())
                  == TicketRegistry.Validity.VALID
          ? status.ticket().phoneId()
          : PhoneServer.NOT_ENROLLED;
    } catch (MalformedMessageException e) {
      return PhoneServer.NOT_ENROLLED;
    }
  }

  private final class SocketHost implements EdgeHost {
    @Override
    public void sendToPhone(int connectionId, byte[] message) {
      PhoneServer server = phones;
      if (server != null) {
        server.sendMessage(connectionId, message);
      }
    }

    @Override
    public void sendStripe(int connectionId, DownlinkMessage.Stripe stripe) {
      PhoneServer server = phones;
      if (server != null) {
        server.sendMessage(
            connectionId, new OutboundMessage(stripe.getSizeBytes(), stripe::writeTo));
      }
    }

    @Override
    public void runInBackground(Runnable task) {
      plannerThread.execute(task);
    }

    @Override
    public long getInputLagUs() {
      PhoneServer server = phones;
      return server == null ? 0 : server.getInputLagUs();
    }

    @Override
    public boolean hasHandshakeBacklog() {
      PhoneServer server = phones;
      return server != null && server.hasHandshakeBacklog();
    }

    @Override
    public boolean storesAudience() {
      return true;
    }

    @Override
    public void requestCuts(long batchId, List<FanCut> cuts) {
      feed.requestCuts(batchId, cuts);
    }

    @Override
    public void sendToEdges(int edgeId, byte[] message) {
      feed.sendToEdges(edgeId, message);
    }

    @Override
    public void fetchSegment(SegmentId segment) {
      feed.fetchSegment(segment);
    }
  }

  private final class PhoneEvents implements MessageHandler {
    @Override
    public void onMessage(Connection connection, byte[] message) {
      feed.callEdge(
          clockUs.getAsLong(),
          (edge, matchUs) -> edge.onPhoneMessage(matchUs, connection.getId(), message));
      nodeTimer.reschedule();
    }

    @Override
    public void onClosed(Connection connection) {
      feed.callEdge(
          clockUs.getAsLong(),
          (edge, matchUs) -> edge.onPhoneDisconnected(matchUs, connection.getId()));
      nodeTimer.reschedule();
    }
  }
}
