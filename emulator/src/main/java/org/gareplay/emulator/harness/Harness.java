package org.gareplay.emulator.harness;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.Frame;
import org.gareplay.emulator.channel.TransmitListener;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryPipeline;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.report.Measurements;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.report.RunRecorder;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.Range;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.emulator.tower.Tower;
import org.gareplay.emulator.tower.TowerTotals;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.Counters;

/**
 * The part of a run that is the same in virtual and in real time: the channel and the tower, the
 * cameras, the fans, the scenario's events, all measurements and the history. Not thread-safe.
 *
 * <p>The {@link Driver} moves frames and messages through {@link #getChannel} and {@link
 * #getTower}, calls {@link #advanceTo} at {@link #getNextEventUs} between two channel windows, and
 * reports what the nodes do. All times are true microseconds since the start of the run.
 */
public final class Harness implements TransmitListener, Closeable {
  /**
   * The driver's parameters.
   *
   * @param signingKeyHex the origin's 32-byte Ed25519 private key
   * @param hostLatencyUs see {@link org.gareplay.emulator.channel.ChannelConfig}
   * @param historyExecutor writes, checks and scores the history
   * @param towerExecutor runs the tower's transfers
   */
  public record Options(
      Path outputDirectory,
      String ticketSecretHex,
      String signingKeyHex,
      int hostLatencyUs,
      int partitionSize,
      Executor historyExecutor,
      Executor towerExecutor) {
    /** Creates options that run everything on the calling thread. */
    public Options(
        Path outputDirectory,
        String ticketSecretHex,
        String signingKeyHex,
        int hostLatencyUs,
        int partitionSize) {
      this(
          outputDirectory,
          ticketSecretHex,
          signingKeyHex,
          hostLatencyUs,
          partitionSize,
          Runnable::run,
          Runnable::run);
    }
  }

  private final RunContext context;
  private final ProtocolPlugin plugin;
  private final Map<String, SimulatedCamera> cameras = new HashMap<>();
  private final Publications publications;
  private final Fans fans;
  private final FrameUtility frameUtility;
  private final HeadMonitor headMonitor;
  private final RecentTransmissions transmissions;
  private final EventRunner eventRunner;
  private final UsageMeter usageMeter;
  private final ClockErrorMeter clockErrorMeter;
  private final RunRecorder recorder;
  private final HistoryPipeline history;

  /** Prepares a run. The driver receives its first call during {@code advanceTo(0)}. */
  public Harness(Scenario scenario, Driver driver, Options options) throws IOException {
    history = new HistoryPipeline(this::writeEvent, options.historyExecutor());
    plugin = ProtocolPlugins.getPlugin(scenario.protocol());
    context = new RunContext(scenario, driver, options, history);
    fans = new Fans(context, cameras);
    transmissions = new RecentTransmissions(context.phones.size());
    ClusterCoverage coverage = new ClusterCoverage(context);
    headMonitor =
        new HeadMonitor(
            context, coverage, transmissions, new WatchedVideo(coverage, fans, cameras));
    NodeController controller = new NodeController(context, options, fans, cameras, headMonitor);
    context.scheduler.scheduleTask(0, scenario.events().size(), controller::startNodes);
    for (int index = 0; index < scenario.streams().size(); index++) {
      cameras.put(scenario.streams().get(index).name(), new SimulatedCamera(context, index));
    }
    publications = new Publications(context, cameras);
    frameUtility = new FrameUtility(context, coverage, publications, fans);

    eventRunner =
        new EventRunner(
            context, controller, new TargetResolver(context, headMonitor, transmissions));
    usageMeter = new UsageMeter(context, eventRunner::crashPhone);
    clockErrorMeter = new ClockErrorMeter(context, transmissions);
    recorder = RunRecorder.create(scenario, options.outputDirectory());
  }

  public Channel getChannel() {
    return context.channel;
  }

  public Tower getTower() {
    return context.tower;
  }

  public Venue getVenue() {
    return context.venue;
  }

  public long getEndUs() {
    return Scheduler.toMicroseconds(context.scenario.durationS());
  }

  public long getNextEventUs() {
    return context.scheduler.getNextTaskUs();
  }

  /**
   * Runs the events, cameras, requests and measurements that are due at or before {@code nowUs}.
   */
  public void advanceTo(long nowUs) {
    context.scheduler.advanceTo(nowUs);
  }

  /**
   * Writes the history before {@code timeUs}. The driver must report nothing earlier afterwards.
   */
  public void flushHistory(long timeUs) {
    history.flushBefore(
        cameras.values().stream()
            .mapToLong(SimulatedCamera::getProvisionalSinceUs)
            .reduce(headMonitor.writeEventsBefore(timeUs), Math::min));
  }

  @Override
  public void onTransmit(int sender, long startUs, Frame frame) {
    transmissions.addFrame(startUs, sender, frame.sizeBytes());
    if (plugin.isHeadVideo(frame.payload())
        && (headMonitor.hasStarted(sender)
            || frameUtility.isUsable(startUs, sender, frame.payload()))) {
      headMonitor.onHeadVideo(startUs, sender, frame.sizeBytes());
    }
  }

