package org.gareplay.benchmarks.crowd;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FeedState;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;

/**
 * A process that runs the phones of some blocks until its standard input ends, and writes their
 * {@link Event}s to its standard output. Each input byte makes all phones ask for a cut. It needs
 * only {@code venue.json} and {@code keys} in its working directory, so it can run on any host.
 */
public final class CrowdWorker {
  static final int PHONES_PER_BLOCK = 100;

  /** Each phone starts at a random time within this. */
  private static final long ARRIVAL_US = 10_000_000;

  /** Each phone asks for its cut at a random time within this. */
  static final long RUSH_US = 5_000_000;

  private static final long LAG_SAMPLE_INTERVAL_US = 50_000;

  /** The cumulative percentage of the audience, by the rank of the stream. */
  private static final List<Integer> AUDIENCE_PERCENTILES = List.of(70, 85, 95, 100);

  private static final long NO_CLOCK_SAMPLE = Long.MIN_VALUE;

  final VenueMap venueMap;
  private final KeyDirectory keys = new KeyDirectory(Path.of("keys"));
  private final List<InetSocketAddress> edgeAddresses;
  private final List<InetSocketAddress> fanAddresses;
  private final List<Runnable> cutSchedulers = new ArrayList<>();
  private final SslContext tlsContext;
  private final SupplyVerifier verifier;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  /** The main thread runs these, so that decoding never delays a phone's timestamps. */
  private final Queue<Runnable> verifications = new ConcurrentLinkedQueue<>();

  /** Match time minus local time: the highest lower bound from any time reply. */
  private final AtomicLong clockOffsetUs = new AtomicLong(NO_CLOCK_SAMPLE);

  private CrowdWorker() throws IOException {
    VenueFile venue = VenueFile.readFile(Path.of("venue.json"));
    venueMap = venue.toVenueMap();
    edgeAddresses =
        venue.edges().stream()
            .map(edge -> new InetSocketAddress(edge.host(), edge.port()))
            .toList();
    fanAddresses =
        venue.origins().stream()
            .map(VenueFile.Node::getFanAddress)
            .map(origin -> new InetSocketAddress(origin.host(), origin.port()))
            .toList();
    // Validating a certificate costs the servers nothing, but would delay a thread's other phones.
    tlsContext =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            // The JDK's key exchange. BoringSSL's post-quantum default costs an edge 0.4 ms instead
            // of 0.2.
            .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
            .build();
    verifier = new SupplyVerifier(HexFormat.of().parseHex(keys.readPublicKeyHex()), events::add);
  }

