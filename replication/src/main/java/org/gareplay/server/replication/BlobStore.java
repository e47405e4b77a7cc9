package org.gareplay.server.replication;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.storage.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends new blobs to the peers, and fetches missing or corrupt ones from them. */
final class BlobStore {

  private static final Logger logger = LoggerFactory.getLogger(BlobStore.class);

  /** Few, so that repair never delays a new blob on the same connection by much. */
  private static final int MAX_REPAIR_REQUEST_COUNT = 2;

  private static final long REQUEST_TIMEOUT_US = 500_000;
  private static final long RETRY_INTERVAL_US = 10_000_000;

  /** More than one, because a slow link would otherwise carry each file from both peers. */
  private static final int TIMEOUT_COUNT_TO_CHANGE_PEER = 3;

  /** While a hung sync leaves this many files unsynced, further blobs are dropped. */
  private static final int MAX_UNSYNCED_COUNT = 1024;

  /** A peer repeats a request that exceeds this. */
  private static final int MAX_PEER_READ_COUNT = 16;

  /** A blob whose entry is not applied yet. */
  private static final class StagedBlob {
    final BlobId id;
    boolean durable;

    StagedBlob(BlobId id) {
      this.id = id;
    }
  }

  /** The first of {@code peerIds} has been asked. The others follow if it lacks the blob. */
  private record Request(long deadlineUs, List<Integer> peerIds) {}

  /** A peer's request whose file is being read in the background. */
  private record PeerRead(int replicaId, BlobId id) {}

  private final ReplicaContext context;
  private final BlobFiles files;
  private final PeerMonitor peers;
  private final BlobReferences references;
  private final SpaceForecast forecast;
  private final Map<Long, StagedBlob> stagedBlobsByHash = new HashMap<>();
  private final Set<BlobId> missingBlobs = new LinkedHashSet<>();

  /** Missing blobs that no reachable peer had. */
  private final Set<BlobId> unavailableBlobs = new LinkedHashSet<>();

  /**
   * For each missing or unavailable blob, the peers that have answered that they cannot send it,
   * and whether that is a loss rather than a read error.
   */
  private final Map<BlobId, Map<Integer, Boolean>> absentPeerIds = new HashMap<>();

  private final Map<BlobId, Request> requests = new LinkedHashMap<>();
  private final Set<PeerRead> peerReads = new HashSet<>();

  /** For each peer, the requests that have timed out since its last answer. */
  private final Map<Integer, Integer> timeoutCounts = new HashMap<>();

  /** The blob without which the log cannot commit, so that it may use the reserved space. */
  private @Nullable BlobId requiredBlob;

  private long nextRetryUs;
  private int unsyncedRepairCount;

  BlobStore(ReplicaContext context, PeerMonitor peers, BlobReferences references) {
    this.references = references;
    this.context = context;
    this.peers = peers;
    files = new BlobFiles(context);
    forecast = new SpaceForecast(context);
  }

  /** Writes a new blob here and sends it to the peers. */
  BlobId replicateBlob(long hash, List<byte[]> parts) {
    byte[] file = BlobFiles.encodeFile(hash, parts);
    BlobId id = new BlobId(hash, file.length);
    byte[] message = createBlobMessage(id, file);
    context
        .getConfig()
        .getPeerIds()
        .forEach(peerId -> context.getDataChannel(peerId).sendUnlessQueued(id, () -> message));
    files.writeFile(id, file);
    stageBlob(id);
    return id;
  }

  private static byte[] createBlobMessage(BlobId id, byte[] file) {
    return id.writeTo(PeerMessageType.BLOB.startMessage()).writeBytes(file).toByteArray();
  }

  private void stageBlob(BlobId id) {
    if (!isStaged(id)) {
      StagedBlob staged = new StagedBlob(id);
      stagedBlobsByHash.put(id.hash(), staged);
      forecast.addFile(id.fileBytes());
      context.runAfterSync(() -> staged.durable = true);
    }
    references.addFile(id.hash(), context.getNowUs());
  }

  private @Nullable StagedBlob findStagedBlob(BlobId id) {
    StagedBlob staged = stagedBlobsByHash.get(id.hash());
    return staged != null && staged.id.equals(id) ? staged : null;
  }

  private boolean isStaged(BlobId id) {
    return findStagedBlob(id) != null;
  }

