package org.gareplay.server.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a fan's live camera, which arrives as the pieces of a WebM or fragmented MP4 stream. The
 * input is as restricted as that of {@link UploadNormaliser}.
 */
public final class UploadCamera implements Camera {
  private static final VideoFormat FORMAT = new VideoFormat(960, 540, 1);
  private static final String INPUT_NAME = "the camera feed";

  private final FfmpegProcess process;
  private final FfmpegCamera camera;

  private UploadCamera(FfmpegProcess process) {
    this.process = process;
    camera = new FfmpegCamera(process, INPUT_NAME);
  }

  public static UploadCamera open() throws IOException {
    List<String> input = new ArrayList<>(UploadNormaliser.INPUT_RESTRICTIONS);
    input.addAll(
        FfmpegArguments.formatArguments(
            "-max_pixels %d -analyzeduration 200000 -i pipe:0", UploadNormaliser.MAX_PIXEL_COUNT));
    return new UploadCamera(
        new FfmpegProcess(
            "ffmpeg", FfmpegArguments.buildLiveCommand(input, FORMAT, TransferFunction.SDR)));
  }

  /** Appends to the input. Blocks while the input is ahead of {@link #readChunk}. */
  public void writeInput(byte[] bytes) throws IOException {
    try {
      process.getStandardInput().write(bytes);
      process.getStandardInput().flush();
    } catch (IOException brokenPipe) {
      throw new InvalidVideoException(INPUT_NAME + " has ended or is not a WebM or MP4 stream");
    }
  }

  /** Ends the input; {@link #readChunk} still returns the remaining chunks. */
  public void endInput() throws IOException {
    process.getStandardInput().close();
  }

  @Override
  public @Nullable LayerChunk readChunk() throws IOException {
    return camera.readChunk();
  }

  @Override
  public void close() {
    camera.close();
  }
}
