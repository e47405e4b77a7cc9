package org.gareplay.server.transport;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the connections of phones, which are untrusted. Sockets and TLS run on worker threads;
 * the event loop runs the state machine.
 *
 * <p>A connection is enrolled once it sends an authentic ticket. Each ticket keeps only its newest
 * connection, and the oldest unenrolled connection gives way to a new one, so the number of
 * connections is bounded and idle sockets cannot lock fans out.
 */
public final class PhoneServer implements AutoCloseable {
  public static final int NOT_ENROLLED = -1;

  /** An edge writes at most 25 MB in this time, at 2 Gbit/s. */
  private static final long QUEUE_CHECK_INTERVAL_MS = 100;

  /** The objects that hold an unhandled message. */
  private static final int INPUT_OVERHEAD_BYTES = 96;

  /**
   * Resource limits; all but {@code unenrolledCount} and {@code totalQueuedBytes} apply to each
   * connection.
   *
   * @param messagesPerSecond rate above which messages are dropped
   * @param queuedBytes unsent bytes above which the connection is closed
   * @param totalQueuedBytes the sum of unsent bytes above which the largest queues are closed, and
   *     that of unhandled bytes above which a connection with a backlog loses its messages
   */
  public record Limits(
      int unenrolledCount,
      int messageBytes,
      int unenrolledMessagesPerSecond,
      int messagesPerSecond,
      int queuedBytes,
      int totalQueuedBytes,
      Duration idleTimeout) {
    /** The phones of a whole sector may be unenrolled at once, and must not evict each other. */
    public static final Limits DEFAULT =
        new Limits(10_000, 4096, 50, 500, 4 << 20, 128 << 20, Duration.ofSeconds(60));
  }

  /**
   * Where and how to listen.
   *
   * @param authenticator returns the phone whose authentic ticket a message carries, or {@link
   *     #NOT_ENROLLED}; must be thread-safe
   */
  public record Options(
      Address address, KeyDirectory keys, Limits limits, ToIntFunction<byte[]> authenticator) {}

  private final InputQueue inputs;
  private final Options options;
  private final MessageHandler handler;
  private final MeterRegistry registry;
  private final EventLoopGroup workers;
  private final EventLoop handshakeLoop;
  private final HandshakeQueue handshakes;
  private final @Nullable SslContext tlsContext;
  private final InputLagMonitor lagMonitor;
  private final MessageBatcher batcher;
  private final Channel listener;
  private final AtomicInteger lastConnectionId = new AtomicInteger();
  private final AtomicInteger unhandledBytes = new AtomicInteger();
  private final ScheduledFuture<?> queueCheck;

  /** Confined to the event loop. */
  private final IntObjectMap<Connection> connectionsById = new IntObjectHashMap<>();

  private final Map<Integer, Connection> connectionsByPhone = new ConcurrentHashMap<>();
  private final Set<Connection> unenrolled = Collections.synchronizedSet(new LinkedHashSet<>());

