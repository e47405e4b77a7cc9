package org.gareplay.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands messages from the state machine's thread to one I/O thread in batches, which saves a
 * wake-up per message and lets consecutive messages of a connection share a buffer and a system
 * call. See journal/edge-threads.md.
 */
final class WriteBatch {
  /** Small enough that the I/O thread starts writing while the rest is still being encoded. */
  private static final int MAX_MESSAGE_COUNT = 64;

  private record Write(Channel channel, OutboundMessage message) {}

  private final EventLoop producer;
  private final EventLoop worker;
  private List<Write> pending = new ArrayList<>();

  WriteBatch(EventLoop producer, EventLoop worker) {
    this.producer = producer;
    this.worker = worker;
  }

  /** Must be called on the producer's loop, with a channel of the worker. */
  void addMessage(Channel channel, OutboundMessage message) {
    pending.add(new Write(channel, message));
    if (pending.size() == 1) {
      producer.execute(this::submitBatch);
    } else if (pending.size() == MAX_MESSAGE_COUNT) {
      submitBatch();
    }
  }

  private void submitBatch() {
    List<Write> writes = pending;
    if (!writes.isEmpty() && !worker.isShuttingDown()) {
      pending = new ArrayList<>();
      worker.execute(() -> writeMessages(writes));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private static void writeMessages(List<Write> writes) {
    int end = 0;
    while (end < writes.size()) {
      int start = end;
      Channel channel = writes.get(start).channel();
      int sizeBytes = 0;
      for (; end < writes.size() && writes.get(end).channel().equals(channel); end++) {
        sizeBytes += Integer.BYTES + writes.get(end).message().sizeBytes();
      }
      if (channel.isActive()) {
        ByteBuf buffer = channel.alloc().ioBuffer(sizeBytes);
        ByteBuffer output = buffer.nioBuffer(0, sizeBytes);
        for (Write write : writes.subList(start, end)) {
          write.message().writer().accept(output.putInt(write.message().sizeBytes()));
        }
        buffer.writerIndex(sizeBytes);
        channel.writeAndFlush(buffer, channel.voidPromise());
      }
    }
  }
}
