package org.gareplay.server.publisher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.storage.Directories;

/** Removes the start of a segment from a closed spool if its whole video has another source. */
public final class InterruptedSegments {
  private InterruptedSegments() {}

  /** Deletes the last unsent segment if it has no end and {@code replaceable} accepts its token. */
  public static void deleteLastSegment(
      Path spoolDirectory, String stream, LongPredicate replaceable) throws IOException {
    Optional<Path> last =
        Directories.listEntries(spoolDirectory).stream()
            .filter(path -> Spool.FILE_NAME.matcher(path.getFileName().toString()).matches())
            .max(Comparator.naturalOrder());
    if (last.isEmpty()) {
      return;
    }
    byte[] file = Files.readAllBytes(last.get());
    List<CaptureChunk> chunks = WithheldFiles.parseChunks(file, stream);
    if (chunks.stream().noneMatch(CaptureChunk::isEndOfSegment)
        && replaceable.test(WithheldFiles.parseToken(file))) {
      Files.delete(last.get());
    }
  }
}
