package org.gareplay.emulator.realtime;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.harness.Harness;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.harness.PhoneSample;
import org.gareplay.emulator.harness.ProtocolPlugins;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.radio.ChannelRelay;
import org.gareplay.emulator.report.Measurements;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.emulator.tower.TowerListener;
import org.gareplay.protocol.radio.RadioProfile;
import org.jspecify.annotations.Nullable;

/**
 * Advances the harness, the channel and the tower in step with the wall clock, a fixed delay behind
 * it. Frames carry their send time, so delay below that bound does not move them on the air. All
 * methods run on one event loop.
 */
final class Medium implements TowerListener {
  /** The length of a window, and the host latency of the emulated radios, as in virtual time. */
  static final int WINDOW_US = 500;

  private final Harness harness;
  private final Channel channel;
  private final MediumServices services;
  private final RealTimeDriver driver;
  private final long epochNs;
  private final ChannelRelay relay;
  private final ProtocolPlugin plugin;
  private final RunHealth health;
  private final RunMonitor monitor;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private RadioProfile radioProfile;
  private long nextCheckUs;
  private boolean stopped;
  private @Nullable String failure;

  Medium(
      Scenario scenario,
      Harness harness,
      MediumServices services,
      RealTimeDriver driver,
      long epochNs) {
    this.harness = harness;
    this.services = services;
    this.driver = driver;
    this.epochNs = epochNs;
    channel = harness.getChannel();
    radioProfile = channel.getRadioProfile();
    plugin = ProtocolPlugins.getPlugin(scenario.protocol());
    relay = new ChannelRelay(services.radio(), channel, plugin, epochNs);
    health = new RunHealth(scenario);
    monitor = new RunMonitor(harness, services.registry(), driver, health);
  }

  /** Starts the clock. The result completes when the scenario's time has passed. */
  CompletableFuture<Boolean> startRun() {
    services.registry().startRun(epochNs);
    harness.advanceTo(0);
    driver.killUnstartedServers();
    scheduleWindow();
    return ended;
  }

  void stopRun() {
    stopped = true;
  }

  void addWarning(String warning) {
    health.addWarning(warning);
  }

  long getTimeUs() {
    return channel.getTimeUs();
  }

  RunMonitor getMonitor() {
    return monitor;
  }

  ProtocolKind getProtocol() {
    return driver.getProtocol();
  }

  RadioProfile getRadioProfile() {
    return radioProfile;
  }

  void sendUplink(Message.TowerData data) {
    harness.getTower().sendUplink(getWallTimeUs(), data.phone(), data.edgeId(), data.bytes());
  }

  void sendDownlink(Message.TowerData data) {
    harness
        .getTower()
        .sendDownlink(
            getWallTimeUs(),
            data.edgeId(),
            data.phone(),
            data.bytes(),
            plugin.isTowerVideo(data.bytes()));
  }

  @Override
  public void onDownlinkMessage(long arrivalUs, int edgeId, int phone, byte[] message) {
    RemoteProcess process = services.registry().getProcess(NodeId.ofPhone(phone));
    if (process.isReachable()) {
      services.registry().sendMessage(process, new Message.TowerData(phone, edgeId, message));
    }
  }

  @Override
  public void onUplinkMessage(long arrivalUs, int phone, int edgeId, byte[] message) {
    services.edgeConnections().sendMessage(phone, edgeId, message);
  }

  void injectEvent(ScenarioEvent event) {
    harness.injectEvent(event);
  }

  int requestClip(String clipName, IntPredicate filter) {
    return harness.requestClip(clipName, filter);
  }

  void restartWithProtocol(ProtocolKind protocol) {
    List<NodeId> nodes =
        services.registry().getProcesses().stream()
            .flatMap(process -> process.placement.listNodes().stream())
            .filter(node -> node.kind() != NodeId.Kind.ORIGIN)
            .toList();
    Action crash = new Action.Crash(false, false);
    harness.applyAction(nodes, crash, getTimeUs());
    driver.setProtocol(protocol);
    harness.undoAction(nodes, crash);
  }

