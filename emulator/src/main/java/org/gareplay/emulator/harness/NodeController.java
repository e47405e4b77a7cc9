package org.gareplay.emulator.harness;

import java.util.EnumSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.OutageSettings;
import org.gareplay.emulator.scenario.PhoneProfile;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.record.GenerationCutter;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.server.origin.replica.OriginConfig;
import org.gareplay.server.replication.StartMode;

/** Makes the driver, the channel and the tower agree with the actions in force on each node. */
final class NodeController {
  private static final long LEADER_POLL_INTERVAL_US = 100_000;

  private final RunContext context;
  private final Map<String, SimulatedCamera> cameras;
  private final Fans fans;
  private final HeadMonitor headMonitor;
  private final String ticketSecretHex;
  private final byte[] signingKey;
  private final String publicKeyHex;
  private final RecurringOutages scans;
  private final RecurringOutages stalls;
  private final Map<NodeState, Set<Integer>> unreachableReplicas = new LinkedHashMap<>();
  private boolean isRunStarted;
  private OptionalInt latestLeader = OptionalInt.empty();

  NodeController(
      RunContext context,
      Harness.Options options,
      Fans fans,
      Map<String, SimulatedCamera> cameras,
      HeadMonitor headMonitor) {
    this.cameras = cameras;
    this.context = context;
    this.fans = fans;
    this.headMonitor = headMonitor;
    scans = RecurringOutages.createScans(context.scenario, context.scheduler, context.channel);
    stalls = RecurringOutages.createStalls(context.scenario, context.scheduler, context.tower);
    ticketSecretHex = options.ticketSecretHex();
    signingKey = HexFormat.of().parseHex(options.signingKeyHex());
    publicKeyHex = HexFormat.of().formatHex(SignedRecord.derivePublicKey(signingKey));
  }

  /** Starts every node that the events at time 0 have not crashed. */
  void startNodes() {
    isRunStarted = true;
    context.replicas.forEach(this::reconcileNode);
    context.edges.forEach(this::reconcileNode);
    context.cameras.forEach(this::reconcileNode);
    context.scheduler.scheduleRepeatedTask(
        LEADER_POLL_INTERVAL_US,
        () -> List.copyOf(unreachableReplicas.keySet()).forEach(this::reconcileOriginLinks));
    context.phones.forEach(this::reconcileNode);
    reconcileStalls();
  }

  void applyAction(NodeState node, Action action) {
    node.activeActions.add(action);
    node.isWipePending |= action instanceof Action.Crash crash && crash.wipe();
    if (action.recover() && node instanceof PhoneState phone) {
      fans.getFan(phone.index).beginAbsence();
    }
    reconcileNode(node);
  }

  void undoAction(NodeState node, Action action) {
    NodeState.removeAction(node.activeActions, action);
    reconcileNode(node);
  }

  /** Applies a change of {@link SettingOverrides#globalActions}. */
  void reconcileGlobalSettings() {
    Scenario scenario = context.overrides.getGlobalScenario();
    boolean hasRadioChanged =
        !scenario.radio().getRadioProfile().equals(context.channel.getRadioProfile());
    context.channel.setSettings(scenario.radio());
    context.tower.setSettings(context.getNowUs(), scenario.tower());
    context.replicas.forEach(this::reconcileNode);
    reconcileStalls();
    for (NodeState edge : context.edges) {
      if (edge.isStarted && hasRadioChanged) {
        context.driver.setEdgeCapacity(edge.id.index(), createCapacity(edge.id.index()));
      }
    }
  }

  private void reconcileStalls() {
    OutageSettings settings = context.overrides.getGlobalScenario().tower().stalls();
    context.phones.forEach(phone -> stalls.setSettings(phone.index, settings));
  }

