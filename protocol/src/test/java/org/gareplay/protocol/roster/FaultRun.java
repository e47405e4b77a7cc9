package org.gareplay.protocol.roster;

import static org.gareplay.protocol.roster.Conditions.HEAD_COUNT;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;

/** One seed of the property test: overlapping faults, and then a time without loss or stalls. */
final class FaultRun {
  private static final List<Fault> FAULTS = List.of(Fault.values());
  private static final long FAULTS_START_US = 3_000_000;
  private static final long QUIET_START_US = 9_000_000;
  private static final long END_US = 14_000_000;

  /** Phones take up to this long to move to the other edge. */
  private static final long EDGE_CHANGE_US = 1_000_000;

  final BlockModel block;
  private final SplittableRandom random;
  private final int maxFaultCount;
  private final List<Long> linkFaultTimesUs = new ArrayList<>();
  private int faultCount;
  private long edgeChangeStartUs = Times.FOREVER_US;
  private long edgeChangeEndUs = Times.FOREVER_US;

  /** Runs a seed whose faults leave at least {@code spareCount} working standbys idle. */
  FaultRun(long seed, Design design, int spareCount) {
    random = new SplittableRandom(seed);
    Conditions conditions = Conditions.drawConditions(random, random.nextInt(spareCount + 3, 11));
    maxFaultCount = conditions.standbyCount() - spareCount;
    block = new BlockModel(conditions, design, random.split());
    long faultUs = FAULTS_START_US + random.nextLong(500_000);
    if (random.nextInt(3) == 0) {
      scheduleEdgeChange(faultUs + random.nextLong(-1_000_000, 1_000_000), random.nextBoolean());
    }
    block.events.runUntil(faultUs);
    Fault firstFault = drawFault();
    for (int count = random.nextBoolean() ? 3 : 1; count > 0; count--) {
      injectFault(true, firstFault);
    }
    while (faultCount < maxFaultCount && block.events.getNowUs() < FAULTS_START_US + 3_000_000) {
      block.events.runUntil(block.events.getNowUs() + random.nextLong(1_000_000));
      injectFault(random.nextBoolean(), drawFault());
    }
    block.events.runUntil(QUIET_START_US);
    block.phones.forEach(ModelPhone::disableOutages);
    block.events.runUntil(END_US);
  }

  /** Returns the failovers that exceed the limit within the assumptions of journal/roster.md. */
  List<SenderMeter.Failover> listBoundViolations() {
    return block.meter.listFailovers(0).stream()
        .filter(failover -> failover.endUs() - getBoundStartUs(failover) > FailoverBudget.LIMIT_US)
        .toList();
  }

  /** Returns whether five working phones have distinct positions, and nobody else is audible. */
  boolean hasConverged() {
    return block.listWorkingPhones(true).stream().map(phone -> phone.position).distinct().count()
            == HEAD_COUNT
        && block.phones.stream()
                .filter(phone -> phone.fault == null || phone.fault.isLinkFault())
                .filter(phone -> phone.position != null)
                .count()
            == HEAD_COUNT;
  }

  /** The bound restarts at a hidden fault, and for a link fault at the end of a change of edge. */
  private long getBoundStartUs(SenderMeter.Failover failover) {
    long startUs = failover.startUs();
    for (long timeUs : block.meter.hiddenFaultTimesUs) {
      startUs = timeUs < failover.endUs() ? Math.max(startUs, timeUs) : startUs;
    }
    long earliestCauseUs = failover.startUs() - FailoverBudget.LIMIT_US;
    boolean followsLinkFault =
        linkFaultTimesUs.stream()
            .anyMatch(timeUs -> timeUs > earliestCauseUs && timeUs < failover.endUs());
    return followsLinkFault && edgeChangeStartUs < failover.endUs()
        ? Math.max(startUs, edgeChangeEndUs)
        : startUs;
  }

  /** Without a crash, both edges send reports until the last phone has moved. */
  private void scheduleEdgeChange(long timeUs, boolean isCrash) {
    edgeChangeStartUs = timeUs;
    edgeChangeEndUs = timeUs + EDGE_CHANGE_US + 2 * block.conditions.maxDelayUs();
    block.events.scheduleAction(timeUs, () -> block.edges.get(0).isCrashed = isCrash);
    for (ModelPhone phone : block.phones) {
      long moveUs = timeUs + random.nextLong(isCrash ? EDGE_CHANGE_US / 2 : 0, EDGE_CHANGE_US);
      block.events.scheduleAction(moveUs, () -> phone.edgeIndex = 1);
    }
  }

  private Fault drawFault() {
    return FAULTS.get(random.nextInt(FAULTS.size()));
  }

  /** Hits a sender, preferably a replacement, or else the standby that would start next. */
  private void injectFault(boolean hitsSender, Fault fault) {
    List<ModelPhone> phones = block.listWorkingPhones(hitsSender);
    faultCount++;
    if (phones.isEmpty()) {
      return;
    }
    int senderIndex = Math.min(phones.size() - 1, random.nextInt(phones.size() + 2));
    ModelPhone phone = phones.get(hitsSender ? senderIndex : 0);
    phone.setFault(fault);
    long nowUs = block.events.getNowUs();
    if (fault.isLinkFault()) {
      linkFaultTimesUs.add(nowUs);
    }
    if (random.nextInt(3) == 0) {
      block.events.scheduleAction(nowUs + random.nextLong(2_000_000), () -> phone.setFault(null));
    }
  }
}
