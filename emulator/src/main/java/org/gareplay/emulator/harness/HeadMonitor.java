package org.gareplay.emulator.harness;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Action;
import org.jspecify.annotations.Nullable;

/** Observes which phones are heads, when faults disable them, and when replacements transmit. */
final class HeadMonitor {
  private static final long ROLE_POLL_INTERVAL_US = 500_000;
  private static final long FAILOVER_CLOCK_INTERVAL_US = 10_000;

  /** How long a removed head may transmit before the edge's message reaches it. */
  private static final long REMOVAL_LATENCY_US = 200_000;

  /** A removal this soon after the end of a fault still counts as a reaction to the fault. */
  private static final long DETECTION_TIMEOUT_US = 1_000_000;

  private static final long NEVER_US = Long.MIN_VALUE / 2;

  private final RunContext context;
  private final Predicate<PhoneState> hasVideoToReceive;

  /** The heads that have a {@code head_started} event in their current term. */
  private final BitSet startedHeads = new BitSet();

  /** Former heads, which may still be transmitting their queues. */
  private final BitSet resignedHeads = new BitSet();

  private final BitSet operationalPhones = new BitSet();
  private final BitSet stoppedClocks = new BitSet();
  private final long[] removedAtUs;

  /** Appointments minus removals of each phone; two edges can appoint it at the same time. */
  private final int[] appointmentCounts;

  /** When each phone last stopped being operational. */
  private final long[] disabledAtUs;

  private final long[] degradedUntilUs;
  private final Map<Integer, Integer> unreplacedCountByCluster = new TreeMap<>();
  private int falseTakeoverCount;

  HeadMonitor(RunContext context, Predicate<PhoneState> hasVideoToReceive) {
    this.context = context;
    this.hasVideoToReceive = hasVideoToReceive;
    disabledAtUs = new long[context.phones.size()];
    removedAtUs = new long[context.phones.size()];
    appointmentCounts = new int[context.phones.size()];
    Arrays.fill(removedAtUs, NEVER_US);
    degradedUntilUs = removedAtUs.clone();
    context.scheduler.scheduleRepeatedTask(ROLE_POLL_INTERVAL_US, this::pollRoles);
    context.scheduler.scheduleRepeatedTask(FAILOVER_CLOCK_INTERVAL_US, this::updateFailoverClocks);
  }

  int getFalseTakeoverCount() {
    return falseTakeoverCount;
  }

  /** Returns the phone's sample if it runs as a head, otherwise null. */
  @Nullable PhoneSample sampleIfHead(PhoneState phone) {
    long timeUs = context.getActionTimeUs();
    if (!phone.isRunning()
        || (timeUs >= removedAtUs[phone.index] && isBeingRemoved(phone.index, timeUs))) {
      return null;
    }
    PhoneSample sample = context.driver.getPhoneSample(phone.index);
    return sample != null && sample.head() ? sample : null;
  }

  /** Handles a change of the actions on a phone; {@code headSample} precedes the change. */
  void onPhoneChanged(PhoneState phone, @Nullable PhoneSample headSample) {
    long nowUs = context.getActionTimeUs();
    if (!phone.isOperational()) {
      startedHeads.clear(phone.index);
      if (operationalPhones.get(phone.index)) {
        disabledAtUs[phone.index] = nowUs;
      }
      if (headSample != null && operationalPhones.get(phone.index)) {
        context.history.accept(new HistoryEvent.HeadLost(nowUs, phone.index, headSample.cluster()));
        unreplacedCountByCluster.merge(headSample.cluster(), 1, Integer::sum);
      }
    }
    operationalPhones.set(phone.index, phone.isOperational());
    degradedUntilUs[phone.index] =
        phone.isDegraded() ? Long.MAX_VALUE : Math.min(degradedUntilUs[phone.index], nowUs);
  }

