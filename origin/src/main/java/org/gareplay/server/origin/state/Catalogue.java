package org.gareplay.server.origin.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.message.Names;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.jspecify.annotations.Nullable;

/** All clips of the match in the order of creation, and the signed entries that announce them. */
public final class Catalogue {
  public static final int MAX_PINNED_COUNT = 8;

  /** With the pinned ones, these take less than half of the entries that phones keep up with. */
  private static final int FEATURED_OFFICIAL_COUNT = 16;

  /**
   * Clips, newest first.
   *
   * @param nextBefore the cursor of the next page, or null on the last
   */
  public record Page(List<Clip> clips, @Nullable Integer nextBefore) {}

  private final List<Clip> clips = new ArrayList<>();
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final ClipRanges ranges = new ClipRanges();
  private final List<Integer> entryLogIndexes = new ArrayList<>();

  private final Map<String, Integer> sequencesByName = new HashMap<>();
  private final Set<String> approvedNames = new HashSet<>();
  private final Set<Integer> withdrawnFeedStreamIds = new HashSet<>();

  /** In logs up to version 3, a feed that was removed and resumed has had several streams. */
  private final Map<String, Set<Integer>> streamIdsByFeedName = new HashMap<>();

  private int pendingCount;

  Catalogue() {}

  void putClip(Clip clip) {
    Integer index = indexesByName.putIfAbsent(clip.name(), clips.size());
    if (index == null) {
      clips.add(clip);
    } else if (clips.set(index, clip).state() == Clip.State.PENDING) {
      pendingCount--;
    }
    for (Clip.Content angle : clip.listContents()) {
      ranges.addContent(index == null ? clips.size() - 1 : index, angle);
    }
    if (clip.state() == Clip.State.PENDING) {
      pendingCount++;
    } else if (clip.state() == Clip.State.PUBLISHED) {
      approvedNames.add(clip.name());
    }
    if (clip.kind() == Clip.Kind.FAN_FEED) {
      Set<Integer> streamIds =
          streamIdsByFeedName.computeIfAbsent(clip.name(), name -> new HashSet<>());
      streamIds.add(clip.content().streamId());
      streamIds.remove(Clip.Content.NONE.streamId());
      if (clip.state() == Clip.State.WITHDRAWN) {
        withdrawnFeedStreamIds.addAll(streamIds);
      }
    }
  }

  /** The feeds of release 81c4eb3 have no stream id; only the name links them to their streams. */
  void onStreamRemoved(Directory.Entry stream) {
    Clip feed = findClip(stream.name());
    if (feed != null && feed.kind() == Clip.Kind.FAN_FEED && feed.state() == Clip.State.WITHDRAWN) {
      withdrawnFeedStreamIds.add(stream.streamId());
    }
  }

  void addEntry(int logIndex, ClipEntry entry) {
    entryLogIndexes.add(logIndex);
    sequencesByName.put(entry.name(), getLastSequence());
  }

  /** Returns the position of a clip in the order of creation, also just before it is added. */
  public int getOrdinal(String name) {
    // Entries of release 81c4eb3 use their sequence, which starts at 1.
    return indexesByName.getOrDefault(name, clips.size()) + 1;
  }

  public int getPendingCount() {
    return pendingCount;
  }

  /** Returns whether the clip was published at any time. */
  public boolean wasApproved(String name) {
    return approvedNames.contains(name);
  }

  public boolean isWithdrawnFeed(int streamId) {
    return withdrawnFeedStreamIds.contains(streamId);
  }

  public @Nullable Clip findReplayOfWithdrawnFeed() {
    List<Clip> matches =
        listClips(
                clip -> clip.isReplay() && isWithdrawnFeed(clip.content().streamId()),
                Integer.MAX_VALUE,
                1)
            .clips;
    return matches.isEmpty() ? null : matches.get(0);
  }

  /**
   * Returns a pinned or recent official replay whose entry is the next to leave the range that
   * phones keep up with. Without a new entry, fans' cuts would hide it from phones that join later.
   */
  public @Nullable Clip findExpiringReplay() {
    List<Clip> featured = new ArrayList<>(listClips(Clip::pinned));
    featured.addAll(
        listClips(
                clip -> clip.isReplay() && clip.getRank() == ClipEntry.Rank.OFFICIAL,
                Integer.MAX_VALUE,
                FEATURED_OFFICIAL_COUNT)
            .clips);
    int oldestSequence = getLastSequence() - ClipEntry.SYNCHRONISED_COUNT + 1;
    return featured.stream()
        .filter(clip -> sequencesByName.getOrDefault(clip.name(), 0) <= oldestSequence)
        .findFirst()
        .orElse(null);
  }

  public int getLastSequence() {
    return entryLogIndexes.size();
  }

  public int getEntryLogIndex(int sequence) {
    return entryLogIndexes.get(sequence - 1);
  }

  public int getClipCount() {
    return clips.size();
  }

  public @Nullable Clip findClip(String name) {
    Integer index = indexesByName.get(name);
    return index == null ? null : clips.get(index);
  }

  public Clip getClip(String name) {
    Clip clip = findClip(Names.checkClipName(name));
    if (clip == null) {
      throw new CommandException(
          CommandResult.Status.NOT_FOUND, "clip \"" + name + "\" does not exist");
    }
    return clip;
  }

  public void checkNameIsFree(String name) {
    Clip existing = findClip(name);
    if (existing != null) {
      throw new CommandException(
          CommandResult.Status.CONFLICT,
          "clip \""
              + name
              + (existing.state() == Clip.State.WITHDRAWN
                  ? "\" was withdrawn"
                  : "\" already exists"));
    }
  }

  /** Returns all matching clips, newest first. */
  public List<Clip> listClips(Predicate<Clip> filter) {
    return listClips(filter, Integer.MAX_VALUE, Integer.MAX_VALUE).clips;
  }

  /**
   * Returns the clips, and each angle of a moment by itself, that overlap {@code content}, newest
   * first.
   */
  public List<Clip> listOverlappingAngles(Clip.Content content) {
    List<Clip> matches = new ArrayList<>();
    for (int index : ranges.findCandidates(content)) {
      Clip clip = clips.get(index);
      for (Clip.Content angle : clip.listContents()) {
        if (angle.overlaps(content)) {
          matches.add(clip.withContent(angle));
        }
      }
    }
    return matches;
  }

  /** Returns up to {@code limit} matching clips that precede the cursor {@code before}. */
  public Page listClips(Predicate<Clip> filter, int before, int limit) {
    List<Clip> matches = new ArrayList<>();
    for (int index = Math.min(before, clips.size()) - 1; index >= 0; index--) {
      if (filter.test(clips.get(index))) {
        if (matches.size() == limit) {
          return new Page(matches, index + 1);
        }
        matches.add(clips.get(index));
      }
    }
    return new Page(matches, null);
  }
}
