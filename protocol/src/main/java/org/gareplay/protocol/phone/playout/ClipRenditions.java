package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.acquire.ClipPushes;
import org.gareplay.protocol.phone.acquire.SegmentFetcher;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.PushBatch;

/** Selects the rendition of each group of pictures of a clip. */
final class ClipRenditions {
  /** From this share on, a group's gaps cost less than a rendition of half the bitrate. */
  private static final double MIN_HELD_SHARE = 0.5;

  /**
   * The segments from {@code firstIndex} to before {@code endIndex}, which play in one rendition.
   *
   * @param heldShare the mean share of their symbols that the phone holds in that rendition
   */
  record Group(int firstIndex, int endIndex, int rendition, double heldShare) {
    /** Returns whether the phone needs only the gaps. */
    boolean isHeld() {
      return heldShare >= MIN_HELD_SHARE;
    }
  }

  private final SegmentCache cache;
  private final SegmentFetcher fetcher;
  private final ClipPushes pushes;

  ClipRenditions(SegmentCache cache, SegmentFetcher fetcher, ClipPushes pushes) {
    this.pushes = pushes;
    this.cache = cache;
    this.fetcher = fetcher;
  }

  /**
   * Returns the groups from {@code firstIndex} on.
   *
   * @param previousRendition that of the segment before {@code firstIndex}, if there is one
   */
  List<Group> listGroups(ClipEntry clip, int firstIndex, int previousRendition) {
    List<Group> groups = new ArrayList<>();
    int rendition = previousRendition;
    int segmentCount = clip.getSegmentCount();
    for (int first = firstIndex, end; first < segmentCount; first = end) {
      end = first + 1;
      while (end < segmentCount && !startsGroup(clip, end)) {
        end++;
      }
      double[] heldShares = computeHeldShares(clip, first, end);
      if (startsGroup(clip, first)) {
        rendition =
            selectRendition(clip, first, heldShares, selectFallback(clip, first, rendition));
      }
      groups.add(new Group(first, end, rendition, heldShares[rendition]));
    }
    return groups;
  }

  private boolean startsGroup(ClipEntry clip, int index) {
    Manifest manifest = cache.findManifestFor(clip.getSegment(index));
    return manifest == null ? index % clip.format().getSegmentsPerGop() == 0 : manifest.keyFrame();
  }

  private double[] computeHeldShares(ClipEntry clip, int firstIndex, int endIndex) {
    double[] sums = new double[StreamFormat.MAX_RENDITION_COUNT];
    for (int index = firstIndex; index < endIndex; index++) {
      for (SegmentState segment : cache.listRenditions(clip.getSegment(index))) {
        sums[segment.id.rendition()] += segment.getHeldShare();
      }
    }
    for (int rendition = 0; rendition < sums.length; rendition++) {
      sums[rendition] /= endIndex - firstIndex;
    }
    return sums;
  }

  /** Phones in range must agree, or the symbols that each asks for are useless to the others. */
  private int selectRendition(ClipEntry clip, int index, double[] heldShares, int fallback) {
    int held = 0;
    for (int rendition = 1; rendition < clip.format().getRenditionCount(); rendition++) {
      held = heldShares[rendition] > heldShares[held] ? rendition : held;
    }
    SegmentId id = clip.getSegment(index);
    SegmentState first = cache.findSegment(id.withRendition(held));
    List<Integer> kbps = clip.format().renditionKbps();
    PushBatch batch = pushes.findBatch(clip, index);
    if (batch != null && heldShares[held] < MIN_HELD_SHARE) {
      return batch.rendition();
    }
    if (heldShares[held] >= MIN_HELD_SHARE
        || (first != null
            && first.isMostlyHeld()
            && (1 - heldShares[held]) * kbps.get(held) <= kbps.get(fallback))) {
      return held;
    }
    for (int rendition = kbps.size() - 1; rendition >= 0; rendition--) {
      if (fetcher.getReplayKbps() > 0 && fetcher.isRequested(id.withRendition(rendition))) {
        return rendition;
      }
    }
    return fallback;
  }

  /** The advertised bitrate varies, and phones that started at different times must still agree. */
  private int selectFallback(ClipEntry clip, int index, int previousRendition) {
    List<Integer> kbps = clip.format().renditionKbps();
    int replayKbps = fetcher.getReplayKbps();
    if (index > 0 && kbps.get(previousRendition) <= ClipStartRule.SAFETY_FACTOR * replayKbps) {
      return previousRendition;
    }
    return clip.format().findRenditionWithin(replayKbps);
  }
}
