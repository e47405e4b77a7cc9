package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All clips of the match in the order of creation, and the signed entries that announce them. */
public final class Catalogue {
  /**
   * Clips, newest first.
   *
   * @param nextBefore the cursor of the next page, or null on the last
   */
  public record Page(List<Clip> clips, @Nullable Integer nextBefore) {}

  private final List<Clip> clips = new ArrayList<>();
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final List<Integer> entryLogIndexes = new ArrayList<>();

  Catalogue() {}

  void putClip(Clip clip) {
    Integer index = indexesByName.putIfAbsent(clip.name(), clips.size());
    if (index == null) {
      clips.add(clip);
    } else {
      clips.set(index, clip);
    }
  }

  void addEntry(int logIndex) {
    entryLogIndexes.add(logIndex);
  }

  int getLastSequence() {
    return entryLogIndexes.size();
  }

  int getEntryLogIndex(int sequence) {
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