  /** Arguments: the first block, the block after the last, and the number of threads. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    // A phone cannot resume another phone's TLS session.
    System.setProperty("io.netty.handler.ssl.openssl.sessionCacheClient", "false");
    CrowdWorker worker = new CrowdWorker();
    EventLoopGroup loops = EventLoops.createPacedGroup("phones", Integer.parseInt(arguments[2]));
    for (int block = Integer.parseInt(arguments[0]);
        block < Integer.parseInt(arguments[1]);
        block++) {
      worker.startBlock(new BlockRadio(worker, block, loops.next()));
    }
    loops.forEach(worker::sampleLag);
    worker.writeHistory();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends the process.
  private void startBlock(BlockRadio radio) throws IOException {
    byte[] ticketSecret = keys.readTicketSecret();
    SplittableRandom random = new SplittableRandom(radio.block);
    for (int seat = 0; seat < PHONES_PER_BLOCK; seat++) {
      int percentile = random.nextInt(100);
      int rank = (int) AUDIENCE_PERCENTILES.stream().filter(limit -> limit <= percentile).count();
      Ticket ticket =
          Ticket.issueTicket(ticketSecret, PHONES_PER_BLOCK * radio.block + seat, radio.block);
      LightPhone phone = new LightPhone(this, radio, ticket, rank);
      radio.loop.schedule(
          () -> runOrAbort(phone::start), random.nextLong(ARRIVAL_US), TimeUnit.MICROSECONDS);
      InetSocketAddress fanAddress = fanAddresses.get(ticket.phoneId() % fanAddresses.size());
      Runnable cut =
          HttpCut.ENABLED
              ? () ->
                  new HttpCut(this, tlsContext, fanAddress, ticket, radio.createCut(rank))
                      .sendRequest(radio.loop)
              : phone::requestCut;
      long cutDelayUs = random.nextLong(RUSH_US);
      cutSchedulers.add(
          () -> radio.loop.schedule(() -> runOrAbort(cut), cutDelayUs, TimeUnit.MICROSECONDS));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the process.
  private void sampleLag(EventExecutor loop) {
    AtomicLong dueUs = new AtomicLong(ServerClock.getNowUs());
    loop.scheduleWithFixedDelay(
        () -> {
          long nowUs = ServerClock.getNowUs();
          long lagUs = nowUs - dueUs.getAndSet(nowUs + LAG_SAMPLE_INTERVAL_US);
          recordEvent(Event.Kind.GENERATOR_LAG, 0, 0, lagUs);
        },
        0,
        LAG_SAMPLE_INTERVAL_US,
        TimeUnit.MICROSECONDS);
  }

  private void writeHistory() throws IOException, InterruptedException {
    CompletableFuture<Boolean> inputEnded = new CompletableFuture<>();
    Thread reader =
        new Thread(
            () -> {
              try {
                while (System.in.read() >= 0) {
                  cutSchedulers.forEach(Runnable::run);
                }
                inputEnded.complete(true);
              } catch (IOException e) {
                abortProcess(e);
              }
            });
    reader.start();
    DataOutputStream output = new DataOutputStream(new BufferedOutputStream(System.out));
    for (boolean running = true; running; Thread.sleep(100)) {
      running = !inputEnded.isDone();
      for (int count = verifications.size(); count > 0; count--) {
        verifications.remove().run();
      }
      verifier.verifySupplies(running ? ServerClock.getNowUs() : Long.MAX_VALUE);
      for (int count = events.size(); count > 0; count--) {
        events.remove().writeTo(output);
      }
      output.flush();
    }
  }

  /** Runs {@code task}, whose exception an event loop would otherwise swallow. */
  static void runOrAbort(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      abortProcess(e);
    }
  }

  /** Ends the process, because a failed phone would silently lower the load. */
  @SuppressWarnings("SystemExitOutsideMain")
  static void abortProcess(Throwable cause) {
    cause.printStackTrace();
    System.exit(70);
  }

  EdgeLink createLink(EventLoop loop, int edgeId, Consumer<byte[]> receiver) {
    return new EdgeLink(loop, tlsContext, edgeAddresses.get(edgeId), receiver);
  }

  void recordEvent(Event.Kind kind, int subjectId, int number, long value) {
    events.add(Event.createEvent(kind, subjectId, number, value));
  }

  void verifyRecord(SignedRecord record, long matchId) {
    verifications.add(() -> verifier.addRecord(record, matchId));
  }

  void verifyStripe(long nowUs, DownlinkMessage.Stripe stripe) {
    if (!stripe.symbols().isEmpty()) {
      verifications.add(() -> verifier.addStripe(nowUs, stripe));
    }
  }

  void addClockSample(long nowUs, DownlinkMessage.TimeReply reply) {
    if (reply.feed() == FeedState.FRESH && reply.edgeTimeUs() - nowUs > clockOffsetUs.get()) {
      clockOffsetUs.accumulateAndGet(reply.edgeTimeUs() - nowUs, Math::max);
    }
  }

  long toMatchUs(long nowUs) {
    long offsetUs = clockOffsetUs.get();
    return offsetUs == NO_CLOCK_SAMPLE ? nowUs : nowUs + offsetUs;
  }
}
