package org.gareplay.server.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * Gives Jetty the TLS engine of the other listeners. Most fans' requests open a connection, and the
 * JDK's handshake would take most of the server's time.
 */
final class NativeTlsFactory extends SslContextFactory.Server {
  private final SslContext context;

  NativeTlsFactory(KeyDirectory keys, Address address) throws IOException {
    context = SslContextBuilder.forServer(keys.createKeyManagerFactory(address.host())).build();
    // Jetty takes its buffer sizes from this one.
    setSslContext(keys.createServerTlsContext(address.host()));
  }

  @Override
  public SSLEngine newSSLEngine(String host, int port) {
    return context.newEngine(ByteBufAllocator.DEFAULT);
  }
}
