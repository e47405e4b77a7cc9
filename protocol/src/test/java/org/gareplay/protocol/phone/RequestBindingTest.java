package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A request gets the video that its name stood for, or a failure. */
class RequestBindingTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone phone = network.addPhone(network.createConfig(0, 16 << 20));
  private List<TestSegment> segments;

  @BeforeEach
  void publishClip() {
    phone.setDutyLimits(TestPhone.NO_HEAD_DUTY);
    segments = network.streamSegments(2);
    origin.publishClip("goal", segments);
    network.runFor(10 * SECOND_US);
  }

  @ParameterizedTest
  @EnumSource(names = {"MATCH_CHANGED", "STREAM_REMOVED"})
  void shouldFailSegmentsWhoseNumbersAreUsedAgain(PhoneListener.RequestFailure failure) {
    phone.towerConnected = false;
    phone.requestSegments(0, 1);
    if (failure == PhoneListener.RequestFailure.MATCH_CHANGED) {
      origin.restoreEmptyBackup();
    } else {
      origin.recreateStream();
    }
    network.streamSegments(2);
    phone.towerConnected = true;
    network.runFor(10 * SECOND_US);

    assertThat(phone.fetchedSegments).isEmpty();
    assertThat(phone.failedRequests).containsExactly("0 " + failure, "1 " + failure);
  }

  @Test
  void shouldFailClipWhoseNameIsUsedAgain() {
    phone.towerConnected = false;
    phone.requestClip("goal");
    origin.restoreEmptyBackup();
    origin.publishClip("goal", network.streamSegments(2));
    phone.towerConnected = true;
    network.runFor(10 * SECOND_US);

    assertThat(phone.fetchedClipIndexes).isEmpty();
    assertThat(phone.failedRequests).containsExactly("goal MATCH_CHANGED");
  }

  @Test
  void shouldFailWithdrawnClip() {
    phone.requestClip("goal");
    phone.receiveRecord(origin.publishWithdrawal("goal", segments));
    network.runFor(SECOND_US);

    assertThat(phone.failedRequests).containsExactly("goal CLIP_WITHDRAWN");
  }

  @Test
  void shouldDeliverClipOnceItsStreamResumes() {
    phone.receiveRecord(origin.publishDirectory(true));
    phone.requestClip("goal");
    network.runFor(2 * SECOND_US);
    assertThat(phone.fetchedClipIndexes).isEmpty();

    phone.receiveRecord(origin.publishDirectory(false));
    network.runFor(10 * SECOND_US);
    assertThat(phone.fetchedClipIndexes).containsExactly(0, 1);
  }

  @Test
  void shouldServeEachNumberOnceBehindManyUnpublishedOnes() {
    for (int first = 1200; first < 200_000; first += 1200) {
      phone.requestSegments(first, first + 1199);
    }
    phone.requestSegments(1, 1);
    phone.requestSegments(0, 1);
    network.runFor(10 * SECOND_US);

    assertThat(phone.fetchedSegments).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void shouldWithholdVideoUntilTheListenerAcceptsIt() {
    phone.acceptingRequestedVideo = false;
    phone.requestSegments(0, 1);
    phone.requestClip("goal");
    network.runFor(10 * SECOND_US);
    assertThat(phone.fetchedSegments).isEmpty();
    assertThat(phone.fetchedClipIndexes).isEmpty();

    phone.acceptingRequestedVideo = true;
    network.runFor(10 * SECOND_US);
    assertThat(phone.fetchedSegments).containsExactlyInAnyOrder(0, 1);
    assertThat(phone.fetchedClipIndexes).containsExactly(0, 1);
  }

  @Test
  void shouldAnswerRequestPastTheEndOnceTheCameraReturnsOrTheStreamLeaves() {
    origin.publishSegment(origin.captureSegment(TestOrigin.LIVE_ID, 12_000, true));
    phone.requestSegments(3, 20);
    network.runFor(20 * SECOND_US);
    origin.restartCamera();
    int resumedNumber = network.streamSegments(3).get(0).getManifest().segment().number();
    network.runFor(10 * SECOND_US);
    origin.recreateStream();
    network.runFor(10 * SECOND_US);

    assertThat(phone.unusedSegments).hasSize(resumedNumber - 3);
    assertThat(phone.fetchedSegments).hasSize(3);
    assertThat(phone.failedRequests).hasSize(18 - resumedNumber);
  }

  /** A store whose disk is full keeps only its newest entries, and loses the others unannounced. */
  @Test
  void shouldDeliverClipThatExceedsWhatAFailingStoreKeeps() {
    phone.subscribeStream("live");
    network.repeatTask(
        1000,
        () -> {
          List<Long> ids = List.copyOf(phone.store.listContents().keySet());
          ids.subList(0, Math.max(0, ids.size() - 20)).forEach(phone.store::removeContent);
        });
    origin.restartCamera();
    origin.publishClip("long", network.streamSegments(32));

    phone.requestClip("long");
    network.streamSegments(32);

    assertThat(phone.getCounter("cache_entries_damaged")).isPositive();
    assertThat(phone.fetchedClipIndexes).isEqualTo(IntStream.range(0, 32).boxed().toList());
  }

  @Test
  void shouldDeliverRepeatedClipAfterManyOthers() {
    for (int index = 0; index < 1024; index++) {
      phone.receiveRecord(origin.publishClip("clip-" + index, segments));
      if (index == 1000) {
        phone.receiveRecord(origin.publishClip("goal", segments));
      }
    }
    phone.requestClip("goal");
    network.runFor(10 * SECOND_US);

    assertThat(phone.fetchedClipIndexes).containsExactly(0, 1);
  }
}
