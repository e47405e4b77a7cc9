package org.gareplay.protocol.phone.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment.VACANT;

import java.util.List;
import org.gareplay.protocol.tower.DownlinkMessage.ServiceEvidence;
import org.gareplay.protocol.tower.DownlinkMessage.ServiceEvidence.Entry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Heads 1 and 2 last served at {@link #FAULT_US}. */
class RosterViewTest {
  private static final long FAULT_US = 10 * SECOND_US;
  private static final long NOW_US = FAULT_US + 900_000;

  private final RosterView view = new RosterView();

  @BeforeEach
  void listHeads() {
    view.setHeadIds(List.of(1, 2));
    receiveEvidence(createEntry(1, 0, FAULT_US), createEntry(2, 1, FAULT_US));
  }

  private static Entry createEntry(int phoneId, int position, long servedAtUs) {
    return new Entry(phoneId, position, servedAtUs, false, VACANT);
  }

  private void receiveEvidence(Entry... entries) {
    view.onEvidence(NOW_US, new ServiceEvidence(List.of(entries)), 0);
  }

  private List<Integer> listLostIds(boolean linked) {
    return view.listLosses(NOW_US, linked).stream().map(RosterView.Loss::phoneId).toList();
  }

  @Test
  void shouldCountOneStartForOneLossAtItsAnnouncedPosition() {
    assertThat(listLostIds(true)).containsExactly(1, 2);

    view.onTransmission(7, NOW_US);
    view.onOwnReport(7, 1, NOW_US, false, false);
    assertThat(listLostIds(true)).containsExactly(1);

    view.onTransmission(8, NOW_US);
    assertThat(listLostIds(true)).isEmpty();
  }

  @Test
  void shouldNotCountStartThatPrecedesTheLoss() {
    view.onTransmission(7, FAULT_US - 1);
    view.onTransmission(7, NOW_US);

    assertThat(listLostIds(true)).containsExactly(1, 2);
  }

  @Test
  void shouldNotCountFramesOfDismissedSenderAsStart() {
    receiveEvidence(createEntry(7, 0, 0));
    receiveEvidence();
    view.onTransmission(7, NOW_US);

    assertThat(listLostIds(true)).containsExactly(1, 2);
  }

  @Test
  void shouldKeepLossUntilAppointeeIsHeard() {
    view.setHeadIds(List.of(7, 2));
    receiveEvidence(createEntry(1, 0, FAULT_US), createEntry(7, 0, 0));
    assertThat(listLostIds(true)).containsExactly(1, 2);

    view.onTransmission(7, NOW_US);
    assertThat(listLostIds(true)).containsExactly(2);
  }

  @Test
  void shouldWatchHeadOfVacantPositionByRadio() {
    view.setHeadIds(List.of(VACANT, VACANT));
    receiveEvidence();
    view.onTransmission(2, NOW_US);

    assertThat(listLostIds(true)).containsExactly(1);
  }

  @Test
  void shouldWatchHeadWhosePositionAnotherHasTakenAtNewEdge() {
    view.setHeadIds(List.of(2, VACANT));
    receiveEvidence();
    view.onTransmission(2, NOW_US);

    assertThat(view.listLosses(NOW_US, true))
        .containsExactly(new RosterView.Loss(1, 1, FAULT_US, false));
  }

  @Test
  void shouldIgnoreFramesOfSuspectSenderOnlyWithOwnTowerLink() {
    receiveEvidence(new Entry(1, 0, FAULT_US, true, VACANT));
    view.onTransmission(1, NOW_US);
    view.onTransmission(2, NOW_US);

    assertThat(listLostIds(true)).containsExactly(1);
    assertThat(listLostIds(false)).isEmpty();
  }

  @Test
  void shouldMergeTimesByMaximumUpToThePresent() {
    receiveEvidence(createEntry(1, 0, NOW_US + 5 * SECOND_US), createEntry(2, 1, NOW_US));
    receiveEvidence(createEntry(1, 0, FAULT_US), createEntry(2, 1, FAULT_US));

    assertThat(listLostIds(true)).isEmpty();
    assertThat(view.listLosses(NOW_US + SECOND_US, true)).hasSize(2);
  }
}
