package org.gareplay.server.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;

/**
 * Hands connections with new messages to their I/O threads, several per task. All messages that a
 * connection has by the time of its write share a buffer, a TLS record and a system call. Confined
 * to the event loop of the sender. See journal/edge-threads.md.
 */
final class MessageBatcher {
  /** The I/O threads start on a long burst once one of them has this many connections. */
  private static final int MAX_CONNECTION_COUNT = 32;

  private final EventLoop loop;
  private final Map<EventLoop, List<Connection>> connectionsByWorker = new HashMap<>();
  private boolean flushScheduled;

  MessageBatcher(EventLoop loop) {
    this.loop = loop;
  }

  /** Queues a message, which leaves at the latest after the tasks that now wait on the loop. */
  void addMessage(Connection connection, OutboundMessage message) {
    if (!connection.enqueueMessage(message)) {
      return;
    }
    List<Connection> connections =
        connectionsByWorker.computeIfAbsent(connection.getEventLoop(), unused -> new ArrayList<>());
    connections.add(connection);
    if (connections.size() == MAX_CONNECTION_COUNT) {
      submitWrites();
    }
    if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(
          () -> {
            flushScheduled = false;
            submitWrites();
          });
    }
  }

  /** Hands the queued messages to the I/O threads now. */
  void submitWrites() {
    connectionsByWorker.forEach(
        (worker, connections) -> {
          try {
            worker.execute(() -> connections.forEach(Connection::writeEnqueuedMessages));
          } catch (RejectedExecutionException expected) {
            // The worker has shut down, and closed its connections.
          }
        });
    connectionsByWorker.clear();
  }
}
