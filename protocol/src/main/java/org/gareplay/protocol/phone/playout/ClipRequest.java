package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.acquire.SegmentFetcher;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/** One request for a clip: selects a rendition per group of pictures, and delivers in order. */
final class ClipRequest {
  /** A clip then starts even if it will stall, because saved video is due within 30 s. */
  private static final long MAX_START_DELAY_US = 20_000_000;

  private final SegmentCache cache;
  private final SegmentFetcher fetcher;
  private @Nullable ClipEntry entry;
  private long startDueUs;
  private int deliveredCount;
  private int deliveredRendition;

  ClipRequest(SegmentCache cache, SegmentFetcher fetcher) {
    this.cache = cache;
    this.fetcher = fetcher;
  }

  boolean hasStarted() {
    return deliveredCount > 0;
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
    List<SegmentId> ids = listRemaining(clip, fetcher.getReplayKbps());
    List<@Nullable SegmentState> segments = new ArrayList<>();
    for (SegmentId id : ids) {
      SegmentState segment = cache.findSegment(id);
      segments.add(segment == null || segment.getManifest() == null ? null : segment);
    }
    int firstIndex = deliveredCount;
    if (firstIndex == 0
        && nowUs < startDueUs
        && !ClipStartRule.canStart(
            nowUs, segments, clip.format().segmentMs(), fetcher.isChannelFull())) {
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

  /** A {@code replayKbps} of 0 selects the lowest rendition of what is not cached. */
  private List<SegmentId> listRemaining(ClipEntry clip, int replayKbps) {
    List<SegmentId> ids = new ArrayList<>();
    int rendition = deliveredRendition;
    for (int index = deliveredCount; index < clip.getSegmentCount(); index++) {
      SegmentId id = clip.getSegment(index);
      Manifest manifest = cache.findManifestFor(id);
      if (manifest == null ? index % clip.format().getSegmentsPerGop() == 0 : manifest.keyFrame()) {
        // Edges push one rendition of a whole clip, so a change of replayKbps must rarely leave it.
        boolean kept =
            index > 0
                && clip.format().renditionKbps().get(rendition)
                    <= ClipStartRule.SAFETY_FACTOR * replayKbps;
        rendition =
            selectRendition(
                id,
                clip.format(),
                replayKbps,
                kept ? rendition : findFittingRendition(clip.format(), replayKbps));
      }
      ids.add(id.withRendition(rendition));
    }
    return ids;
  }

  /** Phones in range must agree, or the symbols that each asks for are useless to the others. */
  private int selectRendition(SegmentId id, StreamFormat format, int replayKbps, int fallback) {
    SegmentState cached = cache.findBestRendition(id);
    if (cached != null && cached.isMostlyHeld()) {
      return cached.id.rendition();
    }
    for (int rendition = format.getRenditionCount() - 1; rendition >= 0; rendition--) {
      if (replayKbps > 0 && fetcher.isRequested(id.withRendition(rendition))) {
        return rendition;
      }
    }
    return fallback;
  }

  private static int findFittingRendition(StreamFormat format, int replayKbps) {
    int rendition = 0;
    while (rendition < format.getRenditionCount() - 1
        && format.renditionKbps().get(rendition) > replayKbps) {
      rendition++;
    }
    return rendition;
  }
}
