package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Copies the frames of fragmented MP4 into an indexed MP4 file, which editors can seek in. */
public final class Remuxer {
  /** Produces fragmented MP4. */
  public interface Source {
    void writeVideo(OutputStream output) throws IOException;
  }

  private Remuxer() {}

  /** Creates {@code file}, which is incomplete if this method fails. */
  public static void writeMp4(Source source, Path file) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            FfmpegProcess.formatArguments("-nostats -xerror -f mov -i pipe:0 -c copy -f mp4"));
    arguments.add("file:" + file.toAbsolutePath());
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", arguments)) {
      source.writeVideo(new ProcessInput(process));
      process.getStandardInput().close();
      checkExit(process);
    }
  }

  private static void checkExit(FfmpegProcess process) throws IOException {
    String error = process.awaitFailure();
    if (error != null) {
      throw new IOException("ffmpeg cannot write the MP4 file: " + error);
    }
  }

  /** Reports ffmpeg's own error, such as a full disk, instead of a broken pipe. */
  private static final class ProcessInput extends OutputStream {
    private final FfmpegProcess process;

    ProcessInput(FfmpegProcess process) {
      this.process = process;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        process.getStandardInput().write(bytes, offset, length);
        process.getStandardInput().flush();
      } catch (IOException e) {
        checkExit(process);
        throw e;
      }
    }
  }
}
