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
import org.jspecify.annotations.Nullable;

/** Opens listening sockets, with TLS where the address requires it. */
final class Listeners {
  private Listeners() {}

  /** Binds {@code address}, and runs it and each accepted channel on {@code loop}. */
  static Channel bindListener(
      EventLoop loop, Address address, KeyDirectory keys, Consumer<Channel> initializer)
      throws IOException {
    SslContext tlsContext = createTlsContext(address, keys);
    return bindListener(
        loop,
        loop,
        address,
        channel -> {
          if (tlsContext != null) {
            channel.pipeline().addLast(createTlsHandler(tlsContext, channel));
          }
          initializer.accept(channel);
        });
  }

  /** Binds {@code address} on {@code loop} without TLS; channels run on {@code workers}. */
  static Channel bindListener(
      EventLoop loop, EventLoopGroup workers, Address address, Consumer<Channel> initializer)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop, workers)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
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

  /** Returns null if {@code address} requires no TLS. */
  static @Nullable SslContext createTlsContext(Address address, KeyDirectory keys)
      throws IOException {
    return address.usesTls()
        ? SslContextBuilder.forServer(keys.createKeyManagerFactory(address.host())).build()
        : null;
  }

  static SslHandler createTlsHandler(SslContext tlsContext, Channel channel) {
    SslHandler tls = tlsContext.newHandler(channel.alloc());
    // The server's own timeouts apply. Netty's 10 s would discard the work of every handshake in a
    // burst that takes longer, and again for its retries.
    tls.setHandshakeTimeoutMillis(0);
    return tls;
  }

  static IOException createBindError(String address, Throwable cause) {
    return new IOException(
        "cannot listen on " + address + ": " + Failures.describeFailure(cause), cause);
  }

  static int getPort(Channel listener) {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }
}
