package org.gareplay.player;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link Playlist} at one moment.
 *
 * @param nextNumber the number that the next part will have
 * @param nextPartialNumber the number that the next {@link PartialSegment} will have
 * @param openSequence the first HLS segment that is not complete
 */
record PlaylistSnapshot(
    List<Part> parts, long nextNumber, long nextPartialNumber, long openSequence, boolean ended) {
  /** Returns the parts since the last switch to {@code stream}, or all parts if it is null. */
  PlaylistSnapshot keepStream(@Nullable String stream) {
    return stream == null
        ? this
        : keepFrom(findLastIndex(part -> !part.delivery().stream().equals(stream)) + 1);
  }

  /** Returns the fewest latest HLS segments that last at least {@code durationMs}. */
  PlaylistSnapshot keepLatest(long durationMs) {
    int index =
        findLastIndex(
            part ->
                part.index() == 0
                    && getLastPart().getEndMs() - part.media().getStartMs() >= durationMs);
    return keepFrom(Math.max(0, index));
  }

  /** Returns the parts up to the one that is on screen {@code behindMs} before the end. */
  PlaylistSnapshot keepUntil(long behindMs) {
    int index =
        findLastIndex(part -> getLastPart().getEndMs() - part.media().getStartMs() >= behindMs);
    int count = Math.min(parts.size(), Math.max(0, index) + 1);
    return new PlaylistSnapshot(
        parts.subList(0, count), nextNumber, nextPartialNumber, openSequence, ended);
  }

  /** Requires at least one part. */
  Part getLastPart() {
    return parts.get(parts.size() - 1);
  }

  @Nullable Part findLastPart(Predicate<Part> condition) {
    int index = findLastIndex(condition);
    return index < 0 ? null : parts.get(index);
  }

  @Nullable Part findPart(long number) {
    return findLastPart(part -> part.number() == number);
  }

  List<Part> listSegmentParts(long sequence) {
    return parts.stream().filter(part -> part.sequence() == sequence).collect(Collectors.toList());
  }

  boolean hasCompleteSegment() {
    return !parts.isEmpty() && parts.get(0).sequence() < openSequence;
  }

  int getMaxPartMs() {
    return parts.stream().mapToInt(part -> part.media().getDurationMs()).max().orElse(0);
  }

  private PlaylistSnapshot keepFrom(int index) {
    return new PlaylistSnapshot(
        parts.subList(index, parts.size()), nextNumber, nextPartialNumber, openSequence, ended);
  }

  private int findLastIndex(Predicate<Part> condition) {
    int index = parts.size() - 1;
    while (index >= 0 && !condition.test(parts.get(index))) {
      index--;
    }
    return index;
  }
}
