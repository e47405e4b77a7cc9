package org.gareplay.server.origin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.CommandResult.Status;

/** Selects the saved segments of a live stream for a replay: one format, a key frame first. */
final class ClipCutter {
  /** Recent clips end at multiples of this, so that fans who ask at the same time share one. */
  private static final int RECENT_STEP_MS = 1000;

  private final MatchState state;

  ClipCutter(MatchState state) {
    this.state = state;
  }

  Clip.Content selectRange(Command.CutClip cut) {
    if (cut.first() < 0 || cut.last() < cut.first()) {
      throw new CommandException(
          Status.INVALID,
          "first is %d and last is %d, expected 0 <= first <= last"
              .formatted(cut.first(), cut.last()));
    }
    SavedSegment latest = getLatestSegment(cut.stream());
    SegmentIndex index = state.getIndex(latest.streamId());
    int firstIndex = index.countBelow(cut.first());
    int endIndex = cut.last() > latest.slot().number() ? 0 : index.countBelow(cut.last() + 1);
    if (endIndex <= firstIndex) {
      throw new CommandException(
          Status.NOT_FOUND,
          "first is %d and last is %d, but stream \"%s\" has no such segments; its latest is %d"
              .formatted(cut.first(), cut.last(), cut.stream(), latest.slot().number()));
    }
    ArrayDeque<SavedSegment> segments =
        readBackwards(
            latest.streamId(), endIndex, selected -> selected.size() >= endIndex - firstIndex);
    if (segments.size() < endIndex - firstIndex) {
      throw new CommandException(
          Status.INVALID,
          "first is %d and last is %d, expected at most %d segments, all of one format"
              .formatted(cut.first(), cut.last(), getMaxCount(segments.getLast())));
    }
    return describeContent(segments);
  }

  Clip.Content selectRecent(Command.CutRecentClip cut) {
    SavedSegment latest = getLatestSegment(cut.stream());
    int count = state.getSegmentCount(latest.streamId());
    int step = Math.max(1, RECENT_STEP_MS / latest.format().segmentMs());
    int endIndex = latest.last() || count < step ? count : count - count % step;
    return describeContent(
        readBackwards(
            latest.streamId(), endIndex, selected -> sumDurationsMs(selected) >= cut.durationMs()));
  }

  private SavedSegment getLatestSegment(String stream) {
    SavedSegment latest = state.getIndex(state.getStream(stream).streamId()).getLatest();
    if (latest == null) {
      throw new CommandException(Status.NOT_FOUND, "stream \"" + stream + "\" has no segments yet");
    }
    return latest;
  }

  /**
   * Collects the segments before {@code endIndex} until they suffice and start with a key frame, or
   * until the format changes or a clip's limit is reached.
   */
  private ArrayDeque<SavedSegment> readBackwards(
      int streamId, int endIndex, Predicate<Collection<SavedSegment>> isSufficient) {
    SegmentIndex index = state.getIndex(streamId);
    ArrayDeque<SavedSegment> segments = new ArrayDeque<>();
    for (int segmentIndex = endIndex - 1; segmentIndex >= 0; segmentIndex--) {
      SavedSegment segment =
          state.readDescription(new SegmentId(streamId, index.getNumber(segmentIndex)));
      if (!segments.isEmpty()
          && (segments.size() == getMaxCount(segment)
              || !segment.format().equals(segments.getLast().format()))) {
        break;
      }
      segments.addFirst(segment);
      if (segment.keyFrame() && isSufficient.test(segments)) {
        break;
      }
    }
    return segments;
  }

  private static Clip.Content describeContent(ArrayDeque<SavedSegment> segments) {
    List<SavedSegment> playable =
        segments.stream().dropWhile(segment -> !segment.keyFrame()).toList();
    List<ClipEntry.Run> runs = new ArrayList<>();
    for (SavedSegment segment : playable) {
      SegmentSlot slot = segment.slot();
      if (!runs.isEmpty() && slot.number() == slot.previousNumber() + 1) {
        ClipEntry.Run run = runs.get(runs.size() - 1);
        runs.set(runs.size() - 1, new ClipEntry.Run(run.firstNumber(), run.count() + 1));
      } else {
        runs.add(new ClipEntry.Run(slot.number(), 1));
      }
    }
    if (runs.isEmpty() || runs.size() > ClipEntry.MAX_RUN_COUNT) {
      throw new CommandException(
          Status.INVALID,
          "clip needs a key frame and fewer than " + ClipEntry.MAX_RUN_COUNT + " camera pauses");
    }
    SavedSegment first = playable.get(0);
    return new Clip.Content(first.streamId(), first.format(), runs, sumDurationsMs(playable));
  }

  private static int getMaxCount(SavedSegment segment) {
    return ClipEntry.getMaxSegmentCount(segment.format().segmentMs());
  }

  private static int sumDurationsMs(Collection<SavedSegment> segments) {
    return segments.stream().mapToInt(SavedSegment::durationMs).sum();
  }
}
