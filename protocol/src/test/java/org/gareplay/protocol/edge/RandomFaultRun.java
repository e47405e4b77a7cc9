package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;

/** Real phones and two edges under loss, delay, stalls and overlapping faults of random senders. */
final class RandomFaultRun {
  static final String LATE_START = "faults without a start";
  static final String WRONG_SENDERS = "senders after the faults";
  static final String FALSE_REMOVAL = "heads removed as faulty";

  /** The faults that a run draws. */
  enum Faults {
    /** Any fault of any sender. */
    ALL,
    /**
     * No cut of a link that has just stalled. The edge cannot tell whether that cut preceded the
     * start of the stall's stand-in.
     */
    DATABLE,
    /**
     * The preferred edge fails too, beside datable faults. Standbys tell a cut link only once they
     * have reached the other edge, so that fault has {@link RandomFaultRun#EDGE_CHANGE_US} more.
     */
    WITH_EDGE
  }

  private static final int TOWER_CUT_INDEX = 1;
  private static final long EDGE_CHANGE_US = SECOND_US;
  private static final int FAULT_COUNT = 6;
  private static final long STEP_US = 5_000;
  private static final List<Consumer<TestPhone>> PHONE_FAULTS =
      List.of(
          phone -> phone.running = false,
          phone -> phone.towerConnected = false,
          phone -> phone.transmitFilter = frame -> null,
          phone -> phone.receiveFilter = frame -> false);
  private static final List<Consumer<TestEdge>> EDGE_FAULTS =
      List.of(
          edge -> edge.running = false,
          edge -> edge.phonesConnected = false,
          edge -> edge.originConnected = false);

  private final TestNetwork network = new TestNetwork();
  private final SplittableRandom random;
  private final Set<TestPhone> failedPhones = new HashSet<>();
  private final Map<TestPhone, Long> startTimesUs = new HashMap<>();
  private final Map<TestPhone, Long> stallTimesUs = new HashMap<>();

  /** The deadlines of the faults for which no phone has started yet. */
  private final Queue<Long> deadlinesUs = new PriorityQueue<>();

  RandomFaultRun(long seed, TestNetwork.Interceptor interceptor) {
    random = new SplittableRandom(seed);
    long delayUs = random.nextLong(10_000, 300_000);
    network.enrolViewers(22).forEach(phone -> phone.setTowerDelayUs(delayUs));
    network.radioLossShare = random.nextDouble(0.3);
    network.repeatTask(
        SECOND_US,
        () ->
            network.origin.publishSegment(
                network.origin.captureSegment(TestOrigin.LIVE_ID, 4000, false)));
    runSteps(3 * SECOND_US);
    network.interceptor = interceptor;
  }

  /**
   * Asserts that one sender starts within a second of each fault, that five heads remain, and that
   * no healthy head is removed as faulty.
   */
  void assertFailovers(Faults faults) {
    boolean changesEdge = faults == Faults.WITH_EDGE;
    int edgeFaultIndex = changesEdge ? random.nextInt(FAULT_COUNT) : -1;
    for (int index = 0; index < FAULT_COUNT; index++) {
      if (index == edgeFaultIndex) {
        EDGE_FAULTS.get(random.nextInt(EDGE_FAULTS.size())).accept(network.edges.get(0));
        runSteps(random.nextLong(STEP_US, SECOND_US));
      }
      injectPhoneFault(faults);
      runSteps(random.nextLong(STEP_US, SECOND_US));
    }
    runSteps(5 * SECOND_US);

    TestEdge edge = network.edges.get(changesEdge ? 1 : 0);
    assertThat(listSenders())
        .map(phone -> phone.id)
        .as(WRONG_SENDERS)
        .hasSize(5)
        .hasSameElementsAs(edge.listHeadIds());
    assertThat(edge.listFailedHeadIds())
        .as(FALSE_REMOVAL)
        .isSubsetOf(failedPhones.stream().map(phone -> phone.id).toList());
  }

  private void injectPhoneFault(Faults faults) {
    // A stand-in is a sender once its first frames have had the time to be heard.
    List<TestPhone> senders =
        listSenders().stream()
            .filter(phone -> network.getNowUs() - startTimesUs.get(phone) > SECOND_US / 5)
            .toList();
    if (senders.isEmpty() && faults == Faults.WITH_EDGE) {
      return;
    }
    TestPhone sender = senders.get(random.nextInt(senders.size()));
    if (random.nextInt(3) == 0) {
      sender.stallTower(random.nextLong(SECOND_US));
      stallTimesUs.put(sender, network.getNowUs());
      return;
    }
    int faultIndex = random.nextInt(PHONE_FAULTS.size());
    boolean stalled = network.getNowUs() - stallTimesUs.getOrDefault(sender, 0L) < SECOND_US;
    if (faults == Faults.ALL || faultIndex != TOWER_CUT_INDEX || !stalled) {
      PHONE_FAULTS.get(faultIndex).accept(sender);
      failedPhones.add(sender);
      boolean delayed = faults == Faults.WITH_EDGE && faultIndex == TOWER_CUT_INDEX;
      deadlinesUs.add(network.getNowUs() + SECOND_US + (delayed ? EDGE_CHANGE_US : 0));
    }
  }

  private List<TestPhone> listSenders() {
    return network.listHeads().stream().filter(phone -> !failedPhones.contains(phone)).toList();
  }

  /** Advances the network, and matches each start to the earliest deadline. */
  private void runSteps(long durationUs) {
    for (long elapsedUs = 0; elapsedUs < durationUs; elapsedUs += STEP_US) {
      network.runFor(STEP_US);
      List<TestPhone> senders = listSenders();
      startTimesUs.keySet().retainAll(senders);
      for (TestPhone sender : senders) {
        if (startTimesUs.putIfAbsent(sender, network.getNowUs()) == null) {
          deadlinesUs.poll();
        }
      }
      assertThat(deadlinesUs)
          .as(LATE_START)
          .allMatch(deadlineUs -> network.getNowUs() <= deadlineUs);
    }
  }
}
