package org.gareplay.emulator.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.emulator.history.HistoryEvent.FailoverClock;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.HeadLost;
import org.gareplay.emulator.history.HistoryEvent.HeadStarted;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each lost head with the {@code head_started} that {@code replaces} it.
 *
 * <p>Two kinds of history predate that field. In version 1, a new head ends its cluster's oldest
 * loss, and only started heads are lost. The same holds without {@code run_started}, until the
 * field first occurs; there, a head is lost when a crash, pause or cut lists it.
 */
public final class FailoverTimer implements HistoryAnalyser {
  private static final Set<String> DISABLING_ACTIONS = Set.of("crash", "pause", "cut");

  /**
   * One lost head.
   *
   * @param durationUs how long the failover clock ran until the replacement or the history's end
   */
  public record Failover(HeadLost loss, long durationUs, boolean replaced) {}

  private static final class Clock {
    final HeadLost loss;
    boolean running;
    long elapsedUs;
    long updatedAtUs;

    Clock(HeadLost loss, boolean running) {
      this.loss = loss;
      this.running = running;
      updatedAtUs = loss.timeUs();
    }

    void setRunning(long nowUs, boolean isRunning) {
      elapsedUs += running ? nowUs - updatedAtUs : 0;
      updatedAtUs = nowUs;
      running = isRunning;
    }
  }

  private final Consumer<Failover> sink;

  /** Oldest first. A head that returns to replace another can have several. */
  private final List<Clock> clocks = new ArrayList<>();

  private final Map<Integer, Integer> clusterByHead = new HashMap<>();
  private final Set<Integer> stoppedClusters = new HashSet<>();
  private boolean hasExplicitLosses;
  private boolean namesReplacedHeads;

  public FailoverTimer(Consumer<Failover> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof RunStarted run) {
      hasExplicitLosses = true;
      namesReplacedHeads = run.version() > 1;
    } else if (event instanceof HeadLost loss) {
      addLoss(loss);
    } else if (event instanceof HeadStarted head) {
      addHead(head);
    } else if (event instanceof FailoverClock change) {
      updateClocks(change);
    } else if (!hasExplicitLosses
        && event instanceof Fault fault
        && !fault.undo()
        && DISABLING_ACTIONS.contains(fault.action())) {
      for (int phone : fault.phones()) {
        Integer cluster = clusterByHead.get(phone);
        if (cluster != null) {
          addLoss(new HeadLost(fault.timeUs(), phone, cluster, false));
        }
      }
    }
  }

  @Override
  public void finishHistory(long endUs) {
    List.copyOf(clocks).forEach(clock -> endLoss(clock, endUs, false));
  }

  public boolean hasUnreplacedLoss(int cluster) {
    return findClocks(cluster).findAny().isPresent();
  }

  /** A head that is lost again before it starts again keeps its first clock. */
  private void addLoss(HeadLost loss) {
    if (clusterByHead.remove(loss.phone()) != null
        || (namesReplacedHeads && findHeadClocks(loss.phone()).findAny().isEmpty())) {
      clocks.add(new Clock(loss, !stoppedClusters.contains(loss.cluster())));
    }
  }

  private void addHead(HeadStarted head) {
    clusterByHead.put(head.phone(), head.cluster());
    namesReplacedHeads |= head.replaces() != null;
    Clock clock =
        (namesReplacedHeads ? findHeadClocks(head.replaces()) : findClocks(head.cluster()))
            .findFirst()
            .orElse(null);
    if (clock != null) {
      endLoss(clock, head.timeUs(), true);
    }
  }

  private void updateClocks(FailoverClock change) {
    if (change.phone() != null) {
      findHeadClocks(change.phone())
          .filter(clock -> change.lostAtUs() == null || change.lostAtUs() == clock.loss.timeUs())
          .forEach(clock -> clock.setRunning(change.timeUs(), change.running()));
      return;
    }
    findClocks(change.cluster())
        .forEach(clock -> clock.setRunning(change.timeUs(), change.running()));
    if (change.running()) {
      stoppedClusters.remove(change.cluster());
    } else {
      stoppedClusters.add(change.cluster());
    }
  }

  private Stream<Clock> findClocks(int cluster) {
    return clocks.stream().filter(clock -> clock.loss.cluster() == cluster);
  }

  private Stream<Clock> findHeadClocks(@Nullable Integer phone) {
    return clocks.stream().filter(clock -> phone != null && clock.loss.phone() == phone);
  }

  private void endLoss(Clock clock, long nowUs, boolean replaced) {
    clocks.remove(clock);
    clock.setRunning(nowUs, false);
    sink.accept(new Failover(clock.loss, clock.elapsedUs, replaced));
  }
}
