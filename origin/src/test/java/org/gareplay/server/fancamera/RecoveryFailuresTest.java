package org.gareplay.server.fancamera;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoveryFailuresTest {
  private final RecoveryFailures failures = new RecoveryFailures(0, 3);

  @Test
  void shouldBlameARecordingOnlyAfterEveryReplicaHasHostedItsFeed() {
    assertThat(failures.addFailure("feed", 7)).isFalse();
    addSamples(1, RecoveryFailures.MIN_FAILURE_SECONDS);
    assertThat(failures.addFailure("feed", 7)).isFalse();

    addSamples(2, 1);

    assertThat(failures.addFailure("feed", 7)).isTrue();
    assertThat(failures.addFailure("feed", 8)).isFalse();
  }

  @Test
  void shouldOutlastABriefShortageOnEveryReplica() {
    failures.addFailure("feed", 7);
    addSamples(1, 1);
    addSamples(2, RecoveryFailures.MIN_FAILURE_SECONDS - 2);
    assertThat(failures.addFailure("feed", 7)).isFalse();

    addSamples(0, 1);

    assertThat(failures.addFailure("feed", 7)).isTrue();
  }

  private void addSamples(int hostId, int sampleCount) {
    for (int index = 0; index < sampleCount; index++) {
      failures.addSample(Map.of("feed", hostId));
    }
  }
}
