package org.gareplay.client.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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
 * directory or clip entry replaces its undelivered predecessor. Requested segments are never
 * dropped; the client refuses new requests instead.
 */
public final class ListenerQueue implements RenditionListener {
  /** 8 MB of a 4 Mbit/s stream, and longer than any pause of a working application. */
  static final long MAX_LIVE_BACKLOG_US = 16_000_000;

  static final int MAX_REQUESTED_BYTES = 64 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerQueue.class);

  private interface Event extends Consumer<PhoneListener> {}

  private record SkippedRange(String stream, int first, int last) {}

  private record RequestedSegment(@Nullable String clip, int sizeBytes, Event event) {}

  private final Executor executor;
  private final List<PhoneListener> listeners = new CopyOnWriteArrayList<>();

  /** The latest event for the directory, for each clip name and for each failure. */
  private final Map<Object, Event> state = new LinkedHashMap<>();

  private final Map<Object, Event> stateChanges = new LinkedHashMap<>();
  private final Deque<SkippedRange> skippedRanges = new ArrayDeque<>();
  private final Deque<PlayedSegment> liveSegments = new ArrayDeque<>();
  private final Deque<RequestedSegment> requestedSegments = new ArrayDeque<>();
  private long requestedBytes;
  private boolean dispatching;

  /** Whether a live segment has been dropped since the last delivered key frame. */
  private boolean referenceDropped;

  /** Creates a queue that calls listeners on {@code executor}, which must run tasks in order. */
  public ListenerQueue(Executor executor) {
    this.executor = executor;
  }

  synchronized void addListener(PhoneListener listener) {
    listeners.add(listener);
    executor.execute(() -> copyState().forEach(event -> notifyListener(listener, event)));
  }

  void removeListener(PhoneListener listener) {
    listeners.remove(listener);
  }

  void removeAllListeners() {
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

  synchronized void discardClip(String clip) {
    requestedSegments.removeIf(requested -> clip.equals(requested.clip));
    requestedBytes = requestedSegments.stream().mapToLong(RequestedSegment::sizeBytes).sum();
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
        null, bytes.length, listener -> listener.onSegmentFetched(stream, segment, bytes));
  }

  @Override
  public void onSegmentUnused(String stream, int segment) {
    addRequestedSegment(null, 0, listener -> listener.onSegmentUnused(stream, segment));
  }

  @Override
  public void onClipSegmentFetched(ClipEntry clip, int index, int rendition, byte[] bytes) {
    addRequestedSegment(
        clip.name(),
        bytes.length,
        listener -> listener.onClipSegmentFetched(clip, index, rendition, bytes));
  }

  @Override
  public void onDirectoryChanged(Directory directory) {
    updateState(Directory.class, listener -> listener.onDirectoryChanged(directory));
  }

  @Override
  public void onCatalogueChanged(ClipEntry clip) {
    updateState(clip.name(), listener -> listener.onCatalogueChanged(clip));
  }

  @Override
  public void onFailure(Failure failure) {
    updateState(failure, listener -> listener.onFailure(failure));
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

  private synchronized void addRequestedSegment(@Nullable String clip, int sizeBytes, Event event) {
    requestedBytes += sizeBytes;
    requestedSegments.add(new RequestedSegment(clip, sizeBytes, event));
    scheduleDispatch();
  }

  private synchronized void updateState(Object key, Event event) {
    state.put(key, event);
    stateChanges.put(key, event);
    scheduleDispatch();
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
    if (event != null) {
      listeners.forEach(listener -> notifyListener(listener, event));
      executor.execute(this::dispatchEvent);
    }
  }

  private synchronized @Nullable Event pollEvent() {
    if (!stateChanges.isEmpty()) {
      Iterator<Event> iterator = stateChanges.values().iterator();
      Event event = iterator.next();
      iterator.remove();
      return event;
    }
    if (!skippedRanges.isEmpty()) {
      SkippedRange range = skippedRanges.remove();
      if (range.first < range.last) {
        skippedRanges.addFirst(new SkippedRange(range.stream, range.first + 1, range.last));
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
      RequestedSegment requested = requestedSegments.remove();
      requestedBytes -= requested.sizeBytes;
      return requested.event;
    }
    dispatching = false;
    return null;
  }

  private static void notifyListener(PhoneListener listener, Event event) {
    try {
      event.accept(listener);
    } catch (RuntimeException e) {
      LOGGER.error("listener threw an exception", e);
    }
  }
}
