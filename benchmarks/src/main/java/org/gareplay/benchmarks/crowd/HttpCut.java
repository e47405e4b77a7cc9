package org.gareplay.benchmarks.crowd;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.venue.Ticket;

/**
 * One press of "Last 10 seconds", as an app without an edge session sends it: on a new TLS
 * connection to a replica, without a retry. A failure leaves the request without an answer in the
 * history.
 */
@SuppressWarnings("FutureReturnValueIgnored") // See above.
final class HttpCut extends SimpleChannelInboundHandler<ByteBuf> {
  static final boolean ENABLED = "http".equals(System.getenv("CUT_ROUTE"));
  static final int TIMEOUT_S = 20;

  private final CrowdWorker worker;
  private final SslContext tlsContext;
  private final InetSocketAddress address;
  private final Ticket ticket;
  private final String body;
  private boolean answered;

  HttpCut(
      CrowdWorker worker,
      SslContext tlsContext,
      InetSocketAddress address,
      Ticket ticket,
      FanCut cut) {
    this.worker = worker;
    this.tlsContext = tlsContext;
    this.address = address;
    this.ticket = ticket;
    body =
        "{\"stream\":\"%s\",\"last_seconds\":10,\"last\":%d}".formatted(cut.stream(), cut.last());
  }

  void sendRequest(EventLoop loop) {
    worker.recordEvent(Event.Kind.CUT_REQUESTED, ticket.phoneId(), 0, 0);
    Channel channel =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .handler(this)
            .connect(address)
            .channel();
    loop.schedule(() -> channel.close(), TIMEOUT_S, TimeUnit.SECONDS);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    SslHandler tls =
        tlsContext.newHandler(context.alloc(), address.getHostString(), address.getPort());
    tls.setHandshakeTimeoutMillis(0);
    context.pipeline().addFirst(tls, new LineBasedFrameDecoder(1 << 16));
    String request =
        String.join(
            "\r\n",
            "POST /api/v1/clips HTTP/1.1",
            "Host: " + address.getHostString(),
            "Authorization: Bearer " + ticket.toToken(),
            "Content-Type: application/json",
            "Content-Length: " + body.length(),
            "",
            body);
    context.writeAndFlush(Unpooled.copiedBuffer(request, StandardCharsets.US_ASCII));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
    if (!answered) {
      answered = true;
      int statusCode = Integer.parseInt(line.toString(StandardCharsets.US_ASCII).split(" ", -1)[1]);
      worker.recordEvent(Event.Kind.CUT_ANSWERED, ticket.phoneId(), statusCode, 0);
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
