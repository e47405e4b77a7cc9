package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.access.KeySchedule;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who can play what as content keys, tickets, signing keys and matches change. */
class TicketAccessTest {
  private static final int ACTIVATION_SEGMENT_COUNT = (int) KeySchedule.ACTIVATION_DELAY_MS / 2000;

  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone member = network.addMember();
  private final TestPhone uncovered = network.addMember();

  @BeforeEach
  void startStream() {
    uncovered.towerConnected = false;
    network.enrolViewers(6);
    network.streamSegments(3);
    clearRecordings();
  }

  private void clearRecordings() {
    network.phones.forEach(TestPhone::clearTraffic);
    network.phones.forEach(phone -> phone.playouts.clear());
  }

  private void changeContentKey() {
    origin.releaseNextKey();
    network.streamSegments(ACTIVATION_SEGMENT_COUNT);
    origin.activateKey();
  }

  @Test
  void shouldChangeKeyWithoutGapAndWithRadioFramesOnlyForUncoveredPhone() {
    changeContentKey();
    assertThat(network.listBroadcasts(FrameBody.TimeProof.class)).hasSize(1);
    network.streamSegments(2);

    network.assertAllSegmentsFull(ACTIVATION_SEGMENT_COUNT + 2);
    assertThat(network.listBroadcasts(FrameBody.TimeRequest.class)).hasSize(1);
    assertThat(network.phones)
        .filteredOn(phone -> phone.towerConnected)
        .allSatisfy(
            phone -> assertThat(phone.listDownlink(DownlinkMessage.KeyDelivery.class)).hasSize(1));
  }

