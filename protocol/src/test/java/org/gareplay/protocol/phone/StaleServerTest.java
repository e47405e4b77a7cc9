package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FeedState;
import org.junit.jupiter.api.Test;

/** A server that is cut from the origin's leader decides nothing for good. */
class StaleServerTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestEdge preferredEdge = network.edges.get(0);

  @Test
  void shouldEnrolAtTheEdgeThatKnowsTheTicket() {
    preferredEdge.originConnected = false;
    origin.publishNextMatch();
    network.runFor(SECOND_US);
    TestPhone phone = network.addMatchTicketHolder();
    network.runFor(SECOND_US);
    network.streamSegments(2);

    assertThat(phone.failures).isEmpty();
    network.assertAllSegmentsFull(2);
  }

  @Test
  void shouldNotReportWrongKeyForDirectoryUnderRetiredKey() {
    SignedRecord outdated = origin.publishDirectory(false);
    SignedRecord rotation = origin.publishRotation();
    network.runFor(11 * SECOND_US);
    TestPhone phone = network.addMember();
    phone.receiveRecord(rotation);
    phone.receiveRecord(origin.captureSegment().record());
    phone.receiveTowerMessage(0, new DownlinkMessage.RecordDelivery(outdated, 0).toBytes());

    assertThat(phone.getCounter("records_rejected")).isOne();
    assertThat(phone.failures).isEmpty();
  }

  @Test
  void shouldNotCacheManifestUnderRetiredKey() {
    TestSegment segment = network.streamSegments(1).get(0);
    origin.publishRotation();
    origin.publishDirectory(false);
    network.runFor(11 * SECOND_US);
    TestPhone phone = network.enrolMembers(1).get(0);
    for (SignedRecord record :
        List.of(segment.record(), origin.signRecord(segment.getManifest()))) {
      preferredEdge.node.onStoredSegment(network.getNowUs(), record, segment.contents());
    }
    phone.requestSegments(0, 0);
    network.runFor(5 * SECOND_US);

    assertThat(phone.fetchedSegments).containsExactly(0);
  }

  @Test
  void shouldKeepRenewedClipEntryAgainstDelayedOne() {
    network.enrolViewers(5);
    SignedRecord entry = origin.publishClip("goal", network.streamSegments(1));
    origin.publishRotation();
    origin.publishDirectory(false);
    network.edges.forEach(edge -> edge.node.onRecord(network.getNowUs(), entry));
    network.streamSegments(6);
    TestPhone phone = network.addMember();
    phone.receiveFilter = frame -> false;

    phone.requestClip("goal");
    network.streamSegments(4);

    assertThat(phone.fetchedClipIndexes).containsExactly(0);
  }

  @Test
  void shouldKeepMatchAndTimeAgainstStaleEdge() {
    SignedRecord outdated = origin.publishDirectory(false);
    KeyGrant.Sealed grant = origin.sealGrant(network.createConfig(0, 1).ticket(), 0);
    origin.publishNextMatch();
    TestPhone phone = network.enrolMembers(1).get(0);
    long timeUs = phone.getStatus().protocolTimeUs();

    for (int edgeId = 0; edgeId < 2; edgeId++) {
      phone.receiveTowerMessage(
          edgeId,
          new DownlinkMessage.TimeReply(
                  phone.getLocalUs(), timeUs - 600 * SECOND_US, FeedState.STALE)
              .toBytes());
    }
    phone.receiveTowerMessage(0, new DownlinkMessage.KeyDelivery(grant).toBytes());
    phone.receiveTowerMessage(0, new DownlinkMessage.RecordDelivery(outdated, 0).toBytes());

    assertThat(phone.directories).map(Directory::matchId).containsOnly(origin.getMatchId());
    assertThat(phone.getStatus().protocolTimeUs()).isEqualTo(timeUs);
  }

  @Test
  void shouldKeepMatchLearnedByRadioAgainstStaleEdge() {
    SignedRecord outdated = origin.publishDirectory(false);
    KeyGrant.Sealed grant = origin.sealGrant(network.createConfig(0, 1).ticket(), 0);
    origin.publishNextMatch();
    TestPhone phone = network.addMember();
    phone.receiveRecord(origin.publishDirectory(false));

    phone.receiveTowerMessage(
        0, new DownlinkMessage.TimeReply(phone.getLocalUs(), 0, FeedState.STALE).toBytes());
    phone.receiveTowerMessage(0, new DownlinkMessage.KeyDelivery(grant).toBytes());
    phone.receiveTowerMessage(0, new DownlinkMessage.RecordDelivery(outdated, 0).toBytes());

    assertThat(phone.directories).map(Directory::matchId).containsOnly(origin.getMatchId());
  }

  @Test
  void shouldKeepMatchAndKeyAgainstProofOfStaleEdge() {
    preferredEdge.originConnected = false;
    origin.startEmptyMatch();
    network.runFor(SECOND_US);
    TestPhone phone = network.enrolMembers(1).get(0);
    network.streamSegments(2);
    phone.towerConnected = false;
    network.runFor(15 * SECOND_US);
    phone.directories.clear();
    // Only the stale edge answers this relay, which forwards the request for the next key.
    network.edges.get(1).running = false;
    TestPhone relay = network.enrolMembers(1).get(0);
    origin.releaseNextKey();
    origin.activateKey();
    phone.receiveFromPhone(relay, new FrameBody.RecordCopy(origin.captureSegment().record()));
    network.runFor(SECOND_US);
    assertThat(relay.listBroadcasts(FrameBody.TimeProof.class)).isNotEmpty();

    phone.receiveRecord(
        SignedRecord.signRecord(relay.directories.get(0), 1, 0, TestOrigin.getPrivateKey(0)));

    assertThat(phone.directories).isEmpty();
  }

  @Test
  void shouldRecoverThroughNeighboursWhileAllEdgesAreStale() {
    network.enrolViewers(5);
    network.streamSegments(2);
    origin.running = false;
    network.runFor(2 * SECOND_US);
    TestPhone phone = network.addMember();
    phone.towerConnected = false;

    phone.requestSegments(0, 0);
    network.runFor(20 * SECOND_US);

    assertThat(phone.fetchedSegments).containsExactly(0);
  }

  @Test
  void shouldNotLetStaleEdgeOverruleARevocation() {
    TestPhone phone = network.addMember();
    network.enrolViewers(5);
    preferredEdge.originConnected = false;
    network.streamSegments(3);
    origin.publishAccess(new Revocation(phone.id, 1));
    network.runFor(SECOND_US);
    phone.playouts.clear();

    network.streamSegments(8);

    assertThat(phone.failures).containsExactly(PhoneListener.Failure.TICKET_REVOKED);
    assertThat(phone.listOutcomes()).containsOnly(Outcome.SKIPPED);
  }
}
