package org.gareplay.protocol.phone.acquire;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * Decides for each group of pictures whether this phone takes the lowest rendition from the edge,
 * instead of completing the one that the radio brings. See journal/weak-phones.md.
 */
final class Fallback {
  /** A top-up keeps the quality, so it may cost this many times the lowest rendition's bytes. */
  private static final double MAX_TOP_UP_COST = 1.5;

  /** The same for a phone whose top-ups have recently failed. */
  private static final double MAX_CAUTIOUS_COST = 0.2;

  /** Top-ups are trusted again after the radio has brought five groups of pictures. */
  private static final long CAUTION_US = 10_000_000;

  /** What the radio is expected to bring of a segment. */
  enum Outlook {
    GOOD,
    /** The edge is asked early enough for a retry, unless windows repair meanwhile. */
    UNCERTAIN,
    /** The same, and a late record earns the radio no further time. */
    UNLIKELY
  }

  private final LocalTimer timer;
  private final RepairEscalation escalation;
  private final HeadActivity heads;

  /** The key-frame segment that begins the group, in the lowest rendition. */
  private @Nullable SegmentId first;

  private long cautiousUntilUs = Times.NEVER_US;

  Fallback(LocalTimer timer, RepairEscalation escalation, HeadActivity heads) {
    this.timer = timer;
    this.escalation = escalation;
    this.heads = heads;
  }

  /** Decides anew for the group that begins with {@code segment}, until that is played. */
  void reviewGroup(SegmentState segment, StreamFormat format, long deadlineUs) {
    SegmentId lowest = segment.id.withRendition(format.getRenditionCount() - 1);
    // Caution spares the group's later segments their top-ups; without any, the bytes decide.
    double cautiousCost = format.getSegmentsPerGop() > 1 ? MAX_CAUTIOUS_COST : 1;
    double cost = isCautious() ? cautiousCost : MAX_TOP_UP_COST;
    List<Integer> kbps = format.renditionKbps();
    // Later windows bring much of a key frame, so the deficit overstates what a top-up must.
    double missingShare =
        1 - Math.max(segment.getHeldShare(), reliesOnWindows() ? heads.getFrameRatio() : 0);
    boolean expensive =
        missingShare > 0.5
            || missingShare * kbps.get(segment.id.rendition())
                > cost * kbps.get(lowest.rendition());
    // The lowest rendition makes the whole group depend on downloader permits, so members get a
    // step.
    if (expensive
        && (!(heads.isAudible() || heads.isRelayed())
            || timer.pollDeadline(escalation.getFallbackStepUs(deadlineUs)))) {
      first = lowest;
    } else if (lowest.equals(first) && !lowest.equals(segment.id)) {
      first = null;
    }
  }

  /** After a miss, that takes a surplus of frames. */
  private boolean reliesOnWindows() {
    return escalation.areWindowsRepairing() && (!isCautious() || heads.getFrameRatio() > 1);
  }

  /** Returns {@code id} in the rendition to ask for. */
  SegmentId selectRendition(SegmentId id, StreamFormat format) {
    return first != null && isInGroup(id, format) ? id.withRendition(first.rendition()) : id;
  }

  /** Returns whether {@code id} belongs to the group that comes from the edge. */
  boolean isInGroup(SegmentId id, StreamFormat format) {
    return first != null
        && first.streamId() == id.streamId()
        && id.number() >= first.number()
        && id.number() < first.number() + format.getSegmentsPerGop();
  }

  /** Returns the outlook for {@code needed}, which stands in for {@code relayed} or equals it. */
  Outlook getOutlook(SegmentId needed, SegmentId relayed) {
    if (!needed.equals(relayed)) {
      return Outlook.UNLIKELY;
    }
    return isCautious() ? Outlook.UNCERTAIN : Outlook.GOOD;
  }

  /** Returns whether the phone has recently missed a segment, or needed the fallback since. */
  private boolean isCautious() {
    return timer.getNowUs() < cautiousUntilUs;
  }

  void onSegmentPlayed(PlayedSegment played) {
    boolean decisive = first != null && played.number() == first.number();
    boolean used = first != null && played.rendition() == first.rendition();
    if (!played.outcome().isWhole() || (decisive && used && isCautious())) {
      cautiousUntilUs = timer.getNowUs() + CAUTION_US;
    }
    first = decisive && !used ? null : first;
  }
}
