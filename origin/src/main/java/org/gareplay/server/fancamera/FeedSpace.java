package org.gareplay.server.fancamera;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.gareplay.server.api.SegmentFiles;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.runtime.OriginReplica;

/** The free disk space that a feed needs on its host. */
final class FeedSpace {
  /** Twice the log's reserve. Approved video may use space that new submissions may not. */
  static final long MIN_RECOVERY_FREE_BYTES = 128 << 20;

  private FeedSpace() {}

  /** Throws {@code DISK_FULL} unless this replica may take video that is not approved. */
  static void checkUnapprovedSpace(OriginReplica replica) throws IOException {
    SegmentFiles.checkFreeSpace(
        Files.getFileStore(replica.getOptions().dataDirectory()),
        "a feed",
        FanUpload.MIN_FREE_BYTES);
  }

  /** Returns the free bytes with which a replica can join each of {@code recordings} in turn. */
  static long getRecoveryBytes(List<StoredRecording> recordings) {
    return recordings.stream()
        .filter(recording -> recording.checkpoint() != null)
        .mapToLong(recording -> MIN_RECOVERY_FREE_BYTES + recording.byteCount())
        .max()
        .orElse(0);
  }
}
