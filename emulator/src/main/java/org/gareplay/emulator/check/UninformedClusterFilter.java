package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.PhoneFaults;

/**
 * Takes a cluster's phones offline while none of them has a tower link, and none has ever given an
 * outcome. They cannot know any segment's number, and so are checked like phones that start later.
 */
final class UninformedClusterFilter implements Consumer<HistoryEvent> {
  private static final class Cluster {
    final Map<Integer, Online> viewersByPhone = new HashMap<>();
    boolean informed;
    boolean suspended;
  }

  private final Consumer<HistoryEvent> sink;
  private final PhoneFaults faults = new PhoneFaults();
  private final Map<Integer, Cluster> clustersById = new HashMap<>();
  private final Map<Integer, Cluster> clustersByPhone = new HashMap<>();

  UninformedClusterFilter(Consumer<HistoryEvent> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    faults.accept(event);
    if (event instanceof Online online) {
      Cluster cluster = clustersById.computeIfAbsent(online.cluster(), id -> new Cluster());
      clustersByPhone.put(online.phone(), cluster);
      cluster.viewersByPhone.put(online.phone(), online);
      if (!cluster.suspended) {
        sink.accept(online);
      }
      updateCluster(online.phone(), event.timeUs(), false);
      return;
    }
    sink.accept(event);
    if (event instanceof Offline offline) {
      Cluster cluster = clustersByPhone.get(offline.phone());
      if (cluster != null) {
        cluster.viewersByPhone.remove(offline.phone());
      }
      updateCluster(offline.phone(), event.timeUs(), false);
    } else if (event instanceof Played played) {
      updateCluster(played.phone(), event.timeUs(), true);
    } else if (event instanceof Fault fault) {
      fault.phones().forEach(phone -> updateCluster(phone, event.timeUs(), false));
    }
  }

  private void updateCluster(int phone, long timeUs, boolean hasOutcome) {
    Cluster cluster = clustersByPhone.get(phone);
    if (cluster == null) {
      return;
    }
    cluster.informed |= hasOutcome;
    boolean suspended =
        !cluster.informed
            && cluster.viewersByPhone.keySet().stream().allMatch(faults::isCutFromTower);
    if (suspended != cluster.suspended) {
      cluster.suspended = suspended;
      for (Online viewer : cluster.viewersByPhone.values()) {
        sink.accept(
            suspended
                ? new Offline(timeUs, viewer.phone(), viewer.cluster(), viewer.stream())
                : new Online(timeUs, viewer.phone(), viewer.cluster(), viewer.stream()));
      }
    }
  }
}
