package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a fan's live camera, which arrives as the pieces of a WebM or fragmented MP4 stream. The
 * input is as restricted as that of {@link UploadNormaliser}.
 */
public final class UploadCamera implements Camera {

  private static final String INPUT_NAME = "the camera feed";

  /** Lets a feed catch up on the pieces that arrived while ffmpeg started. */
  private static final Duration MAX_LEAD = Duration.ofSeconds(2);

  /** Sound may be stored before the picture to which ffmpeg seeks. */
  private static final long SEEK_MARGIN_US = 3_000_000;

  private final StreamFormat format;
  private final Pipeline pipeline;
  private final OutputStream inputStream;
  private final Pacer pacer = new Pacer();
  private Duration maxLead = MAX_LEAD;

  private UploadCamera(
      String url, List<String> seekOptions, StreamFormat format, @Nullable StartPoint start)
      throws IOException {
    this.format = format;
    List<String> options = UploadNormaliser.restrictInput(UploadNormaliser.MAX_PIXEL_COUNT);
    pipeline =
        new Pipeline(
            Input.ofStream(INPUT_NAME, false, options, url)
                .withOptions(Input.LOW_DELAY_OPTIONS)
                .withOptions(seekOptions),
            new VideoFormat(960, 540, format),
            new RepeatFilter(),
            start);
    inputStream = pipeline.getDecoder().getStandardInput();
  }

  public static UploadCamera open(StreamFormat format) throws IOException {
    return new UploadCamera("pipe:0", List.of(), format, null);
  }

  /** Continues another camera's output from a file with the pieces that it received. */
  public static UploadCamera openFile(StreamFormat format, Path file, StartPoint start)
      throws IOException {
    List<String> seekOptions =
        start.timestampUs() < SEEK_MARGIN_US
            ? List.of()
            : FfmpegProcess.formatArguments(
                "-noaccurate_seek -seek_timestamp 1 -ss %dus",
                start.timestampUs() - SEEK_MARGIN_US);
    return new UploadCamera("file:" + file.toAbsolutePath(), seekOptions, format, start);
  }

  /** Lets the output catch up on an input that started {@code age} ago. */
  public void setInitialAge(Duration age) {
    maxLead = MAX_LEAD.plus(age);
  }

  /** Returns for how long the input has had only sound. */
  public Duration getPicturelessDuration() {
    return Duration.ofNanos(1000 * pipeline.getPicturelessUs());
  }

  /** Returns the input's timestamp at a recent or future time of the output. */
  public long getSourceTimestampUs(long outputUs) {
    return pipeline.getSourceTimestampUs(outputUs);
  }

  /** Appends to the input. Blocks while the input is far ahead of {@link #readChunk}. */
  public void writeInput(byte[] bytes) throws IOException {
    try {
      inputStream.write(bytes);
      inputStream.flush();
    } catch (IOException brokenPipe) {
      throw new InvalidVideoException(INPUT_NAME + " has ended or is not a WebM or MP4 stream");
    }
  }

  /** Ends the input; {@link #readChunk} still returns the remaining chunks. */
  public void endInput() {
    try {
      inputStream.close();
    } catch (IOException brokenPipe) {
      // The decoder has exited, which readChunk reports.
    }
  }

  @Override
  public StreamFormat getFormat() {
    return format;
  }

  @Override
  public @Nullable CaptureChunk readChunk() throws IOException {
    return pacer.awaitCapture(pipeline.readChunk(), maxLead);
  }

  @Override
  public void close() {
    pipeline.close();
  }
}
