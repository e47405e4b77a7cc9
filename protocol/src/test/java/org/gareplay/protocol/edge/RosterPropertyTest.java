package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Real phones and edges under loss, delay, stalls and overlapping faults of random senders. */
class RosterPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("gareplay.rosterSeedCount", 24);
  private static final long STEP_US = 5_000;
  private static final List<Consumer<TestPhone>> FAULTS =
      List.of(
          phone -> phone.running = false,
          phone -> phone.towerConnected = false,
          phone -> phone.transmitFilter = frame -> null,
          phone -> phone.receiveFilter = frame -> false);

  private final TestNetwork network = new TestNetwork();
  private final Set<TestPhone> failedPhones = new HashSet<>();
  private final Map<TestPhone, Long> startTimesUs = new HashMap<>();

  /** The faults for which no phone has started yet, oldest first. */
  private final Deque<Long> faultTimesUs = new ArrayDeque<>();

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldStartOneSenderWithinOneSecondOfEachFaultAndReturnToFiveHeads(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long delayUs = random.nextLong(10_000, 300_000);
    network.enrolViewers(22).forEach(phone -> phone.setTowerDelayUs(delayUs));
    network.radioLossShare = random.nextDouble(0.3);
    network.repeatTask(
        SECOND_US,
        () ->
            network.origin.publishSegment(
                network.origin.captureSegment(TestOrigin.LIVE_ID, 4000, false)));
    runSteps(3 * SECOND_US);

    for (int count = 0; count < 6; count++) {
      // A stand-in is a sender once its first frames have had the time to be heard.
      List<TestPhone> senders =
          listSenders().stream()
              .filter(phone -> network.getNowUs() - startTimesUs.get(phone) > SECOND_US / 5)
              .toList();
      TestPhone sender = senders.get(random.nextInt(senders.size()));
      if (random.nextInt(3) == 0) {
        sender.stallTower(random.nextLong(SECOND_US));
      } else {
        FAULTS.get(random.nextInt(FAULTS.size())).accept(sender);
        failedPhones.add(sender);
        faultTimesUs.add(network.getNowUs());
      }
      runSteps(random.nextLong(STEP_US, SECOND_US));
    }
    runSteps(5 * SECOND_US);

    assertThat(listSenders())
        .map(phone -> phone.id)
        .hasSize(5)
        .hasSameElementsAs(network.edges.get(0).listHeadIds());
    assertThat(network.edges.get(0).listFailedHeadIds())
        .isSubsetOf(failedPhones.stream().map(phone -> phone.id).toList());
  }

  private List<TestPhone> listSenders() {
    return network.listHeads().stream().filter(phone -> !failedPhones.contains(phone)).toList();
  }

  /** Advances the network, and matches each start to the oldest open fault. */
  private void runSteps(long durationUs) {
    for (long elapsedUs = 0; elapsedUs < durationUs; elapsedUs += STEP_US) {
      network.runFor(STEP_US);
      List<TestPhone> senders = listSenders();
      startTimesUs.keySet().retainAll(senders);
      for (TestPhone sender : senders) {
        if (startTimesUs.putIfAbsent(sender, network.getNowUs()) == null) {
          faultTimesUs.poll();
        }
      }
      assertThat(faultTimesUs).allMatch(timeUs -> network.getNowUs() - timeUs <= SECOND_US);
    }
  }
}
