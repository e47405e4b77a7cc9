package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.api.Test;

/** A phone without a tower link starts, and has missed the heads' broadcast of the directory. */
class DirectoryRequestTest {
  private final TestNetwork network = new TestNetwork();

  @Test
  void shouldAskMembersForFirstDirectoryWhileNeighboursExhaustBudget() {
    List<TestPhone> neighbours = List.of(network.addMember(), network.addMember());
    neighbours.forEach(neighbour -> neighbour.running = false);
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    FrameBody.Feedback report =
        new FrameBody.Feedback(
            FrameBody.Feedback.HEADS_ONLY, 0, List.of(new Deficit(1, 1)), List.of());
    network.repeatTask(
        1000, () -> neighbours.forEach(neighbour -> phone.receiveFromPhone(neighbour, report)));
    network.runFor(2 * SECOND_US);
    SignedRecord timeline = network.origin.signRecord(network.origin.createTimeline());
    network.repeatTask(
        SECOND_US / 4, () -> phone.receiveFromHead(new FrameBody.RecordCopy(timeline)));
    network.runFor(2 * SECOND_US);

    assertThat(phone.directories).isEmpty();
    assertThat(phone.listBroadcasts(FrameBody.Feedback.class))
        .filteredOn(request -> request.relayId() == FrameBody.Feedback.ANY_MEMBER)
        .flatMap(FrameBody.Feedback::records)
        .contains(new RecordKey(RecordKey.Kind.DIRECTORY, 0));
  }
}
