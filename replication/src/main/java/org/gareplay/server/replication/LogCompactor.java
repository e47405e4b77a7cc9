package org.gareplay.server.replication;

import java.util.function.Supplier;
import org.gareplay.server.replication.ReplicatedLog.SummaryCodec;

/**
 * Extends the {@link CompactedLog} in the background. A restart does not wait to find the files of
 * compacted entries, so an entry is compacted only once its file is durable, and this class looks
 * for those files afterwards.
 */
final class LogCompactor {
  /** With 2 ms for a block, catching up takes a fifth of the replica's thread at most. */
  private static final long STEP_INTERVAL_US = 10_000;

  /** Without a cached inode, each look-up takes a read of the disk. */
  private static final int CHECKED_ENTRY_COUNT = 16;

  private final ReplicaContext context;
  private final LogStore store;
  private final CompactedLog compacted;
  private final BlobStore blobs;

  /** The files up to this entry are still to be checked, newest first. */
  private int uncheckedIndex;

  private long nextStepUs;

  /** The files up to this entry are durable. */
  private int durableIndex;

  /** The value of {@link #durableIndex} after the next sync. */
  private int awaitedIndex;

  LogCompactor(ReplicaContext context, LogStore store, BlobStore blobs) {
    this.context = context;
    this.store = store;
    this.blobs = blobs;
    compacted = store.getCompactedLog();
    uncheckedIndex = compacted.getLastIndex();
  }

  /** Returns the number of compacted entries whose files are still to be found. */
  int getUncheckedCount() {
    return uncheckedIndex;
  }

  void runDueStep(int appliedIndex, Supplier<SummaryCodec> codecs) {
    if (context.getNowUs() < nextStepUs) {
      return;
    }
    nextStepUs = context.getNowUs() + STEP_INTERVAL_US;
    checkFiles();
    int entryCount = context.getConfig().blockEntryCount();
    if (appliedIndex - compacted.getLastIndex() < entryCount
        || !ReplicaHealth.hasReserve(context.getDisk())) {
      return;
    }
    if (durableIndex - compacted.getLastIndex() >= entryCount) {
      compacted.appendBlock(entryCount, codecs.get());
    } else if (awaitedIndex - compacted.getLastIndex() < entryCount
        && (blobs.isRepaired() || context.getConfig().replicaCount() == 1)) {
      awaitedIndex = appliedIndex;
      context.runAfterSync(() -> durableIndex = appliedIndex);
    }
  }

  private void checkFiles() {
    int first = Math.max(1, uncheckedIndex - CHECKED_ENTRY_COUNT + 1);
    store.visitEntries(
        first,
        uncheckedIndex,
        entry -> {
          BlobId blob = Operation.fromEntry(entry).blob;
          // The replay has checked the other entries' files, and may have deleted them.
          if (blob != null && compacted.wasSummarised((int) entry.getIndex())) {
            blobs.checkFile(blob);
          }
        });
    uncheckedIndex = first - 1;
  }
}
