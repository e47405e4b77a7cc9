package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.acquire.SegmentFetcher;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/** One request for a clip: decides when it starts, and delivers its segments in order. */
final class ClipRequest {
  /** A clip then starts even if it will stall, because saved video is due within 30 s. */
  private static final long MAX_START_DELAY_US = 20_000_000;

  private final SegmentCache cache;
  private final SegmentFetcher fetcher;
  private final ClipRenditions renditions;
  private @Nullable ClipEntry entry;
  private long startDueUs;
  private int deliveredCount;
  private int deliveredRendition;
  private boolean gapsOnly;

  ClipRequest(SegmentCache cache, SegmentFetcher fetcher) {
    this.cache = cache;
    this.fetcher = fetcher;
    renditions = new ClipRenditions(cache, fetcher);
  }

  boolean hasStarted() {
    return deliveredCount > 0;
  }

  /** Returns whether the edge is asked for what the clip lacks, instead of the heads. */
  boolean isFromTower() {
    return fetcher.isClipFromTower(gapsOnly);
  }

  /** Delivers what is ready, and returns the remaining segments in their selected renditions. */
  List<SegmentId> deliverSegments(long nowUs, ClipEntry current, PhoneListener listener) {
    // A replacement that starts earlier would give the delivered indexes to other segments.
    ClipEntry clip =
        entry != null && hasStarted() && !entry.firstSegment().equals(current.firstSegment())
            ? entry
            : current;
    startDueUs = entry == null ? nowUs + MAX_START_DELAY_US : startDueUs;
    entry = clip;
    List<ClipRenditions.Group> groups =
        renditions.listGroups(clip, deliveredCount, deliveredRendition);
    gapsOnly = groups.stream().allMatch(ClipRenditions.Group::isHeld);
    List<SegmentId> ids = new ArrayList<>();
    for (ClipRenditions.Group group : groups) {
      for (int index = group.firstIndex(); index < group.endIndex(); index++) {
        ids.add(clip.getSegment(index).withRendition(group.rendition()));
      }
    }
    List<@Nullable SegmentState> segments = new ArrayList<>();
    for (SegmentId id : ids) {
      SegmentState segment = cache.findSegment(id);
      segments.add(segment == null || segment.getManifest() == null ? null : segment);
    }
    int firstIndex = deliveredCount;
    if (firstIndex == 0
        && nowUs < startDueUs
        && !ClipStartRule.canStart(
            nowUs,
            segments,
            clip.format().segmentMs(),
            isFromTower(),
            gapsOnly && fetcher.isTowerUsable())) {
      return ids;
    }
    for (SegmentState segment : segments) {
      byte[] bytes = segment == null ? null : cache.assembleSegment(segment, false);
      if (segment == null || bytes == null) {
        break;
      }
      deliveredRendition = segment.id.rendition();
      listener.onClipSegmentFetched(clip, deliveredCount++, deliveredRendition, bytes);
    }
    return ids.subList(deliveredCount - firstIndex, ids.size());
  }
}
