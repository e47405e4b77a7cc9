package org.gareplay.protocol.phone.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import org.junit.jupiter.api.Test;

class LeaseViewTest {
  private final LeaseView lease = new LeaseView(1);

  @Test
  void shouldNameLostHeadUntilOthersHaveHeardItsSuccessor() {
    lease.setHolderId(SECOND_US, 2, false);
    lease.onTransmission(SECOND_US / 2);
    assertThat(lease.getReplacedId()).isEqualTo(1);

    lease.onTransmission(2 * SECOND_US);
    assertThat(lease.getReplacedId()).isEqualTo(2);
  }

  @Test
  void shouldNameHolderThatKeepsItsLeaseAfterFailedHandover() {
    lease.setHolderId(SECOND_US, 2, true);
    lease.setHolderId(2 * SECOND_US, 1, false);
    lease.onHeadFrame(1, 2 * SECOND_US);

    assertThat(lease.getReplacedId()).isEqualTo(1);
  }
}
