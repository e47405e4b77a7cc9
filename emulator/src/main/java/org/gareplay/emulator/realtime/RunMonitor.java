package org.gareplay.emulator.realtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.gareplay.emulator.harness.Harness;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.harness.PhoneOutput;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.NodeEvent;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Merges the processes' reports into the history, and records a process that stops answering as a
 * {@code cut} of all its links, dated to its last report.
 */
final class RunMonitor {
  static final long CHECK_INTERVAL_US = 100_000;

  private static final int MAX_MISSED_CHECK_COUNT = 20;

  /** Covers an event that is created before a status but queued after it. */
  private static final long FLUSH_MARGIN_US = 2_000_000;

  /** Bounds the history that waits in memory for a lost or paused process. */
  private static final long MAX_FLUSH_DELAY_US = 120_000_000;

  /** Each replica reports each record; this wait lets the earliest report win. */
  private static final long PUBLICATION_DELAY_US = 200_000;

  private static final Map<NodeId.Kind, Action> LOSS_ACTIONS =
      Map.of(
          NodeId.Kind.PHONE,
              new Action.Cut(
                  EnumSet.of(Action.Link.RADIO_TX, Action.Link.RADIO_RX, Action.Link.TOWER), true),
          NodeId.Kind.EDGE, new Action.Cut(EnumSet.of(Action.Link.TOWER), false),
          NodeId.Kind.ORIGIN, new Action.Cut(EnumSet.of(Action.Link.REPLICAS), false));

  private static final Action OUTSIDE_CRASH = new Action.Crash(false, true);

  /** A late outcome follows an early one by a 2 s segment and the playout delay. */
  private static final long OUTCOME_LIFETIME_US = 5_000_000;

  private final Harness harness;
  private final ProcessRegistry registry;
  private final RealTimeDriver driver;
  private final RunHealth health;
  private final PriorityQueue<NodeEvent.Published> publications =
      new PriorityQueue<>(Comparator.comparingLong(NodeEvent::timeUs));
  private final Map<Integer, PhoneOutput.Played> latestOutcomes = new HashMap<>();
  private final List<List<NodeId>> restartingNodes = new ArrayList<>();
  private long flushedUntilUs;

  RunMonitor(Harness harness, ProcessRegistry registry, RealTimeDriver driver, RunHealth health) {
    this.harness = harness;
    this.registry = registry;
    this.driver = driver;
    this.health = health;
  }

  /** Returns null if the phone has had no outcome for {@link #OUTCOME_LIFETIME_US}. */
  @Nullable Outcome getLatestOutcome(int phone, long nowUs) {
    PhoneOutput.Played latest = latestOutcomes.get(phone);
    return latest == null || nowUs - latest.timeUs() > OUTCOME_LIFETIME_US
        ? null
        : latest.outcome();
  }

  void onStatus(RemoteProcess process, Message.Status status) {
    for (;
        process.eventCount < status.firstEventIndex() + status.events().size();
        process.eventCount++) {
      onEvent(status.events().get((int) (process.eventCount - status.firstEventIndex())));
    }
    driver.updateNodes(process, status);

    process.reportedUntilUs = status.timeUs();
    process.missedCheckCount = 0;
    process.finished |= status.finished();
    if (process.isReachable()
        && !restartingNodes.isEmpty()
        && restartingNodes.remove(process.placement.listNodes())) {
      harness.undoAction(process.placement.listNodes(), OUTSIDE_CRASH);
    }
    restoreProcess(process);
    health.addStatus(
        process.placement.id().kind(),
        status,
        process.takeHealth(status.timeUs(), status.health()));
    registry.sendMessage(process, new Message.Acknowledge(process.eventCount));
  }

  /** Records a crash and restarts the nodes, after a host was started again from outside. */
  void onProcessReplaced(RemoteProcess process) {

    health.addWarning(
        "Process " + process.placement.id() + " was restarted from outside the scenario.");
    harness.applyAction(
        process.placement.listNodes(),
        OUTSIDE_CRASH,
        Math.max(flushedUntilUs, process.reportedUntilUs));
    registry.setState(process, Message.ProcessState.KILLED);
    restoreProcess(process);
    restartingNodes.add(process.placement.listNodes());
    registry.ensureLaunched(process.placement.listNodes().get(0), false, process.reportedUntilUs);
  }

