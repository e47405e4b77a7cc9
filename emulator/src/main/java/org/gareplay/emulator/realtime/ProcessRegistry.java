package org.gareplay.emulator.realtime;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.ProcessId;
import org.gareplay.emulator.realtime.radio.RadioServer;
import org.gareplay.emulator.realtime.radio.RadioSession;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.Connection;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/** Tracks the hosts and node processes of a run, and takes each process through its start-up. */
final class ProcessRegistry {
  private record RemoteHost(Connection connection, Address serverAddress) {}

  private final long runId = new SecureRandom().nextLong();
  private final List<Placement> placements;
  private final ControlServer control;
  private final RadioServer radio;
  private final Map<ProcessId, RemoteHost> hosts = new HashMap<>();
  private final Map<ProcessId, RemoteProcess> processes = new LinkedHashMap<>();
  private final Map<NodeId, ProcessId> processIds = new HashMap<>();
  private @Nullable BiFunction<RemoteProcess, RadioSession, Message.Configure> configurationFactory;
  private Message.@Nullable Start start;

  ProcessRegistry(List<Placement> placements, ControlServer control, RadioServer radio) {
    this.placements = placements;
    this.control = control;
    this.radio = radio;
    for (Placement placement : placements) {
      processes.put(placement.id(), new RemoteProcess(placement, 0, false));
      placement.listNodes().forEach(node -> processIds.put(node, placement.id()));
    }
  }

  Collection<RemoteProcess> getProcesses() {
    return processes.values();
  }

  RemoteProcess getProcess(NodeId node) {
    return Objects.requireNonNull(processes.get(processIds.get(node)));
  }

  /** Returns the process if {@code incarnation} is its current one. */
  @Nullable RemoteProcess findProcess(ProcessId id, int incarnation) {
    RemoteProcess process = processes.get(id);
    return process != null && process.incarnation == incarnation && !process.isKilled()
        ? process
        : null;
  }

  List<ProcessId> listMissingHosts() {
    return placements.stream()
        .map(Placement::host)
        .filter(Objects::nonNull)
        .distinct()
        .filter(host -> !hosts.containsKey(host))
        .toList();
  }

  /** Returns the server addresses of one role: consecutive port pairs on each host. */
  List<VenueFile.Node> allocateAddresses(NodeId.Kind kind, PortAllocator ports) throws IOException {
    List<VenueFile.Node> nodes = new ArrayList<>();
    for (Placement placement : placements) {
      if (placement.id().kind() == kind) {
        Address first = Objects.requireNonNull(hosts.get(placement.host())).serverAddress;
        nodes.add(
            new VenueFile.Node(first.host(), ports.allocatePort(first), ports.allocatePort(first)));
      }
    }
    return nodes;
  }

  void launchProcesses(
      BiFunction<RemoteProcess, RadioSession, Message.Configure> configurationFactory) {
    this.configurationFactory = configurationFactory;
    processes.values().forEach(this::sendState);
  }

  void startRun(long epochNs) {
    start = new Message.Start(epochNs);
    processes.values().forEach(this::startIfReady);
  }

  /** Makes each process repeat its start-up with an empty disk: in the same JVM if it is ready. */
  void resetProcesses() {
    start = null;
    for (RemoteProcess process : processes.values()) {
      control.sendMessage(process.connection, new Message.Reset());
      if (process.session != null) {
        radio.closeSession(process.session);
      }
    }
    radio.discardInput();
    processes.replaceAll(
        (id, process) ->
            new RemoteProcess(
                process.placement, process.incarnation + (process.ready ? 0 : 1), true));
    processes.values().forEach(this::sendState);
  }

  void finishHosts(boolean hasRunEnded) {
    Message message = hasRunEnded ? new Message.Finish() : new Message.Abort();
    hosts.values().forEach(host -> control.sendMessage(host.connection, message));
  }

  void setState(RemoteProcess process, Message.ProcessState state) {
    process.state = state;
    if (process.isKilled() && process.session != null) {
      radio.closeSession(process.session);
      process.session = null;
    }
    sendState(process);
  }

  /** Launches a new incarnation of the process of {@code node} if the current one was killed. */
  RemoteProcess ensureLaunched(NodeId node, boolean wipe, long nowUs) {
    RemoteProcess process = getProcess(node);
    if (process.isKilled()) {
      process = new RemoteProcess(process.placement, process.incarnation + 1, wipe);
      process.reportedUntilUs = nowUs;
      processes.put(process.placement.id(), process);
      sendState(process);
    }
    return process;
  }

  /** Sends a message now, or when the process becomes reachable. */
  void sendMessage(RemoteProcess process, Message message) {
    process.deferredMessages.add(message);
    flushMessages(process);
  }

  void flushMessages(RemoteProcess process) {
    while (process.isReachable() && !process.deferredMessages.isEmpty()) {
      control.sendMessage(process.connection, process.deferredMessages.remove());
    }
  }

  void onHostHello(Connection connection, Message.HostHello hello) {
    RemoteHost host = new RemoteHost(connection, hello.serverAddress());
    if (!host.equals(hosts.put(hello.host(), host)) && configurationFactory != null) {
      processes.values().stream()
          .filter(process -> hello.host().equals(process.placement.host()))
          .forEach(this::sendState);
    }
  }

  void onNodeHello(Connection connection, RemoteProcess process, Message.NodeHello hello) {
    if (configurationFactory == null || (hello.ready() && process.session == null)) {
      return; // From an earlier run, or sent before the process received Reset.
    }
    process.connection = connection;
    process.nonce = hello.nonce();
    process.ready = hello.ready();
    if (process.session == null) {
      process.session =
          radio.openSession(process.placement.firstPhone(), process.placement.phoneCount());
    }
    if (!process.ready) {
      control.sendMessage(connection, configurationFactory.apply(process, process.session));
    }
    startIfReady(process);
  }

  private void startIfReady(RemoteProcess process) {
    if (start != null && process.ready && !process.started) {
      process.started = true;
      control.sendMessage(process.connection, start);
      flushMessages(process);
    }
  }

  private void sendState(RemoteProcess process) {
    RemoteHost host = hosts.get(process.placement.host());
    if (host != null) {
      control.sendMessage(
          host.connection,
          new Message.SetProcess(
              runId,
              process.placement.id(),
              process.incarnation,
              process.state,
              process.placement.phoneCount()));
    }
  }
}
