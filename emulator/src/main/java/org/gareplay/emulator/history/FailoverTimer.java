package org.gareplay.emulator.history;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent.FailoverClock;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.HeadLost;
import org.gareplay.emulator.history.HistoryEvent.HeadStarted;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;

/**
 * Pairs each lost head with the next {@code head_started} of its cluster, oldest loss first. In a
 * history without {@code run_started}, a head is lost when a crash, pause or cut lists a phone that
 * has started as a head.
 */
public final class FailoverTimer implements HistoryAnalyser {
  private static final Set<String> DISABLING_ACTIONS = Set.of("crash", "pause", "cut");

  /** A lost head learns of its removal, or steps down, within this time after its fault ends. */
  private static final long STALE_ROLE_US = 1_000_000;

  /**
   * One lost head.
   *
   * @param durationUs how long the failover clock ran until the replacement or the history's end
   */
  public record Failover(HeadLost loss, long durationUs, boolean replaced) {}

  private record PendingLoss(HeadLost loss, long clockUs) {}

  private static final class ClusterState {
    final Deque<PendingLoss> losses = new ArrayDeque<>();
    boolean running = true;
    long clockUs;
    long updatedAtUs;
    private long matchedAtUs;
    private int matchedCount;

    /** Returns whether an earlier pending loss remains that an unstarted head was to replace. */
    boolean matchLostReplacement(long nowUs) {
      matchedCount = nowUs == matchedAtUs ? matchedCount + 1 : 1;
      matchedAtUs = nowUs;
      return matchedCount
          <= losses.stream().filter(pending -> pending.loss.timeUs() < nowUs).count();
    }

    long advanceClock(long nowUs) {
      clockUs += running ? nowUs - updatedAtUs : 0;
      updatedAtUs = nowUs;
      return clockUs;
    }
  }

  private final Consumer<Failover> sink;
  private final Map<Integer, ClusterState> clusters = new TreeMap<>();
  private final Map<Integer, Integer> clusterByHead = new HashMap<>();

  /** For each head that has not started since its loss, when its lost term is certainly over. */
  private final Map<Integer, Long> termEndUsByLostHead = new HashMap<>();

  private boolean hasExplicitLosses;

  public FailoverTimer(Consumer<Failover> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof RunStarted) {
      hasExplicitLosses = true;
    } else if (event instanceof HeadLost loss) {
      addLoss(loss);
    } else if (event instanceof HeadStarted head) {
      clusterByHead.put(head.phone(), head.cluster());
      termEndUsByLostHead.remove(head.phone());
      completeOldestLoss(getCluster(head.cluster()), head.timeUs(), true);
    } else if (event instanceof FailoverClock clock) {
      ClusterState cluster = getCluster(clock.cluster());
      cluster.advanceClock(clock.timeUs());
      cluster.running = clock.running();
    } else if (event instanceof Fault fault && fault.undo()) {
      for (int phone : fault.phones()) {
        termEndUsByLostHead.replace(phone, fault.timeUs() + STALE_ROLE_US);
      }
    } else if (!hasExplicitLosses
        && event instanceof Fault fault
        && DISABLING_ACTIONS.contains(fault.action())) {
      for (int phone : fault.phones()) {
        Integer cluster = clusterByHead.get(phone);
        if (cluster != null) {
          addLoss(new HeadLost(fault.timeUs(), phone, cluster));
        }
      }
    }
  }

  @Override
  public void finishHistory(long endUs) {
    for (ClusterState cluster : clusters.values()) {
      while (!cluster.losses.isEmpty()) {
        completeOldestLoss(cluster, endUs, false);
      }
    }
  }

  /** A head that has not started leaves no second vacancy within the term that it already lost. */
  private void addLoss(HeadLost loss) {
    ClusterState cluster = getCluster(loss.cluster());
    boolean hadStarted = clusterByHead.remove(loss.phone()) != null;
    Long termEndUs = termEndUsByLostHead.put(loss.phone(), Long.MAX_VALUE);
    boolean wasAlreadyLost = termEndUs != null && loss.timeUs() <= termEndUs;
    if (hadStarted || !(wasAlreadyLost || cluster.matchLostReplacement(loss.timeUs()))) {
      cluster.losses.add(new PendingLoss(loss, cluster.advanceClock(loss.timeUs())));
    }
  }

  private void completeOldestLoss(ClusterState cluster, long nowUs, boolean replaced) {
    PendingLoss pending = cluster.losses.poll();
    if (pending != null) {
      sink.accept(
          new Failover(pending.loss, cluster.advanceClock(nowUs) - pending.clockUs, replaced));
    }
  }

  private ClusterState getCluster(int cluster) {
    return clusters.computeIfAbsent(cluster, key -> new ClusterState());
  }
}
