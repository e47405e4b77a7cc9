package org.gareplay.protocol.phone.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.radio.SpareAirtime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ContentionBudgetTest {
  private final LocalTimer timer = new LocalTimer();

  @Test
  void shouldCloseOnFullChannel() {
    assertThat(createBudget(0, true, true).isClosed()).isTrue();
    assertThat(countRequests(10, 0, true, true)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void shouldNotGrowWithCrowd(int contentionPercent) {
    assertThat(countRequests(200, contentionPercent, true, true))
        .isPositive()
        .isCloseTo(countRequests(5, contentionPercent, true, true), withinPercentage(5));
  }

  /** The phone that hears least loses 30 %, and 20 requests in the 5 s are a burst. */
  @ParameterizedTest
  @ValueSource(ints = {10, 40, 100})
  void shouldNotGrowWithCrowdOnLossyChannel(int contentionPercent) {
    double maxRate = 1.25 * (3 * contentionPercent + 4) / 0.7;
    for (int phoneCount : List.of(5, 10, 20, 40, 100, 1000)) {
      assertThat(measureLossyRequestRate(phoneCount, contentionPercent))
          .as("requests per second of %d phones", phoneCount)
          .isLessThan(maxRate);
    }
  }

  @Test
  void shouldCountEveryRequestOfTwoAlternatingPhones() {
    assertThat(countRequests(2, 40, true, true))
        .isCloseTo(countRequests(5, 40, true, true), withinPercentage(5));
  }

  @Test
  void shouldGrowWithGrantedAirtime() {
    assertThat(countRequests(10, 80, true, true))
        .isCloseTo(2 * countRequests(10, 40, true, true), withinPercentage(5));
  }

  @ParameterizedTest
  @CsvSource({"false, true", "false, false", "true, false"})
  void shouldLetPhoneWithoutHeadOrEdgeAskOnFullChannel(boolean reached, boolean connected) {
    assertThat(countRequests(10, 0, reached, connected))
        .isBetween(20, countRequests(10, 100, true, true) - 1);
  }

  @Test
  void shouldNotLetOneSenderSilenceOthers() {
    ContentionBudget budget = createBudget(10, true, true);
    for (int count = 0; count < 1000; count++) {
      budget.onRequestOverheard(7);
    }

    assertThat(budget.hasRoom()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, 10", "3, 10", "3, 40", "10, 40"})
  void shouldNotLetFloodingSendersSilenceOthers(int senderCount, int contentionPercent) {
    ContentionBudget budget = createBudget(contentionPercent, true, true);
    for (int step = 0; step < 300; step++) {
      timer.setNowUs(timer.getNowUs() + 10_000);
      IntStream.range(0, senderCount).forEach(budget::onRequestOverheard);

      assertThat(step < 150 || budget.hasRoom()).as("room at step %d", step).isTrue();
    }
  }

  @Test
  @ExpectedToFail("Frames are not authenticated, so each address counts as another phone")
  void shouldNotLetOneSenderUnderChangingAddressesSilenceOthers() {
    ContentionBudget budget = createBudget(10, true, true);
    for (int forgedId = 0; forgedId < 300; forgedId++) {
      timer.setNowUs(timer.getNowUs() + 10_000);
      budget.onRequestOverheard(forgedId);
    }

    assertThat(budget.hasRoom()).isTrue();
  }

  private ContentionBudget createBudget(int contentionPercent, boolean reached, boolean connected) {
    ContentionBudget budget = new ContentionBudget(timer);
    budget.setGranted(new SpareAirtime(contentionPercent, 0));
    budget.setSources(reached, connected);
    return budget;
  }

  /** Each phone tries about 67 requests per second, and loses 10 to 30 % of the others'. */
  private double measureLossyRequestRate(int phoneCount, int contentionPercent) {
    List<ContentionBudget> budgets =
        Stream.generate(() -> createBudget(contentionPercent, true, true))
            .limit(phoneCount)
            .toList();
    Random random = new Random(1);
    int requestCount = 0;
    for (int step = 0; step < 5000; step++) {
      timer.setNowUs(timer.getNowUs() + 1000);
      for (int senderId = 0; senderId < phoneCount; senderId++) {
        if (random.nextInt(15) == 0 && budgets.get(senderId).hasRoom()) {
          requestCount++;
          budgets.get(senderId).countRequest();
          for (int id = 0; id < phoneCount; id++) {
            if (id != senderId && random.nextDouble() > 0.1 + 0.2 * id / (phoneCount - 1)) {
              budgets.get(id).onRequestOverheard(senderId);
            }
          }
        }
      }
    }
    return requestCount / 5.0;
  }

  /** Returns the requests within 5 s of phones that hear each other and ask whenever they may. */
  private int countRequests(
      int phoneCount, int contentionPercent, boolean reached, boolean connected) {
    List<ContentionBudget> budgets =
        Stream.generate(() -> createBudget(contentionPercent, reached, connected))
            .limit(phoneCount)
            .toList();
    int requestCount = 0;
    for (int step = 0; step < 5000; step++) {
      timer.setNowUs(timer.getNowUs() + 1000);
      int senderId = requestCount % phoneCount;
      ContentionBudget sender = budgets.get(senderId);
      if (sender.hasRoom()) {
        requestCount++;
        sender.countRequest();
        budgets.stream()
            .filter(other -> !other.equals(sender))
            .forEach(other -> other.onRequestOverheard(senderId));
      }
    }
    return requestCount;
  }
}
