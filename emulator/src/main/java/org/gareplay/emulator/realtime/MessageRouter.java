package org.gareplay.emulator.realtime;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.server.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Dispatches incoming messages on the medium's event loop, during start-up and during the run. */
final class MessageRouter {

  @Nullable ProcessRegistry registry;

  /** Null before time 0. */
  @Nullable Medium medium;

  /** Describes the latest unexpected exit of a process. */
  @Nullable String processFailure;

  private final Map<Integer, RemoteProcess> processesByConnection = new HashMap<>();

  long getTimeUs() {
    return medium == null ? 0 : medium.getTimeUs();
  }

  void onEdgeMessage(Message.TowerData data) {
    if (medium != null) {
      medium.sendDownlink(data);
    }
  }

  void onControlMessage(Connection connection, Message message) {
    if (registry == null) {
      return;
    }
    RemoteProcess sender = processesByConnection.get(connection.getId());
    if (message instanceof Message.HostHello hello) {
      registry.onHostHello(connection, hello);
    } else if (message instanceof Message.NodeHello hello) {
      onNodeHello(registry, connection, hello);
    } else if (message instanceof Message.ProcessExited exited) {
      processFailure = "Process " + exited.process() + " ended unexpectedly: " + exited.reason();
      RemoteProcess process = registry.findProcess(exited.process(), exited.incarnation());
      if (process != null) {
        process.exitReason = processFailure;
      }
      if (medium != null) {
        medium.addWarning(processFailure);
      }
    } else if (sender != null && message instanceof Message.Leadership leadership) {
      sender.leader = leadership.leader();
    } else if (sender != null && medium != null) {
      if (message instanceof Message.Status status) {
        medium.getMonitor().onStatus(sender, status);
      } else if (message instanceof Message.TowerData data && !sender.isKilled()) {
        medium.sendUplink(data);
      }
    }
  }

  private void onNodeHello(
      ProcessRegistry processes, Connection connection, Message.NodeHello hello) {
    RemoteProcess process = processes.findProcess(hello.process(), hello.incarnation());
    if (process == null) {
      return;
    }
    if (medium != null && process.started && process.nonce != hello.nonce()) {
      medium.getMonitor().onProcessReplaced(process);
    } else {
      processesByConnection.put(connection.getId(), process);
      processes.onNodeHello(connection, process, hello);
    }
  }
}