  /**
   * Returns whether the blob is durable here. If not, starts to sync or fetch it.
   *
   * @param required whether the leader cannot commit without this replica
   */
  boolean ensureDurable(BlobId id, boolean required) {
    if (!isStaged(id) && !requests.containsKey(id)) {
      requiredBlob = required ? id : null;
      if (files.rewriteIfValid(id)) {
        stageBlob(id);
      } else if (hasSpaceFor(id)) {
        requestBlob(id);
      }
    }
    StagedBlob staged = findStagedBlob(id);
    return staged != null && staged.durable;
  }

  boolean hasValidFile(BlobId id) {
    return files.readValidFile(id) != null;
  }

  void onEntryApplied(BlobId id) {
    stagedBlobsByHash.remove(id.hash());
    references.addReference(id.hash());
    checkFile(id);
  }

  /** Schedules the repair of a committed entry's file if it is missing or truncated. */
  void checkFile(BlobId id) {
    if (files.getSize(id) != id.fileBytes() && !unavailableBlobs.contains(id)) {
      missingBlobs.add(id);
    }
  }

  /** Returns the content, or null if the file is not intact, which starts its repair. */
  @Nullable WireReader readBlob(BlobId id) {
    byte[] file = files.readValidFile(id);
    if (file == null) {
      startRepair(id);
      return null;
    }
    endRepair(id);
    return BlobFiles.openValidFile(file);
  }

  /** See {@link BlobFiles#readSyncedFile}. */
  byte @Nullable [] readSyncedFile(BlobId id) {
    return files.readSyncedFile(id);
  }

  /** Takes the result of {@link #readSyncedFile} for the blob of an applied entry. */
  void onFileVerified(BlobId id, boolean valid) {
    if (valid) {
      endRepair(id);
    } else if (!missingBlobs.contains(id) && !unavailableBlobs.contains(id) && !hasValidFile(id)) {
      logger.warn("File {} is missing or corrupt", id.getFileName());
      missingBlobs.add(id);
    }
  }

  private void startRepair(BlobId id) {
    if (!unavailableBlobs.contains(id)) {
      if (missingBlobs.add(id)) {
        logger.warn("File {} is missing or corrupt", id.getFileName());
      }
      if (!requests.containsKey(id) && hasSpaceFor(id)) {
        requestBlob(id);
      }
    }
  }

  /** Returns whether the blob was being repaired. */
  private boolean endRepair(BlobId id) {
    absentPeerIds.remove(id);
    return missingBlobs.remove(id) || unavailableBlobs.remove(id);
  }

  /** An answer that is already on its way leaves an unreferenced file, which is collected. */
  void cancelRepair(BlobId id) {
    requests.remove(id);
    endRepair(id);
  }

  /** No entry may reference the blob. A later one makes this replica fetch it again. */
  void deleteFile(long hash) {
    files.deleteFile(hash);
    stagedBlobsByHash.remove(hash);
    references.removeFile(hash);
  }

  void onBlob(int replicaId, WireReader reader) {
    BlobId id = BlobId.readFrom(reader);
    byte[] file = reader.readBytes(id.fileBytes());
    if (BlobFiles.openContent(id, file) == null) {
      throw new MalformedMessageException("checksum mismatch in " + id.getFileName());
    }
    peers.getPeer(replicaId).receivedBlobCount++;
    if (hasSpaceFor(id)) {
      if (requests.remove(id) != null) {
        timeoutCounts.remove(replicaId);
      }
      files.writeFile(id, file);
      if (endRepair(id)) {
        unsyncedRepairCount++;
        context.runAfterSync(() -> unsyncedRepairCount--);
      } else if (!references.isReferenced(id.hash())) {
        stageBlob(id);
      }
    }
  }

  void onBlobRequest(int replicaId, WireReader reader) {
    BlobId id = BlobId.readFrom(reader);
    PeerRead read = new PeerRead(replicaId, id);
    if (peerReads.size() < MAX_PEER_READ_COUNT && peerReads.add(read)) {
      context.runDiskTask(
          () -> Optional.ofNullable(files.readSyncedFile(id)),
          file -> sendAnswer(read, file.orElse(null)),
          failure -> sendAnswer(read, null));
    }
  }

  private void sendAnswer(PeerRead read, byte @Nullable [] syncedFile) {
    peerReads.remove(read);
    context
        .getDataChannel(read.replicaId)
        .sendUnlessQueued(read.id, () -> createAnswer(read.id, syncedFile));
  }

  private byte[] createAnswer(BlobId id, byte @Nullable [] syncedFile) {
    byte[] file = syncedFile != null ? syncedFile : files.readValidFile(id);
    if (file != null) {
      return createBlobMessage(id, file);
    }
    if (references.isReferenced(id.hash()) && files.getSize(id) > 0 && !missingBlobs.contains(id)) {
      startRepair(id);
    }
    return id.writeTo(PeerMessageType.BLOB_ABSENT.startMessage())
        .writeBoolean(files.isLost(id))
        .toByteArray();
  }

