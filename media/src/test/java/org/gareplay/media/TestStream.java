package org.gareplay.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Four segments of ffmpeg's output, made by:
 *
 * <pre>
 * ffmpeg -f lavfi -i testsrc2=s=32x18:r=30 -f lavfi -i sine=r=48000 -af atrim=start_sample=1024 \
 *   -t 8 -crf 40 -g 60 -sc_threshold 0 -bf 0 -ac 2 -b:a 8k -frag_duration 199000 \
 *   -movflags empty_moov+default_base_moof+frag_keyframe+skip_trailer stream.mp4
 * </pre>
 */
final class TestStream {
  private TestStream() {}

  static byte[] readBytes() throws IOException {
    try (InputStream input = TestStream.class.getResourceAsStream("stream.mp4")) {
      return input.readAllBytes();
    }
  }

  /** Returns the file's four segments of 2 s. */
  static List<LayerChunk> readSegments() throws IOException {
    return readSegments(createPackager(2000, 0), 4);
  }

  /** Repeats the file as one rendition, whose video is padded to {@code videoKbps}. */
  static Packager createPackager(int segmentMs, int videoKbps) throws IOException {
    VideoLoop loop = new VideoLoop(readBytes());
    return new Packager(
        new StreamFormat(segmentMs, 2000, List.of(1000)),
        30,
        List.of(loop.openVideo(videoKbps)),
        loop.openAudio());
  }

  static List<LayerChunk> readSegments(Packager packager, int maxCount) throws IOException {
    List<LayerChunk> segments = new ArrayList<>();
    List<LayerChunk> chunks = new ArrayList<>();
    CaptureChunk chunk;
    while (segments.size() < maxCount && (chunk = packager.readChunk()) != null) {
      chunks.add(chunk.renditions().get(0));
      if (chunk.isEndOfSegment()) {
        segments.add(Layers.mergeChunks(chunks));
        chunks.clear();
      }
    }
    return segments;
  }

  static List<ByteBuffer> getPayloads(List<Sample> samples) {
    return samples.stream()
        .map(
            sample ->
                ByteBuffer.wrap(sample.buffer(), sample.range().offset(), sample.range().length()))
        .toList();
  }

  static byte[] joinChunk(LayerChunk chunk) {
    return Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes());
  }

  static long assertContinuous(List<Sample> samples, long startTime) {
    long expectedTime = startTime;
    for (Sample sample : samples) {
      assertThat(sample.decodeTime()).isEqualTo(expectedTime);
      expectedTime = sample.getEndTime();
    }
    return expectedTime;
  }
}
