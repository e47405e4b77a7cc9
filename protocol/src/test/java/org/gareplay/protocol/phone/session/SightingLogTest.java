package org.gareplay.protocol.phone.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;
import org.junit.jupiter.api.Test;

class SightingLogTest {
  private static final int HEAD_ID = 7;
  private static final int TAG = 9;

  private final SightingLog sightings = new SightingLog(1);

  private void receiveVideoFrames(long timeUs, int frameCount) {
    FrameBody body = new FrameBody.Data(1, new byte[16], 0, 16, null);
    for (int index = 0; index < frameCount; index++) {
      sightings.onHeadFrame(new Frame(HEAD_ID, 0, true, 15, 0, TAG, body), timeUs);
    }
  }

  @Test
  void shouldCountFramesOnlyAfterFirstReport() {
    receiveVideoFrames(0, 40);
    assertThat(sightings.takeReports(100_000))
        .containsExactly(new PeerReport(HEAD_ID, 100, 0, TAG));

    receiveVideoFrames(300_000, 3);
    assertThat(sightings.takeReports(350_000)).containsExactly(new PeerReport(HEAD_ID, 50, 3, TAG));
  }

  @Test
  void shouldCountNoFramesFromBetweenTwoTerms() {
    sightings.takeReports(0);
    receiveVideoFrames(4_900_000, 40);

    assertThat(sightings.takeReports(5_000_000))
        .containsExactly(new PeerReport(HEAD_ID, 100, 0, TAG));
  }
}
