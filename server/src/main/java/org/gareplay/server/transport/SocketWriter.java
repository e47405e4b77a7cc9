package org.gareplay.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Frames, encrypts and writes the messages of one connection on any thread, whereas Netty writes
 * only on the channel's event loop. Netty still reads, runs the TLS handshake, and writes the bytes
 * that a full socket refused. See journal/edge-threads.md.
 *
 * <p>TLS records must reach the socket in the order of their encryption. This object's monitor
 * therefore also covers the events in which {@link SslHandler} produces records of its own.
 */
final class SocketWriter {
  /** Messages share a system call until they reach this size. */
  private static final int COALESCING_LIMIT_BYTES = 64 << 10;

  private static final int TLS_RECORD_PLAINTEXT_BYTES = 1 << 14;

  /** A valid record is at most 2,048 bytes longer than its plaintext, plus a header of 5. */
  private static final int MAX_TLS_RECORD_BYTES = TLS_RECORD_PLAINTEXT_BYTES + 2053;

  private static final ScratchBuffer PLAINTEXT = new ScratchBuffer();
  private static final ScratchBuffer CIPHERTEXT = new ScratchBuffer();

  private final Queue<OutboundMessage> messages = new ConcurrentLinkedQueue<>();
  private final ChannelHandlerContext context;
  private final EventLoop eventLoop;
  private final SocketChannel socket;
  private final @Nullable SSLEngine tlsEngine;

  /** Unfinished writes by Netty, which a direct write must not overtake. */
  private int deferredWriteCount;

  /** Set when a message was lost, so that the peer sees a disconnection and never a gap. */
  private boolean failed;

  /** Takes over the output of {@code channel}; no message may be written to it otherwise. */
  SocketWriter(Channel channel) {
    eventLoop = channel.eventLoop();
    socket = (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch();
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    tlsEngine = tlsHandler == null ? null : tlsHandler.engine();
    context = channel.pipeline().addFirst(new TlsOrderingHandler()).firstContext();
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Queues a message for {@link #writeMessages}. Never blocks. */
  void addMessage(OutboundMessage message) {
    messages.add(message);
  }

  /** Writes the queued messages. A failure is reported to the channel's pipeline. */
  synchronized void writeMessages() {
    try {
      while (!failed && !messages.isEmpty()) {
        ByteBuffer frames = takeFrames();
        writeBytes(tlsEngine == null ? frames : encryptBytes(tlsEngine, frames));
      }
    } catch (ClosedChannelException e) {
      failed = true;
    } catch (IOException | RuntimeException e) {
      failed = true;
      context.fireExceptionCaught(e);
    }
  }

  private ByteBuffer takeFrames() {
    List<OutboundMessage> batch = new ArrayList<>(4);
    int sizeBytes = 0;
    while (sizeBytes < COALESCING_LIMIT_BYTES && !messages.isEmpty()) {
      OutboundMessage message = messages.remove();
      batch.add(message);
      sizeBytes += Integer.BYTES + message.sizeBytes();
    }
    ByteBuffer frames = PLAINTEXT.reserveBytes(sizeBytes);
    for (OutboundMessage message : batch) {
      message.writer().accept(frames.putInt(message.sizeBytes()));
    }
    return frames.flip();
  }

  private static ByteBuffer encryptBytes(SSLEngine engine, ByteBuffer plaintext)
      throws IOException {
    // One record for the remainder, and one for session tickets or a key update.
    int recordCount = plaintext.remaining() / TLS_RECORD_PLAINTEXT_BYTES + 2;
    ByteBuffer ciphertext = CIPHERTEXT.reserveBytes(recordCount * MAX_TLS_RECORD_BYTES);
    while (plaintext.hasRemaining()) {
      SSLEngineResult result = engine.wrap(plaintext, ciphertext);
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        throw new ClosedChannelException();
      }
      if (result.bytesProduced() == 0) {
        throw new SSLException("the TLS engine produced no output: " + result);
      }
    }
    return ciphertext.flip();
  }

  private void writeBytes(ByteBuffer bytes) throws IOException {
    if (deferredWriteCount == 0) {
      socket.write(bytes);
    }
    if (bytes.hasRemaining()) {
      deferWrite(
          context.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes), context.newPromise());
    }
  }

  /** Uses a task even on the event loop, because tasks of earlier writes may still be queued. */
  private synchronized void deferWrite(Object output, ChannelPromise promise) {
    deferredWriteCount++;
    eventLoop.execute(
        () -> context.writeAndFlush(output).addListener(result -> finishWrite(result, promise)));
  }

  private synchronized void finishWrite(Future<?> result, ChannelPromise promise) {
    if (result.isSuccess()) {
      deferredWriteCount--;
      promise.trySuccess();
    } else {
      promise.tryFailure(result.cause());
    }
  }

  /** Lies between the socket and {@link SslHandler}, which may answer input with a record. */
  private final class TlsOrderingHandler extends ChannelDuplexHandler {
    @Override
    public void channelRead(ChannelHandlerContext unused, Object input) {
      synchronized (SocketWriter.this) {
        context.fireChannelRead(input);
      }
    }

    @Override
    public void write(ChannelHandlerContext unused, Object tlsRecords, ChannelPromise promise) {
      deferWrite(tlsRecords, promise);
    }
  }
}
