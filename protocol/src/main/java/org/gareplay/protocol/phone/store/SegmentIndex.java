package org.gareplay.protocol.phone.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.collection.LongMap;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * The known segments, as one sorted array per stream. Lookups are fastest at a stream's newest
 * numbers. The returned lists are views, which an addition or a removal invalidates.
 */
final class SegmentIndex {
  private static final class SortedSegments {
    final List<SegmentState> segments = new ArrayList<>();

    /** The number of each segment, so that a search reads no other object. */
    int[] numbers = new int[4];

    /** Returns the index of the first segment whose number is at least {@code number}. */
    int findLowerBound(long number) {
      int high = segments.size();
      int step = 1;
      while (high >= step && numbers[high - step] >= number) {
        high -= step;
        step *= 2;
      }
      int low = Math.max(0, high - step + 1);
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (numbers[middle] >= number) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }

    /** Returns the index that {@code id} has, or would be inserted at. */
    int findIndex(SegmentId id) {
      int index = findLowerBound(id.number());
      while (hasNumber(index, id) && segments.get(index).id.rendition() < id.rendition()) {
        index++;
      }
      return index;
    }

    boolean hasNumber(int index, SegmentId id) {
      return index < segments.size() && numbers[index] == id.number();
    }
  }

  private final LongMap<SortedSegments> streams = new LongMap<>();

  @Nullable SegmentState findSegment(SegmentId id) {
    SortedSegments stream = streams.get(id.streamId());
    if (stream == null) {
      return null;
    }
    int index = stream.findIndex(id);
    return stream.hasNumber(index, id) && stream.segments.get(index).id.equals(id)
        ? stream.segments.get(index)
        : null;
  }

  /** Implements {@link SegmentCache#findManifestFor}. */
  @Nullable Manifest findManifestFor(SegmentId id) {
    SortedSegments stream = streams.get(id.streamId());
    if (stream == null) {
      return null;
    }
    Manifest first = null;
    for (int index = stream.findLowerBound(id.number());
        first == null ? index < stream.segments.size() : stream.hasNumber(index, id);
        index++) {
      SegmentState segment = stream.segments.get(index);
      Manifest manifest = segment.getManifest();
      if (manifest != null && segment.id.equals(id)) {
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
        : stream.segments.subList(
            stream.findLowerBound(first.number()), stream.findLowerBound(lastNumber + 1L));
  }

  /** Returns a copy of all segments. */
  List<SegmentState> copySegments() {
    List<SegmentState> all = new ArrayList<>();
    streams.forEachValue(stream -> all.addAll(stream.segments));
    return all;
  }

  /** Adds a segment whose identifier is not in the index. */
  void addSegment(SegmentState segment) {
    SortedSegments stream = streams.get(segment.id.streamId());
    if (stream == null) {
      stream = new SortedSegments();
      streams.put(segment.id.streamId(), stream);
    }
    int count = stream.segments.size();
    if (count == stream.numbers.length) {
      stream.numbers = Arrays.copyOf(stream.numbers, count + count / 2);
    }
    int index = stream.findIndex(segment.id);
    System.arraycopy(stream.numbers, index, stream.numbers, index + 1, count - index);
    stream.numbers[index] = segment.id.number();
    stream.segments.add(index, segment);
  }

  void removeSegment(SegmentState segment) {
    SortedSegments stream = streams.get(segment.id.streamId());
    if (stream == null || findSegment(segment.id) != segment) {
      return;
    }
    int index = stream.findIndex(segment.id);
    stream.segments.remove(index);
    System.arraycopy(
        stream.numbers, index + 1, stream.numbers, index, stream.segments.size() - index);
    if (stream.segments.isEmpty()) {
      streams.remove(segment.id.streamId());
    }
  }
}
