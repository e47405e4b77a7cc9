package org.gareplay.server.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.gareplay.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files that no entry references: those of a leader that failed before it proposed
 * them, and copies that arrive after a deletion.
 *
 * <p>A file precedes its entry, so its age proves nothing. The replica instead asks the leader for
 * a <i>barrier</i>: the end of the log once the leader has proposed all blobs that it has sent. The
 * two are a majority in one term, so no later leader had sent anything at the time of the request.
 * Once the barrier is applied, no commit can reference an earlier file that is still unreferenced.
 */
final class BlobCollector {
  /** Longer than a commit usually takes, so that a healthy replica requests no barriers. */
  private static final long MIN_FILE_AGE_US = 2_000_000;

  private static final long REQUEST_INTERVAL_US = 1_000_000;
  private static final long SCAN_RETRY_INTERVAL_US = 60_000_000;
  private static final long STEP_INTERVAL_US = 10_000;
  private static final int STEP_DELETION_COUNT = 16;
  private static final int STEP_ENTRY_COUNT = 2048;
  private static final int STEP_FILE_COUNT = 4096;
  private static final Logger logger = LoggerFactory.getLogger(BlobCollector.class);

  /** {@code id} is random, because an answer may be meant for an earlier run. */
  private record Request(long id, int term) {}

  /** The files from before {@code endUs} have their entries, if any, up to {@code index}. */
  private record Barrier(int term, int index, long endUs) {}

  private final ReplicaContext context;
  private final LogStore store;
  private final BlobStore blobs;
  private final BlobReferences references;

  /** The files of deleted blobs, newest first, because a restart repeats all earlier deletions. */
  private final ArrayDeque<Long> pendingDeletions = new ArrayDeque<>();

  /** By replica id, the requests for which this leader has proposed all earlier blobs. */
  private final Map<Integer, Request> dueRequests = new TreeMap<>();

  /** The references of the summarised entries up to this index are still to be loaded. */
  private int unloadedIndex;

  /** The hashes of the files that existed at the start, or null until they are listed. */
  private long @Nullable [] listedHashes;

  private int checkedFileCount;
  private boolean scanning;
  private long nextScanUs;
  private long nextStepUs;
  private int deletionAllowance;
  private @Nullable Request request;

  /** {@link #request} covers the files from before this time. */
  private long requestEndUs;

  private long nextRequestUs;
  private @Nullable Barrier barrier;

  BlobCollector(
      ReplicaContext context, LogStore store, BlobStore blobs, BlobReferences references) {
    this.context = context;
    this.store = store;
    this.blobs = blobs;
    this.references = references;
    unloadedIndex = store.getCompactedLog().getLastIndex();
  }

  /** Schedules the deletion of an applied entry's blob. One entry may delete thousands. */
  void deleteBlob(BlobId id) {
    references.removeReference(id.hash());
    blobs.cancelRepair(id);
    pendingDeletions.addFirst(id.hash());
  }

  /** Deletes up to {@code limit} files of {@link #deleteBlob}, and returns their number. */
  int runDeletions(int limit) {
    int count = 0;
    for (; count < limit && !pendingDeletions.isEmpty(); count++) {
      long hash = pendingDeletions.remove();
      if (!references.isReferenced(hash)) {
        blobs.deleteFile(hash);
      }
    }
    return count;
  }

  long getNextTimerUs() {
    return pendingDeletions.isEmpty() ? Long.MAX_VALUE : nextStepUs;
  }

  /** Returns whether {@link BlobReferences} covers all applied entries. */
  boolean hasLoadedReferences() {
    return unloadedIndex == 0;
  }

  /**
   * Call this once the log has appended all proposed entries.
   *
   * @param leaderId -1 unless the leader is known, and is ready if it is this replica
   * @param caughtUp false while the replica may lack entries that it had before its restart
   */
  void runDueStep(int leaderId, int appliedIndex, boolean caughtUp) {
    answerRequests(leaderId);
    boolean stepDue = context.getNowUs() >= nextStepUs;
    if (stepDue) {
      nextStepUs = context.getNowUs() + STEP_INTERVAL_US;
      deletionAllowance = STEP_DELETION_COUNT;
    }
    deletionAllowance -= runDeletions(deletionAllowance);
    if (stepDue && caughtUp) {
      continueScan();
      if (hasLoadedReferences()) {
        collectFiles(appliedIndex);
        sendDueRequest(leaderId);
      }
    }
  }