  /** Starts listening; {@code handler} runs on {@code loop}. Must be called from another thread. */
  public PhoneServer(
      EventLoop loop, Options options, MeterRegistry registry, MessageHandler handler)
      throws IOException {
    tlsContext = Listeners.createTlsContext(options.address(), options.keys());
    inputs = new InputQueue(loop);
    this.options = options;
    this.registry = registry;
    this.handler = handler;
    int threadCount = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() - 1));
    workers = EventLoops.createPacedGroup("phone-io", threadCount);
    handshakeLoop = EventLoops.createEventLoop("phone-tls");
    lagMonitor = new InputLagMonitor(inputs, workers);
    handshakes = new HandshakeQueue(handshakeLoop, lagMonitor::getLagUs);
    batcher = new MessageBatcher(loop);
    queueCheck =
        loop.scheduleWithFixedDelay(
            this::limitQueuedBytes,
            QUEUE_CHECK_INTERVAL_MS,
            QUEUE_CHECK_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
    try {
      listener =
          Listeners.bindListener(
              handshakeLoop,
              tlsContext == null ? workers : handshakeLoop,
              options.address(),
              this::acceptChannel);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Adds the numbers of connections to the registry. */
  public void registerGauges() {
    Gauge.builder("gareplay.edge.connections", connectionsByPhone, Map::size)
        .description("Open connections of phones")
        .tag("state", "enrolled")
        .register(registry);
    Gauge.builder("gareplay.edge.connections", unenrolled, Set::size)
        .description("Open connections of phones")
        .tag("state", "unenrolled")
        .register(registry);
  }

  public int getPort() {
    return Listeners.getPort(listener);
  }

  /** Returns how long an unhandled message may have waited. Call it on the event loop. */
  public long getInputLagUs() {
    return lagMonitor.getLagUs();
  }

  /** Returns whether the connections of several blocks wait for their TLS handshakes. */
  public boolean hasHandshakeBacklog() {
    return handshakes.hasBacklog();
  }

  /** Sends a message from the event loop; it is lost silently if the connection is closed. */
  public void sendMessage(int connectionId, byte[] message) {
    sendMessage(connectionId, new OutboundMessage(message));
  }

  /**
   * Sends a message like {@link #sendMessage(int, byte[])}, and serialises it when it is written.
   */
  public void sendMessage(int connectionId, OutboundMessage message) {
    Connection connection = connectionsById.get(connectionId);
    if (connection != null) {
      batcher.addMessage(connection, message);
    }
  }

  @Override
  public void close() {
    queueCheck.cancel(false);
    EventLoops.stopEventLoop(handshakeLoop);
    EventLoops.stopEventLoop(workers);
  }

  private void acceptChannel(Channel channel) {
    Limits limits = options.limits();
    Connection connection = new Connection(lastConnectionId.incrementAndGet(), channel, null);
    inputs.execute(() -> connectionsById.put(connection.getId(), connection));
    channel
        .config()
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(limits.queuedBytes(), limits.queuedBytes()));
    SslContext tls = tlsContext;
    if (tls != null) {
      channel
          .pipeline()
          .addLast(
              handshakes.createHandler(() -> Listeners.createTlsHandler(tls, channel)),
              new HandshakeGate(workers));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(limits.idleTimeout().toMillis(), 0, 0, TimeUnit.MILLISECONDS),
            new FrameEncoder(),
            new FrameDecoder(limits.messageBytes()),
            new PhoneHandler(connection));
    Connection oldest;
    synchronized (unenrolled) {
      unenrolled.add(connection);
      if (unenrolled.size() <= limits.unenrolledCount()) {
        return;
      }
      oldest = unenrolled.iterator().next();
      unenrolled.remove(oldest);
    }
    closeConnection(oldest, "unenrolled_limit");
  }

  private void limitQueuedBytes() {
    List<Map.Entry<Connection, Long>> queues = new ArrayList<>();
    long excessBytes = -options.limits().totalQueuedBytes();
    for (Connection connection : connectionsById.values()) {
      long queuedBytes = connection.getQueuedBytes();
      if (queuedBytes > 0) {
        queues.add(Map.entry(connection, queuedBytes));
        excessBytes += queuedBytes;
      }
    }
    if (excessBytes > 0) {
      queues.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    }
    for (int index = 0; excessBytes > 0; index++) {
      closeConnection(queues.get(index).getKey(), "write_queue_full");
      excessBytes -= queues.get(index).getValue();
    }
  }

  private void closeConnection(Connection connection, String reason) {
    Counter.builder("gareplay.edge.connections.closed")
        .description("Connections of phones that the edge closed")
        .tag("reason", reason)
        .register(registry)
        .increment();
    connection.close();
  }

  private final class PhoneHandler extends SimpleChannelInboundHandler<byte[]> {
    private final Connection connection;
    private final AtomicInteger pendingMessageCount = new AtomicInteger();
    private int phoneId = NOT_ENROLLED;
    private long windowStartNs = System.nanoTime();
    private int windowMessageCount;

    PhoneHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, byte[] message) {
      if (!admitMessage()) {
        Counter.builder("gareplay.edge.uplink.dropped")
            .description("Messages of phones that exceeded a limit")
            .register(registry)
            .increment();
        return;
      }
      if (phoneId == NOT_ENROLLED) {
        enrolConnection(message);
      }
      pendingMessageCount.incrementAndGet();
      unhandledBytes.addAndGet(INPUT_OVERHEAD_BYTES + message.length);
      inputs.execute(
          () -> {
            pendingMessageCount.decrementAndGet();
            unhandledBytes.addAndGet(-INPUT_OVERHEAD_BYTES - message.length);
            handler.onMessage(connection, message);
          });
    }

    /** Bounds both the message rate and this connection's backlog on the event loop. */
    private boolean admitMessage() {
      long nowNs = System.nanoTime();
      if (nowNs - windowStartNs >= TimeUnit.SECONDS.toNanos(1)) {
        windowStartNs = nowNs;
        windowMessageCount = 0;
      }
      int limit =
          phoneId == NOT_ENROLLED
              ? options.limits().unenrolledMessagesPerSecond()
              : options.limits().messagesPerSecond();
      int backlogLimit = unhandledBytes.get() < options.limits().totalQueuedBytes() ? limit : 1;
      return ++windowMessageCount <= limit && pendingMessageCount.get() < backlogLimit;
    }

    private void enrolConnection(byte[] message) {
      phoneId = options.authenticator().applyAsInt(message);
      if (phoneId != NOT_ENROLLED) {
        unenrolled.remove(connection);
        Connection previous = connectionsByPhone.put(phoneId, connection);
        if (previous != null) {
          closeConnection(previous, "replaced");
        }
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent) {
        closeConnection(connection, "idle");
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (!context.channel().isWritable()) {
        closeConnection(connection, "write_queue_full");
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeConnection(connection, cause instanceof IOException ? "reset" : "malformed");
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      connectionsByPhone.remove(phoneId, connection);
      unenrolled.remove(connection);
      inputs.execute(
          () -> {
            connectionsById.remove(connection.getId());
            handler.onClosed(connection);
          });
    }
  }
}
