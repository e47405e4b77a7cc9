package org.gareplay.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One end of an authenticated link between servers.
 *
 * <p>The client's first message is the text {@code gareplay/1 ROLE TOKEN}. The server answers
 * {@code ok}, or a reason before it closes. After that, empty messages are heartbeats, so that both
 * ends detect a silent failure.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A failed write closes the channel, which is reported.
abstract class PeerHandler extends SimpleChannelInboundHandler<byte[]> {
  static final String PROTOCOL_VERSION = "gareplay/1";
  static final String ACCEPTED = "ok";

  /** A segment of 16 MiB with its framing. */
  static final int MAX_MESSAGE_BYTES = 20 << 20;

  private static final int MAX_HANDSHAKE_BYTES = 256;
  private static final int MAX_QUEUED_BYTES = 64 << 20;

  /**
   * Reads of up to 64 KiB from one connection before the others get a turn. With Netty's 16, busy
   * publishers kept an overloaded leader from reading its followers' answers in time.
   */
  private static final int MAX_READS_PER_TURN = 2;

  private static final int HEARTBEAT_INTERVAL_S = 1;
  private static final int READ_TIMEOUT_S = 10;
  private static final long PROGRESS_INTERVAL_US = 100_000;

  private final FrameDecoder decoder = new FrameDecoder(MAX_HANDSHAKE_BYTES);
  private boolean handshakeReceived;
  private long nextProgressUs;
  private @Nullable Connection connection;
  private String closeReason = "connection closed";

  /** Handles the other end's first message; returns the connection, or null if it is refused. */
  abstract @Nullable Connection onHandshake(Channel channel, String text);

  abstract void onMessage(Connection connection, byte[] message);

  /** See {@link MessageHandler#onProgress}. */
  void onProgress(Connection connection) {}

  /** Reports the end of the link; {@code connection} is null if the handshake did not succeed. */
  abstract void onClosed(@Nullable Connection connection, String reason);

  final void attachTo(Channel channel) {
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(MAX_READS_PER_TURN);
    channel
        .pipeline()
        .addLast(new IdleStateHandler(READ_TIMEOUT_S, HEARTBEAT_INTERVAL_S, 0), decoder, this);
    channel
        .eventLoop()
        .schedule(
            () -> {
              if (connection == null) {
                closeChannel(channel, "handshake timed out");
              }
            },
            READ_TIMEOUT_S,
            TimeUnit.SECONDS);
  }

  static void sendText(Channel channel, String text) {
    new Connection(0, channel, null).sendMessage(text.getBytes(StandardCharsets.UTF_8));
  }

  final void closeChannel(Channel channel, String reason) {
    closeReason = reason;
    channel.close();
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, byte[] message) {
    nextProgressUs = ServerClock.getNowUs() + PROGRESS_INTERVAL_US;
    if (!handshakeReceived) {
      handshakeReceived = true;
      connection = onHandshake(context.channel(), new String(message, StandardCharsets.UTF_8));
      if (connection != null) {
        decoder.setMaxMessageBytes(MAX_MESSAGE_BYTES);
      }
    } else if (connection != null && message.length > 0) {
      try {
        onMessage(connection, message);
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(PeerHandler.class).error("message handler failed", e);
        throw e;
      }
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    if (connection != null
        && decoder.hasPartialMessage()
        && ServerClock.getNowUs() >= nextProgressUs) {
      nextProgressUs = ServerClock.getNowUs() + PROGRESS_INTERVAL_US;
      onProgress(connection);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle && connection != null) {
      if (idle.state() == IdleState.READER_IDLE) {
        closeChannel(context.channel(), "no data for " + READ_TIMEOUT_S + " s");
      } else {
        connection.sendMessage(new byte[0]);
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeChannel(context.channel(), Failures.describeFailure(cause));
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    onClosed(connection, closeReason);
  }
}
