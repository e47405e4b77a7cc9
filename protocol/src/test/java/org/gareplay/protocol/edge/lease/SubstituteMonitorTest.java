package org.gareplay.protocol.edge.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.protocol.tower.Duty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubstituteMonitorTest {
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