  Snapshot takeSnapshot() {
    List<Snapshot.Seat> seats = new ArrayList<>();
    for (Venue.Seat seat : harness.getVenue().phones()) {
      int phone = seats.size();
      PhoneSample sample = driver.getPhoneSample(phone);
      seats.add(
          new Snapshot.Seat(
              seat.xM(),
              seat.yM(),
              seat.cluster(),
              !driver.isStarted(NodeId.ofPhone(phone))
                  || services.registry().getProcess(NodeId.ofPhone(phone)).exitReason != null,
              sample != null && sample.head(),
              monitor.getLatestOutcome(phone, getTimeUs())));
    }
    List<Measurements.Sample> timeline = harness.getTimeline();
    return new Snapshot(
        getTimeUs() / 1e6,
        driver.getProtocol(),
        seats,
        List.copyOf(
            timeline.subList(
                Math.max(0, timeline.size() - Snapshot.MAX_TIMELINE_SIZE), timeline.size())),
        channel.getTotals(),
        harness.getTower().getTotals(),
        listFailures());
  }

  private List<String> listFailures() {
    return Stream.concat(
            Stream.ofNullable(failure),
            services.registry().getProcesses().stream()
                .map(process -> process.exitReason)
                .filter(Objects::nonNull))
        .toList();
  }

  Report writeReport(double wallS) throws IOException {
    monitor.finishHistory();
    Map<String, Object> figures = health.finishFigures(getTimeUs() / 1e6);
    figures.put(Report.LOST_PROCESS_COUNT_KEY, monitor.countLostProcesses());
    return harness.finishRun(
        new Measurements.Run("emulate", harness.getVenue().phones().size(), wallS),
        health.getWarnings(),
        Map.of("real_time", figures));
  }

  /**
   * Returns the send time for a tower message. The channel's time, which lags, would shorten the
   * message's delay, and a phone's clock estimate remembers its shortest delays for many seconds.
   */
  private long getWallTimeUs() {
    return (System.nanoTime() - epochNs) / 1000;
  }

  private void scheduleWindow() {
    long endUs =
        Math.min(getTimeUs() + WINDOW_US, Math.min(harness.getNextEventUs(), harness.getEndUs()));
    long dueNs = epochNs + 1000 * (endUs + services.delayUs());
    services
        .loop()
        .scheduleTask(
            dueNs,
            () -> {
              try {
                if (!stopped) {
                  runWindow(endUs, (System.nanoTime() - dueNs) / 1000);
                }
              } catch (RuntimeException e) {
                failure = "The medium has failed: " + e;
                ended.completeExceptionally(e);
              }
            });
  }

  private void runWindow(long endUs, long lagUs) {
    relay.runWindow(endUs, harness);
    harness.getTower().advanceTo(endUs);
    harness.getTower().deliverMessages(endUs, this);
    harness.advanceTo(endUs);
    health.addWindow(
        endUs, lagUs, relay.getFrameLag().drainTotals(), services.radio().drainLostDatagramCount());
    if (!radioProfile.equals(channel.getRadioProfile())) {
      radioProfile = channel.getRadioProfile();
      services
          .registry()
          .getProcesses()
          .forEach(
              process ->
                  services
                      .registry()
                      .sendMessage(process, new Message.SetRadioProfile(radioProfile)));
    }
    if (endUs >= nextCheckUs) {
      nextCheckUs += RunMonitor.CHECK_INTERVAL_US;
      monitor.checkProcesses(endUs, lagUs);
    }
    if (endUs < harness.getEndUs()) {
      scheduleWindow();
    } else {
      services
          .registry()
          .getProcesses()
          .forEach(process -> services.registry().sendMessage(process, new Message.Finish()));
      ended.complete(true);
    }
  }
}