  /** Finds the references that the replay has skipped, and then the files of earlier runs. */
  private void continueScan() {
    if (scanning || context.getNowUs() < nextScanUs) {
      return;
    }
    if (!hasLoadedReferences()) {
      int firstIndex = Math.max(1, unloadedIndex - STEP_ENTRY_COUNT + 1);
      scanning = true;
      context.runDiskTask(
          store.createBlobIdReader(firstIndex, unloadedIndex),
          ids -> loadReferences(firstIndex, ids),
          this::postponeScan);
    } else if (listedHashes == null) {
      scanning = true;
      context.runDiskTask(
          () -> {
            LongStream.Builder hashes = LongStream.builder();
            AtomicBoolean hasDamagedLog = new AtomicBoolean();
            context
                .getDisk()
                .visitFiles(
                    name -> {
                      BlobFiles.parseHash(name).ifPresent(hashes);
                      if (name.startsWith(DamagedLog.FILE_PREFIX)) {
                        hasDamagedLog.set(true);
                      }
                    });
            // A damaged log may hold the only entries of some files.
            return hasDamagedLog.get() ? new long[0] : hashes.build().toArray();
          },
          hashes -> {
            scanning = false;
            listedHashes = hashes;
          },
          this::postponeScan);
    } else {
      int endCount = Math.min(listedHashes.length, checkedFileCount + STEP_FILE_COUNT);
      while (checkedFileCount < endCount) {
        references.addFile(listedHashes[checkedFileCount++], context.getNowUs());
      }
      if (checkedFileCount == listedHashes.length) {
        listedHashes = null;
        nextScanUs = Long.MAX_VALUE;
      }
    }
  }

  private void loadReferences(int firstIndex, Map<Integer, BlobId> idsByIndex) {
    scanning = false;
    unloadedIndex = firstIndex - 1;
    idsByIndex.forEach(
        (index, id) -> {
          // The replay has added the other entries' references, and may have removed them.
          if (store.getCompactedLog().wasSummarised(index)) {
            references.addReference(id.hash());
          }
        });
  }

  private void postponeScan(RuntimeException failure) {
    logger.warn("Cannot scan for unreferenced files: {}", failure.getMessage());
    scanning = false;
    nextScanUs = context.getNowUs() + SCAN_RETRY_INTERVAL_US;
  }

  private void sendDueRequest(int leaderId) {
    long nowUs = context.getNowUs();
    if (barrier != null
        || leaderId < 0
        || references.listUnreferencedFiles(nowUs - MIN_FILE_AGE_US, 1).isEmpty()) {
      return;
    }
    if (request == null || request.term != store.getTerm()) {
      request = new Request(context.getRandom().nextLong(), store.getTerm());
      requestEndUs = nowUs;
    } else if (nowUs < nextRequestUs) {
      return;
    }
    nextRequestUs = nowUs + REQUEST_INTERVAL_US;
    if (leaderId == context.getConfig().replicaId()) {
      onRequest(leaderId, request.id, request.term);
    } else {
      context.sendControlToReplica(
          leaderId,
          PeerMessageType.BLOB_BARRIER_REQUEST
              .startMessage()
              .writeInt64(request.id)
              .writeInt32(request.term)
              .toByteArray());
    }
  }

  void onRequest(int replicaId, WireReader in) {
    onRequest(replicaId, in.readInt64(), RaftCodec.readTerm(in));
  }

  /** Each blob is proposed after the next sync, and those actions run in order. */
  private void onRequest(int replicaId, long id, int term) {
    context.runAfterSync(() -> dueRequests.put(replicaId, new Request(id, term)));
  }

  private void answerRequests(int leaderId) {
    int ownId = context.getConfig().replicaId();
    dueRequests.values().removeIf(due -> leaderId != ownId || due.term != store.getTerm());
    dueRequests.forEach(
        (replicaId, due) -> {
          if (replicaId == ownId) {
            onAnswer(due.id, store.getLastIndex());
          } else {
            context.sendControlToReplica(
                replicaId,
                PeerMessageType.BLOB_BARRIER_ANSWER
                    .startMessage()
                    .writeInt64(due.id)
                    .writeInt32(store.getLastIndex())
                    .toByteArray());
          }
        });
    dueRequests.clear();
  }

  void onAnswer(WireReader in) {
    onAnswer(in.readInt64(), RaftCodec.readIndex(in));
  }

  private void onAnswer(long id, int index) {
    if (request != null && request.id == id) {
      barrier = new Barrier(request.term, index, requestEndUs);
      request = null;
    }
  }

  private void collectFiles(int appliedIndex) {
    if (barrier != null && barrier.term != store.getTerm()) {
      barrier = null;
    }
    if (barrier == null || appliedIndex < barrier.index || deletionAllowance == 0) {
      return;
    }
    List<Long> hashes = references.listUnreferencedFiles(barrier.endUs, deletionAllowance);
    if (hashes.isEmpty()) {
      barrier = null;
      return;
    }
    // A repeated command has the same blob again, and this replica may have confirmed its entry.
    Set<Long> unappliedHashes =
        store.createBlobIdReader(appliedIndex + 1, store.getLastIndex()).get().values().stream()
            .map(BlobId::hash)
            .collect(Collectors.toSet());
    for (long hash : hashes) {
      if (unappliedHashes.contains(hash)) {
        references.addFile(hash, context.getNowUs());
      } else {
        blobs.deleteFile(hash);
      }
    }
  }
}
