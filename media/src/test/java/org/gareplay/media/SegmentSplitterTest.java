package org.gareplay.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentSplitterTest {
  @Test
  void segmentsConcatenateToSourceStream() throws IOException {
    ByteArrayOutputStream actual = new ByteArrayOutputStream();
    for (LayerChunk chunk : TestStream.readSegments()) {
      Segment segment = Segment.parse(TestStream.joinChunk(chunk));
      assertThat(chunk.durationMs()).isEqualTo(2000);
      assertThat(TestStream.readBytes()).startsWith(segment.getInitBytes());
      actual.writeBytes(actual.size() == 0 ? segment.getInitBytes() : new byte[0]);
      actual.writeBytes(segment.getMediaBytes());
    }
    assertThat(actual.toByteArray()).isEqualTo(TestStream.readBytes());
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
  void closesSegmentWithoutReadingPastIt() throws IOException {
    byte[] stream = TestStream.readBytes();
    ByteArrayInputStream input = new ByteArrayInputStream(stream);
    LayerChunk first = TestStream.splitSegments(input, 1).get(0);
    assertThat(stream.length - input.available()).isEqualTo(TestStream.joinChunk(first).length);
  }

  @Test
  void truncatedStreamEndsWithPlayableSegment() throws IOException {
    byte[] stream = TestStream.readBytes();
    List<LayerChunk> segments =
        TestStream.splitSegments(new ByteArrayInputStream(stream, 0, stream.length - 10), 10);
    assertThat(segments)
        .extracting(chunk -> Segment.parse(TestStream.joinChunk(chunk)).getDurationMs())
        .containsExactly(2000, 2000, 2000, 1800);
  }

  @Test
  void rejectsSegmentThatStartsWithoutKeyFrame() throws IOException {
    SegmentSplitter splitter =
        new SegmentSplitter(new ByteArrayInputStream(TestStream.readBytes()), 6);
    assertThat(splitter.readChunk().endOfSegment()).isTrue();
    assertThatThrownBy(splitter::readChunk).hasMessage("expected a key frame every 6 frames");
  }

  @Test
  void loopHasContinuousTimestampsAndRequestedBitrate() throws IOException {
    long videoTime = 0;
    long audioTime = 0;
    for (LayerChunk chunk :
        TestStream.splitSegments(VideoLoop.openStream(TestStream.readBytes(), 1), 10)) {
      byte[] bytes = TestStream.joinChunk(chunk);
      assertThat(bytes.length).isBetween(245_000, 255_000);
      Samples samples = Segment.parse(bytes).getSamples();
      videoTime = TestStream.assertContinuous(samples.video(), videoTime);
      audioTime = TestStream.assertContinuous(samples.audio(), audioTime);
    }
    assertThat(audioTime / 48_000).isEqualTo(20);
  }
}
