package org.gareplay.server.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the files of all applied entries in the background, pass after pass, so that a corrupt one
 * is repaired while the peers still have theirs.
 */
final class BlobScrubber {
  /** 16 MB/s, which verifies an hour of one camera with the default renditions in 7 minutes. */
  private static final int BYTES_PER_US = 16;

  private static final long MIN_STEP_INTERVAL_US = 50_000;
  private static final long PASS_INTERVAL_US = 30_000_000;
  private static final int STEP_ENTRY_COUNT = 256;
  private static final int STEP_FILE_COUNT = 16;
  private static final int STEP_BYTES = 2 << 20;

  /** Each step also waits this many sync durations, so that a busy disk keeps serving video. */
  private static final int SYNCS_PER_STEP = 4;

  private static final Logger logger = LoggerFactory.getLogger(BlobScrubber.class);

  private final ReplicaContext context;
  private final LogStore store;
  private final BlobStore blobs;
  private final BlobReferences references;
  private final ArrayDeque<BlobId> unverifiedIds = new ArrayDeque<>();
  private int nextIndex = 1;
  private int passEndIndex;
  private long nextStepUs;
  private boolean reading;

  BlobScrubber(ReplicaContext context, LogStore store, BlobStore blobs, BlobReferences references) {
    this.context = context;
    this.store = store;
    this.blobs = blobs;
    this.references = references;
    nextStepUs = context.getNowUs() + PASS_INTERVAL_US;
  }

  void runDueStep(int appliedIndex) {
    long nowUs = context.getNowUs();
    if (reading || nowUs < nextStepUs) {
      return;
    }
    nextStepUs =
        nowUs + Math.max(MIN_STEP_INTERVAL_US, SYNCS_PER_STEP * context.getSyncDurationUs());
    if (nextIndex == 1) {
      passEndIndex = appliedIndex;
    }
    if (!unverifiedIds.isEmpty()) {
      verifyFiles();
    } else if (nextIndex <= passEndIndex) {
      readEntries();
    } else {
      nextIndex = 1;
      nextStepUs = nowUs + PASS_INTERVAL_US;
    }
  }

  private void readEntries() {
    int firstIndex = nextIndex;
    nextIndex = Math.min(passEndIndex + 1, firstIndex + STEP_ENTRY_COUNT);
    reading = true;
    context.runDiskTask(
        store.createBlobIdReader(firstIndex, nextIndex - 1),
        idsByIndex -> {
          reading = false;
          unverifiedIds.addAll(idsByIndex.values());
        },
        this::onFailure);
  }

  private void verifyFiles() {
    List<BlobId> ids = new ArrayList<>();
    long byteCount = 0;
    while (!unverifiedIds.isEmpty() && ids.size() < STEP_FILE_COUNT && byteCount < STEP_BYTES) {
      BlobId id = unverifiedIds.remove();
      if (references.isReferenced(id.hash())) {
        ids.add(id);
        byteCount += id.fileBytes();
      }
    }
    nextStepUs = Math.max(nextStepUs, context.getNowUs() + byteCount / BYTES_PER_US);
    reading = true;
    context.runDiskTask(
        () -> ids.stream().filter(id -> blobs.readSyncedFile(id) != null).toList(),
        validIds -> {
          reading = false;
          for (BlobId id : ids) {
            if (references.isReferenced(id.hash())) {
              blobs.onFileVerified(id, validIds.contains(id));
            }
          }
        },
        this::onFailure);
  }

  private void onFailure(RuntimeException failure) {
    reading = false;
    logger.error("Cannot verify the entries before {}: {}", nextIndex, failure.getMessage());
  }
}