  @Test
  void shouldObtainKeyBeforeDeadlineIfItIsUsedWithoutNotice() {
    origin.releaseNextKey();
    origin.activateKey();
    network.streamSegments(2);

    network.assertAllSegmentsFull(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldPlayLiveAndOlderVideoWhenJoiningLate(boolean towerConnected) {
    origin.publishClip("goal", origin.uploadSegments(1));
    changeContentKey();
    changeContentKey();
    TestPhone late = network.addMember();
    late.towerConnected = towerConnected;
    late.requestClip("goal");
    late.requestSegments(1, 1);
    network.streamSegments(6);

    assertThat(late.listOutcomes()).hasSizeGreaterThan(4).containsOnly(Outcome.FULL);
    assertThat(late.fetchedClipIndexes).containsExactly(0);
    assertThat(late.fetchedSegments).containsExactly(1);
  }

  @Test
  void shouldCarryKeysAlongAChainOfUncoveredPhones() {
    TestPhone second = network.addMember();
    TestPhone third = network.addMember();
    second.towerConnected = false;
    third.towerConnected = false;
    second.receiveFilter =
        frame -> frame.senderId() == uncovered.id || frame.senderId() == third.id;
    third.receiveFilter = frame -> frame.senderId() == second.id;
    network.phones.stream()
        .filter(phone -> phone.towerConnected)
        .forEach(
            phone ->
                phone.receiveFilter =
                    frame -> frame.senderId() != second.id && frame.senderId() != third.id);
    uncovered.receiveFilter = frame -> frame.senderId() != third.id;
    // The test supplies records and video along the chain, so that only keys must find their way.
    SignedRecord directory = origin.publishDirectory(false);
    network.repeatTask(
        SECOND_US / 2,
        () -> {
          for (SignedRecord record :
              List.of(directory, origin.signRecord(origin.createTimeline()))) {
            second.receiveFromPhone(uncovered, new FrameBody.RecordCopy(record));
            third.receiveFromPhone(second, new FrameBody.RecordCopy(record));
          }
        });
    network.streamSegments(3);
    changeContentKey();
    assertThat(second.listBroadcasts(FrameBody.ForwardedTimeRequest.class)).isNotEmpty();
    clearRecordings();
    TestSegment segment = origin.captureSegment();
    third.receiveSegment(segment, 0);
    network.runFor(2 * SECOND_US);

    assertThat(third.playouts)
        .filteredOn(playout -> playout.segment() == segment.getManifest().segment().number())
        .map(TestPhone.Playout::outcome)
        .containsExactly(Outcome.FULL);
    assertThat(network.listBroadcasts(FrameBody.ForwardedTimeRequest.class)).isEmpty();
  }

  @Test
  void shouldStopRevokedHeadAtOnceAndNoOtherPhone() {
    TestPhone head = network.listHeads().get(0);
    origin.publishAccess(new Revocation(head.id, 1));
    network.runFor(SECOND_US);
    network.streamSegments(2);

    assertThat(head.failures).containsExactly(PhoneListener.Failure.TICKET_REVOKED);
    assertThat(head.listOutcomes()).containsOnly(Outcome.SKIPPED);
    assertThat(network.listHeads()).doesNotContain(head);
    head.running = false;
    network.assertAllSegmentsFull(2);
  }

  /** The uncovered phone never learns of its revocation, like a modified app that ignores it. */
  @Test
  void shouldWithholdNextKeyFromRevokedTicketThatAsksThroughNeighbours() {
    origin.publishAccess(new Revocation(uncovered.id, 1));
    changeContentKey();
    assertThat(uncovered.listOutcomes()).containsOnly(Outcome.FULL);
    clearRecordings();
    network.streamSegments(8);

    assertThat(network.listBroadcasts(FrameBody.TimeProof.class)).isNotEmpty();
    assertThat(uncovered.listOutcomes()).containsOnly(Outcome.SKIPPED);
    assertThat(member.listOutcomes()).hasSize(8).containsOnly(Outcome.FULL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldStopReplaysOfRevokedTicketWithoutTowerLinkWithin60s(boolean cameraRunning) {
    origin.publishClip("goal", origin.uploadSegments(1));
    origin.publishAccess(new Revocation(uncovered.id, 1));
    // An earlier release delays this one.
    network.streamSegments(ACTIVATION_SEGMENT_COUNT);
    if (cameraRunning) {
      changeContentKey();
      network.streamSegments(5);
    } else {
      origin.releaseNextKey();
      network.runFor(34 * SECOND_US);
    }

    assertThat(uncovered.keyExpiryCount).isOne();
    assertThat(member.keyExpiryCount).isZero();

    for (TestPhone phone : List.of(member, uncovered)) {
      phone.requestClip("goal");
      phone.requestSegments(1, 1);
    }
    network.runFor(10 * SECOND_US);

    assertThat(uncovered.fetchedClipIndexes).isEmpty();
    assertThat(uncovered.fetchedSegments).isEmpty();
    assertThat(member.fetchedClipIndexes).containsExactly(0);
    assertThat(member.fetchedSegments).containsExactly(1);
  }

  @Test
  void shouldStopReplaysOfRevokedTicketWithin60sDespiteASigningKeyRotation() {
    origin.publishAccess(new Revocation(uncovered.id, 1));
    // An earlier release delays the one that follows both the revocation and the rotation.
    network.runFor(24 * SECOND_US);
    origin.publishRotation();
    origin.publishDirectory(false);
    origin.publishClip("goal", origin.uploadSegments(1));
    network.runFor(SECOND_US);
    origin.releaseNextKey();
    network.runFor(35 * SECOND_US);

    List.of(member, uncovered).forEach(phone -> phone.requestClip("goal"));
    network.runFor(10 * SECOND_US);

    assertThat(uncovered.fetchedClipIndexes).isEmpty();
    assertThat(member.fetchedClipIndexes).containsExactly(0);
  }

  @Test
  void shouldAcceptMatchTicketOnlyInItsMatch() {
    TestPhone holder = network.addMatchTicketHolder();
    network.streamSegments(2);
    assertThat(holder.listOutcomes()).endsWith(Outcome.FULL);

    origin.publishNextMatch();
    network.runFor(SECOND_US);
    clearRecordings();
    network.streamSegments(8);

    assertThat(holder.failures).containsExactly(PhoneListener.Failure.TICKET_REJECTED);
    assertThat(holder.listOutcomes()).doesNotContain(Outcome.FULL, Outcome.KEY_ONLY);
    assertThat(member.listOutcomes()).endsWith(Outcome.FULL);
  }

  @Test
  void shouldPlayNextMatchAfterRotationAndIgnoreItsReplay() {
    SignedRecord rotation = origin.publishRotation();
    network.streamSegments(7);
    origin.publishNextMatch();
    network.streamSegments(6);
    TestPhone late = network.addMember();
    network.phones.forEach(phone -> phone.receiveRecord(rotation));
    network.streamSegments(7);
    network.phones.forEach(phone -> phone.receiveRecord(rotation));
    clearRecordings();
    network.streamSegments(2);

    network.assertAllSegmentsFull(2);
    assertThat(late.failures).isEmpty();
  }

  @Test
  void shouldNotAcceptManifestOfAnotherMatch() {
    TestSegment segment = origin.captureSegment();
    SignedRecord foreign =
        SignedRecord.signRecord(
            segment.getManifest(),
            origin.getMatchId() + 1,
            network.getNowUs() / 1000,
            0,
            TestOrigin.getPrivateKey(0));
    long rejectedCount = member.getCounter("records_rejected");
    member.receiveRecord(foreign);

    assertThat(member.getCounter("records_rejected")).isEqualTo(rejectedCount + 1);
  }

  @Test
  void shouldRefuseBackdatedRecordsAndOtherMatchesUnderLeakedKey() {
    long leakedAtMs = network.getNowUs() / 1000;
    rotateSigningKey();
    member.directories.clear();
    for (long matchId : List.of(origin.getMatchId(), 99L)) {
      member.receiveRecord(
          forgeRecord(new Directory(Long.MAX_VALUE, matchId, 2000, List.of()), leakedAtMs));
    }

    assertThat(member.directories).isEmpty();
  }

  @Test
  void shouldRecoverFromForgedDirectoryAndRotationOnceLeakedKeyIsReplaced() {
    long nowMs = network.getNowUs() / 1000;
    for (TestPhone phone : List.of(member, uncovered)) {
      phone.receiveRecord(
          forgeRecord(new Directory(1 << 30, origin.getMatchId(), 2000, List.of()), nowMs));
      phone.receiveRecord(forgeRecord(new KeyRotation(TestOrigin.getPublicKeyHex(9)), nowMs));
    }
    network.streamSegments(2);
    assertThat(member.listOutcomes()).isEmpty();

    rotateSigningKey();
    changeContentKey();
    clearRecordings();
    network.streamSegments(2);

    network.assertAllSegmentsFull(2);
  }

  @Test
  void shouldPassClipEntriesOnUnderTheNewSigningKey() {
    SignedRecord entry = origin.publishClip("goal", origin.uploadSegments(1));
    rotateSigningKey();
    origin.publishRecord(entry.getBody());
    TestPhone late = network.addMember();
    late.towerConnected = false;
    network.streamSegments(10);

    assertThat(late.catalogueChanges).map(ClipEntry::name).containsExactly("goal");
  }

  @Test
  void shouldEndTheDutyOfARevokedStandby() {
    network.enrolViewers(3);
    network.streamSegments(2);
    TestPhone standby =
        network.phones.stream().filter(TestPhone::isStandby).findAny().orElseThrow();
    origin.publishAccess(new Revocation(standby.id, 1));
    network.runFor(SECOND_US / 5);
    standby.clearTraffic();

    network.listHeads().forEach(head -> head.running = false);
    network.streamSegments(3);

    assertThat(standby.listUplink(UplinkMessage.Heartbeat.class)).isEmpty();
    assertThat(standby.listBroadcasts(FrameBody.Data.class)).isEmpty();
    assertThat(standby.getStatus().head()).isFalse();
  }

  @Test
  void shouldAskANeighbourForTheKeyThatAStaleEdgeLacks() {
    network.edges.forEach(edge -> edge.originConnected = false);
    network.runFor(15 * SECOND_US);
    origin.releaseNextKey();
    origin.activateKey();
    TestSegment segment = origin.publishSegment(origin.captureSegment());

    member.receiveSegment(segment, 0); // From another sector's heads.
    network.runFor(SECOND_US / 100);

    assertThat(member.listBroadcasts(FrameBody.TimeRequest.class)).isNotEmpty();
    long nonce = member.listBroadcasts(FrameBody.TimeRequest.class).get(0).nonce();
    Ticket ticket = member.listUplink(UplinkMessage.Status.class).get(0).ticket();
    long timeUs = network.getNowUs();
    member.receiveFromHead(
        new FrameBody.TimeProof(
            nonce,
            timeUs,
            ticket.computeTimeMac(nonce, timeUs, false),
            origin.sealGrant(ticket, nonce)));
    network.runFor(5 * SECOND_US);
    assertThat(member.keyExpiryCount).isZero();
  }

  /** Does what the origin does, and waits until the overlap has ended. */
  private void rotateSigningKey() {
    origin.publishRotation();
    origin.publishDirectory(false);
    network.streamSegments(6);
  }

  private SignedRecord forgeRecord(RecordBody body, long signedAtMs) {
    long matchId = body instanceof Directory directory ? directory.matchId() : origin.getMatchId();
    return SignedRecord.signRecord(body, matchId, signedAtMs, 0, TestOrigin.getPrivateKey(0));
  }
}