  /**
   * Detects lost processes, except while the medium itself lags, and writes the complete history.
   */
  void checkProcesses(long nowUs, long mediumLagUs) {
    long completeUntilUs = nowUs;
    for (RemoteProcess process : registry.getProcesses()) {
      if (mediumLagUs < CHECK_INTERVAL_US
          && process.isResponsive()
          && ++process.missedCheckCount > MAX_MISSED_CHECK_COUNT) {
        recordLoss(process);
      }
      if (!process.isKilled()) {
        completeUntilUs = Math.min(completeUntilUs, process.reportedUntilUs);
      }
    }
    releasePublications(nowUs - PUBLICATION_DELAY_US);
    flushedUntilUs =
        Math.max(
            flushedUntilUs,
            Math.max(completeUntilUs - FLUSH_MARGIN_US, nowUs - MAX_FLUSH_DELAY_US));
    harness.flushHistory(flushedUntilUs);
  }

  /** Accounts for the processes that did not send their final status. */
  void finishHistory() {
    for (RemoteProcess process : registry.getProcesses()) {
      if (process.isResponsive()
          && !process.finished
          && process.reportedUntilUs < harness.getEndUs()) {
        recordLoss(process);
      }
    }
    releasePublications(Long.MAX_VALUE);
  }

  /** Returns how many processes were lost outside the scenario, and have not returned. */
  long countLostProcesses() {
    return registry.getProcesses().stream()
        .filter(
            process ->
                process.lost
                    || process.exitReason != null
                    || restartingNodes.contains(process.placement.listNodes()))
        .count();
  }

  private void recordLoss(RemoteProcess process) {
    long sinceUs = Math.max(flushedUntilUs, process.reportedUntilUs);
    process.lost = true;
    health.addWarning(
        String.format(
            Locale.ROOT,
            "Process %s stopped answering at %.1f s, outside the scenario. Its %d node(s) are recorded as cut off while it is silent.",
            process.placement.id(),
            sinceUs / 1e6,
            process.placement.listNodes().size()));
    harness.applyAction(process.placement.listNodes(), getLossAction(process), sinceUs);
  }

  private void restoreProcess(RemoteProcess process) {
    if (process.lost) {
      process.lost = false;

      harness.undoAction(process.placement.listNodes(), getLossAction(process));
    }
  }

  private void onEvent(NodeEvent event) {
    if (event.timeUs() < flushedUntilUs) {
      health.addWarning(
          "Events that arrived over "
              + MAX_FLUSH_DELAY_US / 1_000_000
              + " s late are missing from the history.");
    } else if (event instanceof NodeEvent.Published published) {
      publications.add(published);
    } else if (event instanceof NodeEvent.HeadAppointed appointed) {
      harness.onHeadAppointed(appointed.phone());
    } else if (event instanceof NodeEvent.HeadReplaced replaced) {
      harness.onHeadReplaced(replaced.phone(), replaced.replacedPhone());
    } else if (event instanceof NodeEvent.HeadRemoved removed) {
      harness.onHeadRemoved(removed.timeUs(), removed.phone(), removed.planned());
    } else if (event instanceof NodeEvent.Output output) {
      harness.onPhoneOutput(output.output());
      if (output.output() instanceof PhoneOutput.Played played) {
        latestOutcomes.put(played.phone(), played);
      }
    }
  }

  private void releasePublications(long beforeUs) {
    while (!publications.isEmpty() && publications.element().timeUs() < beforeUs) {
      NodeEvent.Published published = publications.remove();
      harness.onPublished(published.timeUs(), SignedRecord.parseRecord(published.signedRecord()));
    }
  }

  private static Action getLossAction(RemoteProcess process) {
    return Objects.requireNonNull(LOSS_ACTIONS.get(process.placement.id().kind()));
  }
}
