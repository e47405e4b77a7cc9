package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.protocol.phone.acquire.HeadActivity;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CoverageTest {
  /** A head that has walked off with a group repairs for it, although most quotas are unheard. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldCountOnlyProactiveFramesAsCoverage(boolean proactive) {
    TestSegment segment = new TestNetwork().origin.captureSegment(TestOrigin.LIVE_ID, 80_000, true);
    GenerationInfo info = segment.getGeneration(1);
    GenerationState generation =
        new GenerationState(info, new SegmentState(info.segment()), segment.record());
    for (int count = 0; count < generation.symbolCount; count++) {
      generation.countFrame(true, proactive);
    }
    HeadActivity heads = new HeadActivity(new LocalTimer());
    heads.onControlFrame(new FrameBody.Beacon(true, 0, 0));
    for (int count = 0; count < 20; count++) {
      heads.recordCoverage(generation);
    }

    assertThat(heads.isCovering()).isEqualTo(proactive);
    assertThat(heads.isReaching()).isEqualTo(proactive);
  }

  /** Heads that fill the channel with other streams bring none of the watched one. */
  @ParameterizedTest
  @CsvSource({"2000, false", "20000, true"})
  void shouldAskMembersOnlyIfFewFramesOfAnyStreamArrive(long frameIntervalUs, boolean expected) {
    TestNetwork network = new TestNetwork();
    TestPhone phone = network.enrolMembers(1).get(0);
    TestSegment other = network.origin.captureSegment(TestOrigin.GOAL_CAMERA_ID, 8_000, true);
    phone.receiveSegment(other, 0);
    FrameBody.Data data = other.encodeSymbols(1, 0).get(0);
    network.repeatTask(
        frameIntervalUs,
        () ->
            phone.receiveFromHead(
                new FrameBody.Data(
                    data.generationId(),
                    data.bytes(),
                    data.offset(),
                    data.length(),
                    RateStep.PLANNED)));
    network.repeatTask(
        100_000,
        () -> phone.receiveFromHead(new FrameBody.Beacon(false, 0, 0, new SpareAirtime(10, 0))));
    phone.uplinkFilter =
        message ->
            message instanceof UplinkMessage.SymbolRequest request
                ? new UplinkMessage.SymbolRequest(request.segment(), List.of())
                : message;
    for (int count = 0; count < 8; count++) {
      TestSegment watched =
          network.origin.publishSegment(
              network.origin.captureSegment(TestOrigin.LIVE_ID, 80_000, true));
      phone.receiveRecord(watched.record());
      phone.receiveFromHead(watched.encodeSymbols(1, 0).get(0));
      network.runFor(TestNetwork.SEGMENT_US);
    }

    assertThat(
            phone.listBroadcasts(FrameBody.Feedback.class).stream()
                .anyMatch(feedback -> feedback.relayId() == FrameBody.Feedback.ANY_MEMBER))
        .isEqualTo(expected);
  }
}
