package org.gareplay.server.api;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.Objects;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.state.FanUpload;

/** The transcoded segments of an upload, one file each, so that only one is in memory at a time. */
public final class SegmentFiles extends AbstractList<CaptureChunk> {
  private final Path directory;
  private int segmentCount;

  /** The caller deletes {@code directory}. */
  public SegmentFiles(Path directory) {
    this.directory = directory;
  }

  public static void checkFreeSpace(FileStore fileStore, String subject, long minBytes)
      throws IOException {
    if (fileStore.getUsableSpace() < minBytes) {
      throw new CommandException(
          CommandResult.Status.DISK_FULL,
          "disk full: " + subject + " needs " + (minBytes >> 20) + " MiB to stay free");
    }
  }

  @Override
  public boolean add(CaptureChunk segment) {
    try {
      checkFreeSpace(Files.getFileStore(directory), "an upload", FanUpload.MIN_FREE_BYTES);
      Files.write(
          getFile(segmentCount), OriginMessage.writeChunk(new WireWriter(), segment).toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    segmentCount++;
    return true;
  }

  @Override
  public CaptureChunk get(int index) {
    try {
      return OriginMessage.readChunk(
          new WireReader(Files.readAllBytes(getFile(Objects.checkIndex(index, segmentCount)))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public int size() {
    return segmentCount;
  }

  private Path getFile(int index) {
    return directory.resolve("segment-" + index);
  }
}
