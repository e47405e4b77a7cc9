package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How keys and directories reach phones, and what phones refuse. */
class SignedStateTest {
  private final TestNetwork network = new TestNetwork();
  private final TestPhone member = network.addMember();

  @BeforeEach
  void startStream() {
    network.enrolViewers(7);
    network.streamSegments(1);
  }

  @Test
  void shouldPlayThroughRotationsWithoutGap() {
    for (int count = 0; count < 2; count++) {
      network.origin.publishRotation();
      network.streamSegments(1);
    }

    assertThat(network.phones)
        .allSatisfy(
            phone -> {
              assertThat(phone.listOutcomes()).hasSize(3).containsOnly(Outcome.FULL);
              assertThat(phone.failures).isEmpty();
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldRecoverMissedRotationWithoutGap(boolean towerConnected) {
    network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(SECOND_US);
    member.running = false;
    network.origin.publishRotation();
    network.runFor(SECOND_US);
    member.running = true;
    member.towerConnected = towerConnected;
    network.streamSegments(2);

    assertThat(member.listOutcomes()).hasSize(4).containsOnly(Outcome.FULL);
  }

  @Test
  void shouldFollowRotationsFromPinnedKeyWhenJoiningLate() {
    network.origin.publishRotation();
    network.origin.publishRotation();
    network.origin.publishDirectory(false);
    network.streamSegments(6);
    TestPhone late = network.addMember();
    network.streamSegments(3);

    assertThat(late.listOutcomes()).endsWith(Outcome.FULL, Outcome.FULL);
    assertThat(late.failures).isEmpty();
  }

  @Test
  void shouldDropAForgedClipEntryAfterARotation() {
    List<TestSegment> segments = network.streamSegments(1);
    long matchId = member.directories.get(0).matchId();
    member.receiveRecord(
        network.origin.signRecord(
            new ClipEntry(
                matchId,
                1,
                "forged",
                "Forged",
                false,
                2000,
                segments.get(0).getManifest().segment(),
                1)));
    network.origin.publishRotation();
    network.origin.publishDirectory(false);
    network.streamSegments(8);

    member.requestClip("forged");
    network.streamSegments(2);

    assertThat(member.fetchedClipIndexes).isEmpty();
  }

  @Test
  void shouldJoinByRadioAlone() {
    TestPhone late = network.addMember();
    late.towerConnected = false;
    network.streamSegments(4);

    assertThat(late.getStatus().enrolled()).isFalse();
    assertThat(late.listOutcomes()).endsWith(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldReportWrongOriginKeyOnceAndPlayNothing() {
    PhoneConfig valid = network.createConfig(0, 1 << 20);
    TestPhone phone =
        network.addPhone(
            new PhoneConfig(
                valid.ticket(),
                valid.venue(),
                TestOrigin.getPublicKeyHex(9),
                valid.cacheBytes(),
                1));
    phone.subscribeStream("live");
    network.streamSegments(3);

    assertThat(phone.failures).containsExactly(PhoneListener.Failure.WRONG_ORIGIN_KEY);
    assertThat(phone.directories).isEmpty();
    assertThat(phone.playouts).isEmpty();
  }

  @Test
  void shouldVerifyOnlyOneOfTheForgedRecordsInAFrame() {
    TestPhone phone = network.addMember();
    SignedRecord forged =
        SignedRecord.signRecord(
            new Directory(99, 1, 2000, List.of()), 0, 0, TestOrigin.getPrivateKey(9));
    phone.receiveFromHead(new FrameBody.RecordCopy(Collections.nCopies(12, forged)));

    assertThat(phone.getCounter("records_rejected")).isOne();
  }

  @Test
  void shouldDropForgedRadioRecordWithoutReportingWrongKey() {
    TestPhone phone = network.addMember();
    phone.receiveRecord(
        SignedRecord.signRecord(
            new Directory(99, 1, 2000, List.of()), 0, 0, TestOrigin.getPrivateKey(9)));

    assertThat(phone.getCounter("records_rejected")).isOne();
    assertThat(phone.directories).isEmpty();
    assertThat(phone.failures).isEmpty();
  }

  @Test
  void shouldNeitherPlayNorRelayStoppedStreamUntilResumed() {
    network.origin.publishDirectory(true);
    network.runFor(SECOND_US / 2);
    network.phones.forEach(TestPhone::clearTraffic);
    network.streamSegments(3);
    assertThat(network.listBroadcasts(FrameBody.Data.class)).isEmpty();
    assertThat(network.phones)
        .allSatisfy(
            phone -> {
              assertThat(phone.playouts).hasSize(1);
              assertThat(phone.getTowerVideoBytes()).isZero();
            });

    network.origin.publishDirectory(false);
    network.streamSegments(2);
    assertThat(member.playouts)
        .map(TestPhone.Playout::segment, TestPhone.Playout::outcome)
        .endsWith(tuple(4, Outcome.FULL), tuple(5, Outcome.FULL));
  }

  @Test
  void shouldIgnoreReplayedOlderDirectory() {
    SignedRecord older = network.origin.publishDirectory(false);
    SignedRecord newer = network.origin.publishDirectory(true);
    member.directories.clear();
    member.receiveRecord(newer);
    member.receiveRecord(older);

    assertThat(member.directories).containsExactly((Directory) newer.getBody());
  }

  @Test
  void shouldNotAskTowerForVersionsThatBeaconClaims() {
    member.clearTraffic();
    network.repeatTask(
        50_000,
        () -> {
          member.receiveFromHead(new FrameBody.Beacon(true, Long.MAX_VALUE, 0));
          member.receiveFromHead(new FrameBody.Beacon(true, 0, Integer.MAX_VALUE));
        });
    network.streamSegments(2);

    assertThat(member.listUplink(UplinkMessage.RecordRequest.class)).isEmpty();
    assertThat(member.listOutcomes()).hasSize(3).containsOnly(Outcome.FULL);
  }
}
