package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.protocol.phone.acquire.HeadActivity;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.params.ParameterizedTest;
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
}