  /** Discards what a phone did after its crash, before a real-time driver's kill reached it. */
  public void onPhoneOutput(PhoneOutput output) {
    if (context.phones.get(output.phone()).wasCrashedAt(output.timeUs())) {
      return;
    }
    if (output instanceof PhoneOutput.Takeover takeover) {
      headMonitor.onTakeover(takeover.timeUs(), takeover.phone(), takeover.replacedPhone());
    } else {
      fans.getFan(output.phone()).onOutput(output);
    }
  }

  /** Handles a record that any origin replica committed. Repetitions are ignored. */
  public void onPublished(long timeUs, SignedRecord record) {
    publications.onPublished(timeUs, record);
  }

  /** Handles {@link org.gareplay.protocol.edge.EdgeHost#onHeadRemoved}. */
  public void onHeadRemoved(long timeUs, int phone, boolean planned) {
    headMonitor.onHeadRemoved(timeUs, phone, planned);
  }

  /** Reports that an edge made {@code phone} a head. */
  public void onHeadAppointed(int phone) {
    headMonitor.onHeadAppointed(phone);
  }

  /** Handles {@link org.gareplay.protocol.edge.EdgeHost#onHeadReplaced}. */
  public void onHeadReplaced(int phone, int replacedPhone) {
    headMonitor.onHeadReplaced(phone, replacedPhone);
  }

  /** Adds an event to the running scenario. Its {@code at_s} counts from now. */
  public void injectEvent(ScenarioEvent event) {
    double nowS = context.getNowUs() / 1e6;
    Range atS = new Range(nowS + event.atS().min(), nowS + event.atS().max());
    eventRunner.addEvent(
        new ScenarioEvent(atS, event.action(), event.target(), event.durationS(), event.label()));
  }

  /**
   * Has the running phones that {@code filter} accepts play a clip that is not the scenario's, and
   * returns their count. The report does not score it.
   */
  public int requestClip(String clipName, IntPredicate filter) {
    int[] phones =
        IntStream.range(0, context.phones.size())
            .filter(filter.and(phone -> context.phones.get(phone).isRunning()))
            .toArray();
    for (int phone : phones) {
      context.driver.sendCommand(phone, new PhoneCommand.RequestClip(clipName));
    }
    return phones.length;
  }

  /**
   * Applies an action that no event caused, such as the loss of a host.
   *
   * @param sinceUs when it took effect; not before the latest {@link #flushHistory}
   */
  public void applyAction(List<NodeId> nodes, Action action, long sinceUs) {
    context.detectionDelayUs = context.getNowUs() - sinceUs;
    eventRunner.applyAction(action, nodes.stream().map(context::getNode).toList());
    headMonitor.stopClocksOfDisabledClusters();
    context.detectionDelayUs = 0;
  }

  /** Undoes {@link #applyAction}. */
  public void undoAction(List<NodeId> nodes, Action action) {
    eventRunner.undoAction(action, nodes.stream().map(context::getNode).toList());
  }

  /** Returns a live view of the load samples, one per completed second. */
  public List<Measurements.Sample> getTimeline() {
    return Collections.unmodifiableList(usageMeter.getTimeline());
  }

  /** Writes per-phone diagnostics; {@code epochUs} is the server time at the start of the run. */
  public void writePhoneCsv(Path file, long epochUs) throws IOException {
    PhoneCsv.writeFile(file, context, fans, epochUs);
  }

  /**
   * Ends the run at {@link #getEndUs} and writes its files.
   *
   * @param warnings sentences from the driver that qualify the results
   * @param extras further keys for report.json
   */
  public Report finishRun(Measurements.Run run, List<String> warnings, Map<String, ?> extras)
      throws IOException {
    advanceTo(getEndUs());
    usageMeter.takeSample();
    headMonitor.finishRun();
    cameras.values().forEach(camera -> camera.confirmCaptures(Long.MAX_VALUE));
    flushHistory(getEndUs() + 1);
    history.awaitFlushes();
    TowerTotals towerTotals = context.tower.getTotals();
    Map<String, Object> allExtras = new LinkedHashMap<>(extras);
    allExtras.put("stand_in_count", headMonitor.getStandInCount());
    allExtras.put("late_failovers", headMonitor.createLateFailoverReport(getEndUs()));
    allExtras.put("tower_counters", towerTotals.toMap());
    allExtras.put("phone_counters", sumCounters(context.phones));
    allExtras.put("edge_counters", sumCounters(context.edges));
    List<Double> controlShares =
        context.phones.stream()
            .map(phone -> context.channel.getUsage(phone.index).controlUs() / (double) getEndUs())
            .toList();
    return recorder.finishRun(
        new Measurements(
            run,
            new Measurements.Radio(context.channel.getTotals(), controlShares),
            new Measurements.Tower(towerTotals.downlinkBytes(), towerTotals.collapseCount()),
            new Measurements.Phones(
                clockErrorMeter.getP99Ms(),
                headMonitor.getFalseTakeoverCount(),
                context.phones.stream().map(phone -> phone.batteryDrain).toList()),
            usageMeter.getTimeline(),
            Stream.concat(warnings.stream(), eventRunner.getWarnings().stream()).toList(),
            allExtras));
  }

  @Override
  public void close() throws IOException {
    try (recorder) {
      history.awaitFlushes();
    }
  }

  private void writeEvent(HistoryEvent event) {
    recorder.accept(event);
  }

  private Map<String, Long> sumCounters(List<? extends NodeState> nodes) {
    Counters sums = new Counters();
    nodes.forEach(node -> context.driver.getCounters(node.id).forEach(sums::add));
    return sums.toMap();
  }
}
