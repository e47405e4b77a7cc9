package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a concatenation of files from a temporary copy of each, in which ffmpeg can seek. */
final class ConcatenatedSource implements Source {
  /** Each costs an upload several processes. */
  private static final int MAX_UNTRUSTED_FILE_COUNT = 16;

  /** Twice the reserve of the origin's log, which shares the disk with uploads. */
  private static final long MIN_FREE_BYTES = 128 << 20;

  private final Input input;
  private final Path file;
  private final List<Long> offsets;
  private final TemporaryDirectories directories = new TemporaryDirectories();
  private final List<RecordedPart> recordedParts = new ArrayList<>();
  private volatile Source current = Source.ofParts(List.of());

  /** {@code offsets} are those of {@link ContainerLayout}. */
  ConcatenatedSource(Input input, Path file, List<Long> offsets) throws InvalidVideoException {
    if (!input.trusted() && offsets.size() > MAX_UNTRUSTED_FILE_COUNT) {
      throw new InvalidVideoException(
          "%s is a concatenation of %s files; the limit is %s"
              .formatted(input.name(), offsets.size(), MAX_UNTRUSTED_FILE_COUNT));
    }
    this.input = input;
    this.file = file;
    this.offsets = offsets;
  }

  @Override
  public @Nullable Part readPart() throws IOException {
    Part part = current.readPart();
    while (part == null && recordedParts.size() < offsets.size()) {
      current.close();
      Input copy =
          Input.ofFile(
              input.name(), input.trusted(), input.options(), copyFile(recordedParts.size()));
      Input adapted = VideoProbe.probeInput(copy).adaptInput(copy, input.audioChannels());
      adapted = input.isMuted() || input.selectsAudioTrack() ? adapted.withAudioOf(input) : adapted;
      EditListCheck.checkEdits(adapted);
      recordedParts.add(new RecordedPart(adapted, 0));
      current = Sources.openContainer(adapted);
      part = current.readPart();
    }
    return part;
  }

  @Override
  public boolean acceptPart(SourceDescription description) throws IOException {
    return current.acceptPart(description);
  }

  @Override
  public List<RecordedPart> listRecordedParts() {
    return recordedParts;
  }

  @Override
  public void close() {
    directories.close();
    current.close();
  }

  /** An upload's copies are beside it, so that the origin deletes them also after a crash. */
  private Path createDirectory(int index) throws IOException {
    if (input.trusted()) {
      return directories.createDirectory();
    }
    long requiredBytes = Files.size(file) - offsets.get(index) + MIN_FREE_BYTES;
    if (Files.getFileStore(file).getUsableSpace() < requiredBytes) {
      throw new IOException(
          "disk full: %s needs %d MiB free".formatted(input.name(), requiredBytes >> 20));
    }
    return directories.createDirectory(file.toAbsolutePath().resolveSibling(""));
  }

  private Path copyFile(int index) throws IOException {
    Path copy = createDirectory(index).resolve("part");
    try (FileChannel source = FileChannel.open(file);
        FileChannel target =
            FileChannel.open(copy, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      long end = index + 1 < offsets.size() ? offsets.get(index + 1) : source.size();
      for (long offset = offsets.get(index); offset < Math.min(end, source.size()); ) {
        offset += source.transferTo(offset, end - offset, target);
      }
    }
    return copy;
  }
}
