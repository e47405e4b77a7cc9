package org.gareplay.server.replication;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one checksummed file per blob, and fetches missing or corrupt ones from the peers. */
final class BlobStore {
  static final String FILE_PREFIX = "segment-";

  private static final Logger logger = LoggerFactory.getLogger(BlobStore.class);
  private static final int FORMAT_VERSION = 1;

  /** Few, so that repair never delays a new blob on the same connection by much. */
  private static final int MAX_REPAIR_REQUEST_COUNT = 2;

  private static final long REQUEST_TIMEOUT_US = 500_000;
  private static final long RETRY_INTERVAL_US = 10_000_000;

  private final ReplicaContext context;
  private final Disk disk;
  private final PeerMonitor peers;

  /** Whether each blob whose entry is not applied yet has been synced. */
  private final Map<BlobId, Boolean> stagedBlobs = new HashMap<>();

  private final Set<BlobId> missingBlobs = new LinkedHashSet<>();

  /** Missing blobs that no reachable peer had. */
  private final Set<BlobId> unavailableBlobs = new LinkedHashSet<>();

  /** For each missing or unavailable blob, the peers that have answered that they lack it. */
  private final Map<BlobId, Set<Integer>> absentPeerIds = new HashMap<>();

  private final Map<BlobId, Long> requestDeadlinesUs = new LinkedHashMap<>();
  private long nextRetryUs;

  BlobStore(ReplicaContext context, PeerMonitor peers) {
    this.context = context;
    this.peers = peers;
    disk = context.getDisk();
  }

