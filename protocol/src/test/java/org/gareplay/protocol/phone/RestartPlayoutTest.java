package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FeedState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone restarts while no edge answers and the origin keeps publishing. */
class RestartPlayoutTest {
  private static final long TOLERANCE_US = 100_000;

  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone phone = network.addMember();
  private final Map<Integer, Long> deadlinesUs = new HashMap<>();

  /** What a neighbour still holds from before the outage. */
  private final List<SignedRecord> oldRecords = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"200, 1, true", "200, 20, false", "2000, 4, true", "2000, 58, false"})
  void shouldSkipEveryWatchedSegmentOnTimeAfterRestartOnItsCache(
      int segmentMs, int absenceS, boolean hearsOldRecords) {
    startStream(segmentMs);
    for (int round = 0; round < 2; round++) {
      stopEdgesAndPhone(absenceS);
      phone.restartProcess();
      int firstWatched = watchThroughOutage(hearsOldRecords);

      assertThat(phone.playouts)
          .map(TestPhone.Playout::segment)
          .containsAll(
              deadlinesUs.keySet().stream().filter(number -> number >= firstWatched).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "empty cache",
        "damaged cache",
        "truncated cache",
        "reboot with the wall clock behind",
        "reboot with the wall clock ahead",
        "long absence"
      })
  void shouldSkipNothingLateAfterRestartWithoutUsableCheckpoint(String cause) {
    startStream(2000);
    stopEdgesAndPhone(cause.equals("long absence") ? 70 : 20);
    switch (cause) {
      case "empty cache" ->
          phone.store.listContents().keySet().stream().toList().forEach(phone.store::removeContent);
      case "damaged cache" ->
          changeEntries(
              bytes -> {
                bytes[21] ^= 1; // The clock's offset.
                return bytes;
              });
      case "truncated cache" -> changeEntries(bytes -> Arrays.copyOf(bytes, 40));
      default -> {}
    }
    if (cause.startsWith("reboot")) {
      phone.wallClockErrorMs += cause.endsWith("ahead") ? 3_600_000 : -3_600_000;
      phone.rebootDevice();
    } else {
      phone.restartProcess();
    }
    long edgesReturnUs = network.getNowUs() + 6 * SECOND_US;
    watchThroughOutage(true);

    assertThat(phone.playouts.get(0).timeUs()).isGreaterThan(edgesReturnUs);
  }

  /**
   * Its old timeline shows nothing of what has been published, and has expired, since its start.
   */
  @ParameterizedTest
  @ValueSource(ints = {-300, -100, 0, 50, 200})
  void shouldSkipNothingLateIfItLearnsTheTimeJustBeforeANewTimeline(int offsetMs) {
    startStream(2000);
    stopEdgesAndPhone(20);
    phone.restartNode();
    phone.playouts.clear();
    phone.receiveFilter = frame -> false;
    phone.subscribeStream("live");
    oldRecords.forEach(phone::receiveRecord);
    publishSegments(8);
    Manifest manifest = origin.captureSegment().getManifest();
    deadlinesUs.put(manifest.segment().number(), 1000 * manifest.deadlineMs());
    network.runFor(SEGMENT_US + 1000L * offsetMs);

    phone.receiveTowerMessage(
        0,
        new DownlinkMessage.TimeReply(phone.getLocalUs(), network.getNowUs(), FeedState.FRESH)
            .toBytes());
    network.runFor(SECOND_US / 3);
    phone.receiveTimeline();
    network.runFor(3 * SECOND_US);

    assertThat(phone.playouts).isNotEmpty().allMatch(this::isOnTime);
  }

  @Test
  void shouldSkipEveryWatchedSegmentAfterReboot() {
    startStream(2000);
    stopEdgesAndPhone(4);
    phone.rebootDevice();
    int firstWatched = watchThroughOutage(false);

    assertThat(phone.playouts).map(TestPhone.Playout::segment).contains(firstWatched);
  }

  @Test
  void shouldSkipOnTimeAfterARebootThatReachesTheSameUptime() {
    startStream(2000);
    long uptimeUs = phone.getLocalUs();
    stopEdgesAndPhone(20);
    phone.rebootDevice(uptimeUs + SECOND_US);

    int firstWatched = watchThroughOutage(false);

    assertThat(phone.playouts).map(TestPhone.Playout::segment).contains(firstWatched);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 90})
  void shouldIgnoreAStepOfTheWallClockIfTheUptimeRulesOutAReboot(int stepS) {
    phone.rebootDevice(3600 * SECOND_US);
    phone.subscribeStream("live");
    phone.setDutyLimits(TestPhone.NO_HEAD_DUTY);
    startStream(2000);
    stopEdgesAndPhone(4);
    phone.wallClockErrorMs += 1000L * stepS;
    phone.restartProcess();

    int firstWatched = watchThroughOutage(false);

    assertThat(phone.playouts).map(TestPhone.Playout::segment).contains(firstWatched);
  }

  @Test
  void shouldLoseNoVideoToAWallClockThatSteppedDuringARebootIfAnEdgeAnswers() {
    startStream(2000);
    phone.wallClockErrorMs += 50_000;
    phone.rebootDevice();
    phone.playouts.clear();

    phone.subscribeStream("live");
    network.runFor(SEGMENT_US);
    publishSegments(8);

    assertThat(phone.listOutcomes()).hasSize(4).containsOnly(Outcome.FULL);
  }

  @Test
  void shouldRestoreScheduleSignedAfterKeyRotation() {
    origin.publishRotation();
    startStream(2000);
    stopEdgesAndPhone(4);
    phone.restartProcess();
    int firstWatched = watchThroughOutage(false);

    assertThat(phone.playouts).map(TestPhone.Playout::segment).contains(firstWatched);
  }

  @Test
  void shouldSkipOnTimeWithoutCacheIfHeadsClocksAgreeWithOnlyTimeline() {
    startStream(2000);
    setEdgesRunning(false);
    phone.receiveFilter = frame -> false;
    phone.restartNode();
    phone.playouts.clear();
    phone.subscribeStream("live");
    phone.receiveRecord(origin.publishDirectory(false));
    phone.receiveTimeline();
    for (int count = 0; count < 10; count++) {
      phone.receiveFromHead(new FrameBody.RecordCopy(oldRecords.get(0)));
    }
    publishSegments(6);

    assertThat(phone.playouts).hasSizeGreaterThanOrEqualTo(2).allMatch(this::isOnTime);
  }

  @Test
  void shouldGiveOutcomesForBacklogAfterRestartWithoutCacheDuringOriginOutage() {
    startStream(200);
    origin.running = false;
    int firstWatched = Collections.max(deadlinesUs.keySet()) + 2;
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    phone.restartNode();
    phone.playouts.clear();
    phone.subscribeStream("live");
    network.runFor(4 * SECOND_US);
    phone.towerConnected = true;
    network.runFor(2 * SECOND_US);

    // The origin can still publish each of these numbers, with a deadline in the future.
    assertThat(phone.playouts)
        .map(TestPhone.Playout::segment)
        .containsSequence(IntStream.range(firstWatched, firstWatched + 15).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldGiveOutcomesForBacklogThatWasPublishedJustBeforeItLearnedTheTime(
      boolean towerConnected) {
    startStream(200);
    origin.running = false;
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    phone.restartNode();
    phone.playouts.clear();
    phone.subscribeStream("live");
    network.runFor(6 * SECOND_US);
    origin.running = true;
    List<Integer> backlog = new ArrayList<>();
    for (int count = 0; count < 30; count++) {
      backlog.add(origin.publishSegment(origin.captureSegment()).getManifest().segment().number());
    }
    network.runFor(SECOND_US / 5);
    phone.towerConnected = towerConnected;
    phone.receiveFilter = frame -> !towerConnected;
    network.runFor(2 * SECOND_US);

    // The first group of pictures began before the subscription.
    assertThat(phone.playouts)
        .map(TestPhone.Playout::segment)
        .containsSequence(backlog.subList(10, 30));
  }

  @Test
  void shouldNotSkipByAnOldTimelineAfterMatchTimeJumps() {
    startStream(200);
    setEdgesRunning(false);
    network.runFor(4 * SECOND_US);
    phone.receiveFilter = frame -> false;
    phone.playouts.clear();
    long jumpUs = 600 * SECOND_US;
    phone.receiveTowerMessage(
        0,
        new DownlinkMessage.TimeReply(
                phone.getLocalUs(), network.getNowUs() + jumpUs, FeedState.FRESH)
            .toBytes());
    network.runFor(SECOND_US / 2);
    assertThat(phone.playouts).isEmpty();

    long timeMs = (network.getNowUs() + jumpUs) / 1000;
    Timeline timeline = new Timeline(timeMs, 2000, origin.createTimeline().streams(), 1);
    phone.receiveRecord(
        SignedRecord.signRecord(
            timeline, origin.getMatchId(), timeMs, 0, TestOrigin.getPrivateKey(0)));
    network.runFor(SECOND_US);
    assertThat(phone.playouts).isEmpty();
    network.runFor(2 * SECOND_US);
    assertThat(phone.listOutcomes()).isNotEmpty().containsOnly(Outcome.SKIPPED);
  }

  private void startStream(int segmentMs) {
    origin.format = new StreamFormat(segmentMs, 2000, List.of(4000));
    oldRecords.add(origin.publishDirectory(false));
    network.enrolViewers(6);
    network.runFor(SEGMENT_US);
    publishSegments(6);
    oldRecords.add(origin.signRecord(origin.createTimeline()));
    assertThat(phone.listOutcomes()).isNotEmpty().containsOnly(Outcome.FULL);
  }

  private void stopEdgesAndPhone(int durationS) {
    setEdgesRunning(false);
    phone.running = false;
    publishSegments(durationS);
    phone.running = true;
  }

  /**
   * Starts the edges after 6 s, and asserts that no outcome is late or repeats one from before the
   * restart. Returns the first segment whose whole capture the phone watched.
   */
  private int watchThroughOutage(boolean hearsOldRecords) {
    int firstWatched = Collections.max(deadlinesUs.keySet()) + 2;
    int lastPlayed = phone.playouts.get(phone.playouts.size() - 1).segment();
    phone.playouts.clear();
    phone.receiveFilter = frame -> hearsOldRecords;
    phone.subscribeStream("live");
    if (hearsOldRecords) {
      oldRecords.forEach(phone::receiveRecord);
      // A head's frame from the time of those records arrives again.
      int oldClockUs = (int) (1000 * oldRecords.get(1).getSignedAtMs());
      phone.receiveBytes(
          new Frame(
                  TestPhone.NEIGHBOUR_ID,
                  0,
                  true,
                  15,
                  oldClockUs,
                  new FrameBody.RecordCopy(oldRecords.get(1)))
              .toBytes());
    }
    publishSegments(6);
    phone.receiveFilter = frame -> true;
    setEdgesRunning(true);
    publishSegments(8);

    assertThat(phone.playouts)
        .allMatch(this::isOnTime)
        .allMatch(playout -> playout.segment() > lastPlayed);
    assertThat(phone.listOutcomes()).endsWith(Outcome.FULL);
    return firstWatched;
  }

  private void setEdgesRunning(boolean running) {
    network.edges.forEach(edge -> edge.running = running);
    network.edges.forEach(edge -> edge.originConnected = running);
  }

  private boolean isOnTime(TestPhone.Playout playout) {
    return playout.timeUs() - TOLERANCE_US
        <= deadlinesUs.getOrDefault(playout.segment(), Long.MAX_VALUE);
  }

  private void publishSegments(int durationS) {
    for (int count = 1000 * durationS / origin.format.segmentMs(); count > 0; count--) {
      Manifest manifest = origin.publishSegment(origin.captureSegment()).getManifest();
      deadlinesUs.put(manifest.segment().number(), 1000 * manifest.deadlineMs());
      network.runFor(1000L * origin.format.segmentMs());
    }
  }

  private void changeEntries(UnaryOperator<byte[]> change) {
    for (long id : List.copyOf(phone.store.listContents().keySet())) {
      phone.store.putContent(id, change.apply(phone.store.getContent(id).clone()));
    }
  }
}
