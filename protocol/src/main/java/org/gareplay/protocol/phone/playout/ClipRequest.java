package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/** One request for a clip: selects a rendition per group of pictures, and delivers in order. */
final class ClipRequest {
  private final SegmentCache cache;
  private final Predicate<SegmentId> isRequested;
  private int deliveredCount;
  private int deliveredRendition;

  /** {@code isRequested} says whether this phone or a neighbour has just asked for a segment. */
  ClipRequest(SegmentCache cache, Predicate<SegmentId> isRequested) {
    this.cache = cache;
    this.isRequested = isRequested;
  }

  /**
   * Delivers what is ready, and returns the remaining segments in their selected renditions. A
   * {@code replayKbps} of 0 selects the lowest one of what is not cached.
   */
  List<SegmentId> deliverSegments(
      long nowUs, ClipEntry clip, int replayKbps, PhoneListener listener) {
    List<SegmentId> ids = listRemaining(clip, replayKbps);
    List<@Nullable SegmentState> segments = new ArrayList<>();
    for (SegmentId id : ids) {
      SegmentState segment = cache.findSegment(id);
      segments.add(segment == null || segment.getManifest() == null ? null : segment);
    }
    int firstIndex = deliveredCount;
    if (firstIndex == 0 && !ClipStartRule.canStart(nowUs, segments, clip.format().segmentMs())) {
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

  private List<SegmentId> listRemaining(ClipEntry clip, int replayKbps) {
    List<SegmentId> ids = new ArrayList<>();
    int rendition = deliveredRendition;
    for (int index = deliveredCount; index < clip.getSegmentCount(); index++) {
      SegmentId id = clip.getSegment(index);
      Manifest manifest = cache.findManifestFor(id);
      if (manifest == null ? index % clip.format().getSegmentsPerGop() == 0 : manifest.keyFrame()) {
        rendition = selectRendition(id, clip.format(), replayKbps);
      }
      ids.add(id.withRendition(rendition));
    }
    return ids;
  }

  /** Phones in range must agree, or the symbols that each asks for are useless to the others. */
  private int selectRendition(SegmentId id, StreamFormat format, int replayKbps) {
    SegmentState cached = cache.findBestRendition(id);
    if (cached != null && cached.isMostlyHeld()) {
      return cached.id.rendition();
    }
    int fitting = format.getRenditionCount() - 1;
    for (int rendition = fitting; rendition >= 0; rendition--) {
      if (replayKbps > 0 && isRequested.test(id.withRendition(rendition))) {
        return rendition;
      }
      fitting = format.renditionKbps().get(rendition) <= replayKbps ? rendition : fitting;
    }
    return fitting;
  }
}
