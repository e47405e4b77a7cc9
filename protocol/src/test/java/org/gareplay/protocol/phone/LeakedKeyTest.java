package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a leaked signing key has forged outlasts its rotation. */
class LeakedKeyTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone member = network.addMember();
  private final List<SignedRecord> entries = new ArrayList<>();
  private List<TestSegment> segments;

  @BeforeEach
  void publishClip() {
    network.enrolViewers(5);
    segments = network.streamSegments(2);
    entries.add(origin.publishClip("goal", segments));
    network.runFor(SECOND_US);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "1000000, false", "1000000, true"})
  void shouldReplaceForgedEntryOfAPublishedClip(int sequence, boolean withdrawn) {
    member.receiveRecord(origin.signRecord(createEntry(sequence, "goal", withdrawn)));
    rotateSigningKey();
    member.requestClip("goal");
    network.streamSegments(2);

    assertThat(member.failedRequests).isEmpty();
    assertThat(member.fetchedClipIndexes).containsExactly(0, 1);
    assertThat(member.catalogueChanges).last().isEqualTo(entries.get(0).getBody());
  }

  @ParameterizedTest
  @CsvSource({"2, true", "2, false", "1000000, true", "1000000, false"})
  void shouldLearnOfTheWithdrawalThatAForgedEntryDisplaced(int sequence, boolean towerConnected) {
    member.towerConnected = towerConnected;
    member.receiveRecord(origin.signRecord(createEntry(sequence, "forged", false)));
    entries.add(origin.publishWithdrawal("goal", segments));
    rotateSigningKey();
    network.streamSegments(6);
    member.requestClip("goal");
    network.streamSegments(1);

    assertThat(member.failedRequests).containsExactly("goal CLIP_WITHDRAWN");
    assertThat(member.clipConfirmations).contains(Map.entry("forged", false));
  }

  @Test
  void shouldKeepSynchronisedClipsConfirmedWithoutTheTower() {
    publishClips(ClipEntry.SYNCHRONISED_COUNT - 1);
    member.clearTraffic();
    rotateSigningKey();

    assertThat(member.clipConfirmations).isEmpty();
    assertThat(member.catalogueChanges).hasSize(ClipEntry.SYNCHRONISED_COUNT);
    assertThat(member.listDownlink(DownlinkMessage.RecordDelivery.class))
        .noneMatch(delivery -> delivery.record().getBody() instanceof ClipEntry);
  }

  @Test
  void shouldLookUpAnOlderClipOnlyOnRequest() {
    publishClips(ClipEntry.SYNCHRONISED_COUNT);
    rotateSigningKey();
    network.streamSegments(2);
    assertThat(member.clipConfirmations).containsExactly(Map.entry("goal", false));

    member.requestClip("goal");
    network.streamSegments(2);

    assertThat(member.clipConfirmations).endsWith(Map.entry("goal", true));
    assertThat(member.fetchedClipIndexes).containsExactly(0, 1);
  }

  @Test
  void shouldPlayAnOlderClipWithoutTheTower() {
    publishClips(150);
    member.towerConnected = false;
    rotateSigningKey();

    member.requestClip("goal");
    network.streamSegments(4);

    assertThat(member.clipConfirmations).endsWith(Map.entry("goal", true));
    assertThat(member.fetchedClipIndexes).containsExactly(0, 1);
  }

  /** A forged entry hides the withdrawal, and a neighbour repeats the renewed publication. */
  @ParameterizedTest
  @CsvSource({"2, forged", "2, goal", "1000000, forged", "1000000, goal"})
  void shouldNotPlayAnOlderWithdrawnClipWithoutTheTower(int sequence, String forgedName) {
    member.towerConnected = false;
    member.receiveRecord(origin.signRecord(createEntry(sequence, forgedName, false)));
    entries.add(origin.publishWithdrawal("goal", segments));
    publishClips(80);
    rotateSigningKey();
    SignedRecord publication = origin.signRecord(entries.get(0).getBody());
    network.repeatTask(20_000, () -> member.receiveRecord(publication));

    member.requestClip("goal");
    network.streamSegments(8);

    assertThat(member.fetchedClipIndexes).isEmpty();
    assertThat(member.failedRequests).containsExactly("goal CLIP_WITHDRAWN");
  }

  @Test
  void shouldNotPlayAnOlderClipThatIsWithdrawnDuringItsLookup() {
    member.receiveRecord(origin.signRecord(createEntry(2, "goal", false)));
    publishClips(150);
    member.towerConnected = false;
    rotateSigningKey();
    member.requestClip("goal");
    network.runFor(SECOND_US / 2);

    origin.publishWithdrawal("goal", segments);
    network.streamSegments(4);

    assertThat(member.fetchedClipIndexes).isEmpty();
    assertThat(member.failedRequests).containsExactly("goal CLIP_WITHDRAWN");
  }

  @Test
  void shouldDropEntrySignedUnderAForgedRotation() {
    member.receiveRecord(origin.signRecord(new KeyRotation(TestOrigin.getPublicKeyHex(9))));
    member.receiveRecord(
        SignedRecord.signRecord(
            createEntry(2, "forged", false),
            network.getNowUs() / 1000,
            1,
            TestOrigin.getPrivateKey(9)));
    rotateSigningKey();
    origin.releaseNextKey();
    network.streamSegments(10);
    member.requestClip("forged");
    network.streamSegments(2);

    assertThat(member.fetchedClipIndexes).isEmpty();
    assertThat(member.clipConfirmations).contains(Map.entry("forged", false));
  }

  @Test
  void shouldFetchSavedSegmentThatAForgedManifestCalledUnused() {
    TestPhone late = network.enrolMembers(1).get(0);
    late.receiveRecord(forgeManifest(1, -1));
    rotateSigningKey();
    late.requestSegments(0, 0);
    network.streamSegments(2);

    assertThat(late.unusedSegments).isEmpty();
    assertThat(late.fetchedSegments).containsExactly(0);
  }

  @Test
  void shouldPlayLiveVideoAgainAfterAForgedJumpOfTheNumbers() {
    member.receiveRecord(forgeManifest(5000, 1));
    network.runFor(4 * SECOND_US);
    member.checksOutcomeOrder = false;
    origin.restartCamera();
    rotateSigningKey();
    member.playouts.clear();
    network.streamSegments(2);

    assertThat(member.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldPlayAgainAfterAForgedContentKeyEpoch() {
    member.receiveRecord(
        origin.signRecord(new Timeline(network.getNowUs() / 1000, 2000, List.of(), 60_000)));
    rotateSigningKey();
    member.playouts.clear();
    network.streamSegments(2);

    assertThat(member.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRefuseAKeyThatAnEarlierMatchRetired(boolean backdated) {
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    phone.receiveRecord(
        signWithFirstKey(
            new KeyRotation(TestOrigin.getPublicKeyHex(1)), KeyRotation.BEFORE_MATCH_MS));

    phone.receiveRecord(
        signWithFirstKey(
            new Directory(99, origin.getMatchId(), 2000, List.of()),
            backdated ? 0 : network.getNowUs() / 1000));
    assertThat(phone.directories).isEmpty();

    origin.publishRotation();
    phone.receiveRecord(origin.publishDirectory(false));
    assertThat(phone.directories).hasSize(1);
  }

  private void publishClips(int count) {
    for (int index = 0; index < count; index++) {
      entries.add(origin.publishClip("clip-" + entries.size(), segments));
      network.runFor(SECOND_US / 20);
    }
  }

  private SignedRecord signWithFirstKey(RecordBody body, long signedAtMs) {
    return SignedRecord.signRecord(
        body, origin.getMatchId(), signedAtMs, 0, TestOrigin.getPrivateKey(0));
  }

  private SignedRecord forgeManifest(int number, int previousNumber) {
    Manifest manifest = segments.get(1).getManifest();
    long nowMs = network.getNowUs() / 1000;
    return origin.signRecord(
        new Manifest(
            manifest.segment().withNumber(number),
            previousNumber,
            true,
            manifest.durationMs(),
            nowMs,
            nowMs + 2000,
            false,
            manifest.sha256(),
            manifest.keySha256(),
            manifest.encryption(),
            manifest.generations()));
  }

  private ClipEntry createEntry(int sequence, String name, boolean withdrawn) {
    return new ClipEntry(
        origin.getMatchId(),
        sequence,
        name,
        "Forged",
        withdrawn,
        2000,
        segments.get(1).getManifest().segment(),
        1);
  }

  /** Does what the origin does, and waits until the overlap has ended. */
  private void rotateSigningKey() {
    origin.publishRotation();
    origin.publishDirectory(false);
    network.streamSegments(6);
  }
}
