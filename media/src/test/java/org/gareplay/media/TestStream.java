package org.gareplay.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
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
  static final int FRAMES_PER_SEGMENT = 60;

  private TestStream() {}

  static byte[] readBytes() throws IOException {
    try (InputStream input = TestStream.class.getResourceAsStream("stream.mp4")) {
      return input.readAllBytes();
    }
  }

  static List<LayerChunk> readSegments() throws IOException {
    return splitSegments(new ByteArrayInputStream(readBytes()), Integer.MAX_VALUE);
  }

  static List<LayerChunk> splitSegments(InputStream input, int maxCount) throws IOException {
    SegmentSplitter splitter = new SegmentSplitter(input, FRAMES_PER_SEGMENT);
    List<LayerChunk> segments = new ArrayList<>();
    List<LayerChunk> chunks = new ArrayList<>();
    LayerChunk chunk;
    while (segments.size() < maxCount && (chunk = splitter.readChunk()) != null) {
      chunks.add(chunk);
      if (chunk.endOfSegment()) {
        segments.add(Layers.mergeChunks(chunks));
        chunks.clear();
      }
    }
    return segments;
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
