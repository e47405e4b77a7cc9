package org.gareplay.client.runtime;

import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.gareplay.client.GaReplayClient;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GaReplayClient} API on a {@link PhoneDriver} whose node reports to a {@link
 * ListenerQueue}.
 */
@SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
public final class RunningClient implements GaReplayClient {
  private final Consumer<PhoneDriver.Command> driver;
  private final ListenerQueue listeners;
  private final Runnable closeAction;
  private final Set<CompletableFuture<PhoneStatus>> statusRequests = ConcurrentHashMap.newKeySet();
  private final Set<CompletableFuture<CutResult>> cutRequests = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile PhoneDriver.Command subscription = (node, nowUs) -> {};
  private volatile PhoneDriver.Command dutyLimits = (node, nowUs) -> {};

  /** Creates a client that submits commands to {@code driver} and runs {@code closeAction} once. */
  public RunningClient(
      Consumer<PhoneDriver.Command> driver, ListenerQueue listeners, Runnable closeAction) {
    this.driver = driver;
    this.listeners = listeners;
    this.closeAction = closeAction;
  }

  @Override
  public void addListener(PhoneListener listener) {
    listeners.addListener(listener);
  }

  @Override
  public void removeListener(PhoneListener listener) {
    listeners.removeListener(listener);
  }

  @Override
  public void subscribeStream(@Nullable String stream) {
    subscription = (node, nowUs) -> node.subscribeStream(nowUs, stream);
    driver.accept(subscription);
  }

  @Override
  public void requestSegments(String stream, int first, int last) {
    if (first < 0
        || last < first
        || last > SegmentId.MAX_NUMBER
        || last - first >= MAX_REQUEST_SEGMENT_COUNT) {
      throw new IllegalArgumentException(
          "segment range is "
              + first
              + ".."
              + last
              + ", expected 1 to "
              + MAX_REQUEST_SEGMENT_COUNT
              + " numbers from 0 to "
              + SegmentId.MAX_NUMBER);
    }
    listeners.checkRequestCapacity();
    Directory seen = listeners.getDeliveredDirectory();
    driver.accept(
        (node, nowUs) -> {
          if (listeners.admitSegmentRequest(seen, stream, first, last)) {
            node.requestSegments(nowUs, stream, first, last);
          }
        });
  }

  @Override
  public void requestClip(String clip) {
    listeners.checkRequestCapacity();
    Directory seen = listeners.getDeliveredDirectory();
    long cancellationId = listeners.getLastCancellationId();
    driver.accept(
        (node, nowUs) -> {
          // A node that has restarted never saw the cancellation.
          listeners.finishCancellation(clip, cancellationId);
          if (listeners.admitClipRequest(seen, clip)) {
            node.requestClip(nowUs, clip);
          }
        });
  }

  @Override
  public void cancelClip(String clip) {
    long cancellationId = listeners.discardClip(clip);
    driver.accept(
        (node, nowUs) -> {
          node.cancelClip(nowUs, clip);
          listeners.finishCancellation(clip, cancellationId);
        });
  }

  @Override
  public CompletableFuture<CutResult> requestCut(String stream, int last) {
    FanCut cut = new FanCut(stream, last);
    CompletableFuture<CutResult> future = new CompletableFuture<>();
    cutRequests.add(future);
    if (closed.get()) {
      cancelRequests();
    } else {
      driver.accept(
          (node, nowUs) -> node.requestCut(nowUs, cut, result -> completeCut(future, result)));
    }
    return future;
  }

  private void completeCut(CompletableFuture<CutResult> future, CutResult result) {
    cutRequests.remove(future);
    future.complete(result);
  }

  @Override
  public void setDutyLimits(DutyLimits limits) {
    dutyLimits = (node, nowUs) -> node.setDutyLimits(nowUs, limits);
    driver.accept(dutyLimits);
  }

  /** Applies the app's latest subscription and duty limits to a node that has restarted. */
  public void restoreSettings() {
    driver.accept(
        (node, nowUs) -> {
          dutyLimits.applyTo(node, nowUs);
          subscription.applyTo(node, nowUs);
          // The earlier node will not answer its cuts.
          cutRequests.forEach(future -> completeCut(future, CutResult.UNCONFIRMED));
        });
  }

  /** Repeats the unfinished clip requests, from index 0, to a node that has restarted. */
  public void restoreClipRequests() {
    driver.accept(
        (node, nowUs) ->
            listeners.listPendingClips().forEach(clip -> node.requestClip(nowUs, clip)));
  }

  @Override
  public CompletableFuture<PhoneStatus> getStatus() {
    CompletableFuture<PhoneStatus> status = new CompletableFuture<>();
    statusRequests.add(status);
    if (closed.get()) {
      cancelRequests();
      return status;
    }
    driver.accept(
        (node, nowUs) -> {
          status.complete(node.getStatus(nowUs));
          statusRequests.remove(status);
        });
    return status;
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      listeners.removeAllListeners();
      cancelRequests();
      closeAction.run();
    }
  }

  private void cancelRequests() {
    cancelFutures(statusRequests);
    cancelFutures(cutRequests);
  }

  private static <T> void cancelFutures(Set<CompletableFuture<T>> futures) {
    for (CompletableFuture<T> future : new ArrayList<>(futures)) {
      future.cancel(false);
      futures.remove(future);
    }
  }
}
