package org.gareplay.protocol.edge.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseTest {
  private final Lease lease = new Lease(0);

  private Head grantLease(int phoneId) {
    Head head = TestHeads.createHead(phoneId);
    head.candidate.setDuty(0, Duty.HEAD);
    lease.grantTo(head);
    return head;
  }

  @Test
  void shouldReportVacantLeaseAsImpaired() {
    grantLease(0);
    assertThat(lease.getRenewal().impaired()).isFalse();

    lease.vacate();
    assertThat(lease.getRenewal().impaired()).isTrue();
  }

  @Test
  void shouldKeepPredecessorAfterAppointeeThatNeverStarted() {
    grantLease(0);
    lease.confirmHolder(1000);
    lease.vacate();
    grantLease(1);
    lease.vacate();

    assertThat(lease.getPredecessorId()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"800000, 1000000", "100000, 500000"})
  void shouldDateCrashByHeartbeatsWithinOneFrameGap(long witnessedAtUs, long expectedUs) {
    Head head = grantLease(0);
    lease.confirmHolder(1000);
    head.candidate.onWitnessed(witnessedAtUs);
    head.candidate.onHeartbeat(
        1_000_000, new Heartbeat(0, 1_000_000, 0, 0, 0, -1, 0, List.of(), List.of(), null));
    lease.updateRenewal();

    lease.renewUntilCrash(400_000);

    assertThat(lease.getRenewal().getServedAtUs()).isEqualTo(expectedUs);
  }

  @ParameterizedTest
  @CsvSource({"false, 5000", "true, 0"})
  void shouldRenewVacancyForAnotherEdgeUnlessItsHolderFailed(boolean failed, long expectedUs) {
    grantLease(0);
    lease.vacate();
    if (failed) {
      lease.markHolderLost();
    }
    lease.setServedElsewhere(5000, true);

    assertThat(lease.getRenewal().getServedAtUs()).isEqualTo(expectedUs);
    assertThat(lease.getRenewal().impaired()).isEqualTo(failed);
  }
}
