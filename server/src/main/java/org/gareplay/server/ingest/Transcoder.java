package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.SegmentSplitter;

/** Transcodes a whole file into segments in memory, as fast as the CPU allows. */
public final class Transcoder {
  private static final Duration TIMEOUT_PER_SEGMENT = Duration.ofSeconds(5);
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(15);

  private Transcoder() {}

  /**
   * Transcodes the first {@code maxSegmentCount} segments of a trusted file in any format.
   *
   * @throws InvalidVideoException if the file has no readable video
   */
  public static Recording transcodeFile(Path file, VideoFormat format, int maxSegmentCount)
      throws IOException {
    List<String> input = FfmpegArguments.buildFileInput(List.of(), file);
    return transcodeInput(
        input,
        file.toString(),
        VideoProbe.probeInput(input, file.toString()),
        format,
        maxSegmentCount);
  }

  static Recording transcodeInput(
      List<String> input,
      String inputName,
      VideoProbe probe,
      VideoFormat format,
      int maxSegmentCount)
      throws IOException {
    double durationSeconds = (double) maxSegmentCount * VideoFormat.SEGMENT_SECONDS;
    if (probe.durationSeconds() > 0) {
      durationSeconds = Math.min(durationSeconds, probe.durationSeconds());
    }
    List<String> command =
        FfmpegArguments.buildFileCommand(input, format, probe.transfer(), durationSeconds);
    Duration timeout = TIMEOUT_PER_SEGMENT.multipliedBy(maxSegmentCount).plus(STARTUP_TIMEOUT);
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", command).setTimeout(timeout)) {
      Recording recording = readRecording(process.getStandardOutput(), maxSegmentCount);
      process.getStandardOutput().transferTo(OutputStream.nullOutputStream());
      process.checkExit(inputName);
      if (recording.segments().isEmpty()) {
        throw new InvalidVideoException(inputName + " has no decodable video frame");
      }
      return recording;
    } catch (MalformedMediaException e) {
      throw new InvalidVideoException("cannot transcode " + inputName + ": " + e.getMessage());
    }
  }

  static Recording readRecording(InputStream stream, int maxSegmentCount) throws IOException {
    SegmentSplitter splitter = new SegmentSplitter(stream, VideoFormat.FRAMES_PER_SEGMENT);
    List<List<LayerChunk>> segments = new ArrayList<>();
    List<LayerChunk> chunks = new ArrayList<>();
    while (segments.size() < maxSegmentCount) {
      LayerChunk chunk = splitter.readChunk();
      if (chunk == null) {
        break;
      }
      if (chunk.keyBytes().length == 0) {
        LayerChunk last = chunks.remove(chunks.size() - 1);
        chunk = new LayerChunk(last.keyBytes(), last.dependentBytes(), last.durationMs(), true);
      }
      chunks.add(chunk);
      if (chunk.endOfSegment()) {
        segments.add(List.copyOf(chunks));
        chunks.clear();
      }
    }
    return new Recording(segments);
  }
}
