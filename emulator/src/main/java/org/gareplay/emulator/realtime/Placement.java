package org.gareplay.emulator.realtime;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.realtime.control.ProcessId;
import org.gareplay.emulator.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Where one node process runs, and which phones it has.
 *
 * @param host null for the phone that runs inside the medium's JVM
 */
record Placement(ProcessId id, @Nullable ProcessId host, int firstPhone, int phoneCount) {
  static final int MAX_PHONE_COUNT = 5000;

  private static final int MAX_PROCESSES_PER_HOST = 250;

  /** Splits the phones evenly over their hosts, and assigns servers to theirs round-robin. */
  static List<Placement> placeProcesses(
      Scenario scenario, EmulationOptions options, EmulationOptions.Network network) {
    EmulationOptions.checkRange(
        "layout: the phone count in real time", scenario.getPhoneCount(), 1, MAX_PHONE_COUNT);
    List<Placement> placements = new ArrayList<>();
    int phoneCount = scenario.getPhoneCount() - (options.interactive() ? 1 : 0);
    int hostCount = Math.max(1, network.getHostCount(NodeId.Kind.PHONE));
    for (int host = 0; host < hostCount; host++) {
      int first = host * phoneCount / hostCount;
      int end = (host + 1) * phoneCount / hostCount;
      EmulationOptions.checkRange(
          "--phones-per-process",
          options.phonesPerProcess(),
          1 + (end - first - 1) / MAX_PROCESSES_PER_HOST,
          MAX_PHONE_COUNT);
      for (; first < end; first += options.phonesPerProcess()) {
        placements.add(
            new Placement(
                new ProcessId(NodeId.Kind.PHONE, placements.size()),
                new ProcessId(NodeId.Kind.PHONE, host),
                first,
                Math.min(options.phonesPerProcess(), end - first)));
      }
    }
    if (options.interactive()) {
      placements.add(
          new Placement(new ProcessId(NodeId.Kind.PHONE, placements.size()), null, phoneCount, 1));
    }
    placements.addAll(placeServers(NodeId.Kind.ORIGIN, scenario.origin().replicaCount(), network));
    placements.addAll(placeServers(NodeId.Kind.EDGE, scenario.tower().getEdgeCount(), network));
    return placements;
  }

  /** Returns whether {@code crash} and {@code pause} are signals to this process. */
  boolean usesSignals() {
    return host != null && phoneCount <= 1;
  }

  List<NodeId> listNodes() {
    return phoneCount == 0
        ? List.of(new NodeId(id.kind(), id.index()))
        : IntStream.range(firstPhone, firstPhone + phoneCount).mapToObj(NodeId::ofPhone).toList();
  }

  private static List<Placement> placeServers(
      NodeId.Kind kind, int count, EmulationOptions.Network network) {
    int hostCount = Math.max(1, network.getHostCount(kind));
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new Placement(
                    new ProcessId(kind, index), new ProcessId(kind, index % hostCount), 0, 0))
        .toList();
  }
}