  private void reconcileNode(NodeState node) {
    if (!isRunStarted) {
      return;
    }
    int index = node.id.index();
    if (node instanceof PhoneState phone) {
      reconcilePhone(phone);
      return;
    }
    context.driver.setWallClockError(
        node.id,
        Math.round(
            1000
                * node.findActions(Action.ClockStep.class)
                    .mapToDouble(Action.ClockStep::offsetMs)
                    .sum()));
    if (node.id.kind() == NodeId.Kind.CAMERA) {
      reconcileOriginLinks(node);
      reconcileProcess(node);
      Objects.requireNonNull(cameras.get(context.scenario.streams().get(index).name()))
          .setRunning(node.isRunning(), node.isStarted);
    } else if (node.id.kind() == NodeId.Kind.EDGE) {
      reconcileOriginLinks(node);
      context.tower.setEdgeConnected(index, !node.isCut(Action.Link.TOWER));
      reconcileProcess(node);
    } else {
      double fsyncMs = context.overrides.getNodeScenario(node).origin().fsyncMs();
      context.driver.setFsyncUs(index, Math.round(1000 * fsyncMs));
      context.driver.setReplicaLinksCut(index, node.isCut(Action.Link.REPLICAS));
      reconcileProcess(node);
    }
    if (isMatchTimeLost()) {
      cameras.values().forEach(SimulatedCamera::onMatchTimeLost);
    }
  }

  /** A client that started after the last replica had stopped has not learned the match time. */
  private boolean isMatchTimeLost() {
    long stoppedAtUs =
        context.replicas.stream().mapToLong(replica -> replica.crashedAtUs).max().orElseThrow();
    return context.replicas.stream().noneMatch(replica -> replica.isStarted)
        && Stream.concat(context.edges.stream(), context.cameras.stream())
            .noneMatch(
                client ->
                    client.isRunning()
                        && client.startedAtUs < stoppedAtUs
                        && context.canReachOrigin(client));
  }

  /** A cut with {@code leader_only} follows the leadership, and stays put during an election. */
  private void reconcileOriginLinks(NodeState node) {
    Set<Integer> replicaIds = new TreeSet<>();
    if (node.isCutFromAllReplicas()) {
      context.replicas.forEach(replica -> replicaIds.add(replica.id.index()));
    } else if (node.isCut(Action.Link.ORIGIN)) {
      OptionalInt leader = context.driver.getOriginLeader();
      latestLeader = leader.isPresent() ? leader : latestLeader;
      latestLeader.ifPresent(replicaIds::add);
    }
    Set<Integer> previous =
        node.isCut(Action.Link.ORIGIN)
            ? unreachableReplicas.put(node, replicaIds)
            : unreachableReplicas.remove(node);
    if (!replicaIds.equals(previous == null ? Set.of() : previous)) {
      context.driver.setUnreachableReplicas(node.id, replicaIds);
    }
  }

  private void reconcilePhone(PhoneState phone) {
    PhoneSample headSample = headMonitor.sampleIfHead(phone);
    int previousStartCount = phone.startCount;
    reconcileProfile(phone);
    reconcileProcess(phone);
    context.channel.setPowered(phone.index, phone.isRunning());
    context.channel.setTransmitCut(phone.index, phone.isCut(Action.Link.RADIO_TX));
    context.channel.setReceiveCut(phone.index, phone.isCut(Action.Link.RADIO_RX));
    context.tower.setConnected(
        context.getNowUs(), phone.index, phone.isStarted && !phone.isCut(Action.Link.TOWER));
    phone.hasBeenAdversary |= phone.isAdversary();
    if (phone.isStarted && phone.hasBeenAdversary) {
      reconcileAdversary(phone);
    }
    phone.hasWithheldVideo |= phone.isWithholding();
    if (phone.isStarted && phone.hasWithheldVideo) {
      context.driver.sendCommand(
          phone.index, new PhoneCommand.SetWithholding(phone.isWithholding()));
    }
    headMonitor.onPhoneChanged(phone, headSample);
    fans.getFan(phone.index).onPhoneChanged(phone.startCount > previousStartCount);
  }

  private void reconcileProfile(PhoneState phone) {
    PhoneProfile previous = phone.profile;
    Scenario scenario = context.overrides.getNodeScenario(phone);
    scans.setSettings(phone.index, scenario.phones().scans());
    PhoneProfile profile = scenario.drawPhone(phone.index);
    if (phone.startCount > 0 && profile.equals(previous)) {
      return;
    }
    phone.profile = profile;
    context.channel.setImpairments(phone.index, profile.impairments());
    context.channel.setBaseLoss(phone.index, profile.loss(), profile.lossBurstMs());
    context.tower.setPhoneRates(
        context.getNowUs(), phone.index, profile.downlinkMbps(), profile.uplinkMbps());
    if (profile.battery() != previous.battery()) {
      phone.batteryLevel = profile.battery();
    }
    if (phone.isStarted) {
      context.driver.sendCommand(phone.index, new PhoneCommand.SetBattery(phone.batteryLevel));
      context.driver.sendCommand(
          phone.index, new PhoneCommand.SetClock(getClockOffsetUs(phone), profile.clockDriftPpm()));
    }
  }

