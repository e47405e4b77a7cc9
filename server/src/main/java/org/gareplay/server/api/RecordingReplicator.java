package org.gareplay.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.gareplay.server.api.StoredRecording.Checkpoint;
import org.gareplay.server.origin.CommandException;
import org.gareplay.server.origin.CommandResult;
import org.gareplay.server.runtime.OriginReplica;

/**
 * Keeps the recordings of approved feeds on a majority of the replicas, so that any majority has
 * each accepted piece. Thread-safe.
 */
final class RecordingReplicator implements AutoCloseable {
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** Below the timeout of a forwarded request. A transfer goes on after it. */
  private static final int TIMEOUT_SECONDS = 10;

  private record Destination(StoredRecording recording, int peerId) {}

  /** Calls a peer, and returns the size of its copy. */
  private interface Transfer {
    long runTransfer(long copiedBytes) throws IOException, InterruptedException;
  }

  private final OriginReplica replica;
  private final RecordingStore store;
  private final PeerForwarder peers;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("feed-replication", true));

  /** The latest transfer to each destination. The next one starts after it. */
  private final Map<Destination, CompletableFuture<Long>> transfers = new ConcurrentHashMap<>();

  RecordingReplicator(OriginReplica replica, PeerForwarder peers) throws IOException {
    this.replica = replica;
    this.peers = peers;
    store = new RecordingStore(replica.getOptions().dataDirectory());
  }

  RecordingStore getStore() {
    return store;
  }

  void addRoutes(ApiRouter router) {
    router.addBulkRoute("POST feeds/{name}/copy", this::receiveCopy);
    router.addOperatorRoute("DELETE feeds/{name}/copy", this::deleteCopy);
    router.addOperatorRoute("POST feeds/{name}/collect", this::sendCopies);
  }

  /** Blocks until a majority has all bytes of {@code recording} on its disks. */
  void replicateRecording(StoredRecording recording, Checkpoint checkpoint) throws IOException {
    recording.syncFiles(checkpoint);
    awaitPeers(peerId -> copyRecording(recording, peerId), /* all= */ false, "stored the piece");
  }

  /**
   * Blocks until this replica has the copies of {@code all} reachable peers, or else of one. A
   * majority suffices unless one of its replicas has lost its disk.
   */
  void collectRecordings(String feedName, boolean all) {
    String path = "feeds/" + feedName + "/collect?replica=" + replica.getOptions().replicaId();
    awaitPeers(
        peerId ->
            startTransfer(
                CompletableFuture.completedFuture(0L),
                unused -> callPeer(peerId, "POST", path, new byte[0])),
        all,
        "sent its copies of the feed");
  }

  /** Deletes a recording whose video is saved. A peer that misses this finds nothing to recover. */
  void deleteEverywhere(StoredRecording recording) throws IOException {
    for (int peerId : recording.getCheckpoint() == null ? List.<Integer>of() : listPeerIds()) {
      var unused =
          enqueueTransfer(
              new Destination(recording, peerId),
              copiedBytes -> callPeer(peerId, "DELETE", formatPath(recording), new byte[0]));
    }
    deleteLocally(recording);
  }

  void deleteLocally(StoredRecording recording) throws IOException {
    store.deleteRecording(recording);
    transfers.keySet().removeIf(destination -> destination.recording().equals(recording));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private List<Integer> listPeerIds() {
    return List.copyOf(replica.getStatus().replica().reachablePeerIds());
  }

  /** With this replica, one peer is a majority of three. */
  private void awaitPeers(
      IntFunction<CompletableFuture<Long>> request, boolean all, String action) {
    if (replica.getOptions().venue().origins().size() == 1) {
      return;
    }
    List<Integer> peerIds = listPeerIds();
    AtomicInteger missingCount = new AtomicInteger(all ? peerIds.size() : 1);
    CompletableFuture<Boolean> succeeded = new CompletableFuture<>();
    Runnable countSuccess =
        () -> {
          if (missingCount.decrementAndGet() == 0) {
            succeeded.complete(true);
          }
        };
    var unused =
        CompletableFuture.allOf(
                peerIds.stream()
                    .map(peerId -> request.apply(peerId).thenRun(countSuccess))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((result, failure) -> succeeded.complete(false));
    if (!succeeded.completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      throw new CommandException(
          CommandResult.Status.UNAVAILABLE,
          "no other replica has " + action + "; repeat the request");
    }
  }

  private CompletableFuture<Long> copyRecording(StoredRecording recording, int peerId) {
    Checkpoint checkpoint = Objects.requireNonNull(recording.getCheckpoint());
    long byteCount = recording.getByteCount();
    String path =
        "%s&position_ms=%s&timestamp_us=%s&offset="
            .formatted(formatPath(recording), checkpoint.positionMs(), checkpoint.timestampUs());
    return enqueueTransfer(
        new Destination(recording, peerId),
        copiedBytes -> {
          long offset = copiedBytes;
          do {
            byte[] bytes = recording.readBytes(offset, MAX_TRANSFER_BYTES);
            offset = callPeer(peerId, "POST", path + offset, bytes);
          } while (offset < byteCount);
          return offset;
        });
  }

  /** After a failure, the transfer assumes a complete copy, which the peer's answer corrects. */
  private CompletableFuture<Long> enqueueTransfer(Destination destination, Transfer transfer) {
    return transfers.compute(
        destination,
        (key, previous) ->
            startTransfer(
                previous == null
                    ? CompletableFuture.completedFuture(0L)
                    : previous.exceptionally(failure -> key.recording().getByteCount()),
                transfer));
  }

  private CompletableFuture<Long> startTransfer(
      CompletableFuture<Long> copiedBytes, Transfer transfer) {
    return copiedBytes.thenApplyAsync(
        byteCount -> {
          try {
            return transfer.runTransfer(byteCount);
          } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  private long callPeer(int peerId, String method, String path, byte[] body)
      throws IOException, InterruptedException {
    JsonNode response = peers.requestAsOperator(peerId, method, path, body);
    return response.path("size_bytes").asLong();
  }

  private static String formatPath(StoredRecording recording) {
    return "feeds/" + recording.getFeedName() + "/copy?id=" + recording.getId();
  }

  private void receiveCopy(Context context) throws IOException {
    byte[] bytes = Requests.readBody(context, MAX_TRANSFER_BYTES);
    long offset = Requests.readQueryInteger(context, "offset", 0, Integer.MAX_VALUE, 0);
    Checkpoint checkpoint =
        new Checkpoint(readLong(context, "position_ms"), readLong(context, "timestamp_us"));
    StoredRecording recording = openCopy(context);
    recording.writeBytes(offset, bytes, /* approved= */ true);
    long byteCount = recording.getByteCount();
    recording.syncFiles(checkpoint);
    context.json(Map.of("size_bytes", byteCount));
  }

  private void deleteCopy(Context context) throws IOException {
    deleteLocally(openCopy(context));
    context.json(Map.of());
  }

  private void sendCopies(Context context) {
    int lastId = replica.getOptions().venue().origins().size() - 1;
    int peerId = Requests.readQueryInteger(context, "replica", 0, lastId, 0);
    for (StoredRecording recording : store.listRecordings(context.pathParam("name"))) {
      try {
        if (recording.getCheckpoint() != null) {
          copyRecording(recording, peerId).join();
        }
      } catch (CompletionException e) {
        throw new CommandException(
            CommandResult.Status.UNAVAILABLE, "replica " + peerId + " has not stored a copy");
      }
    }
    context.json(Map.of());
  }

  private StoredRecording openCopy(Context context) throws IOException {
    String name = context.pathParam("name");
    FeedRoutes.checkOpenFeed(replica.queryMatch(match -> match.getCatalogue().getClip(name)));
    return store.openRecording(name, readLong(context, "id"));
  }

  private static long readLong(Context context, String name) {
    return Long.parseLong(Requests.requireField(context.queryParam(name), name));
  }
}
