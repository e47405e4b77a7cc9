package org.gareplay.emulator.realtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.codec.bytes.ByteArrayDecoder;
import io.netty.handler.codec.bytes.ByteArrayEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;

/**
 * The edge side of the tower model: one TCP connection per phone and edge, as in a venue. Real
 * phones each compute their own TLS handshake, so the handshakes with a restarted edge run on a
 * separate pool, and each edge has its own event loop. Its methods are thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, which loses messages.
final class EdgeConnections implements AutoCloseable {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int CONNECT_TIMEOUT_MS = 2000;

  private static final int MAX_CONCURRENT_CONNECTS = 32;

  private record Key(int phone, int edgeId) {}

  private final List<EventLoop> loopsByEdge;
  private final ExecutorService handshakeExecutor =
      Executors.newFixedThreadPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          new DefaultThreadFactory("tower-handshake", true));
  private final List<Address> addresses;
  private final List<InetSocketAddress> resolvedAddresses;
  private final SSLContext tlsContext;
  private final Consumer<Message.TowerData> receiver;
  private final Map<Key, Link> links = new ConcurrentHashMap<>();

  EdgeConnections(VenueFile venue, KeyDirectory keys, Consumer<Message.TowerData> receiver)
      throws IOException {
    addresses = venue.edges().stream().map(VenueFile.Node::getMessageAddress).toList();
    resolvedAddresses =
        addresses.stream()
            .map(address -> new InetSocketAddress(address.host(), address.port()))
            .toList();
    tlsContext = keys.createClientTlsContext();
    this.receiver = receiver;
    loopsByEdge = addresses.stream().map(address -> EventLoops.createEventLoop("tower")).toList();
  }

  void sendMessage(int phone, int edgeId, byte[] message) {
    loopsByEdge.get(edgeId).execute(() -> ensureLink(new Key(phone, edgeId)).sendMessage(message));
  }

  /**
   * Connects each phone to the edges of its sector and waits. Real phones share the cost of their
   * handshakes; this one process would delay the first seconds of the run.
   */
  void connectPhones(Venue venue) {
    int edgeCount = venue.map().edgesPerSector();
    Semaphore permits = new Semaphore(MAX_CONCURRENT_CONNECTS);
    for (int index = 0; index < venue.phones().size() * edgeCount; index++) {
      int phone = index / edgeCount;
      Key key = new Key(phone, venue.phones().get(phone).sector() * edgeCount + index % edgeCount);
      permits.acquireUninterruptibly();
      loopsByEdge.get(key.edgeId).execute(() -> ensureLink(key).runWhenSettled(permits::release));
    }
    permits.acquireUninterruptibly(MAX_CONCURRENT_CONNECTS);
  }

  /** Closes the connections of a phone's previous start. A crash itself is silent. */
  void resetPhone(int phone) {
    for (int edgeId = 0; edgeId < addresses.size(); edgeId++) {
      Key key = new Key(phone, edgeId);
      loopsByEdge.get(edgeId).execute(() -> closeLink(key));
    }
  }

  @Override
  public void close() {
    loopsByEdge.forEach(EventLoops::stopEventLoop);
    handshakeExecutor.shutdownNow();
  }

  private void closeLink(Key key) {
    Link link = links.remove(key);
    if (link != null) {
      link.connecting.channel().close();
    }
  }

  private Link ensureLink(Key key) {
    Link link = links.get(key);
    if (link == null || !link.connecting.channel().isOpen()) {
      link = new Link(key);
      links.put(key, link);
    }
    return link;
  }

  private final class Link extends SimpleChannelInboundHandler<byte[]> {
    final ChannelFuture connecting;

    private final Key key;

    Link(Key key) {
      this.key = key;
      Address address = addresses.get(key.edgeId);
      connecting =
          new Bootstrap()
              .group(loopsByEdge.get(key.edgeId))
              .channel(NioSocketChannel.class)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      if (address.usesTls()) {
                        SSLEngine engine =
                            tlsContext.createSSLEngine(address.host(), address.port());
                        engine.setUseClientMode(true);
                        SSLParameters parameters = engine.getSSLParameters();
                        parameters.setEndpointIdentificationAlgorithm("HTTPS");
                        engine.setSSLParameters(parameters);
                        channel.pipeline().addLast(new SslHandler(engine, handshakeExecutor));
                      }
                      channel
                          .pipeline()
                          .addLast(
                              new LengthFieldBasedFrameDecoder(
                                  MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                              new ByteArrayDecoder(),
                              new LengthFieldPrepender(Integer.BYTES),
                              new ByteArrayEncoder(),
                              Link.this);
                    }
                  })
              .connect(resolvedAddresses.get(key.edgeId));
    }

    void runWhenSettled(Runnable action) {
      connecting.addListener(
          result -> {
            SslHandler tls = connecting.channel().pipeline().get(SslHandler.class);
            if (tls == null || !result.isSuccess()) {
              action.run();
            } else {
              tls.handshakeFuture().addListener(handshake -> action.run());
            }
          });
    }

    /** Listeners run in order of addition, and at once if the connection is established. */
    void sendMessage(byte[] message) {
      connecting.addListener(result -> connecting.channel().writeAndFlush(message));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, byte[] message) {
      receiver.accept(new Message.TowerData(key.phone, key.edgeId, message));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
