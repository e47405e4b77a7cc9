package org.gareplay.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.media.TestStream.getPayloads;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentTest {
  private final List<LayerChunk> chunks;

  SegmentTest() throws IOException {
    chunks = TestStream.readSegments();
  }

  @Test
  void keyOnlySegmentHoldsOnlyKeyFrameAndSourceAudio() {
    Segment source = parseSource(1);
    Segment keyOnly = Segment.fromKeyLayer(chunks.get(1).keyBytes());
    assertThat(getPayloads(keyOnly.getSamples().video()))
        .hasSize(10)
        .containsOnly(getKeyFrame(source));
    assertThat(getPayloads(keyOnly.getSamples().audio()))
        .isEqualTo(getPayloads(source.getSamples().audio()));
    assertThat(getAudioTimes(keyOnly)).isEqualTo(getAudioTimes(source));
    assertThat(keyOnly.isContinuationOf(parseSource(0))).isTrue();
    assertThat(parseSource(2).isContinuationOf(keyOnly)).isTrue();
  }

  @Test
  void consecutiveFillersHaveTimestampsOfSkippedSegments() {
    Segment first = parseSource(0).createFiller(2000);
    Segment second = first.createFiller(2000);
    assertThat(getPayloads(second.getSamples().video())).containsOnly(getKeyFrame(parseSource(0)));
    assertThat(getAudioTimes(first)).isEqualTo(getAudioTimes(parseSource(1)));
    assertThat(getAudioTimes(second)).isEqualTo(getAudioTimes(parseSource(2)));
    assertThat(parseSource(3).isContinuationOf(second)).isTrue();
    assertThat(parseSource(3).isContinuationOf(first)).isFalse();
  }

  @Test
  void joinedSegmentsStartAtZeroAndContinueAcrossCameraRestart() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Mp4Writer writer = new Mp4Writer(file);
    for (int index : new int[] {2, 3, 0, 1, 3}) {
      writer.writeSegment(TestStream.joinChunk(chunks.get(index)));
    }
    byte[] bytes = file.toByteArray();
    Samples samples = FragmentParser.parseSamples(InitSegment.parse(bytes), bytes);
    assertThat(samples.video()).hasSize(300);
    TestStream.assertContinuous(samples.video(), 0);
    assertThat(TestStream.assertContinuous(samples.audio(), 0)).isCloseTo(480_000, within(2048L));
  }

  @Test
  void freezeHasTimestampsOfSkippedSegmentAndNoKeyFrame() {
    Segment freeze = parseSource(0).createFreeze(2000);
    assertThat(freeze.startsWithKeyFrame()).isFalse();
    assertThat(getAudioTimes(freeze)).isEqualTo(getAudioTimes(parseSource(1)));
    assertThat(parseSource(2).isContinuationOf(freeze)).isTrue();
    assertThat(getPayloads(freeze.createFiller(200).getSamples().video()))
        .containsExactly(getKeyFrame(parseSource(0)));
  }

  @Test
  void keyOnlySegmentWithoutKeyFrameKeepsSourceAudioAndTiming() throws IOException {
    List<LayerChunk> shortChunks = TestStream.readSegments(TestStream.createPackager(200, 0), 2);
    Segment first = Segment.parse(TestStream.joinChunk(shortChunks.get(0)));
    Segment source = Segment.parse(TestStream.joinChunk(shortChunks.get(1)), first);
    Segment keyOnly = Segment.fromKeyLayer(shortChunks.get(1).keyBytes(), first);
    assertThat(keyOnly.isContinuationOf(first)).isTrue();
    assertThat(keyOnly.getDurationMs()).isEqualTo(200);
    assertThat(getPayloads(keyOnly.getSamples().audio()))
        .isEqualTo(getPayloads(source.getSamples().audio()));
    assertThatThrownBy(() -> Segment.fromKeyLayer(shortChunks.get(1).keyBytes()))
        .isInstanceOf(MalformedMediaException.class);
  }

  @Test
  void readsCodecsAndCroppedSize() {
    Segment segment = parseSource(0);
    assertThat(segment.getCodecs()).isEqualTo("avc1.64000a,mp4a.40.2");
    assertThat(List.of(segment.getWidth(), segment.getHeight())).containsExactly(32, 18);
  }

  @Test
  void thumbnailIsKeyFrameAtTimeZero() {
    Segment thumbnail = Segment.parse(parseSource(2).createThumbnail());
    assertThat(thumbnail.getStartMs()).isZero();
    assertThat(getPayloads(thumbnail.getSamples().video()))
        .containsExactly(getKeyFrame(parseSource(2)));
  }

  @Test
  void rejectsKeyLayerThatLacksPartOfKeyFrame() {
    ByteRange lastByte =
        new ByteRange(parseSource(0).getSamples().video().get(0).range().getEnd() - 1, 1);
    LayerChunk chunk =
        Layers.createChunk(TestStream.joinChunk(chunks.get(0)), List.of(lastByte), 2000, true);
    assertThatThrownBy(() -> Segment.fromKeyLayer(chunk.keyBytes()))
        .hasMessageContaining("key layer lacks the sample");
  }

  private Segment parseSource(int index) {
    return Segment.parse(TestStream.joinChunk(chunks.get(index)));
  }

  private static ByteBuffer getKeyFrame(Segment segment) {
    return getPayloads(segment.getSamples().video()).get(0);
  }

  private static List<Long> getAudioTimes(Segment segment) {
    return segment.getSamples().audio().stream().map(Sample::decodeTime).toList();
  }
}
