package org.gareplay.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponseTimerTest {
  private static final long SECOND_US = 1_000_000;

  @ParameterizedTest
  @CsvSource({"0, 15", "1, 30", "2, 60", "9, 60"})
  void timeoutOfAFirstAnswerDoublesWithEachFailure(int failureCount, long expectedTimeoutS) {
    ResponseTimer timer = new ResponseTimer(failureCount);
    timer.onMessageSent(0);

    assertThat(timer.isExpired(expectedTimeoutS * SECOND_US)).isFalse();
    assertThat(timer.isExpired(expectedTimeoutS * SECOND_US + 1)).isTrue();
  }

  @Test
  void establishedConnectionExpires15SecondsAfterItsFirstUnansweredMessage() {
    ResponseTimer timer = new ResponseTimer(2);
    timer.onMessageReceived();
    timer.onMessageSent(0);
    timer.onMessageSent(10 * SECOND_US);

    assertThat(timer.isExpired(15 * SECOND_US)).isFalse();
    assertThat(timer.isExpired(15 * SECOND_US + 1)).isTrue();
  }

  @Test
  void unansweredLeaveDoesNotCountWhenThePhoneReturns() {
    ResponseTimer timer = new ResponseTimer(0);
    timer.onMessageReceived();
    timer.onMessageSent(0);
    assertThat(timer.isExpired(20 * SECOND_US)).isFalse();

    timer.onMessageSent(20 * SECOND_US);
    timer.onMessageSent(30 * SECOND_US);
    assertThat(timer.isExpired(35 * SECOND_US)).isFalse();
    assertThat(timer.isExpired(35 * SECOND_US + 1)).isTrue();
  }
}
