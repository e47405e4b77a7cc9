package org.gareplay.benchmarks.crowd;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/** Runs the phones of some blocks, and writes their {@link Event}s to a history. */
final class CrowdWorker {
  /** With two connections per phone, a process needs fewer than 20,000 file descriptors. */
  static final int MAX_PHONE_COUNT = 8000;

  /** Each phone starts at a random time within this. */
  private static final long ARRIVAL_US = 10_000_000;

  /** Each phone asks for its cut at a random time within this. */
  static final long RUSH_US = 5_000_000;

  private static final long LAG_SAMPLE_INTERVAL_US = 50_000;

  /** The cumulative percentage of the audience, by the rank of the stream. */
  private static final List<Integer> AUDIENCE_PERCENTILES = List.of(70, 85, 95, 100);

  final VenueMap venueMap;
  final MatchClockEstimator clock = new MatchClockEstimator();
  private final RunOptions run;
  private final @Nullable Long rushAtUs;
  private final byte[] ticketSecret;
  private final List<InetSocketAddress> edgeAddresses;
  private final List<InetSocketAddress> fanAddresses;
  private final SslContext tlsContext;
  private final SupplyVerifier verifier;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  /** The main thread runs these, so that decoding never delays a phone's timestamps. */
  private final Queue<Runnable> verifications = new ConcurrentLinkedQueue<>();

  /** {@code rushAtUs} is when the phones begin to ask for cuts, or null. */
  CrowdWorker(CrowdVenue crowdVenue, RunOptions run, @Nullable Long rushAtUs) throws IOException {
    this.run = run;
    this.rushAtUs = rushAtUs;
    // A phone cannot resume another phone's TLS session.
    System.setProperty("io.netty.handler.ssl.openssl.sessionCacheClient", "false");
    ticketSecret = crowdVenue.keys.readTicketSecret();
    VenueFile venue = crowdVenue.file;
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
    verifier =
        new SupplyVerifier(
            HexFormat.of().parseHex(crowdVenue.keys.readPublicKeyHex()), events::add);
  }

  /** Returns at the end of the run. The caller must then end the process. */
  void runBlocks(int firstBlock, int endBlock, int threadCount)
      throws IOException, InterruptedException {
    try (HistoryFile history = run.createHistory("phones-" + firstBlock)) {
      EventLoopGroup loops = EventLoops.createPacedGroup("phones", threadCount);
      for (int block = firstBlock; block < endBlock; block++) {
        startBlock(new BlockRadio(this, block, loops.next()));
      }
      loops.forEach(this::sampleLag);
      StripeSummariser summariser =
          new StripeSummariser(firstBlock, endBlock, run.getStartUs(), history::writeEvent);
      writeHistory(firstBlock, summariser);
      summariser.endBlocks(run.getEndUs());
    }
  }

  private void startBlock(BlockRadio radio) {
    SplittableRandom random = new SplittableRandom(radio.block);
    for (int seat = 0; seat < CrowdVenue.PHONES_PER_BLOCK; seat++) {
      int percentile = random.nextInt(100);
      int rank = (int) AUDIENCE_PERCENTILES.stream().filter(limit -> limit <= percentile).count();
      Ticket ticket =
          Ticket.issueTicket(
              ticketSecret, CrowdVenue.PHONES_PER_BLOCK * radio.block + seat, radio.block);
      LightPhone phone = new LightPhone(this, radio, ticket, rank);
      scheduleTask(radio.loop, run.getStartUs() + random.nextLong(ARRIVAL_US), phone::start);
      InetSocketAddress fanAddress = fanAddresses.get(ticket.phoneId() % fanAddresses.size());
      Runnable cut =
          HttpCut.ENABLED
              ? () ->
                  new HttpCut(this, tlsContext, fanAddress, ticket, radio.createCut(rank))
                      .sendRequest(radio.loop)
              : phone::requestCut;
      long cutDelayUs = random.nextLong(RUSH_US);
      if (rushAtUs != null) {
        scheduleTask(radio.loop, rushAtUs + cutDelayUs, cut);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends the process.
  private static void scheduleTask(EventLoop loop, long atUs, Runnable task) {
    loop.schedule(() -> runOrAbort(task), atUs - ServerClock.getNowUs(), TimeUnit.MICROSECONDS);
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

  private void writeHistory(int firstBlock, StripeSummariser history) throws InterruptedException {
    long sampleDueUs = run.getStartUs();
    for (boolean running = true; running; Thread.sleep(100)) {
      long nowUs = ServerClock.getNowUs();
      running = nowUs < run.getEndUs();
      if (nowUs >= sampleDueUs) {
        sampleDueUs += MatchClockEstimator.INTERVAL_US;
        recordSamples(firstBlock);
      }
      for (int count = verifications.size(); count > 0; count--) {
        verifications.remove().run();
      }
      verifier.verifySupplies(running ? nowUs : Long.MAX_VALUE);
      for (int count = events.size(); count > 0; count--) {
        history.addEvent(events.remove());
      }
    }
  }

  private void recordSamples(int firstBlock) {
    long cpuTimeNs = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    recordEvent(Event.Kind.GENERATOR_CPU_TIME, firstBlock, 0, cpuTimeNs / 1000);
    clock
        .endInterval()
        .ifPresent(
            sample ->
                recordEvent(
                    Event.Kind.CLOCK_OFFSET,
                    firstBlock,
                    (int) sample.roundTripUs(),
                    sample.offsetUs()));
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
}
