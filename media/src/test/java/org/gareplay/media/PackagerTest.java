package org.gareplay.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.media.TestStream.getPayloads;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackagerTest {
  private final VideoLoop loop;
  private final AtomicInteger readFrameCount = new AtomicInteger();

  PackagerTest() throws IOException {
    loop = new VideoLoop(TestStream.readBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200, 500, 2000})
  void segmentsHoldEverySourceFrameOnOneTimeline(int segmentMs) throws IOException {
    Samples actual = new Samples(new ArrayList<>(), new ArrayList<>());
    Segment previous = null;
    for (LayerChunk chunk :
        TestStream.readSegments(TestStream.createPackager(segmentMs, 0), 8000 / segmentMs)) {
      previous = Segment.parse(TestStream.joinChunk(chunk), previous);
      assertThat(chunk.durationMs()).isEqualTo(previous.getDurationMs()).isEqualTo(segmentMs);
      assertThat(previous.startsWithKeyFrame()).isEqualTo(previous.getStartMs() % 2000 == 0);
      actual.video().addAll(previous.getSamples().video());
      actual.audio().addAll(previous.getSamples().audio());
    }
    byte[] file = TestStream.readBytes();
    Samples expected = FragmentParser.parseSamples(InitSegment.parse(file), file);
    assertThat(getPayloads(actual.video())).isEqualTo(getPayloads(expected.video()));
    assertThat(getPayloads(actual.audio())).isEqualTo(getPayloads(expected.audio()));
    assertThat(TestStream.assertContinuous(actual.video(), 0)).isEqualTo(8 * 90_000);
    assertThat(TestStream.assertContinuous(actual.audio(), 0)).isEqualTo(8 * 48_000);
  }

  @Test
  void dependentLayerIsExactlyTheNonKeyFrames() throws IOException {
    LayerChunk chunk = TestStream.readSegments().get(1);
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    Segment.parse(TestStream.joinChunk(chunk)).getSamples().video().stream()
        .filter(frame -> !frame.isKeyFrame())
        .forEach(
            frame ->
                expected.write(frame.buffer(), frame.range().offset(), frame.range().length()));
    assertThat(chunk.dependentBytes()).isNotEmpty().isEqualTo(expected.toByteArray());
  }

  @Test
  void marksEveryChunkOfSegmentWithKeyFrame() throws IOException {
    Packager packager = TestStream.createPackager(1000, 0);
    for (int index = 0; index < 20; index++) {
      assertThat(packager.readChunk().keyFrame()).isEqualTo(index % 10 < 5);
    }
  }

  @Test
  void closesSegmentWithoutReadingPastIt() throws IOException {
    TestStream.readSegments(createPackager(2000, Integer.MAX_VALUE), 1);
    assertThat(readFrameCount).hasValue(60);
  }

  @Test
  void endsWithPlayableSegmentWhenOneRenditionEnds() throws IOException {
    assertThat(TestStream.readSegments(createPackager(2000, 75), 10))
        .extracting(chunk -> Segment.parse(TestStream.joinChunk(chunk)).getDurationMs())
        .containsExactly(2000, 500);
  }

  @Test
  void rejectsGroupThatStartsWithoutKeyFrame() throws IOException {
    Packager packager = createPackager(200, Integer.MAX_VALUE);
    assertThat(packager.readChunk().isEndOfSegment()).isTrue();
    assertThatThrownBy(packager::readChunk).hasMessage("expected a key frame every 6 frames");
  }

  @Test
  void loopHasRequestedBitrate() throws IOException {
    assertThat(TestStream.readSegments(TestStream.createPackager(2000, 1000), 10))
        .hasSize(10)
        .allSatisfy(chunk -> assertThat(chunk.dependentBytes().length).isBetween(240_000, 250_000));
  }

  /** Has two renditions, the second of which ends after {@code maxFrameCount} frames. */
  private Packager createPackager(int gopMs, int maxFrameCount) {
    VideoSource second = loop.openVideo(0);
    FrameSource counted =
        () -> readFrameCount.getAndIncrement() < maxFrameCount ? second.frames().readFrame() : null;
    return new Packager(
        new StreamFormat(gopMs, gopMs, List.of(1000, 400)),
        30,
        List.of(loop.openVideo(0), new VideoSource(second.decoderConfig(), counted)),
        loop.openAudio());
  }
}