  private void reconcileAdversary(PhoneState phone) {
    Action.Pollute pollute =
        phone.findLatestAction(Action.Pollute.class).orElse(new Action.Pollute(0, false));
    Set<Action.ForgeKind> kinds = EnumSet.noneOf(Action.ForgeKind.class);
    phone.findActions(Action.Forge.class).forEach(forge -> kinds.addAll(forge.kinds()));
    context.driver.sendCommand(
        phone.index, new PhoneCommand.SetPollution(pollute.share(), pollute.sameError()));
    context.driver.sendCommand(phone.index, new PhoneCommand.SetForgery(kinds));
  }

  private void reconcileProcess(NodeState node) {
    boolean isCrashed = node.hasAction(Action.Crash.class);
    if (node.isStarted && isCrashed) {
      context.driver.crashNode(node.id);
      node.isStarted = false;
      node.crashedAtUs = context.getNowUs();
      node.isPaused = false;
    } else if (!node.isStarted && !isCrashed) {
      startNode(node);
      node.isStarted = true;
      node.isWipePending = false;
      node.startCount++;
      node.startedAtUs = context.getNowUs();
    }
    if (node.isStarted && node.isPaused != node.hasAction(Action.Pause.class)) {
      node.isPaused = !node.isPaused;
      if (node.id.kind() != NodeId.Kind.CAMERA) {
        context.driver.setPaused(node.id, node.isPaused);
      }
    }
  }

  private void startNode(NodeState node) {
    int index = node.id.index();
    VenueMap map = context.venue.map();
    long seed =
        context
            .scenario
            .createRandom(node.id.kind() + " start " + node.startCount, index)
            .nextLong();
    if (node instanceof PhoneState phone) {
      Ticket ticket =
          Ticket.issueTicket(HexFormat.of().parseHex(ticketSecretHex), index, phone.seat.cluster());
      PhoneConfig config =
          new PhoneConfig(ticket, map, publicKeyHex, phone.profile.getCacheBytes(), seed);
      context.driver.startPhone(
          new PhoneSetup(
              context.scenario.protocol(),
              config,
              getClockOffsetUs(phone),
              phone.profile.clockDriftPpm(),
              phone.batteryLevel),
          node.isWipePending);
    } else if (node.id.kind() == NodeId.Kind.EDGE) {
      context.driver.startEdge(
          new EdgeConfig(index, map, ticketSecretHex, createCapacity(index), seed));
    } else if (node.id.kind() == NodeId.Kind.CAMERA) {
      context.driver.startPublisher(index, context.scenario.streams().get(index));
    } else {
      if (node.pendingDiskCopy != null) {
        context.driver.restoreDisk(index, node.pendingDiskCopy);
        node.pendingDiskCopy = null;
      }
      context.driver.startOrigin(
          new OriginConfig(
              index,
              context.replicas.size(),
              signingKey,
              context.scenario.playoutDelayMs(),
              GenerationCutter.LIVE_TARGET_BYTES,
              node.startCount == 0 ? StartMode.NEW_CLUSTER : StartMode.NORMAL,
              seed),
          node.isWipePending);
    }
  }

  /**
   * Returns the figures that an operator would configure for the edge's sector. The tower's
   * capacity is the initial one: an edge must measure a change.
   */
  private EdgeConfig.Capacity createCapacity(int edgeId) {
    Scenario scenario = context.overrides.getGlobalScenario();
    int phoneCount = context.venue.getSectorPhoneCount(edgeId / scenario.tower().edgesPerSector());
    return new EdgeConfig.Capacity(
        scenario.radio().getRadioProfile(),
        context.scenario.tower().sectorMbps(),
        scenario.declared().getDeclaredLimit(scenario.tower().getDownloaderLimit(phoneCount)));
  }

  private static long getClockOffsetUs(PhoneState phone) {
    return Math.round(1000 * phone.profile.clockOffsetMs());
  }
}
