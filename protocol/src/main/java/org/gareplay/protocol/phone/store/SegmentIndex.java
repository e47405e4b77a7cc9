package org.gareplay.protocol.phone.store;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.collection.SortedIntMap;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * The known segments, as one sorted array per stream. Lookups are fastest at a stream's newest
 * numbers. The returned lists are views, which an addition or a removal invalidates.
 */
final class SegmentIndex {
  /** With the 29 bits of a number, a key fills an unsigned int. */
  private static final int RENDITION_BITS = 3;

  private static final class SortedSegments {
    /** The number and the rendition of each segment, so that a search reads no other object. */
    int[] keys = new int[4];

    SegmentState[] segments = new SegmentState[4];
    int count;

    long getKey(int index) {
      return Integer.toUnsignedLong(keys[index]);
    }

    /** Returns the index of the first segment whose key is at least {@code key}. */
    int findLowerBound(long key) {
      int high = count;
      int step = 1;
      while (high >= step && getKey(high - step) >= key) {
        high -= step;
        step *= 2;
      }
      int low = Math.max(0, high - step + 1);
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (getKey(middle) >= key) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }

    /** Returns the index of {@code id}, or -1. */
    int findIndex(SegmentId id) {
      long key = createKey(id.number(), id.rendition());
      int index = findLowerBound(key);
      return index < count && getKey(index) == key ? index : -1;
    }

    /** Moves the segments from {@code sourceIndex} to the end. */
    void moveSegments(int sourceIndex, int targetIndex) {
      System.arraycopy(keys, sourceIndex, keys, targetIndex, count - sourceIndex);
      System.arraycopy(segments, sourceIndex, segments, targetIndex, count - sourceIndex);
      count += targetIndex - sourceIndex;
    }
  }

  private static final class SegmentRange extends AbstractList<SegmentState> {
    private final SegmentState[] segments;
    private final int firstIndex;
    private final int size;

    SegmentRange(SortedSegments stream, int firstIndex, int endIndex) {
      segments = stream.segments;
      this.firstIndex = firstIndex;
      size = endIndex - firstIndex;
    }

    @Override
    public SegmentState get(int index) {
      if (index < 0 || index >= size) {
        throw new IndexOutOfBoundsException("index " + index + ", size " + size);
      }
      return segments[firstIndex + index];
    }

    @Override
    public int size() {
      return size;
    }
  }

  private final SortedIntMap<SortedSegments> streams = new SortedIntMap<>();

  private static long createKey(long number, int rendition) {
    return (number << RENDITION_BITS) + rendition;
  }

  @Nullable SegmentState findSegment(SegmentId id) {
    SortedSegments stream = streams.get(id.streamId());
    int index = stream == null ? -1 : stream.findIndex(id);
    return stream == null || index < 0 ? null : stream.segments[index];
  }

  /** Implements {@link SegmentCache#findManifestFor}. */
  @Nullable Manifest findManifestFor(SegmentId id) {
    SortedSegments stream = streams.get(id.streamId());
    if (stream == null) {
      return null;
    }
    long key = createKey(id.number(), id.rendition());
    Manifest first = null;
    for (int index = stream.findLowerBound(createKey(id.number(), 0));
        index < stream.count && (first == null || stream.getKey(index) <= key);
        index++) {
      Manifest manifest = stream.segments[index].getManifest();
      if (manifest != null && stream.getKey(index) == key) {
        return manifest;
      }
      first = first == null ? manifest : first;
    }
    return first != null && first.covers(id) ? first : null;
  }

  /** Returns the stream's segments from the number of {@code first} to {@code lastNumber}. */
  List<SegmentState> listSegments(SegmentId first, int lastNumber) {
    SortedSegments stream = streams.get(first.streamId());
    return stream == null
        ? Collections.emptyList()
        : new SegmentRange(
            stream,
            stream.findLowerBound(createKey(first.number(), 0)),
            stream.findLowerBound(createKey(lastNumber + 1L, 0)));
  }

  /** Returns a copy of all segments. */
  List<SegmentState> copySegments() {
    List<SegmentState> all = new ArrayList<>();
    for (int index = 0; index < streams.size(); index++) {
      SortedSegments stream = streams.getValueAt(index);
      all.addAll(new SegmentRange(stream, 0, stream.count));
    }
    return all;
  }

  /** Adds a segment whose identifier is not in the index. */
  void addSegment(SegmentState segment) {
    SortedSegments stream = streams.get(segment.id.streamId());
    if (stream == null) {
      stream = new SortedSegments();
      streams.put(segment.id.streamId(), stream);
    }
    if (stream.count == stream.keys.length) {
      stream.keys = Arrays.copyOf(stream.keys, stream.count + stream.count / 2);
      stream.segments = Arrays.copyOf(stream.segments, stream.keys.length);
    }
    long key = createKey(segment.id.number(), segment.id.rendition());
    int index = stream.findLowerBound(key);
    stream.moveSegments(index, index + 1);
    stream.keys[index] = (int) key;
    stream.segments[index] = segment;
  }

  @SuppressWarnings("NullAway") // Array elements.
  void removeSegment(SegmentState segment) {
    SortedSegments stream = streams.get(segment.id.streamId());
    if (stream == null || findSegment(segment.id) != segment) {
      return;
    }
    int index = stream.findIndex(segment.id);
    stream.moveSegments(index + 1, index);
    stream.segments[stream.count] = null;
    if (stream.count == 0) {
      streams.remove(segment.id.streamId());
    }
  }
}
