package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.junit.jupiter.api.Test;

class FrameCoalescingTest {
  private static final EncodedFrame DATA = encodeFrame(new FrameBody.Data(1, new byte[9], 0, 9));

  @Test
  void frameAfterAnInterval_isDueAtOnce() {
    assertThat(FrameCoalescing.CONTENT.getDueUs(9000, 2000, DATA)).isEqualTo(10_000);
    assertThat(FrameCoalescing.CONTENT.getDueUs(11_000, 2000, DATA)).isEqualTo(11_000);
  }

  @Test
  void videoAndDamagedFrames_areHeldInEveryRole() {
    for (EncodedFrame frame : List.of(DATA, new EncodedFrame(new byte[20]))) {
      assertThat(listHoldingModes(frame))
          .containsExactly(FrameCoalescing.CONTENT, FrameCoalescing.CONTENT_AND_REQUESTS);
    }
  }

  @Test
  void requestsForOtherRoles_areHeldOnlyByMembers() {
    for (FrameBody body :
        List.of(
            new FrameBody.Feedback(FrameBody.Feedback.HEADS_ONLY, List.of(), List.of()),
            new FrameBody.Feedback(7, List.of(), List.of()),
            new FrameBody.ServiceReport(0, true, List.of()))) {
      assertThat(listHoldingModes(encodeFrame(body)))
          .containsExactly(FrameCoalescing.CONTENT_AND_REQUESTS);
    }
  }

  @Test
  void framesThatAnyMemberAnswers_areNeverHeld() {
    for (FrameBody body :
        List.of(
            new FrameBody.Feedback(FrameBody.Feedback.ANY_MEMBER, List.of(), List.of()),
            new FrameBody.Offer(List.of(1L)),
            new FrameBody.TimeRequest(7, 0, 1))) {
      assertThat(listHoldingModes(encodeFrame(body))).isEmpty();
    }
  }

  private static List<FrameCoalescing> listHoldingModes(EncodedFrame frame) {
    return Arrays.stream(FrameCoalescing.values())
        .filter(mode -> mode.getDueUs(1, 0, frame) > 1)
        .toList();
  }

  private static EncodedFrame encodeFrame(FrameBody body) {
    return new EncodedFrame(new Frame(1, 0, false, 0, 0, body).toBytes());
  }
}
