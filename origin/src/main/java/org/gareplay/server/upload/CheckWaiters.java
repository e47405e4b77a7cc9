package org.gareplay.server.upload;

import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.runtime.OriginReplica;

/** Lets requests wait, without a thread, until their stored uploads are clips. Thread-safe. */
final class CheckWaiters implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(15);

  private record Waiter(CompletableFuture<Void> result, long deadlineNs) {}

  private final OriginReplica replica;
  private final Map<String, Waiter> waitersByName = new ConcurrentHashMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("upload-wait", true));

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  CheckWaiters(OriginReplica replica) {
    this.replica = replica;
    thread.scheduleWithFixedDelay(
        () -> waitersByName.forEach(this::pollUpload),
        0,
        UploadScheduler.POLL_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
  }

  /** The result fails with the request's error unless the upload becomes a clip. */
  CompletableFuture<Void> awaitClip(String name) {
    Waiter waiter = new Waiter(new CompletableFuture<>(), System.nanoTime() + TIMEOUT.toNanos());
    waitersByName.put(name, waiter);
    return waiter.result();
  }

  private void pollUpload(String name, Waiter waiter) {
    try {
      if (System.nanoTime() > waiter.deadlineNs()) {
        throw createUnfinishedError(name);
      }
      if (!replica.queryMatch(match -> isClip(match, name))) {
        return;
      }
      waiter.result().complete(null);
    } catch (RuntimeException e) {
      waiter.result().completeExceptionally(e);
    }
    waitersByName.remove(name);
  }

  private static boolean isClip(MatchState match, String name) {
    Clip clip = match.getCatalogue().findClip(name);
    if (clip != null && match.isSaved(clip.firstSegment())) {
      return true;
    }
    FanUpload upload =
        Optional.ofNullable(match.getUploads().findUpload(name))
            .orElseThrow(() -> new CommandException(Status.CONFLICT, "the upload was deleted"));
    if (upload.stage() == FanUpload.Stage.REFUSED) {
      throw new HttpResponseException(HttpStatus.UNPROCESSABLE_CONTENT.getCode(), upload.error());
    }
    return false;
  }

  private static CommandException createUnfinishedError(String name) {
    return new CommandException(
        Status.UNAVAILABLE, "the file is stored, but not checked yet; read uploads/" + name);
  }

  @Override
  public void close() {
    thread.shutdown();
    waitersByName.forEach(
        (name, waiter) -> waiter.result().completeExceptionally(createUnfinishedError(name)));
  }
}
