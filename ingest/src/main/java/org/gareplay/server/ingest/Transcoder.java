package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.CaptureChunk;

/** Transcodes a whole file into segments, as fast as the CPU allows. */
public final class Transcoder {
  /** Processing time allowed per second of video. */
  private static final int MAX_SLOWDOWN = 3;

  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(15);

  private Transcoder() {}

  /**
   * Transcodes the first {@code maxSegmentCount} segments of a trusted file in any format. The
   * picture keeps its shape, within the size of {@code limits}.
   *
   * @throws InvalidVideoException if the file has no readable video
   */
  public static Recording transcodeFile(Path file, VideoFormat limits, int maxSegmentCount)
      throws IOException {
    Input input = Input.ofFile(file.toString(), true, List.of(), file);
    List<List<CaptureChunk>> segments = new ArrayList<>();
    transcodeInput(input, VideoProbe.probeInput(input), limits, maxSegmentCount, segments::add);
    return new Recording(limits.stream(), segments);
  }

  static void transcodeInput(
      Input input,
      VideoProbe probe,
      VideoFormat limits,
      int maxSegmentCount,
      Recording.SegmentSink sink)
      throws IOException {
    Duration maxDuration = Duration.ofMillis((long) maxSegmentCount * limits.stream().segmentMs());
    Input adapted = probe.adaptInput(input, AudioChannels.AUTOMATIC);
    EditListCheck.checkEdits(adapted);
    try (Pipeline pipeline = new Pipeline(adapted, probe.fitFormat(limits))) {
      pipeline
          .getDecoder()
          .setTimeout(maxDuration.multipliedBy(MAX_SLOWDOWN).plus(STARTUP_TIMEOUT));
      Recording.copySegments(pipeline::readChunk, maxSegmentCount, sink);
      String loss = input.trusted() ? null : pipeline.findLoss();
      if (loss != null) {
        throw new InvalidVideoException(loss);
      }
    }
  }
}
