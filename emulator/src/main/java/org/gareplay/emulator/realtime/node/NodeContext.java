package org.gareplay.emulator.realtime.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.NodeEvent;
import org.gareplay.emulator.realtime.radio.RadioClient;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NodeService}'s view of the run: its settings, clocks and link to the medium.
 * Thread-safe.
 */
final class NodeContext {
  final NodeProcess.Options options;
  final Message.Configure configuration;
  final RadioClient radio;
  final Queue<NodeEvent> events = new ConcurrentLinkedQueue<>();

  private final Consumer<Message> sender;
  private final Runnable statusTrigger;
  private final AtomicLong serverTimeUs = new AtomicLong();
  private volatile @Nullable Long epochNs;

  NodeContext(
      NodeProcess.Options options,
      Message.Configure configuration,
      Consumer<Message> sender,
      Runnable statusTrigger)
      throws IOException {
    this.options = options;
    this.configuration = configuration;
    this.sender = sender;
    this.statusTrigger = statusTrigger;
    radio =
        new RadioClient(
            new InetSocketAddress(options.medium().host(), configuration.radioPort()),
            configuration.session(),
            configuration.radioProfile());
  }

  void sendMessage(Message message) {
    sender.accept(message);
  }

  /** Returns whether the process has one node, and is killed when that node crashes. */
  boolean isSingleNode() {
    return configuration.session().phoneCount() <= 1;
  }

  /** Queues an event, except the records that a restarting replica repeats from its disk. */
  void addEvent(NodeEvent event) {
    if (event.timeUs() == 0 && options.incarnation() > 0) {
      return;
    }

    events.add(event);
    if (isSingleNode()) {
      statusTrigger.run();
    }
  }

  void setEpochNs(long epochNs) {
    this.epochNs = epochNs;
  }

  /** Converts a {@link System#nanoTime} value to the true time, which is 0 until the run starts. */
  long toTrueUs(long localNs) {
    Long startNs = epochNs;
    return startNs == null
        ? 0
        : Math.max(0, (radio.getClock().toMediumNs(localNs) - startNs) / 1000);
  }

  long getTrueTimeUs() {
    return toTrueUs(System.nanoTime());
  }

  /** Returns the medium's wall clock, in place of the NTP that a venue's servers would share. */
  long getServerTimeUs() {
    return serverTimeUs.accumulateAndGet(
        radio.getClock().toMediumNs(System.nanoTime()) / 1000 + configuration.serverClockOffsetUs(),
        Math::max);
  }
}
