package org.gareplay.server.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands consecutive messages for one connection to its I/O thread together, so that they share a
 * task, a buffer, a TLS record and a system call. Confined to the event loop of the sender.
 */
final class MessageBatcher {
  /** Bounds a batch's buffer, which the limit of the write queue counts only once it is filled. */
  private static final int MAX_MESSAGE_COUNT = 16;

  private final EventLoop loop;
  private List<OutboundMessage> messages = new ArrayList<>();
  private @Nullable Connection receiver;
  private boolean flushScheduled;

  MessageBatcher(EventLoop loop) {
    this.loop = loop;
  }

  /** Queues a message, which leaves at the latest after the tasks that now wait on the loop. */
  void addMessage(Connection connection, OutboundMessage message) {
    if (connection != receiver || messages.size() == MAX_MESSAGE_COUNT) {
      flushMessages();
    }
    receiver = connection;
    messages.add(message);
    if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(
          () -> {
            flushScheduled = false;
            flushMessages();
          });
    }
  }

  private void flushMessages() {
    if (receiver != null) {
      receiver.sendMessages(messages);
      receiver = null;
      messages = new ArrayList<>();
    }
  }
}
