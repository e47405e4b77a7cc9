package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone without a tower link starts, and first hears a segment whose deadline has passed. */
class TimeRelayTest {
  private static final long RECORD_AGE_US = 6_500_000;

  private final TestNetwork network = new TestNetwork();

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void shouldSkipExpiredSegmentAndPlayLiveFeed(int headCount) {
    if (headCount == 0) {
      network.origin.disableEncryption();
    }
    network.enrolViewers(headCount);
    TestPhone phone = startUncoveredPhone();
    network.runFor(SEGMENT_US);
    assertThat(phone.listOutcomes()).doesNotContain(Outcome.FULL, Outcome.KEY_ONLY);

    network.repeatTask(SECOND_US / 2, phone::receiveTimeline);
    for (int count = 0; count < 8; count++) {
      phone.receiveSegment(network.origin.captureSegment(), 0);
      network.runFor(SEGMENT_US);
    }
    assertThat(phone.listOutcomes()).endsWith(Outcome.FULL, Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldPlayFirstSegmentThatArrivesLateButBeforeDeadline() {
    network.enrolViewers(5);
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    SignedRecord directory = network.origin.publishDirectory(false);
    network.runFor(5 * SECOND_US);
    TestSegment segment = network.origin.captureSegment();
    network.runFor(SECOND_US);
    phone.receiveFilter = frame -> true;
    phone.receiveRecord(directory);
    phone.receiveSegment(segment, 0);
    network.runFor(SECOND_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
  }

  @Test
  void shouldSetClockThroughHeadWithOneRequest() {
    network.enrolViewers(5);
    TestPhone phone = startUncoveredPhone();
    network.runFor(10 * SECOND_US);

    assertThat(getClockErrorUs(phone)).isCloseTo(-TestNetwork.TOWER_DELAY_US, within(5000L));
    assertThat(network.listBroadcasts(FrameBody.TimeRequest.class)).hasSize(1);
    assertThat(network.listBroadcasts(FrameBody.TimeProof.class)).hasSize(1);
  }

  @Test
  void shouldSetClockThroughMemberIfNoHeadIsAudible() {
    network.enrolMembers(1);
    TestPhone phone = startUncoveredPhone();
    network.runFor(25 * SECOND_US);

    assertThat(getClockErrorUs(phone)).isCloseTo(-TestNetwork.TOWER_DELAY_US, within(5000L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "changed time", "other ticket", "other nonce"})
  void shouldAcceptOnlyAuthenticProof(String defect) {
    Ticket ownTicket = network.createConfig(0, 1).ticket();
    TestPhone phone = startUncoveredPhone();
    Ticket ticket = defect.equals("other ticket") ? network.createConfig(0, 1).ticket() : ownTicket;
    long nonce =
        phone.listBroadcasts(FrameBody.TimeRequest.class).get(0).nonce()
            + (defect.equals("other nonce") ? 1 : 0);
    long timeUs = network.getNowUs();
    long mac = ticket.computeTimeMac(nonce, timeUs, false);
    phone.running = false;
    network.runFor(1000);
    phone.running = true;
    phone.receiveFromMember(
        new FrameBody.TimeProof(
            nonce,
            timeUs + (defect.equals("changed time") ? 1 : 0),
            mac,
            network.origin.sealGrant(ticket, nonce)));

    assertThat(getClockErrorUs(phone))
        .isCloseTo(defect.equals("none") ? 0 : -RECORD_AGE_US, within(5000L));
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 900, 1500})
  void shouldNotPlayLateAfterDelayedProof(int delayMs) {
    Ticket ticket = network.createConfig(0, 1).ticket();
    TestPhone phone = startUncoveredPhone();
    TestSegment segment = captureBeforeDelayedProof(phone, ticket, delayMs);
    network.runFor(SEGMENT_US + SECOND_US / 10 - 1000L * delayMs);
    phone.receiveSegment(segment, 0);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsOnly(Outcome.SKIPPED);
  }

  @ParameterizedTest
  @CsvSource({"400, 350, FULL", "400, 520, SKIPPED", "400, 730, SKIPPED", "600, 930, SKIPPED"})
  void shouldNotPlayLateIfRecordsAreAsDelayedAsTheProof(
      int playoutDelayMs, int delayMs, Outcome expected) {
    network.origin.playoutDelayMs = playoutDelayMs;
    Ticket ticket = network.createConfig(0, 1).ticket();
    TestPhone phone = startUncoveredPhone();
    TestSegment segment = captureBeforeDelayedProof(phone, ticket, delayMs);
    phone.receiveSegment(segment, 0);
    network.runFor(SECOND_US);

    assertThat(phone.playouts)
        .filteredOn(playout -> playout.segment() == segment.getManifest().segment().number())
        .map(TestPhone.Playout::outcome)
        .containsExactly(expected);
  }

  /** Returns a segment that was published at the time that the proof states. */
  private TestSegment captureBeforeDelayedProof(TestPhone phone, Ticket ticket, int delayMs) {
    // The phone repeats its request once for the frames that followed, with a new nonce.
    network.runUntil(
        () -> phone.listBroadcasts(FrameBody.TimeRequest.class).size() == 2, SECOND_US);
    long nonce = phone.listBroadcasts(FrameBody.TimeRequest.class).get(1).nonce();
    long timeUs = network.getNowUs();
    network.origin.restartCamera();
    TestSegment segment = network.origin.captureSegment();
    network.runFor(1000L * delayMs);
    phone.receiveFromMember(
        new FrameBody.TimeProof(
            nonce,
            timeUs,
            ticket.computeTimeMac(nonce, timeUs, false),
            network.origin.sealGrant(ticket, nonce)));
    return segment;
  }

  @Test
  void shouldPlayAtShortPlayoutDelayWithoutAnyRoundTrip() {
    network.origin.disableEncryption();
    network.origin.playoutDelayMs = 400;
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    phone.receiveRecord(network.origin.publishDirectory(false));
    network.repeatTask(100_000, phone::receiveTimeline);
    for (int count = 0; count < 3; count++) {
      network.runFor(SEGMENT_US);
      phone.receiveSegment(network.origin.captureSegment(), 0);
    }
    network.runFor(1000);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldPlayEncryptedVideoAtShortPlayoutDelayWithoutTowerLink() {
    network.origin.playoutDelayMs = 400;
    network.origin.publishDirectory(false);
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    network.enrolViewers(5);
    network.runFor(2 * SECOND_US);
    network.streamSegments(3);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldSetClockThroughHeadOnSlowTower() {
    network.enrolViewers(5).forEach(head -> head.downlinkDelayUs = 400_000);
    network.runFor(10 * SECOND_US);
    startUncoveredPhone();
    network.runFor(5 * SECOND_US);
    network.phones.forEach(TestPhone::clearTraffic);
    network.runFor(20 * SECOND_US);

    assertThat(network.listBroadcasts(FrameBody.TimeRequest.class)).isEmpty();
  }

  @Test
  void shouldForwardOneBurstAndThenLimitTheRate() {
    TestPhone relay = network.enrolViewers(1).get(0);
    network.repeatTask(
        1000, () -> relay.receiveFromMember(new FrameBody.TimeRequest(relay.id, 0, 1)));
    network.runFor(SECOND_US);

    assertThat(relay.listUplink(UplinkMessage.TimeProofRequest.class)).hasSizeBetween(40, 41);
    relay.clearTraffic();
    network.runFor(SECOND_US);

    assertThat(relay.listUplink(UplinkMessage.TimeProofRequest.class)).hasSizeBetween(20, 21);
  }

  @Test
  void shouldIgnoreProofThatAnswersNoRequest() {
    Ticket ticket = network.createConfig(0, 1).ticket();
    long timeUs = network.getNowUs();
    FrameBody.TimeProof proof =
        new FrameBody.TimeProof(
            0,
            timeUs,
            ticket.computeTimeMac(0, timeUs, false),
            network.origin.sealGrant(ticket, 0));
    SignedRecord earlier = network.origin.publishDirectory(false);
    network.origin.publishNextMatch();
    TestPhone phone = network.enrolMembers(1).get(0);
    phone.towerConnected = false;
    network.runFor(15 * SECOND_US);
    phone.directories.clear();

    phone.receiveFromMember(proof);
    phone.receiveRecord(earlier);

    assertThat(phone.directories).isEmpty();
  }

  /** A neighbour delays the proof, the timelines and the video by the same 4 s. */
  @Test
  void shouldNotPlayPacedReplayAfterItsDeadline() {
    Ticket ticket = network.createConfig(0, 1).ticket();
    TestPhone phone = startUncoveredPhone();
    network.runFor(SECOND_US);
    long nonce = phone.listBroadcasts(FrameBody.TimeRequest.class).get(1).nonce();
    long timeUs = network.getNowUs();
    network.origin.restartCamera();
    List<Runnable> recording = new ArrayList<>();
    for (int step = 0; step < 8; step++) {
      TestSegment segment = step % 4 == 3 ? network.origin.captureSegment() : null;
      SignedRecord timeline = network.origin.signRecord(network.origin.createTimeline());
      recording.add(
          segment == null
              ? () -> phone.receiveRecord(timeline)
              : () -> phone.receiveSegment(segment, 0));
      network.runFor(SECOND_US / 2);
    }

    phone.receiveFromMember(
        new FrameBody.TimeProof(
            nonce,
            timeUs,
            ticket.computeTimeMac(nonce, timeUs, false),
            network.origin.sealGrant(ticket, nonce)));
    for (Runnable step : recording) {
      step.run();
      network.runFor(SECOND_US / 2);
    }
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsOnly(Outcome.SKIPPED);
  }

  private TestPhone startUncoveredPhone() {
    SignedRecord directory = network.origin.publishDirectory(false);
    TestSegment expired = network.origin.captureSegment();
    network.runFor(5 * SECOND_US);
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    network.runFor(RECORD_AGE_US - 5 * SECOND_US);
    phone.receiveFromMember(new FrameBody.RecordCopy(directory));
    phone.receiveFromMember(new FrameBody.RecordCopy(expired.record()));
    expired.encodeSymbols(0, 0).forEach(phone::receiveFromMember);
    expired.encodeSymbols(1, 0).forEach(phone::receiveFromMember);
    return phone;
  }

  private long getClockErrorUs(TestPhone phone) {
    return phone.getStatus().protocolTimeUs() - network.getNowUs();
  }
}
