package org.gareplay.server.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Opens listening sockets, with TLS where the address requires it. */
final class Listeners {
  private Listeners() {}

  /**
   * Binds {@code address} on {@code loop}, and runs each accepted channel on one of {@code
   * workers}, after its TLS handshake on one of {@code handshakeWorkers}.
   */
  static Channel bindListener(
      EventLoop loop,
      EventLoopGroup handshakeWorkers,
      EventLoopGroup workers,
      Address address,
      KeyDirectory keys,
      Consumer<Channel> initializer)
      throws IOException {
    SslContext tlsContext =
        address.usesTls()
            ? SslContextBuilder.forServer(keys.createKeyManagerFactory(address.host())).build()
            : null;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop, tlsContext == null ? workers : handshakeWorkers)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tlsContext != null) {
                      SslHandler tls = tlsContext.newHandler(channel.alloc());
                      // The initializer's timeouts apply. Netty's 10 s would discard the work of
                      // every handshake in a burst that takes longer, and again for its retries.
                      tls.setHandshakeTimeoutMillis(0);
                      channel.pipeline().addLast(tls);
                      if (handshakeWorkers != workers) {
                        channel.pipeline().addLast(new HandshakeGate(workers));
                      }
                    }
                    initializer.accept(channel);
                  }
                })
            .bind(address.getBindHost(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw createBindError(address.toString(), binding.cause());
    }
    return binding.channel();
  }

  static IOException createBindError(String address, Throwable cause) {
    return new IOException(
        "cannot listen on " + address + ": " + Failures.describeFailure(cause), cause);
  }

  static int getPort(Channel listener) {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }
}
