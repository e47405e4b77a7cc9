package org.gareplay.server.fancamera;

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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.PeerForwarder;
import org.gareplay.server.api.Requests;
import org.gareplay.server.fancamera.MissingRecordings.Source;
import org.gareplay.server.fancamera.StoredRecording.Checkpoint;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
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

  /** Calls a peer, and returns its answer, such as the size of its copy. */
  private interface Transfer<T> {
    T runTransfer(long copiedBytes) throws IOException, InterruptedException;
  }

  private final OriginReplica replica;
  private final RecordingStore store;
  private final MissingRecordings missing;
  private final PeerForwarder peers;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("feed-replication", true));

  /** The latest transfer to each destination. The next one starts after it. */
  private final Map<Destination, CompletableFuture<Long>> transfers = new ConcurrentHashMap<>();

  RecordingReplicator(OriginReplica replica, PeerForwarder peers) throws IOException {
    this.replica = replica;
    this.peers = peers;
    store = new RecordingStore(replica.getOptions().dataDirectory());
    missing = new MissingRecordings(replica, store);
  }

  RecordingStore getStore() {
    return store;
  }

  MissingRecordings getMissingRecordings() {
    return missing;
  }

  void addRoutes(ApiRouter router) {
    router.addReplicaRoute("POST feeds/{name}/copy", this::receiveCopy);
    router.addReplicaRoute("DELETE feeds/{name}/copy", this::deleteCopy);
    router.addReplicaRoute("POST feeds/{name}/collect", this::sendCopies);
  }

  /** Blocks until a majority has all bytes of {@code recording} on its disks. */
  void replicateRecording(StoredRecording recording, Checkpoint checkpoint) throws IOException {
    recording.syncFiles(checkpoint);
    // With this replica, one peer is a majority of three.
    awaitPeers(
        listPeerIds().stream().map(peerId -> copyRecording(recording, peerId)).toList(),
        byteCounts -> true,
        "no other replica has stored the piece");
  }

  /**
   * Blocks until this replica has each accepted piece of the feed. That takes the copies of all
   * replicas, or of a majority in which none {@linkplain MissingRecordings may have lost} any.
   *
   * @param all whether to await each reachable peer in any case
   */
  void collectRecordings(String feedName, boolean all) {
    int peerCount = replica.getOptions().venue().origins().size() - 1;
    boolean complete = missing.isComplete(feedName);
    List<Integer> peerIds = listPeerIds();
    awaitPeers(
        peerIds.stream().map(peerId -> requestCopies(new Source(feedName, peerId))).toList(),
        answers ->
            answers.size() == peerCount
                || (complete
                    && answers.contains(true)
                    && (!all || answers.size() == peerIds.size())),
        "too few replicas have sent their copies of the feed");
  }

  /** Blocks until the reachable ones of {@code sources} have arrived or failed. */
  void collectCopies(List<Source> sources) {
    CompletableFuture.allOf(
            sources.stream()
                .filter(source -> peers.isReachable(source.peerId()))
                .map(source -> requestCopies(source).thenRun(() -> missing.markReceived(source)))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  /** The result is whether the peer was {@linkplain MissingRecordings#isComplete complete}. */
  private CompletableFuture<Boolean> requestCopies(Source source) {
    String path =
        "feeds/" + source.feedName() + "/collect?replica=" + replica.getOptions().replicaId();
    return startTransfer(
        CompletableFuture.completedFuture(0L),
        unused ->
            peers
                .requestAsOperator(source.peerId(), "POST", path, new byte[0])
                .path("complete")
                .asBoolean());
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

  /** Blocks until the results of the successful {@code requests} are {@code sufficient}. */
  private <T> void awaitPeers(
      List<CompletableFuture<T>> requests, Predicate<List<T>> sufficient, String problem) {
    if (replica.getOptions().venue().origins().size() == 1) {
      return;
    }
    List<T> results = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> succeeded = new CompletableFuture<>();
    Consumer<T> addResult =
        result -> {
          results.add(result);
          if (sufficient.test(results)) {
            succeeded.complete(true);
          }
        };
    var unused =
        CompletableFuture.allOf(
                requests.stream()
                    .map(request -> request.thenAccept(addResult))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((result, failure) -> succeeded.complete(false));
    if (!succeeded.completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      throw new CommandException(
          CommandResult.Status.UNAVAILABLE, problem + "; repeat the request");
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
  private CompletableFuture<Long> enqueueTransfer(
      Destination destination, Transfer<Long> transfer) {
    return transfers.compute(
        destination,
        (key, previous) ->
            startTransfer(
                previous == null
                    ? CompletableFuture.completedFuture(0L)
                    : previous.exceptionally(failure -> key.recording().getByteCount()),
                transfer));
  }

  private <T> CompletableFuture<T> startTransfer(
      CompletableFuture<Long> copiedBytes, Transfer<T> transfer) {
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
    String name = context.pathParam("name");
    boolean complete = missing.isComplete(name);
    for (StoredRecording recording : store.listRecordings(name)) {
      try {
        if (recording.getCheckpoint() != null) {
          copyRecording(recording, peerId).join();
        }
      } catch (CompletionException e) {
        throw new CommandException(
            CommandResult.Status.UNAVAILABLE, "replica " + peerId + " has not stored a copy");
      }
    }
    context.json(Map.of("complete", complete));
  }

  private StoredRecording openCopy(Context context) throws IOException {
    String name = context.pathParam("name");
    FeedRoutes.checkOpenFeed(replica.queryMatch(match -> match.getCatalogue().getClip(name)));
    return store.openRecording(name, readLong(context, "id"));
  }

  private static long readLong(Context context, String name) {
    return Long.parseLong(Requests.requireField(Requests.readQueryText(context, name), name));
  }
}
