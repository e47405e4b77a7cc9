package org.gareplay.server.ingest;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.MalformedMediaException;
import org.jspecify.annotations.Nullable;

/** Encodes a file, a capture device or a URL in real time. */
public final class FfmpegCamera implements Camera {
  private final FfmpegProcess process;
  private final PacedSplitter splitter;
  private final String inputName;

  FfmpegCamera(FfmpegProcess process, String inputName) {
    this.process = process;
    this.inputName = inputName;
    splitter = new PacedSplitter(process.getStandardOutput());
  }

  /**
   * Starts ffmpeg. Errors of a device or a URL are reported by {@link #readChunk}.
   *
   * @throws InvalidVideoException if the input is a file without video
   * @throws FfmpegMissingException if ffmpeg is not installed
   */
  public static FfmpegCamera open(CameraInput input, VideoFormat format) throws IOException {
    List<String> arguments = new ArrayList<>();
    if (input.ffmpegFormat() != null) {
      arguments.addAll(List.of("-f", input.ffmpegFormat()));
    }
    TransferFunction transfer = TransferFunction.SDR;
    if (new File(input.location()).isFile()) {
      arguments = FfmpegArguments.buildFileInput(arguments, Path.of(input.location()));
      transfer = VideoProbe.probeInput(arguments, input.location()).transfer();
    } else {
      arguments.addAll(List.of("-i", input.location()));
    }
    if (input.loop()) {
      arguments.addAll(0, List.of("-stream_loop", "-1"));
    }
    List<String> command = FfmpegArguments.buildLiveCommand(arguments, format, transfer);
    return new FfmpegCamera(new FfmpegProcess("ffmpeg", command), input.location());
  }

  @Override
  public @Nullable LayerChunk readChunk() throws IOException {
    try {
      LayerChunk chunk = splitter.readChunk();
      if (chunk == null) {
        process.checkExit(inputName);
      }
      return chunk;
    } catch (MalformedMediaException e) {
      throw new IOException(
          "unsupported ffmpeg output for " + inputName + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    process.close();
  }
}
