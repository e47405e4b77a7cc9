package org.gareplay.emulator.realtime.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.NodeEvent;

/** Builds {@link Message.Status} messages, and keeps events until the medium acknowledges them. */
final class StatusSender {
  /** Without an acknowledgement, only every this many ticks send a status. */
  private static final int RETRY_TICK_COUNT = 10;

  private final NodeContext context;
  private final NodeService service;
  private final List<NodeEvent> unacknowledgedEvents = new ArrayList<>();
  private long acknowledgedCount;
  private boolean acknowledgementPending;
  private long tickCount;
  private long previousCpuMs = NodeProcess.getCpuMs();

  StatusSender(NodeContext context, NodeService service) {
    this.context = context;
    this.service = service;
  }

  void onTick() {
    if (++tickCount % RETRY_TICK_COUNT == 0 || !acknowledgementPending) {
      sendStatus(false);
    }
  }

  void onAcknowledge(long eventCount) {
    unacknowledgedEvents.subList(0, (int) (eventCount - acknowledgedCount)).clear();
    acknowledgedCount = eventCount;
    acknowledgementPending = false;
  }

  void sendStatus(boolean finished) {
    long timeUs = context.getTrueTimeUs();
    while (!context.events.isEmpty()) {
      unacknowledgedEvents.add(context.events.remove());
    }

    boolean includeCounters =
        finished || (tickCount % RETRY_TICK_COUNT == 0 && context.isSingleNode());
    long cpuMs =
        finished || tickCount % RETRY_TICK_COUNT == 0 ? NodeProcess.getCpuMs() : previousCpuMs;
    context.sendMessage(
        new Message.Status(
            timeUs,
            acknowledgedCount,
            List.copyOf(unacknowledgedEvents),
            service.drainSamples(acknowledgementPending),
            includeCounters ? service.getCounters() : Map.of(),
            service.drainHealth(),
            cpuMs - previousCpuMs,
            finished));
    previousCpuMs = cpuMs;
    acknowledgementPending = true;
  }
}
