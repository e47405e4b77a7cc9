package org.gareplay.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One TCP connection that carries messages. Its public methods are thread-safe. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A failed write closes the channel, which is reported.
public final class Connection {
  /** Bounds a buffer, which the limit of the write queue counts only once it is filled. */
  private static final int MAX_MESSAGES_PER_BUFFER = 16;

  private final int id;
  private final Channel channel;
  private final @Nullable Role role;

  /** Null unless a call of {@link #writeEnqueuedMessages} is due. Guarded by {@code this}. */
  private @Nullable List<OutboundMessage> enqueuedMessages;

  Connection(int id, Channel channel, @Nullable Role role) {
    this.id = id;
    this.channel = channel;
    this.role = role;
  }

  public int getId() {
    return id;
  }

  /** Returns the role whose token the peer presented. Phone connections have none, and throw. */
  public Role getRole() {
    return Objects.requireNonNull(role, "a phone connection has no role");
  }

  /**
   * Queues a message without copying it. If the write queue is full, closes the connection instead:
   * a receiver then sees a disconnection, never a gap.
   */
  public void sendMessage(byte[] message) {
    if (channel.isWritable()) {
      byte[] header = ByteBuffer.allocate(Integer.BYTES).putInt(message.length).array();
      channel.writeAndFlush(Unpooled.wrappedBuffer(header, message), channel.voidPromise());
    } else {
      close();
    }
  }

  /** Returns whether a message waits because the socket's buffer is full. */
  boolean hasQueuedData() {
    return channel.bytesBeforeUnwritable() <= channel.config().getWriteBufferHighWaterMark();
  }

  /**
   * Returns the bytes that wait for room in the socket's buffer; 0 once it is closed or closing.
   */
  long getQueuedBytes() {
    long roomBytes = channel.bytesBeforeUnwritable();
    return roomBytes == 0 ? 0 : channel.config().getWriteBufferHighWaterMark() + 1 - roomBytes;
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  /**
   * Stores a message, and returns true if the caller must schedule {@link #writeEnqueuedMessages}.
   */
  synchronized boolean enqueueMessage(OutboundMessage message) {
    if (enqueuedMessages == null) {
      enqueuedMessages = new ArrayList<>();
    }
    enqueuedMessages.add(message);
    return enqueuedMessages.size() == 1;
  }

  /** Writes to a pipeline with a {@link FrameEncoder}. Call it on {@link #getEventLoop}. */
  void writeEnqueuedMessages() {
    List<OutboundMessage> messages;
    synchronized (this) {
      messages = Objects.requireNonNull(enqueuedMessages);
      enqueuedMessages = null;
    }
    for (int start = 0;
        start < messages.size() && channel.isOpen();
        start += MAX_MESSAGES_PER_BUFFER) {
      int end = Math.min(messages.size(), start + MAX_MESSAGES_PER_BUFFER);
      if (channel.isWritable()) {
        channel.writeAndFlush(messages.subList(start, end), channel.voidPromise());
      } else {
        close();
        return;
      }
    }
  }

  public void close() {
    if (channel.isOpen()) {
      channel.close();
    }
  }
}
