package org.gareplay.protocol.edge.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.protocol.tower.Duty;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubstituteMonitorTest {
  @Test
  void shouldNeedDeputyIfPromotedPhoneHasNotReceivedItsDismissal() {
    Candidate deputy = new Candidate(TestHeads.createSession(0));
    SubstituteMonitor monitor = new SubstituteMonitor();
    monitor.beginTerm(0, deputy, new Lease(0));
    deputy.setDuty(1_000_000, Duty.MEMBER);
    monitor.endTerm(1_000_000, deputy);

    monitor.onPromotion(1_200_000, deputy, 1_000_000);

    assertThat(monitor.findLostTerm(true)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"30000, true", "120000, false"})
  void shouldNeedAnotherDeputyIfAppointmentCrossedTakeover(long claimAtUs, boolean expectedLost) {
    Candidate deputy = new Candidate(TestHeads.createSession(0));
    deputy.session.roundTrip.addSample(100_000);
    deputy.setDuty(0, Duty.STANDBY);
    deputy.setDuty(0, Duty.DEPUTY);
    deputy.markAppointedDeputy();
    SubstituteMonitor monitor = new SubstituteMonitor();
    monitor.beginTerm(0, deputy, new Lease(0));

    monitor.onFirstClaim(claimAtUs, deputy);

    assertThat(monitor.findLostTerm(true) != null).isEqualTo(expectedLost);
  }
}
