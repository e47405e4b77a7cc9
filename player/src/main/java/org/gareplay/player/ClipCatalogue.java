package org.gareplay.player;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.gareplay.media.Segment;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * The playable clips and their thumbnails. Nobody relays the video of a stopped stream, so its
 * clips are left out until it is resumed or removed. Thread-safe.
 */
final class ClipCatalogue {
  private static final Comparator<ClipEntry> NEWEST_FIRST =
      Comparator.comparingInt(ClipEntry::ordinal).reversed().thenComparing(ClipEntry::name);

  /** Whether a replay can be played, or why not. */
  enum Availability {
    PLAYABLE,
    CAMERA_STOPPED,
    WITHDRAWN,
    /**
     * The phone has not received its entry, has dropped its copy, or may have missed its
     * withdrawal.
     */
    UNKNOWN
  }

  private final Map<String, ClipEntry> entriesByName = new HashMap<>();
  private final Map<ClipEntry.Rank, Set<ClipEntry>> entriesByRank =
      new EnumMap<>(ClipEntry.Rank.class);
  private final Set<String> unconfirmedNames = new HashSet<>();
  private final ClipThumbnails thumbnails = new ClipThumbnails();
  private Directory directory = Directory.EMPTY;
  private long matchId;
  private long version;
  private long videoEpoch;

  /** Returns a number that changes whenever a clip or a thumbnail may have changed. */
  synchronized long getVersion() {
    return version;
  }

  /** Returns a number that changes whenever all copies of video become invalid. */
  synchronized long getVideoEpoch() {
    return videoEpoch;
  }

  /** Drops the thumbnails, and invalidates the instant replays. */
  synchronized void discardVideo() {
    thumbnails.removeAllThumbnails();
    videoEpoch++;
    version++;
  }

  synchronized void applyDirectory(Directory newDirectory) {
    directory = newDirectory;
    selectMatch(directory.matchId());
    version++;
  }

  synchronized void applyEntry(ClipEntry entry) {
    if (matchId != 0 && entry.matchId() != matchId) {
      return;
    }
    selectMatch(entry.matchId());
    boolean wasConfirmed = !unconfirmedNames.contains(entry.name());
    setConfirmed(entry.name(), true);
    ClipEntry replaced = entriesByName.get(entry.name());
    if (replaced != null) {
      if (replaced.equals(entry) || (wasConfirmed && replaced.sequence() > entry.sequence())) {
        return;
      }
      entriesByRank.values().forEach(entries -> entries.remove(replaced));
    }
    entriesByName.put(entry.name(), entry);
    entriesByRank.computeIfAbsent(entry.rank(), rank -> new TreeSet<>(NEWEST_FIRST)).add(entry);
    if (!entry.withdrawn()) {
      entry.listAngles().forEach(thumbnails::retainLiveKeyFrame);
    }
    version++;
    notifyAll();
  }

  synchronized void setConfirmed(String name, boolean confirmed) {
    if (confirmed ? unconfirmedNames.remove(name) : unconfirmedNames.add(name)) {
      version++;
      notifyAll();
    }
  }

  /** Waits until the clip has a confirmed entry of at least {@code minSequence}. */
  synchronized void awaitEntry(String name, int minSequence, long timeoutMs)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    while (!hasEntry(name, minSequence) && deadlineNs - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
  }

  private boolean hasEntry(String name, int minSequence) {
    ClipEntry entry = findEntry(name);
    return entry != null
        && entry.sequence() >= minSequence
        && getClipAvailability(name) != Availability.UNKNOWN;
  }

  /** Keeps the key frame of a live segment, which a later clip may start with. */
  synchronized void addLiveThumbnail(SegmentId id, Segment segment) {
    thumbnails.addLiveKeyFrame(id, segment);
  }

  synchronized void addClipThumbnail(ClipEntry clip, Segment segment) {
    thumbnails.addThumbnail(clip, segment);
    version++;
  }

  /**
   * Returns up to {@code limit} clips of {@code ranks} below {@code beforeOrdinal}, newest first.
   * Of a moment, that is its first playable angle.
   */
  synchronized List<ClipEntry> listClips(
      List<ClipEntry.Rank> ranks, long beforeOrdinal, long limit) {
    return ranks.stream()
        .flatMap(
            rank ->
                entriesByRank.getOrDefault(rank, Collections.emptySet()).stream()
                    .filter(entry -> entry.ordinal() < beforeOrdinal)
                    .flatMap(entry -> listPlayableAngles(entry).stream().limit(1))
                    .limit(limit))
        .sorted(NEWEST_FIRST)
        .limit(limit)
        .collect(Collectors.toList());
  }

  synchronized List<ClipEntry> listPlayableAngles(ClipEntry clip) {
    return clip.listAngles().stream().filter(this::isPlayable).collect(Collectors.toList());
  }

  /** Returns the camera of {@code clip}, or null if it is not in the directory. */
  synchronized Directory.@Nullable Entry findCamera(ClipEntry clip) {
    return directory.findStream(clip.streamId());
  }

  synchronized @Nullable ClipEntry findClip(String name) {
    ClipEntry entry = findEntry(name);
    return entry != null && isPlayable(entry) ? entry : null;
  }

  private @Nullable ClipEntry findEntry(String name) {
    ClipEntry entry = entriesByName.get(ClipEntry.getEntryName(name));
    return entry == null ? null : entry.findAngle(name);
  }

  synchronized byte @Nullable [] findThumbnail(String name) {
    ClipEntry clip = findClip(name);
    return clip == null ? null : thumbnails.findThumbnail(clip);
  }

  synchronized Availability getClipAvailability(String name) {
    ClipEntry entry = findEntry(name);
    if (entry == null || unconfirmedNames.contains(ClipEntry.getEntryName(name))) {
      return Availability.UNKNOWN;
    }
    if (entry.withdrawn()) {
      return Availability.WITHDRAWN;
    }
    return directory.isStopped(entry.streamId())
        ? Availability.CAMERA_STOPPED
        : Availability.PLAYABLE;
  }

  /** A camera may have left the directory because it was withdrawn. */
  synchronized Availability getStreamAvailability(int streamId) {
    return directory.getRank(streamId) < 0 || directory.isStopped(streamId)
        ? Availability.CAMERA_STOPPED
        : Availability.PLAYABLE;
  }

  private boolean isPlayable(ClipEntry entry) {
    return getClipAvailability(entry.name()) == Availability.PLAYABLE;
  }

  /** Empties the catalogue if it belongs to another match. */
  private void selectMatch(long newMatchId) {
    if (matchId != newMatchId) {
      matchId = newMatchId;
      entriesByName.clear();
      unconfirmedNames.clear();
      entriesByRank.clear();
      discardVideo();
    }
  }
}
