package org.gareplay.client.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.RenditionListener;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decouples the application's listeners from the protocol thread, in bounded memory. While they are
 * behind, the oldest live segments become {@link Outcome#SKIPPED} and are stored as ranges, and a
 * directory or clip entry replaces its undelivered predecessor. Requested segments are dropped only
 * when the phone loses access; otherwise it withholds further ones, and the client refuses new
 * requests.
 */
public final class ListenerQueue implements RenditionListener {
  /** 8 MB of a 4 Mbit/s stream, and longer than any pause of a working application. */
  static final long MAX_LIVE_BACKLOG_US = 16_000_000;

  static final int MAX_REQUESTED_BYTES = 64 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerQueue.class);

  private interface Event extends Consumer<PhoneListener> {}

  private record SkippedRange(String stream, int first, int last) {}

  /**
   * @param lossEvent for a segment that is no clip's, what replaces it if the phone loses access
   */
  private record RequestedSegment(
      @Nullable String clip, int sizeBytes, Event event, @Nullable Event lossEvent) {
    RequestedSegment(@Nullable String clip, int sizeBytes, Event event) {
      this(clip, sizeBytes, event, null);
    }
  }

  private final Executor executor;
  private final List<PhoneListener> listeners = new CopyOnWriteArrayList<>();

  /** Listeners that get no event until they have received {@link #state}. */
  private final Deque<PhoneListener> newListeners = new ArrayDeque<>();

  /** The latest event for the directory, for each clip name and for each failure. */
  private final Map<Object, Event> state = new LinkedHashMap<>();

  private final Map<Object, Event> stateChanges = new LinkedHashMap<>();
  private final Deque<SkippedRange> skippedRanges = new ArrayDeque<>();
  private final Deque<PlayedSegment> liveSegments = new ArrayDeque<>();
  private final Deque<RequestedSegment> requestedSegments = new ArrayDeque<>();

  /**
   * The answers that belong before the pending directory, which gives their names another meaning.
   */
  private final Deque<RequestedSegment> outdatedSegments = new ArrayDeque<>();

  /** By clip, the latest cancellation that the protocol thread has not applied. */
  private final Map<String, Long> cancellationIds = new HashMap<>();

  /** The clips whose latest request has had its failure. */
  private final Set<String> failedClips = new HashSet<>();

  /** The clips whose request the node has received, and has not finished. */
  private final Set<String> pendingClips = new LinkedHashSet<>();

  private Directory latestDirectory = Directory.EMPTY;
  private Directory deliveredDirectory = Directory.EMPTY;

  /** This many of {@link #skippedRanges} belong before the pending directory. */
  private int outdatedRangeCount;

  private long lastCancellationId;
  private long requestedBytes;
  private boolean dispatching;

  /** Whether a live segment has been dropped since the last delivered key frame. */
  private boolean referenceDropped;

  /** Creates a queue that calls listeners on {@code executor}, which must run tasks in order. */
  public ListenerQueue(Executor executor) {
    this.executor = executor;
  }

  synchronized void addListener(PhoneListener listener) {
    newListeners.add(listener);
    executor.execute(this::startNewListeners);
  }

  synchronized void removeListener(PhoneListener listener) {
    newListeners.remove(listener);
    listeners.remove(listener);
  }

  synchronized void removeAllListeners() {
    newListeners.clear();
    listeners.clear();
  }

  synchronized void checkRequestCapacity() {
    if (requestedBytes >= MAX_REQUESTED_BYTES) {
      throw new IllegalStateException(
          "listeners have not consumed "
              + requestedBytes
              + " requested bytes, limit is "
              + MAX_REQUESTED_BYTES);
    }
  }

  @Override
  public synchronized boolean canAcceptRequestedVideo() {
    return requestedBytes < MAX_REQUESTED_BYTES;
  }

  /** Returns the directory to which the names and numbers of the app's requests refer. */
  synchronized Directory getDeliveredDirectory() {
    return deliveredDirectory;
  }

  /** Returns whether {@code stream} is the same as in {@code seen}; otherwise fails the request. */
  synchronized boolean admitSegmentRequest(Directory seen, String stream, int first, int last) {
    RequestFailure failure = findChange(seen, stream);
    for (int number = first; failure != null && number <= last; number++) {
      onSegmentFailed(stream, number, failure);
    }
    return failure == null;
  }

  /** Returns whether the match is still that of {@code seen}; otherwise fails the request. */
  synchronized boolean admitClipRequest(Directory seen, String clip) {
    failedClips.remove(clip);
    pendingClips.add(clip);
    if (isOtherMatch(seen)) {
      onClipFailed(clip, RequestFailure.MATCH_CHANGED);
    }
    return !isOtherMatch(seen);
  }

  synchronized List<String> listPendingClips() {
    return new ArrayList<>(pendingClips);
  }

  private boolean isOtherMatch(Directory earlier) {
    return earlier.matchId() != 0 && earlier.matchId() != latestDirectory.matchId();
  }

  private @Nullable RequestFailure findChange(Directory earlier, String stream) {
    if (isOtherMatch(earlier)) {
      return RequestFailure.MATCH_CHANGED;
    }
    Directory.Entry entry = earlier.findStream(stream);
    return entry != null && latestDirectory.getRank(entry.streamId()) < 0
        ? RequestFailure.STREAM_REMOVED
        : null;
  }

  /** Discards the events of {@code clip} until {@link #finishCancellation} gets the returned id. */
  synchronized long discardClip(String clip) {
    removeClipEvents(clip);
    cancellationIds.put(clip, ++lastCancellationId);
    return lastCancellationId;
  }

  synchronized long getLastCancellationId() {
    return lastCancellationId;
  }

  synchronized void finishCancellation(String clip, long cancellationId) {
    pendingClips.remove(clip);
    if (cancellationIds.getOrDefault(clip, 0L) <= cancellationId) {
      cancellationIds.remove(clip);
    }
  }

  private boolean removeClipEvents(String clip) {
    boolean removed = requestedSegments.removeIf(requested -> clip.equals(requested.clip));
    removed |= outdatedSegments.removeIf(requested -> clip.equals(requested.clip));
    requestedBytes =
        Stream.concat(outdatedSegments.stream(), requestedSegments.stream())
            .mapToLong(RequestedSegment::sizeBytes)
            .sum();
    return removed;
  }

  @Override
  public synchronized void onSegmentPlayed(PlayedSegment played) {
    liveSegments.add(played);
    while (played.verifiedAtUs() - liveSegments.element().verifiedAtUs() >= MAX_LIVE_BACKLOG_US) {
      skipSegment(liveSegments.remove());
    }
    scheduleDispatch();
  }

  @Override
  public void onSegmentFetched(String stream, int segment, byte[] bytes) {
    addRequestedSegment(
        new RequestedSegment(
            null,
            bytes.length,
            listener -> listener.onSegmentFetched(stream, segment, bytes),
            listener -> listener.onSegmentFailed(stream, segment, RequestFailure.ACCESS_LOST)));
  }

  @Override
  public void onSegmentUnused(String stream, int segment) {
    addRequestedSegment(null, 0, listener -> listener.onSegmentUnused(stream, segment));
  }

  @Override
  public synchronized void onClipSegmentFetched(
      ClipEntry clip, int index, int rendition, byte[] bytes) {
    if (failedClips.contains(clip.name())) {
      return;
    }
    if (index + 1 == clip.getSegmentCount()) {
      pendingClips.remove(clip.name());
    }
    addRequestedSegment(
        clip.name(),
        bytes.length,
        listener -> listener.onClipSegmentFetched(clip, index, rendition, bytes));
  }

  @Override
  public void onSegmentFailed(String stream, int segment, RequestFailure failure) {
    addRequestedSegment(null, 0, listener -> listener.onSegmentFailed(stream, segment, failure));
  }

  @Override
  public synchronized void onClipFailed(String clip, RequestFailure failure) {
    pendingClips.remove(clip);
    if (failedClips.add(clip)) {
      removeClipEvents(clip);
      addRequestedSegment(clip, 0, listener -> listener.onClipFailed(clip, failure));
    }
  }

  @Override
  public synchronized void onDirectoryChanged(Directory directory) {
    Directory previous = latestDirectory;
    latestDirectory = directory;
    if (isOtherMatch(previous)) {
      state.keySet().removeIf(String.class::isInstance);
      stateChanges.keySet().removeIf(String.class::isInstance);
    }
    // Listeners must not take the outcomes of a replaced stream for those of its successor.
    if (Stream.concat(
            liveSegments.stream().map(PlayedSegment::stream),
            skippedRanges.stream().map(SkippedRange::stream))
        .anyMatch(stream -> findChange(previous, stream) != null)) {
      skipLiveSegments();
      outdatedRangeCount = skippedRanges.size();
    }
    if (isOtherMatch(previous)
        || previous.streams().stream()
            .anyMatch(stream -> findChange(previous, stream.name()) != null)) {
      outdatedSegments.addAll(requestedSegments);
      requestedSegments.clear();
    }
    updateState(Directory.class, listener -> listener.onDirectoryChanged(directory));
  }

  @Override
  public synchronized void onClipConfirmationChanged(String clip, boolean confirmed) {
    stateChanges.remove(getConfirmationKey(clip));
    updateState(
        getConfirmationKey(clip), listener -> listener.onClipConfirmationChanged(clip, confirmed));
  }

  /** No clip's name has a space. */
  private static String getConfirmationKey(String clip) {
    return clip + " confirmation";
  }

  @Override
  public synchronized void onCatalogueChanged(ClipEntry clip) {
    state.remove(getConfirmationKey(clip.name()));
    // The entry follows a pending confirmation change, which lets it replace a forged sequence.
    stateChanges.remove(clip.name());
    updateState(clip.name(), listener -> listener.onCatalogueChanged(clip));
    for (ClipEntry angle : clip.listAngles()) {
      String name = angle.name();
      if (clip.withdrawn() && !failedClips.contains(name) && removeClipEvents(name)) {
        onClipFailed(name, RequestFailure.CLIP_WITHDRAWN);
      }
    }
  }

  @Override
  public synchronized void onFailure(Failure failure) {
    discardVideo();
    stateChanges.remove(Failure.class);
    updateState(failure, listener -> listener.onFailure(failure));
  }

  @Override
  public synchronized void onRejectionEnded() {
    for (Failure failure : EnumSet.complementOf(EnumSet.of(Failure.WRONG_ORIGIN_KEY))) {
      state.remove(failure);
    }
    stateChanges.put(Failure.class, PhoneListener::onRejectionEnded);
    scheduleDispatch();
  }

  @Override
  public synchronized void onKeyExpired() {
    discardVideo();
    stateChanges.put(ContentKey.class, PhoneListener::onKeyExpired);
    scheduleDispatch();
  }

  /** Listeners discard their video when the phone loses access, so none may follow that event. */
  private void discardVideo() {
    skipLiveSegments();
    Set<String> clips = new LinkedHashSet<>();
    for (Deque<RequestedSegment> queue : Arrays.asList(outdatedSegments, requestedSegments)) {
      for (int count = queue.size(); count > 0; count--) {
        RequestedSegment requested = queue.remove();
        if (requested.lossEvent != null) {
          requestedBytes -= requested.sizeBytes;
          requested = new RequestedSegment(null, 0, requested.lossEvent);
        } else if (requested.clip != null && requested.sizeBytes > 0) {
          clips.add(requested.clip);
        }
        queue.add(requested);
      }
    }
    clips.forEach(clip -> onClipFailed(clip, RequestFailure.ACCESS_LOST));
  }

  private void skipLiveSegments() {
    liveSegments.forEach(this::skipSegment);
    liveSegments.clear();
  }

  private void skipSegment(PlayedSegment live) {
    referenceDropped = true;
    SkippedRange previous = skippedRanges.peekLast();
    boolean contiguous =
        previous != null
            && previous.stream.equals(live.stream())
            && previous.last + 1 == live.number();
    int first = contiguous ? skippedRanges.removeLast().first : live.number();
    skippedRanges.add(new SkippedRange(live.stream(), first, live.number()));
  }

  private void addRequestedSegment(@Nullable String clip, int sizeBytes, Event event) {
    addRequestedSegment(new RequestedSegment(clip, sizeBytes, event));
  }

  private synchronized void addRequestedSegment(RequestedSegment requested) {
    if (cancellationIds.containsKey(requested.clip)) {
      return;
    }
    requestedBytes += requested.sizeBytes;
    requestedSegments.add(requested);
    scheduleDispatch();
  }

  private synchronized void updateState(Object key, Event event) {
    state.put(key, event);
    stateChanges.put(key, event);
    scheduleDispatch();
  }

  private void startNewListeners() {
    for (PhoneListener listener = pollNewListener();
        listener != null;
        listener = pollNewListener()) {
      for (Event event : copyState()) {
        if (listeners.contains(listener)) {
          notifyListener(listener, event);
        }
      }
    }
  }

  private synchronized @Nullable PhoneListener pollNewListener() {
    PhoneListener listener = newListeners.poll();
    if (listener != null) {
      listeners.add(listener);
    }
    return listener;
  }

  private synchronized List<Event> copyState() {
    return new ArrayList<>(state.values());
  }

  private void scheduleDispatch() {
    if (!dispatching) {
      dispatching = true;
      executor.execute(this::dispatchEvent);
    }
  }

  private void dispatchEvent() {
    Event event = pollEvent();
    startNewListeners();
    if (event != null) {
      listeners.forEach(listener -> notifyListener(listener, event));
      executor.execute(this::dispatchEvent);
    }
  }

  private synchronized @Nullable Event pollEvent() {
    if (!outdatedSegments.isEmpty()) {
      return pollRequestedSegment(outdatedSegments);
    }
    if (!stateChanges.isEmpty() && outdatedRangeCount == 0) {
      Object key = stateChanges.keySet().iterator().next();
      deliveredDirectory = key.equals(Directory.class) ? latestDirectory : deliveredDirectory;
      return stateChanges.remove(key);
    }
    if (!skippedRanges.isEmpty()) {
      SkippedRange range = skippedRanges.remove();
      if (range.first < range.last) {
        skippedRanges.addFirst(new SkippedRange(range.stream, range.first + 1, range.last));
      } else if (outdatedRangeCount > 0) {
        outdatedRangeCount--;
      }
      return listener ->
          listener.onSegmentPlayed(PlayedSegment.createSkipped(range.stream, range.first, 0));
    }
    if (!liveSegments.isEmpty()) {
      PlayedSegment live = liveSegments.remove();
      referenceDropped &= !live.keyFrame();
      PlayedSegment played =
          referenceDropped
              ? PlayedSegment.createSkipped(live.stream(), live.number(), live.verifiedAtUs())
              : live;
      return listener -> listener.onSegmentPlayed(played);
    }
    if (!requestedSegments.isEmpty()) {
      return pollRequestedSegment(requestedSegments);
    }
    dispatching = false;
    return null;
  }

  private Event pollRequestedSegment(Deque<RequestedSegment> queue) {
    RequestedSegment requested = queue.remove();
    requestedBytes -= requested.sizeBytes;
    return requested.event;
  }

  private static void notifyListener(PhoneListener listener, Event event) {
    try {
      event.accept(listener);
    } catch (Throwable e) {
      LOGGER.error("listener threw an exception", e);
    }
  }
}
