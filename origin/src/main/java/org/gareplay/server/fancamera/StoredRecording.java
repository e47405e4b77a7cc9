package org.gareplay.server.fancamera;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.gareplay.server.api.SegmentFiles;
import org.gareplay.server.storage.Directories;
import org.jspecify.annotations.Nullable;

/**
 * This replica's copy of the bytes of one recording of a fan's feed. Every copy is a prefix of what
 * the recording's transcoder has received. Thread-safe.
 */
public final class StoredRecording {
  /**
   * An identifier is the match time of the start in milliseconds, followed by these bits of the
   * replica's id.
   */
  private static final int REPLICA_BITS = 2;

  /** Holds 34 minutes in milliseconds, which is twice a feed's limit. */
  private static final int POSITION_BITS = 21;

  /**
   * An approved feed goes on while a full disk defers its segments, but leaves room for the log.
   */
  private static final long MIN_APPROVED_FREE_BYTES = 16 << 20;

  /**
   * The start of a segment. All earlier video is saved, or must not be published.
   *
   * @param positionMs its time in the transcoder's output
   * @param timestampUs its time in the recording
   */
  record Checkpoint(long positionMs, long timestampUs) {}

  private final String feedName;
  private final long id;
  private final Path file;
  private final Path checkpointFile;
  private volatile long byteCount;
  private volatile @Nullable Checkpoint checkpoint;
  private volatile boolean deleted;

  StoredRecording(Path directory, String feedName, long id) throws IOException {
    this.feedName = feedName;
    this.id = id;
    file = directory.resolve(feedName + "." + id);
    checkpointFile = Path.of(file + ".checkpoint");
    byteCount = file.toFile().length();
    if (checkpointFile.toFile().length() == 2 * Long.BYTES) {
      ByteBuffer fields = ByteBuffer.wrap(Files.readAllBytes(checkpointFile));
      checkpoint = new Checkpoint(fields.getLong(), fields.getLong());
    }
  }

  public static long createId(long startedAtMs, int replicaId) {
    return startedAtMs << REPLICA_BITS | replicaId;
  }

  String getFeedName() {
    return feedName;
  }

  long getId() {
    return id;
  }

  long getStartedAtMs() {
    return id >> REPLICA_BITS;
  }

  public Path getFile() {
    return file;
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isDeleted() {
    return deleted;
  }

  /** Returns null unless a piece was accepted after the feed's approval. */
  @Nullable Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Is equal on all replicas, so the origin saves a segment once, whoever transcodes it. */
  long getSegmentToken(long positionMs) {
    return id << POSITION_BITS | positionMs;
  }

  /** Ignores {@code bytes} if {@code offset} is beyond the end of this copy. */
  synchronized void writeBytes(long offset, byte[] bytes, boolean approved) throws IOException {
    checkExists();
    if (offset > byteCount) {
      return;
    }
    if (bytes.length > 0) {
      SegmentFiles.checkFreeSpace(
          Files.getFileStore(file.resolveSibling("")),
          "a feed",
          approved ? MIN_APPROVED_FREE_BYTES : SegmentFiles.MIN_FREE_BYTES);
    }
    createPrivateFile(file);
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(offset);
      output.write(bytes);
    }
    byteCount = Math.max(byteCount, offset + bytes.length);
  }

  byte[] readBytes(long offset, int maxCount) throws IOException {
    int count = (int) Math.min(maxCount, Math.max(0, byteCount - offset));
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(count == 0 ? 0 : offset);
      return input.readNBytes(count);
    }
  }

  /** Makes the bytes durable, and also {@code latest} unless it precedes the stored checkpoint. */
  synchronized void syncFiles(Checkpoint latest) throws IOException {
    writeBytes(byteCount, new byte[0], /* approved= */ true);
    Directories.syncPath(file);
    Checkpoint previous = checkpoint;
    if (previous == null || latest.positionMs() > previous.positionMs()) {
      ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES);
      fields.putLong(latest.positionMs()).putLong(latest.timestampUs());
      createPrivateFile(checkpointFile);
      Files.write(checkpointFile, fields.array(), WRITE, DSYNC);
      if (previous == null) {
        Directories.syncPath(file.resolveSibling(""));
      }
      checkpoint = latest;
    }
  }

  synchronized void deleteFiles() throws IOException {
    deleted = true;
    Files.deleteIfExists(checkpointFile);
    Files.deleteIfExists(file);
  }

  private static void createPrivateFile(Path path) throws IOException {
    if (Files.notExists(path)) {
      Files.createFile(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
  }

  private void checkExists() throws NoSuchFileException {
    if (deleted) {
      throw new NoSuchFileException(file.toString());
    }
  }
}
