package org.gareplay.protocol.phone.playout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.UPLOAD_ID;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClipStartRuleTest {
  private static final long NOW_US = 100 * SECOND_US;
  private final TestOrigin origin = new TestNetwork().origin;

  @ParameterizedTest
  @CsvSource({
    "4, 0, 0, false",
    "4, 4, 60000, true",
    "1, 1, 5000, true",
    "4, 1, 900, true",
    "4, 1, 1400, false", // The second segment would have no time for repair.
    "4, 2, 2800, true",
    "20, 2, 2800, true",
    "20, 2, 4400, false", // Slower than playback.
    "4, 2, 60000, false" // Nothing is arriving.
  })
  void shouldStartOnlyIfEachSegmentWillArriveInTime(
      int segmentCount, int heldCount, int elapsedMs, boolean expected) {
    List<SegmentState> segments = new ArrayList<>(Collections.nCopies(segmentCount, null));
    for (int index = 0; index < heldCount; index++) {
      segments.set(index, createSegment(elapsedMs, 0));
    }

    assertThat(ClipStartRule.canStart(NOW_US, segments, 2000, false, false)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "40, false"})
  void shouldWaitOnlyForLargeGapInCachedClip(int omittedCount, boolean expected) {
    List<SegmentState> segments =
        List.of(createSegment(60_000, 0), createSegment(60_000, omittedCount));

    assertThat(ClipStartRule.canStart(NOW_US, segments, 2000, false, false)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void shouldAllowMoreTimeForTopUpThanForFeedback(boolean channelFull, boolean expected) {
    List<SegmentState> segments = Arrays.asList(createSegment(900, 0), null);

    assertThat(ClipStartRule.canStart(NOW_US, segments, 2000, channelFull, false))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"2000, true", "2800, false"})
  void shouldRequireHigherRateOnFullChannel(int elapsedMs, boolean expected) {
    List<SegmentState> segments = new ArrayList<>(Collections.nCopies(20, null));
    segments.set(0, createSegment(elapsedMs, 0));
    segments.set(1, createSegment(elapsedMs, 0));

    assertThat(ClipStartRule.canStart(NOW_US, segments, 2000, true, false)).isEqualTo(expected);
  }

  /** Creates a segment of about 120 symbols whose first symbol arrived {@code elapsedMs} ago. */
  private SegmentState createSegment(int elapsedMs, int omittedCount) {
    TestSegment source = origin.captureSegment(UPLOAD_ID, 160_000, false);
    SegmentState segment = new SegmentState(source.getManifest().segment());
    segment.manifestRecord = source.record();
    for (GenerationInfo info : source.getManifest().generations()) {
      GenerationState generation = new GenerationState(info, segment, source.record());
      generation.firstSymbolAtUs = NOW_US - 1000L * elapsedMs;
      generation.complete = info.keyLayer() || omittedCount == 0;
      if (!generation.complete) {
        generation.buffer = new RlncContentEngine().createBuffer(info);
        source
            .encodeSymbols(info.index(), omittedCount)
            .forEach(
                data -> generation.buffer.addSymbol(data.bytes(), data.offset(), data.length(), 1));
      }
      segment.generations.add(generation);
    }
    return segment;
  }
}
