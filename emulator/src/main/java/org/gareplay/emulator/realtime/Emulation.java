package org.gareplay.emulator.realtime;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.runtime.EventLoop;
import org.gareplay.emulator.harness.Harness;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.ProcessId;
import org.gareplay.emulator.realtime.host.Host;
import org.gareplay.emulator.realtime.node.EmbeddedPhone;
import org.gareplay.emulator.realtime.node.NodeProcess;
import org.gareplay.emulator.realtime.node.WarmUp;
import org.gareplay.emulator.realtime.radio.RadioServer;
import org.gareplay.emulator.realtime.radio.RadioSession;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.report.RunRecorder;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.ResourceStack;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A scenario running in real time. The calling JVM is the medium; phones, edges and origin replicas
 * are processes on this or other machines. Thread-safe.
 */
public final class Emulation implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Emulation.class);
  private static final int PARTITION_SIZE = 125;
  private static final int POLL_INTERVAL_MS = 20;
  private static final int STARTUP_TIMEOUT_S = 600;
  private static final int FINISH_TIMEOUT_S = 5;
  private static final double WARM_UP_S_PER_PHONE = 0.03;
  private static final double WARM_UP_S_PER_PROCESS = 0.2;
  private static final int MAX_WARM_UP_S = 30;

  private final Scenario scenario;
  private final EmulationOptions options;
  private final ResourceStack resources;
  private final long createdAtNs = System.nanoTime();
  private final long serverClockOffsetUs = ServerClock.getNowUs() - createdAtNs / 1000;
  private final EventLoop loop = new EventLoop("medium");
  private final MessageRouter router = new MessageRouter();
  private final EmbeddedPhone embeddedPhone = new EmbeddedPhone();
  private final EmulationOptions.Network network;
  private final RadioServer radio;
  private final ProcessRegistry registry;
  private final VenueFile venue;
  private final Medium medium;
  private final CompletableFuture<Boolean> ended;
  private volatile boolean hasRunEnded;

  private Emulation(Scenario scenario, EmulationOptions options, ResourceStack resources)
      throws IOException {
    this.scenario = scenario;
    this.options = options;
    this.resources = resources;
    resources.addResource(loop);
    resources.addResource(embeddedPhone.getClient());
    Path workDirectory =
        Files.createTempDirectory(Files.createDirectories(options.outputDirectory()), "work-");
    resources.addResource(() -> Directories.deleteRecursively(workDirectory));
    network =
        options.network() != null
            ? options.network()
            : createLoopbackNetwork(workDirectory.resolve("keys"));
    List<Placement> placements = Placement.placeProcesses(scenario, options, network);
    RunRecorder.deleteResults(options.outputDirectory());
    ControlServer control =
        resources.addResource(
            new ControlServer(
                network,
                (connection, message) ->
                    loop.execute(() -> router.onControlMessage(connection, message))));
    radio = resources.addResource(openRadio(scenario, network));
    registry = new ProcessRegistry(placements, control, radio);
    loop.execute(() -> router.registry = registry);
    resources.addResource(() -> runOnLoop(() -> registry.finishHosts(hasRunEnded)));
    startLocalHosts(
        placements, new Address(network.address().host(), control.getPort()), workDirectory);
    awaitEmpty("hosts to connect", registry::listMissingHosts);
    venue = createVenue();
    runOnLoop(() -> registry.launchProcesses(this::createConfiguration));
    if (options.warmUp()) {
      WarmUp.runWarmUp(0, workDirectory);
      if (!options.interactive()) {
        runRealTimeWarmUp(workDirectory.resolve("warm-up"));
      }
    }
    medium = createMedium(scenario, options.outputDirectory(), workDirectory, resources);
    ended = callOnLoop(medium::startRun);
    LOGGER.info("the run has started");
  }

  /** Starts all processes and returns at time 0. They are stopped if the JVM exits. */
  public static Emulation start(Scenario scenario, EmulationOptions options) throws IOException {
    ResourceStack resources = new ResourceStack();
    try {
      return new Emulation(scenario, options, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Returns the addresses of the origin replicas and edges. */
  public VenueFile getVenue() {
    return venue;
  }

  public KeyDirectory getKeys() {
    return network.keys();
  }

  /** Returns the last phone of an {@link EmulationOptions#interactive} run. */
  public GaReplayClient getLocalClient() {
    if (!options.interactive()) {
      throw new IllegalStateException("only an interactive emulation has a local client");
    }
    return embeddedPhone.getClient();
  }

  /** Fires one element of a scenario's {@code events}. Its {@code at_s} counts from now. */
  public void injectEvent(String eventJson) {
    ScenarioEvent event =
        scenario.withValues(Map.of("events", "[" + eventJson + "]")).events().get(0);
    runOnLoop(() -> medium.injectEvent(event));
  }

  /** Has the running phones that {@code filter} accepts play a clip, and returns their count. */
  public int requestClip(String clipName, IntPredicate filter) {
    return callOnLoop(() -> medium.requestClip(clipName, filter));
  }

  /** Restarts all phones and edges with another protocol. */
  public void setProtocol(ProtocolKind protocol) {
    runOnLoop(() -> medium.restartWithProtocol(protocol));
  }

  public Snapshot getSnapshot() {
    return callOnLoop(medium::takeSnapshot);
  }

  /**
   * Waits for the end of the scenario and writes its files. Reports the time in seconds meanwhile.
   */
  public Report awaitReport(DoubleConsumer progressListener) throws IOException {
    while (!waitUntil(ended::isDone, 1)) {
      progressListener.accept(callOnLoop(medium::getTimeUs) / 1e6);
    }
    hasRunEnded = ended.join();
    waitUntil(
        () -> listProcesses(process -> process.isResponsive() && !process.finished).isEmpty(),
        FINISH_TIMEOUT_S);
    runOnLoop(() -> router.medium = null);
    return medium.writeReport((System.nanoTime() - createdAtNs) / 1e9);
  }

  /** Stops all processes and deletes their data. */
  @Override
  public void close() {
    resources.close();
  }

  /**
   * Runs the start of the scenario without its events, then discards the state of all nodes. Only
   * the compiled code remains. See journal/multi-machine-runs.md.
   */
  private void runRealTimeWarmUp(Path directory) throws IOException {
    double durationS =
        WARM_UP_S_PER_PHONE * scenario.getPhoneCount()
            + WARM_UP_S_PER_PROCESS * callOnLoop(() -> registry.getProcesses().size());
    try (ResourceStack runResources = resources.addResource(new ResourceStack())) {
      Medium warmUpMedium =
          createMedium(
              scenario.withValues(Map.of("events", "[]")), directory, directory, runResources);
      LOGGER.info("warming up");
      CompletableFuture<Boolean> warmUpEnded = callOnLoop(warmUpMedium::startRun);
      waitUntil(warmUpEnded::isDone, (int) Math.min(MAX_WARM_UP_S, Math.ceil(durationS)));
    }
    runOnLoop(
        () -> {
          router.medium = null;
          registry.resetProcesses();
        });
    System.gc();
  }

  /** Waits until all nodes are ready, and returns a medium whose time 0 is now. */
  private Medium createMedium(
      Scenario runScenario, Path outputDirectory, Path workDirectory, ResourceStack runResources)
      throws IOException {
    EdgeConnections edges =
        runResources.addResource(
            new EdgeConnections(
                venue, network.keys(), data -> loop.execute(() -> router.onEdgeMessage(data))));
    Publishers publishers =
        runResources.addResource(
            new Publishers(venue, network.keys(), workDirectory, !options.interactive()));
    RealTimeDriver driver =
        new RealTimeDriver(registry, edges, publishers, router::getTimeUs, scenario.protocol());
    Harness harness =
        runResources.addResource(
            new Harness(runScenario, driver, createHarnessOptions(outputDirectory)));
    awaitEmpty("processes to start", () -> listProcesses(process -> !process.ready));
    for (int index = 0; index < scenario.streams().size(); index++) {
      publishers.startPublisher(index, scenario.streams().get(index));
    }
    edges.connectPhones(harness.getVenue());
    awaitEmpty(
        "an election",
        () ->
            listProcesses(process -> process.leader).isEmpty()
                ? List.of("origin leader")
                : List.of());
    MediumServices services =
        new MediumServices(loop, radio, registry, edges, network.mediumDelayUs());
    Medium newMedium =
        callOnLoop(
            () ->
                router.medium =
                    new Medium(runScenario, harness, services, driver, System.nanoTime()));
    runResources.addResource(() -> runOnLoop(newMedium::stopRun));
    return newMedium;
  }

  private static EmulationOptions.Network createLoopbackNetwork(Path keyDirectory)
      throws IOException {
    KeyGenerator.generateKeys(keyDirectory, List.of());
    return EmulationOptions.Network.createLoopback(new KeyDirectory(keyDirectory));
  }

  private static RadioServer openRadio(Scenario scenario, EmulationOptions.Network network)
      throws IOException {
    Address address = network.address();
    return new RadioServer(
        address.usesTls()
            ? new InetSocketAddress(address.port())
            : new InetSocketAddress(address.host(), address.port()),
        scenario.getPhoneCount(),
        new RadioSession.Timing(Medium.WINDOW_US, Medium.WINDOW_US + 2 * network.mediumDelayUs()));
  }

  private void startLocalHosts(
      List<Placement> placements, Address mediumAddress, Path workDirectory) throws IOException {
    int port = network.address().port();
    Address serverAddress = new Address(mediumAddress.host(), port == 0 ? 0 : port + 1);
    for (NodeId.Kind kind : Host.ROLES) {
      if (network.getHostCount(kind) == 0) {
        resources.addResource(
            new Host(
                new Host.Options(
                    new ProcessId(kind, 0),
                    mediumAddress,
                    network.keys(),
                    serverAddress,
                    workDirectory,
                    options.outputDirectory().resolve("logs"))));
      }
    }
    for (Placement placement : placements) {
      if (placement.host() == null) {
        resources.addResource(
            new NodeProcess(
                new NodeProcess.Options(
                    mediumAddress,
                    network.keys(),
                    workDirectory.resolve("phone"),
                    placement.id(),
                    0),
                embeddedPhone,
                failure -> LOGGER.error("the local phone failed", failure)));
      }
    }
  }

  private VenueFile createVenue() {
    Venue seats = scenario.drawVenue();
    EdgeConfig.Capacity capacity =
        new EdgeConfig.Capacity(
            scenario.radio().getRadioProfile(),
            scenario.tower().sectorMbps(),
            scenario
                .declared()
                .getDeclaredLimit(
                    scenario.tower().getDownloaderLimit(seats.getSectorPhoneCount(0))));
    return callOnLoop(
        () -> {
          try (PortAllocator ports = new PortAllocator()) {
            return VenueFile.createVenue(
                seats.map(),
                capacity,
                registry.allocateAddresses(NodeId.Kind.ORIGIN, ports),
                registry.allocateAddresses(NodeId.Kind.EDGE, ports));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private Harness.Options createHarnessOptions(Path outputDirectory) throws IOException {
    return new Harness.Options(
        outputDirectory,
        HexFormat.of().formatHex(network.keys().readTicketSecret()),
        HexFormat.of().formatHex(network.keys().readSigningKey()),
        Medium.WINDOW_US,
        PARTITION_SIZE);
  }

  private Message.Configure createConfiguration(RemoteProcess process, RadioSession session) {
    RadioProfile profile =
        router.medium == null
            ? scenario.radio().getRadioProfile()
            : router.medium.getRadioProfile();
    return new Message.Configure(
        session,
        radio.getPort(),
        profile,
        venue,
        router.medium == null ? scenario.protocol() : router.medium.getProtocol(),
        scenario.playoutDelayMs(),
        serverClockOffsetUs,
        process.wipe,
        process.diskCopyId,
        options.warmUp() && router.medium == null && !process.wipe);
  }

  private List<ProcessId> listProcesses(Predicate<RemoteProcess> filter) {
    return registry.getProcesses().stream()
        .filter(filter)
        .map(process -> process.placement.id())
        .toList();
  }

  /** Waits for one phase of the start-up, which ends when {@code pending} is empty. */
  private void awaitEmpty(String phase, Supplier<List<?>> pending) throws IOException {
    LOGGER.info("waiting for {}", phase);
    if (!waitUntil(
        () -> router.processFailure != null || pending.get().isEmpty(), STARTUP_TIMEOUT_S)) {
      throw new IOException(
          "timed out after "
              + STARTUP_TIMEOUT_S
              + " s waiting for "
              + phase
              + ": "
              + callOnLoop(pending));
    }
    if (router.processFailure != null) {
      throw new IOException(router.processFailure);
    }
  }

  /** Polls {@code condition} on the event loop, and returns false on timeout. */
  private boolean waitUntil(Supplier<Boolean> condition, int timeoutS)
      throws InterruptedIOException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutS);
    try {
      while (!callOnLoop(condition)) {
        if (System.nanoTime() - deadlineNs > 0) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL_MS);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the emulation was interrupted");
    }
  }

  private <T> T callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  private void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }
}
