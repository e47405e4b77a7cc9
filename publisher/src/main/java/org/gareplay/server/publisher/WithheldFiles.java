package org.gareplay.server.publisher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.Frames;

/**
 * The files of a spool's withheld segments. A publisher only counts them unless it releases them,
 * so they may be deleted while it runs.
 */
public final class WithheldFiles {
  static final String SUFFIX = ".withheld";
  private static final Pattern FILE_NAME =
      Pattern.compile(Spool.FILE_NAME.pattern() + Pattern.quote(SUFFIX));

  private WithheldFiles() {}

  static boolean isWithheld(String fileName) {
    return FILE_NAME.matcher(fileName).matches();
  }

  public static List<Path> listFiles(Path spoolDirectory) throws IOException {
    return Directories.listEntries(spoolDirectory).stream()
        .filter(file -> isWithheld(file.getFileName().toString()))
        .toList();
  }

  /** Returns the path of the withheld segment at {@code index} in the order of sending. */
  public static Path getPath(Path spoolDirectory, long index) {
    return spoolDirectory.resolve(Spool.getFileName(index) + SUFFIX);
  }

  /** Returns the token of the segment in {@code file}, or 0 if it has no intact chunk. */
  public static long parseToken(byte[] file) {
    WireReader frame = Frames.openFrame(file, 0, Integer.MAX_VALUE);
    if (frame == null) {
      return 0;
    }
    // Each format version begins with these fields.
    frame.readUint8();
    frame.readString();
    return frame.readInt64();
  }

  /** Returns the duration of the intact chunks in {@code file}, a segment of {@code stream}. */
  public static int parseDurationMs(byte[] file, String stream) {
    return parseChunks(file, stream).stream().mapToInt(CaptureChunk::getDurationMs).sum();
  }

  static List<CaptureChunk> parseChunks(byte[] file, String stream) {
    List<CaptureChunk> chunks = new ArrayList<>();
    int offset = 0;
    for (WireReader frame; (frame = Frames.openFrame(file, offset, Integer.MAX_VALUE)) != null; ) {
      offset += Frames.HEADER_BYTES + frame.getRemaining();
      chunks.add(Spool.parseFields(frame, CaptureContext.Source.RELEASED, stream, 0).chunk());
    }
    return chunks;
  }

  /** Returns the stream of the spool's withheld segments, if one has an intact chunk. */
  public static Optional<String> readStream(Path spoolDirectory) throws IOException {
    for (Path file : listFiles(spoolDirectory)) {
      WireReader frame = Frames.openFrame(Files.readAllBytes(file), 0, Integer.MAX_VALUE);
      if (frame != null) {
        frame.readUint8();
        return Optional.of(frame.readString());
      }
    }
    return Optional.empty();
  }

  /** Returns the number of deleted segments. */
  public static int deleteFiles(Path spoolDirectory) throws IOException {
    List<Path> files = listFiles(spoolDirectory);
    for (Path file : files) {
      Files.delete(file);
    }
    Directories.syncPath(spoolDirectory);
    return files.size();
  }
}