  /** Writes a new blob here and sends it to the peers. */
  BlobId replicateBlob(long hash, List<byte[]> parts) {
    WireWriter payload = new WireWriter(9 + parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(payload.writeInt8(FORMAT_VERSION).writeInt64(hash)::writeBytes);
    byte[] file = Frames.encodeFrame(payload.toByteArray());
    BlobId id = new BlobId(hash, file.length);
    byte[] message = createBlobMessage(id, file);
    context
        .getConfig()
        .getPeerIds()
        .forEach(peerId -> context.getDataChannel(peerId).sendUnlessQueued(id, () -> message));
    writeFile(id, file);
    stageBlob(id);
    return id;
  }

  private static byte[] createBlobMessage(BlobId id, byte[] file) {
    return id.writeTo(PeerMessageType.BLOB.startMessage()).writeBytes(file).toByteArray();
  }

  /** Never replaces a valid file, because it may be a copy that this replica has confirmed. */
  private void writeFile(BlobId id, byte[] file) {
    if (readValidFile(id) == null) {
      disk.deleteFile(id.getFileName());
      disk.appendBytes(id.getFileName(), file);
    }
  }

  private void stageBlob(BlobId id) {
    disk.appendBytes(id.getFileName(), new byte[0]);
    stagedBlobs.putIfAbsent(id, false);
    context.runAfterSync(() -> stagedBlobs.replace(id, true));
  }

  /** Returns whether the blob is durable here. If not, starts to sync or fetch it. */
  boolean ensureDurable(BlobId id) {
    if (!stagedBlobs.containsKey(id) && !requestDeadlinesUs.containsKey(id)) {
      if (readValidFile(id) != null) {
        stageBlob(id);
      } else if (hasSpace()) {
        requestFromNextPeer(id, -1);
      }
    }
    return stagedBlobs.getOrDefault(id, false);
  }

  void onEntryApplied(BlobId id) {
    stagedBlobs.remove(id);
    if (disk.getSize(id.getFileName()) != id.fileBytes()) {
      missingBlobs.add(id);
    }
  }

  /** Returns the content, or null if the file is missing or corrupt, which starts its repair. */
  @Nullable WireReader readBlob(BlobId id) {
    WireReader content = openContent(id, readFile(id));
    if (content == null && !unavailableBlobs.contains(id)) {
      if (missingBlobs.add(id)) {
        logger.warn("File {} is missing or corrupt", id.getFileName());
      }
      if (!requestDeadlinesUs.containsKey(id)) {
        requestFromNextPeer(id, -1);
      }
    }
    return content;
  }

  void deleteBlob(BlobId id) {
    disk.deleteFile(id.getFileName());
    missingBlobs.remove(id);
    unavailableBlobs.remove(id);
    absentPeerIds.remove(id);
  }

  void onBlob(WireReader reader) {
    BlobId id = BlobId.readFrom(reader);
    byte[] file = reader.readBytes(id.fileBytes());
    if (openContent(id, file) == null) {
      throw new MalformedMessageException("checksum mismatch in " + id.getFileName());
    }
    if (hasSpace()) {
      requestDeadlinesUs.remove(id);
      absentPeerIds.remove(id);
      writeFile(id, file);
      if (missingBlobs.remove(id) || unavailableBlobs.remove(id)) {
        context.runAfterSync(() -> {});
      } else {
        stageBlob(id);
      }
    }
  }

  void onBlobRequest(int replicaId, WireReader reader) {
    BlobId id = BlobId.readFrom(reader);
    context.getDataChannel(replicaId).sendUnlessQueued(id, () -> createAnswer(id));
  }

  private byte[] createAnswer(BlobId id) {
    byte[] file = readValidFile(id);
    return file != null
        ? createBlobMessage(id, file)
        : id.writeTo(PeerMessageType.BLOB_ABSENT.startMessage()).toByteArray();
  }

  void onBlobAbsent(int replicaId, WireReader reader) {
    BlobId id = BlobId.readFrom(reader);
    if (missingBlobs.contains(id)) {
      absentPeerIds.computeIfAbsent(id, key -> new HashSet<>()).add(replicaId);
    }
    if (requestDeadlinesUs.containsKey(id)
        && !requestFromNextPeer(id, replicaId)
        && missingBlobs.remove(id)) {
      requestDeadlinesUs.remove(id);
      unavailableBlobs.add(id);
      nextRetryUs =
          context.getNowUs() + (isAbsentEverywhere(id) ? RETRY_INTERVAL_US : REQUEST_TIMEOUT_US);
    }
  }

  private boolean requestFromNextPeer(BlobId id, int previousPeerId) {
    for (int peerId : peers.getReachablePeerIds()) {
      if (peerId > previousPeerId) {
        requestDeadlinesUs.put(id, context.getNowUs() + REQUEST_TIMEOUT_US);
        context.sendToReplica(
            peerId, id.writeTo(PeerMessageType.BLOB_REQUEST.startMessage()).toByteArray());
        return true;
      }
    }
    return false;
  }

  void continueRepair() {
    requestDeadlinesUs.values().removeIf(deadlineUs -> deadlineUs <= context.getNowUs());
    if (missingBlobs.isEmpty() && context.getNowUs() >= nextRetryUs) {
      missingBlobs.addAll(unavailableBlobs);
      unavailableBlobs.clear();
    }
    for (BlobId id : missingBlobs) {
      if (requestDeadlinesUs.size() >= MAX_REPAIR_REQUEST_COUNT
          || !hasSpace()
          || !(requestDeadlinesUs.containsKey(id) || requestFromNextPeer(id, -1))) {
        return;
      }
    }
  }

  /**
   * Returns whether every blob is here, except those that no peer has either. An unreachable peer
   * may hold the last copy, unless the operator has declared that this replica lost nothing.
   */
  boolean isRepaired() {
    return missingBlobs.isEmpty()
        && (peers.isDiskCurrent() || unavailableBlobs.stream().allMatch(this::isAbsentEverywhere));
  }

  private boolean isAbsentEverywhere(BlobId id) {
    return absentPeerIds.getOrDefault(id, Set.of()).containsAll(context.getConfig().getPeerIds());
  }

  int getMissingCount() {
    return missingBlobs.size() + unavailableBlobs.size();
  }

  private boolean hasSpace() {
    return disk.getFreeBytes() >= PeerMonitor.RESERVED_BYTES;
  }

  private byte[] readFile(BlobId id) {
    String name = id.getFileName();
    return disk.getSize(name) == id.fileBytes()
        ? disk.readBytes(name, 0, id.fileBytes())
        : new byte[0];
  }

  private byte @Nullable [] readValidFile(BlobId id) {
    byte[] file = readFile(id);
    return openContent(id, file) == null ? null : file;
  }

  private static @Nullable WireReader openContent(BlobId id, byte[] file) {
    WireReader reader = Frames.openFrame(file, 0, BlobId.MAX_FILE_BYTES);
    boolean valid =
        reader != null
            && reader.getRemaining() >= 9
            && reader.readUint8() == FORMAT_VERSION
            && reader.readInt64() == id.hash();
    return valid ? reader : null;
  }
}
