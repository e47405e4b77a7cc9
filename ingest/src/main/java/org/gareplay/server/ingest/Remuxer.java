package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies the frames of fragmented MP4 into an MP4 file that starts with its index, so that editors
 * can seek in it and browsers can play it while it downloads.
 */
public final class Remuxer {
  /** The video track's sample entry precedes the first large table. */
  private static final int HEADER_BYTES = 2048;

  /** Produces fragmented MP4. */
  public interface Source {
    void writeVideo(OutputStream output) throws IOException;
  }

  /** The part of a source to show. An edit list hides the rest of the frames that it needs. */
  public record Range(long inMs, long outMs) {}

  private Remuxer() {}

  /** Creates {@code file}, which is incomplete if this method fails. */
  public static void writeMp4(Source source, @Nullable Range range, Path file) throws IOException {
    List<String> arguments = new ArrayList<>(formatArguments("-nostats -xerror -f mov"));
    arguments.addAll(range == null ? List.of("-i", "pipe:0") : buildTrimArguments(range));
    arguments.addAll(formatArguments("-c copy -movflags faststart -f mp4"));
    arguments.add("file:" + file.toAbsolutePath());
    // The second output has the checksum of each key frame's parameter sets.
    arguments.addAll(
        formatArguments(
            "-map 0:v -c copy -bsf:v h264_mp4toannexb,filter_units=pass_types=7|8 -f framecrc pipe:1"));
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", arguments)) {
      CompletableFuture<Long> checksumCount =
          CompletableFuture.supplyAsync(
              () -> countDistinctChecksums(process), task -> new Thread(task, "remuxer").start());
      source.writeVideo(new ProcessInput(process));
      process.getStandardInput().close();
      checkExit(process);
      if (checksumCount.join() > 1) {
        declareInBandParameterSets(file);
      }
      if (range != null) {
        EditList.trimTracks(file, range.outMs() - range.inMs());
      }
    }
  }

  private static List<String> buildTrimArguments(Range range) {
    double seconds = (range.outMs() - range.inMs()) / 1000.0;
    return formatArguments(
        "-itsoffset %dms -i pipe:0 -t %f", -range.inMs(), seconds - EditList.ROUNDING_SECONDS);
  }

  /** A line has the stream, two timestamps, the duration, the size and the checksum. */
  private static long countDistinctChecksums(FfmpegProcess process) {
    return new BufferedReader(
            new InputStreamReader(process.getStandardOutput(), StandardCharsets.US_ASCII))
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> line.split(",", -1)[5])
        .distinct()
        .count();
  }

  /**
   * Only an {@code avc3} track may change its parameter sets within its frames (ISO/IEC 14496-15).
   * Fewer programs read it, so other files stay {@code avc1}.
   */
  private static void declareInBandParameterSets(Path file) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      byte[] bytes = new byte[(int) Math.min(HEADER_BYTES, content.length())];
      content.readFully(bytes);
      String header = new String(bytes, StandardCharsets.ISO_8859_1);
      int entryIndex = header.indexOf("avc1", header.indexOf("stsd"));
      if (!header.contains("stsd") || entryIndex < 0) {
        throw new IOException("ffmpeg wrote no avc1 entry at the start of " + file);
      }
      content.seek(entryIndex);
      content.writeBytes("avc3");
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
