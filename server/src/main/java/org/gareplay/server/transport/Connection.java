package org.gareplay.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One TCP connection that carries messages. Its public methods are thread-safe. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A failed write closes the channel, which is reported.
public final class Connection {
  private final int id;
  private final Channel channel;
  private final @Nullable Role role;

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

  /** Queues messages for a pipeline with a {@link FrameEncoder}, and retains the list. */
  void sendMessages(List<OutboundMessage> messages) {
    channel.writeAndFlush(messages, channel.voidPromise());
  }

  public void close() {
    if (channel.isOpen()) {
      channel.close();
    }
  }
}
