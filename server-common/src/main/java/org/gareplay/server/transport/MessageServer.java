package org.gareplay.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts {@link MessageClient}s that present the token of an allowed role. The connections of
 * edges move to worker threads, because each needs its own encrypted copy of the video.
 * Thread-safe.
 */
public final class MessageServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MessageServer.class);

  /**
   * A thread encrypts and writes about 3 Gbit/s, and a key frame is a burst of several times the
   * mean.
   */
  private static final int MAX_WORKER_COUNT = 8;

  /** What 200 edges send while the loop reads a round of backlog from every publisher. */
  private static final int EDGE_BATCH_SIZE = 2048;

  /**
   * Such a message is video, and its encryption outweighs waking a thread. It must not wait while
   * the loop encrypts and replicates the segment's other renditions.
   */
  private static final int MIN_URGENT_BYTES = 4096;

  /**
   * Each reads up to 64 KiB. With Netty's 16, one round of 16 publishers' backlog would take 150
   * ms, and edges would give up on the leader.
   */
  private static final int PUBLISHER_READS_PER_POLL = 2;

  /** An edge is disconnected while the loop has this many of its bytes to handle. */
  private static final int MAX_EDGE_INPUT_BYTES = 4 << 20;

  /** The heap that a queued message takes besides its bytes. */
  private static final int INPUT_OVERHEAD_BYTES = 128;

  /** Stalled edges must not take the direct memory of the replicas' links, whose limit is -Xmx. */
  private final WriteBudget edgeWrites = new WriteBudget(Runtime.getRuntime().maxMemory() / 4);

  private final Map<Role, String> tokens = new EnumMap<>(Role.class);
  private final Map<Integer, Connection> connections = new ConcurrentHashMap<>();
  private final MessageHandler handler;
  private final EventLoop loop;
  private final EventLoopGroup edgeWorkers;
  private final InputQueue edgeInputs;
  private final MessageBatcher batcher;
  private final Channel listener;
  private int lastConnectionId;
  private volatile boolean closed;

  private MessageServer(
      EventLoop loop, Address address, KeyDirectory keys, Set<Role> roles, MessageHandler handler)
      throws IOException {
    for (Role role : roles) {
      tokens.put(role, keys.readToken(role));
    }
    this.handler = handler;
    this.loop = loop;
    edgeInputs = new InputQueue(loop, EDGE_BATCH_SIZE);
    batcher = new MessageBatcher(loop);
    edgeWorkers =
        EventLoops.createGroup(
            "edge-io",
            Math.max(
                1, Math.min(MAX_WORKER_COUNT, Runtime.getRuntime().availableProcessors() / 2)));
    var unused =
        loop.terminationFuture()
            .addListener(
                termination -> {
                  var unusedShutdown = edgeWorkers.shutdownGracefully(0, 2, TimeUnit.SECONDS);
                });
    listener =
        Listeners.bindListener(
            loop, address, keys, channel -> new AcceptedPeer().attachTo(channel));
  }

  /** Starts listening; {@code handler} runs on {@code loop}. Must be called from another thread. */
  public static MessageServer listenForPeers(
      EventLoop loop, Address address, KeyDirectory keys, Set<Role> roles, MessageHandler handler)
      throws IOException {
    return new MessageServer(loop, address, keys, roles, handler);
  }

  public int getPort() {
    return Listeners.getPort(listener);
  }

  /** Sends a non-empty message; it is lost silently if the connection is closed. */
  public void sendMessage(int connectionId, byte[] message) {
    Connection connection = connections.get(connectionId);
    if (connection != null && connection.getRole() == Role.EDGE && loop.inEventLoop()) {
      edgeWrites.onWrite(message.length);
      batcher.addMessage(connection, new OutboundMessage(message));
      if (message.length >= MIN_URGENT_BYTES) {
        batcher.submitWrites();
      }
    } else if (connection != null) {
      connection.sendMessage(message);
    }
  }

  @Override
  public void close() {
    closed = true;
    connections.values().forEach(Connection::close);
    if (listener.isOpen()) {
      ChannelFuture closing = listener.close();
      if (!listener.eventLoop().inEventLoop()) {
        closing.awaitUninterruptibly();
      }
    }
  }

  private final class AcceptedPeer extends PeerHandler {
    private final AtomicLong queuedInputBytes = new AtomicLong();

    @Override
    @Nullable Connection onHandshake(Channel channel, String text) {
      if (closed) {
        return refusePeer(channel, "server is stopping");
      }
      String[] fields = text.split(" ", -1);
      if (fields.length != 3 || !fields[0].equals(PROTOCOL_VERSION)) {
        return refusePeer(channel, "expected protocol " + PROTOCOL_VERSION);
      }
      for (Map.Entry<Role, String> token : tokens.entrySet()) {
        if (token.getKey().name().equals(fields[1])
            && KeyDirectory.matchesToken(fields[2], token.getValue())) {
          Connection connection = new Connection(++lastConnectionId, channel, token.getKey());
          if (token.getKey() == Role.EDGE) {
            // The edge sends nothing until it is accepted.
            channel.pipeline().addLast(new FrameEncoder());
            edgeWrites.addChannel(channel);
            EventLoops.moveChannel(channel, edgeWorkers, () -> acceptPeer(channel, connection));
          } else {
            if (token.getKey() == Role.PUBLISHER) {
              MaxMessagesRecvByteBufAllocator reads = channel.config().getRecvByteBufAllocator();
              reads.maxMessagesPerRead(PUBLISHER_READS_PER_POLL);
            }
            acceptPeer(channel, connection);
          }
          return connection;
        }
      }
      return refusePeer(channel, "invalid token");
    }

    private void acceptPeer(Channel channel, Connection connection) {
      connections.put(connection.getId(), connection);
      sendText(channel, ACCEPTED);
      if (closed) {
        connection.close();
      }
    }

    private void runOnLoop(Connection connection, Runnable event) {
      if (connection.getRole() == Role.EDGE) {
        edgeInputs.execute(event);
      } else {
        event.run();
      }
    }

    private @Nullable Connection refusePeer(Channel channel, String reason) {
      logger
          .atWarn()
          .addKeyValue("peer", channel.remoteAddress())
          .addKeyValue("reason", reason)
          .log("connection refused");
      sendText(channel, reason);
      closeChannel(channel, reason);
      return null;
    }

    @Override
    void onMessage(Connection connection, byte[] message) {
      int costBytes = INPUT_OVERHEAD_BYTES + message.length;
      if (queuedInputBytes.getAndAdd(costBytes) > MAX_EDGE_INPUT_BYTES) {
        connection.close();
        return;
      }
      runOnLoop(
          connection,
          () -> {
            queuedInputBytes.addAndGet(-costBytes);
            handler.onMessage(connection, message);
          });
    }

    @Override
    void onProgress(Connection connection) {
      runOnLoop(connection, () -> handler.onProgress(connection));
    }

    @Override
    void onClosed(@Nullable Connection connection, String reason) {
      if (connection != null) {
        connections.remove(connection.getId());
        runOnLoop(connection, () -> handler.onClosed(connection));
      }
    }
  }
}
