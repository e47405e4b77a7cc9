package org.gareplay.benchmarks.edge;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.MessageServer;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;

/**
 * Loads one {@code gareplay edge} process with synthetic heads over loopback TCP. The delay of a
 * stripe runs from the origin's write to the head's read. {@code benchmarks/run edge} starts it.
 *
 * <p>The blocks are out of each other's radio range, so each needs a whole copy of the stream.
 */
public final class EdgeBenchmark {
  private static final int HEADS_PER_BLOCK = DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
  private static final int INTERVAL_S = 10;
  private static final int INTERVAL_COUNT = 3;

  /** Covers the handshakes, JIT compilation and heap growth. These intervals are printed too. */
  private static final int WARM_UP_INTERVAL_COUNT = 4;

  private final Path directory;
  private final KeyDirectory keys;
  private final int blockCount;
  private final double streamMbps;
  private final VenueFile.Node edgeNode;
  private final SyntheticOrigin origin;
  private final DeliveryStatistics statistics = new DeliveryStatistics();

  private EdgeBenchmark(Path directory, boolean tls, double totalGbps, int blockCount)
      throws IOException {
    this.blockCount = blockCount;
    this.directory = directory;
    keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of("localhost"));
    streamMbps = 1000 * totalGbps / blockCount;
    origin = new SyntheticOrigin(keys.readSigningKey(), streamMbps);
    try (ServerSocket reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      edgeNode =
          new VenueFile.Node(
              tls ? "localhost" : Address.LOOPBACK_HOST, reservation.getLocalPort(), 0);
    }
  }

  /**
   * Arguments: work directory, tls or plain, Gbit/s, generation bytes, blocks, and the edge's
   * command.
   */
  public static void main(String[] arguments) throws IOException {
    new EdgeBenchmark(
            Path.of(arguments[0]),
            arguments[1].equals("tls"),
            Double.parseDouble(arguments[2]),
            Integer.parseInt(arguments[4]))
        .runBenchmark(
            Integer.parseInt(arguments[3]), List.of(arguments).subList(5, arguments.length));
  }

  private void runBenchmark(int generationBytes, List<String> edgeCommand) throws IOException {
    double generationsPerSegment =
        125 * streamMbps * Manifest.NOMINAL_DURATION_MS / generationBytes;
    if (generationsPerSegment < 1 || generationsPerSegment > Manifest.MAX_GENERATION_COUNT / 2.0) {
      throw new IllegalArgumentException(
          "generationBytes "
              + generationBytes
              + " gives "
              + generationsPerSegment
              + " generations per segment, expected 1 to "
              + Manifest.MAX_GENERATION_COUNT / 2);
    }
    EventLoopGroup headLoops =
        EventLoops.createGroup("heads", Math.min(8, Runtime.getRuntime().availableProcessors()));
    MessageServer originServer =
        MessageServer.listenForPeers(
            EventLoops.createEventLoop("origin"),
            new Address(Address.LOOPBACK_HOST, 0),
            keys,
            Set.of(Role.EDGE),
            origin);
    ProcessBuilder builder = new ProcessBuilder(edgeCommand).inheritIO();
    builder
        .environment()
        .putAll(
            Map.of(
                "GAREPLAY_VENUE",
                writeVenue(originServer.getPort()).toString(),
                "GAREPLAY_KEYS",
                keys.path().toString(),
                "GAREPLAY_LOG_LEVEL",
                "error"));
    Process edge = builder.start();
    try {
      origin.awaitEdge();
      connectHeads(headLoops);
      for (int interval = 1 - WARM_UP_INTERVAL_COUNT; interval <= INTERVAL_COUNT; interval++) {
        System.out.println(
            (interval < 1 ? "warm-up:    " : "interval " + interval + ": ")
                + measureInterval(edge, generationBytes));
      }
    } finally {
      EventLoops.stopEventLoop(headLoops);
      edge.destroy();
    }
  }

  private Path writeVenue(int originPort) throws IOException {
    List<VenueFile.Block> blocks =
        IntStream.range(0, blockCount)
            .mapToObj(
                block -> new VenueFile.Block(1000.0 * (block % 20), 50.0 * (block - block % 20), 0))
            .toList();
    Path file = directory.resolve("venue.json");
    new VenueFile(
            VenueFile.VERSION,
            new VenueFile.Radio(40, 54, 15),
            new VenueFile.Tower(1, 10_000, 8000),
            List.of(new VenueFile.Node(Address.LOOPBACK_HOST, originPort, 0)),
            List.of(edgeNode),
            blocks)
        .writeFile(file);
    return file;
  }

  private void connectHeads(EventLoopGroup loops) throws IOException {
    byte[] ticketSecret = keys.readTicketSecret();
    IntFunction<Ticket> tickets = id -> Ticket.issueTicket(ticketSecret, id, id / HEADS_PER_BLOCK);
    // BoringSSL, as on Android. The JDK's TLS made the heads the bottleneck.
    SslContext tlsContext =
        SslContextBuilder.forClient().trustManager(keys.path().resolve("ca.crt").toFile()).build();
    Address address = edgeNode.getMessageAddress();
    for (int phoneId = 0; phoneId < blockCount * HEADS_PER_BLOCK; phoneId++) {
      Ticket ticket = tickets.apply(phoneId);
      new Bootstrap()
          .group(loops)
          .channel(NioSocketChannel.class)
          .handler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  if (address.usesTls()) {
                    channel
                        .pipeline()
                        .addLast(
                            tlsContext.newHandler(channel.alloc(), address.host(), address.port()));
                  }
                  channel
                      .pipeline()
                      .addLast(
                          new LengthFieldBasedFrameDecoder(1 << 20, 0, 4, 0, 4),
                          new SyntheticHead(ticket, tickets, origin, statistics));
                }
              })
          .connect(address.host(), address.port())
          .syncUninterruptibly();
    }
  }

  /** Sends generations on a fixed schedule, so that a slow edge does not lower the load. */
  private String measureInterval(Process edge, int generationBytes) {
    long startNs = System.nanoTime();
    Duration startCpu = edge.info().totalCpuDuration().orElseThrow();
    long periodNs = (long) (8e3 * generationBytes / streamMbps);
    for (long dueNs = periodNs; dueNs < TimeUnit.SECONDS.toNanos(INTERVAL_S); dueNs += periodNs) {
      origin.sendGeneration(generationBytes);
      while (System.nanoTime() - startNs < dueNs) {
        LockSupport.parkNanos(startNs + dueNs - System.nanoTime());
      }
    }
    double elapsedS = (System.nanoTime() - startNs) / 1e9;
    double coreCount =
        edge.info().totalCpuDuration().orElseThrow().minus(startCpu).toMillis() / 1e3 / elapsedS;
    return statistics.takeSummary(elapsedS) + String.format(Locale.ROOT, ", %.2f cores", coreCount);
  }
}
