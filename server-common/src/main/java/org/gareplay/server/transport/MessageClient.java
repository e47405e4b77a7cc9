package org.gareplay.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to a {@link MessageServer} that reconnects until it is closed. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners and channelInactive report every failure.
public final class MessageClient implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MessageClient.class);
  private static final int CONNECT_TIMEOUT_MS = 2000;
  private static final int MIN_BACKOFF_MS = 50;
  private static final int MAX_BACKOFF_MS = 500;

  /** Name resolution blocks, so it must not run on an event loop. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

  private final EventLoop loop;
  private final Address address;
  private final Role role;
  private final String token;
  private final @Nullable SslContext tlsContext;
  private final Consumer<byte[]> receiver;
  private volatile @Nullable Connection activeConnection;
  private volatile @Nullable String lastError;
  private volatile boolean refused;
  private volatile boolean closed;
  private int backoffMs = MIN_BACKOFF_MS;

  private MessageClient(
      EventLoop loop, Address address, KeyDirectory keys, Role role, Consumer<byte[]> receiver)
      throws IOException {
    this.loop = loop;
    this.address = address;
    this.role = role;
    this.receiver = receiver;
    token = keys.readToken(role);
    tlsContext =
        address.usesTls()
            ? SslContextBuilder.forClient()
                .trustManager(keys.createTrustManagerFactory())
                .endpointIdentificationAlgorithm("HTTPS")
                .build()
            : null;
  }

  /**
   * Starts connecting and returns at once; {@code receiver} runs on {@code loop}.
   *
   * @throws IOException if the token or the CA certificate cannot be read
   */
  public static MessageClient connect(
      EventLoop loop, Address address, KeyDirectory keys, Role role, Consumer<byte[]> receiver)
      throws IOException {
    MessageClient client = new MessageClient(loop, address, keys, role, receiver);
    RESOLVER.execute(client::openChannel);
    return client;
  }

  /** Sends a non-empty message; it is lost silently unless {@link #isConnected}. */
  public void sendMessage(byte[] message) {
    Connection connection = activeConnection;
    if (connection != null) {
      connection.sendMessage(message);
    }
  }

  /** Returns whether a message waits because the socket's buffer is full. */
  public boolean hasQueuedData() {
    Connection connection = activeConnection;
    return connection != null && connection.hasQueuedData();
  }

  /** Returns whether the server has accepted the token on the current connection. */
  public boolean isConnected() {
    return activeConnection != null;
  }

  /** Returns whether the host answered the last attempt, but nothing listens on the port. */
  public boolean isRefused() {
    return refused;
  }

  /** Returns why the last attempt failed, or null if none has failed since the last success. */
  public @Nullable String getLastError() {
    return lastError;
  }

  @Override
  public void close() {
    closed = true;
    Connection connection = activeConnection;
    if (connection != null) {
      connection.close();
    }
  }

  private void openChannel() {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    if (closed || loop.isShuttingDown()) {
      return;
    }
    new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tlsContext != null) {
                  channel
                      .pipeline()
                      .addLast(
                          tlsContext.newHandler(channel.alloc(), address.host(), address.port()));
                }
                new ConnectingPeer().attachTo(channel);
              }
            })
        .connect(resolved)
        .addListener(
            result -> {
              refused =
                  result.cause() instanceof ConnectException
                      && !(result.cause() instanceof ConnectTimeoutException);
              if (!result.isSuccess()) {
                scheduleRetry(
                    resolved.isUnresolved()
                        ? "unknown host"
                        : Failures.describeFailure(result.cause()));
              }
            });
  }

  private void scheduleRetry(String reason) {
    if (closed || loop.isShuttingDown()) {
      return;
    }
    if (!reason.equals(lastError)) {
      logger
          .atWarn()
          .addKeyValue("peer", address)
          .addKeyValue("reason", reason)
          .log("not connected; retrying");
    }
    lastError = reason;
    int delayMs = ThreadLocalRandom.current().nextInt(backoffMs / 2, backoffMs);
    backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
    loop.schedule(() -> RESOLVER.execute(this::openChannel), delayMs, TimeUnit.MILLISECONDS);
  }

  private final class ConnectingPeer extends PeerHandler {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      sendText(context.channel(), PROTOCOL_VERSION + " " + role.name() + " " + token);
    }

    @Override
    @Nullable Connection onHandshake(Channel channel, String text) {
      if (!text.equals(ACCEPTED)) {
        closeChannel(channel, "refused: " + text);
        return null;
      }
      Connection connection = new Connection(0, channel, role);
      activeConnection = connection;
      if (closed) {
        connection.close();
      } else if (lastError != null) {
        logger.atInfo().addKeyValue("peer", address).log("connected");
      }
      lastError = null;
      backoffMs = MIN_BACKOFF_MS;
      return connection;
    }

    @Override
    void onMessage(Connection connection, byte[] message) {
      receiver.accept(message);
    }

    @Override
    void onClosed(@Nullable Connection connection, String reason) {
      activeConnection = null;
      scheduleRetry(reason);
    }
  }
}
