package org.gareplay.benchmarks.crowd;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gareplay.client.runtime.ResponseTimer;
import org.gareplay.protocol.phone.ConnectionState;
import org.jspecify.annotations.Nullable;

/**
 * A phone's on-demand TLS connection to one edge. It has the timeouts, the backoff and the queue of
 * the client's {@code TcpTowerLink}, which needs two threads per connection.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel.
final class EdgeLink {
  private static final int MAX_QUEUED_MESSAGE_COUNT = 256;
  private static final int CONNECT_TIMEOUT_MS = 3000;
  private static final long HANDSHAKE_TIMEOUT_MS = 60_000;
  private static final long MIN_BACKOFF_MS = 50;
  private static final long MAX_BACKOFF_MS = 2000;

  private final EventLoop loop;
  private final SslContext tlsContext;
  private final InetSocketAddress address;
  private final Consumer<byte[]> receiver;
  private final Queue<byte[]> outbox = new ArrayDeque<>(1);
  private @Nullable Channel securedChannel;
  private @Nullable Channel channel;
  private boolean attempting;
  private boolean cancelled;
  private int failureCount;
  private ResponseTimer responseTimer = new ResponseTimer(0);

  EdgeLink(
      EventLoop loop, SslContext tlsContext, InetSocketAddress address, Consumer<byte[]> receiver) {
    this.loop = loop;
    this.tlsContext = tlsContext;
    this.address = address;
    this.receiver = receiver;
  }

  void sendMessage(long nowUs, byte[] message) {
    if (responseTimer.isExpired(nowUs)) {
      closeChannel();
    }
    if (!attempting) {
      attempting = true;
      responseTimer = new ResponseTimer(failureCount);
      long backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << failureCount);
      loop.schedule(
          this::connectChannel,
          failureCount == 0 ? 0 : ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs),
          TimeUnit.MILLISECONDS);
    }
    responseTimer.onMessageSent(nowUs);
    outbox.add(message);
    if (outbox.size() > MAX_QUEUED_MESSAGE_COUNT) {
      outbox.remove();
    }
  }

  /** Ends the link for good. */
  void cancelConnection() {
    cancelled = true;
    closeChannel();
  }

  private void closeChannel() {
    if (channel != null) {
      // Closing the TLS layer would wait for its last write.
      channel.pipeline().firstContext().close();
    }
  }

  ConnectionState getState() {
    if (channel == null || !channel.isActive()) {
      return ConnectionState.CLOSED;
    }
    return responseTimer.hasReceivedMessage()
        ? ConnectionState.ESTABLISHED
        : ConnectionState.ACCEPTED;
  }

  /** Like the client's writer thread, it sends the messages of one event in one TLS record. */
  void flushOutbox() {
    Channel target = securedChannel;
    if (target != null && !outbox.isEmpty()) {
      ByteBuf frames = target.alloc().buffer();
      for (byte[] message; (message = outbox.poll()) != null; ) {
        frames.writeInt(message.length).writeBytes(message);
      }
      target.writeAndFlush(frames, target.voidPromise());
    }
  }

  private void connectChannel() {
    if (cancelled) {
      return;
    }
    failureCount++;
    ChannelFuture connection =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(new MessageReader())
            .connect(address);
    channel = connection.channel();
    channel
        .closeFuture()
        .addListener(
            closure -> {
              failureCount = Math.min(failureCount, connection.isSuccess() ? 10 : 3);
              attempting = false;
              channel = null;
              securedChannel = null;
              outbox.clear();
            });
  }

  private final class MessageReader extends SimpleChannelInboundHandler<ByteBuf> {
    /** A refused connection needs no TLS engine. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
      SslHandler tls =
          tlsContext.newHandler(context.alloc(), address.getHostString(), address.getPort());
      tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
      tls.handshakeFuture()
          .addListener(
              handshake -> {
                if (handshake.isSuccess()) {
                  securedChannel = context.channel();
                  flushOutbox();
                }
              });
      context.pipeline().addFirst(tls, new LengthFieldBasedFrameDecoder(1 << 20, 0, 4, 0, 4));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
      failureCount = 0;
      responseTimer.onMessageReceived();
      receiver.accept(ByteBufUtil.getBytes(message));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof IOException || cause.getCause() instanceof IOException) {
        context.close();
      } else {
        CrowdWorker.abortProcess(cause);
      }
    }
  }
}