  /** Handles a video frame on the air that claims to come from a head. */
  void onHeadVideo(long timeUs, int sender) {
    if (startedHeads.get(sender)
        || !operationalPhones.get(sender)
        || isBeingRemoved(sender, timeUs)) {
      return;
    }
    PhoneState phone = context.phones.get(sender);
    if ((phone.hasBeenAdversary || resignedHeads.get(sender)) && sampleIfHead(phone) == null) {
      return;
    }
    int cluster = getCurrentCluster(phone);
    startedHeads.set(sender);
    context.history.accept(new HistoryEvent.HeadStarted(timeUs, sender, cluster));
    unreplacedCountByCluster.computeIfPresent(
        cluster, (key, count) -> count > 1 ? count - 1 : null);
  }

  void onHeadAppointed(int phone) {
    appointmentCounts[phone]++;
    pollRole(phone);
    resignedHeads.clear(phone);
  }

  void onHeadRemoved(long timeUs, int phone, boolean planned) {
    appointmentCounts[phone] = Math.max(0, appointmentCounts[phone] - 1);
    removedAtUs[phone] = timeUs;
    // After a planned removal the head may continue at another edge, which is no new start.
    if (!planned) {
      startedHeads.clear(phone);
    }
    boolean isHealthy =
        timeUs - DETECTION_TIMEOUT_US > degradedUntilUs[phone] && context.tower.isReachable(phone);
    if (isHealthy && !planned) {
      falseTakeoverCount++;
    }
  }

  /**
   * Stops the failover clock of each cluster that has no operational phone left, as of the loss of
   * its last phone, which may have been detected seconds later.
   */
  void stopClocksOfDisabledClusters() {
    for (int cluster : unreplacedCountByCluster.keySet()) {
      if (!stoppedClocks.get(cluster)
          && context.getClusterPhones(cluster).stream().noneMatch(PhoneState::isOperational)) {
        stoppedClocks.set(cluster);
        long stopUs =
            context.getClusterPhones(cluster).stream()
                .mapToLong(phone -> disabledAtUs[phone.index])
                .reduce(context.getActionTimeUs(), Math::max);
        context.history.accept(new HistoryEvent.FailoverClock(stopUs, cluster, false));
      }
    }
  }

  /** A removed head neither starts nor is lost, however late it learns of its removal. */
  private boolean isBeingRemoved(int phone, long timeUs) {
    return timeUs < removedAtUs[phone] + REMOVAL_LATENCY_US || isRemoved(phone);
  }

  private boolean isRemoved(int phone) {
    return removedAtUs[phone] != NEVER_US && appointmentCounts[phone] == 0;
  }

  private int getCurrentCluster(PhoneState phone) {
    PhoneSample sample = context.driver.getPhoneSample(phone.index);
    return sample == null ? phone.seat.cluster() : sample.cluster();
  }

  private void pollRoles() {
    for (int phone : startedHeads.stream().toArray()) {
      pollRole(phone);
    }
  }

  /** Ends the term of a started head that no longer considers itself one. */
  private void pollRole(int phone) {
    if (!startedHeads.get(phone)) {
      return;
    }
    PhoneSample sample = context.driver.getPhoneSample(phone);
    if (sample == null || !sample.head()) {
      startedHeads.clear(phone);
      resignedHeads.set(phone);
    }
  }

  private void updateFailoverClocks() {
    for (int cluster : unreplacedCountByCluster.keySet()) {
      boolean isRunning = hasVideoToSend(cluster) && hasCandidate(cluster);
      if (isRunning == stoppedClocks.get(cluster)) {
        stoppedClocks.set(cluster, !isRunning);
        context.history.accept(
            new HistoryEvent.FailoverClock(context.getNowUs(), cluster, isRunning));
      }
    }
  }

  private boolean hasVideoToSend(int cluster) {
    return context.driver.getOriginLeader().isPresent()
        && context.getClusterEdges(cluster).stream()
            .anyMatch(edge -> edge.isRunning() && !edge.isCut(Action.Link.TOWER))
        && context.getClusterPhones(cluster).stream()
            .anyMatch(
                phone -> hasVideoToReceive.test(phone) && getCurrentCluster(phone) == cluster);
  }

  private boolean hasCandidate(int cluster) {
    return context.getClusterPhones(cluster).stream()
        .anyMatch(
            phone ->
                operationalPhones.get(phone.index)
                    && (!startedHeads.get(phone.index) || isRemoved(phone.index))
                    && context.tower.isReachable(phone.index)
                    && getCurrentCluster(phone) == cluster);
  }
}