  void onBlobAbsent(int replicaId, WireReader reader) {
    BlobId id = BlobId.readFrom(reader);
    boolean lost = reader.readBoolean();
    timeoutCounts.remove(replicaId);
    if (missingBlobs.contains(id)) {
      absentPeerIds.computeIfAbsent(id, key -> new HashMap<>()).put(replicaId, lost);
    }
    Request request = requests.get(id);
    if (request != null
        && request.peerIds.get(0) == replicaId
        && !sendRequest(id, request.peerIds.subList(1, request.peerIds.size()))) {
      postponeRepair(id);
    }
  }

  private void postponeRepair(BlobId id) {
    if (missingBlobs.remove(id)) {
      requests.remove(id);
      unavailableBlobs.add(id);
      nextRetryUs =
          context.getNowUs() + (isAbsentEverywhere(id) ? RETRY_INTERVAL_US : REQUEST_TIMEOUT_US);
    }
  }

  /** Returns false if no peer is reachable. */
  private boolean requestBlob(BlobId id) {
    return sendRequest(
        id,
        peers.getReachablePeerIds().stream()
            .sorted(
                Comparator.comparingInt(
                    peerId -> timeoutCounts.getOrDefault(peerId, 0) / TIMEOUT_COUNT_TO_CHANGE_PEER))
            .toList());
  }

  private boolean sendRequest(BlobId id, List<Integer> peerIds) {
    if (peerIds.isEmpty()) {
      return false;
    }
    requests.put(id, new Request(context.getNowUs() + REQUEST_TIMEOUT_US, peerIds));
    context.sendToReplica(
        peerIds.get(0), id.writeTo(PeerMessageType.BLOB_REQUEST.startMessage()).toByteArray());
    return true;
  }

  void continueRepair() {
    List.copyOf(requests.keySet()).forEach(this::expireRequest);
    if (missingBlobs.isEmpty() && context.getNowUs() >= nextRetryUs) {
      missingBlobs.addAll(unavailableBlobs);
      unavailableBlobs.clear();
    }
    for (BlobId id : missingBlobs) {
      if (requests.size() >= MAX_REPAIR_REQUEST_COUNT
          || !hasSpaceFor(id)
          || !(requests.containsKey(id) || requestBlob(id))) {
        return;
      }
    }
  }

  private void expireRequest(BlobId id) {
    Request request = requests.get(id);
    if (request != null && request.deadlineUs <= context.getNowUs()) {
      requests.remove(id);
      timeoutCounts.merge(request.peerIds.get(0), 1, Integer::sum);
      // A blob that only a silent peer can have must not delay the repair of the others.
      if (absentPeerIds.containsKey(id)) {
        postponeRepair(id);
      }
    }
  }

  /** Returns whether a reachable peer may have a blob that is missing here. */
  boolean isFetching() {
    return !missingBlobs.isEmpty();
  }

  /**
   * Returns whether every blob is durable here, except those that both peers have said they lack.
   */
  boolean isRepaired() {
    return !isFetching()
        && unsyncedRepairCount == 0
        && !files.isAdoptingFiles()
        && unavailableBlobs.stream().allMatch(this::isAbsentEverywhere);
  }

  /** Returns whether every peer has answered that it lacks a blob that is missing here. */
  private boolean isAbsentEverywhere(BlobId id) {
    return absentPeerIds.getOrDefault(id, Map.of()).size() == peers.getPeerIds().size();
  }

  /** Returns whether each replica's file is provably missing or corrupt. */
  boolean isLostEverywhere(BlobId id) {
    return isAbsentEverywhere(id)
        && !absentPeerIds.getOrDefault(id, Map.of()).containsValue(false)
        && files.isLost(id);
  }

  SpaceForecast getForecast() {
    return forecast;
  }

  int getMissingCount() {
    return missingBlobs.size() + unavailableBlobs.size() + unsyncedRepairCount;
  }

  private boolean hasSpaceFor(BlobId id) {
    Disk disk = context.getDisk();
    return id.equals(requiredBlob)
        ? disk.getFreeBytes() >= RaftDriver.MIN_FREE_BYTES + id.fileBytes()
            && disk.getFreeInodeCount() >= ReplicaHealth.MIN_FREE_INODE_COUNT
        : files.getUnsyncedCount() < MAX_UNSYNCED_COUNT && ReplicaHealth.hasReserve(disk);
  }
}
