package org.gareplay.protocol.edge.push;

import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.coordinator.Demand;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.tower.PushBatch;
import org.jspecify.annotations.Nullable;

/** Selects the rendition and the pace of one push's next batch. See journal/clip-push.md. */
final class BatchPlanner {
  /** A push starts this many times faster than it plays, which fills its viewers' buffers. */
  private static final double START_PACE = 2;

  /** That pace lasts until this lead, which leaves time for a top-up. */
  private static final int START_LEAD_MS = 900;

  /**
   * The first batch has that pace whatever is free, if its lowest rendition takes the whole
   * capacity for at most this long. Live video absorbs that like a key frame.
   */
  private static final int MAX_BURST_MS = (int) org.gareplay.protocol.Dbg.p("burst", 500);

  /** With this lead, a segment has about as long to arrive as a live one. More wastes airtime. */
  private static final int LEAD_MS = 1500;

  /** A later batch gains at most this share of its video as lead, which leaves optional frames. */
  private static final double MAX_GAIN_SHARE = 0.3;

  /** At a slower pace, viewers would wait for over a quarter of the clip before it starts. */
  private static final double MIN_PACE = 0.8;

  private final long nowUs;
  private final Push push;
  private final int segmentCount;
  private final StreamFormat format;
  private final int lowestKbps;
  private final double capacityKbps;

  BatchPlanner(long nowUs, Push push, ClipEntry clip, double capacityKbps) {
    this.nowUs = nowUs;
    this.push = push;
    this.capacityKbps = capacityKbps;
    segmentCount = clip.getSegmentCount();
    format = Demand.addOverhead(clip.format());
    lowestKbps = format.renditionKbps().get(format.getRenditionCount() - 1);
  }

  /**
   * Returns what the lowest rendition needs of {@code poolKbps}, or 0 if all of it is too little.
   */
  double computeLoanKbps(double poolKbps) {
    return push.vacatedKbps() + poolKbps < MIN_PACE * lowestKbps
        ? 0
        : Math.max(0, Math.min(poolKbps, lowestKbps - push.vacatedKbps()));
  }

  /**
   * Returns the batch that begins at {@code index}, or null if the clip does not fit.
   *
   * @param awaited whether viewers wait for it
   * @param availableKbps the bitrate that is free now, with what the push may borrow
   * @param allottedKbps the bitrate that it may keep
   */
  @Nullable PushBatch planBatch(
      int index, boolean awaited, double availableKbps, double allottedKbps) {
    if (availableKbps < MIN_PACE * lowestKbps) {
      return null;
    }
    PushBatch last = push.findLastBatch();
    int groupOffset = index % format.getSegmentsPerGop();
    int count =
        Math.min(
            format.getSegmentsPerGop() - groupOffset,
            StreamFormat.MAX_SEGMENT_MS / format.segmentMs());
    double videoMs = (double) count * format.segmentMs();
    boolean starting =
        awaited && (last == null || last.getEndUs() < nowUs || push.leadMs() < START_LEAD_MS);
    double kbps =
        starting ? availableKbps : Math.min(availableKbps, Math.max(allottedKbps, lowestKbps));
    if (starting && last == null && lowestKbps * videoMs <= MAX_BURST_MS * capacityKbps) {
      kbps = Math.max(kbps, START_PACE * lowestKbps);
    }
    int rendition =
        last != null && last.endIndex() == index && groupOffset > 0
            ? last.rendition()
            : format.findRenditionWithin(kbps / (starting ? START_PACE : 1));
    double pace = Math.max(MIN_PACE, kbps / format.renditionKbps().get(rendition));
    if (!starting) {
      double gainShare = (LEAD_MS + format.segmentMs() - push.leadMs()) / videoMs;
      pace = Math.min(pace, 1 / (1 - Math.max(0, Math.min(MAX_GAIN_SHARE, gainShare))));
    }
    return new PushBatch(
        index,
        Math.min(segmentCount, index + count),
        rendition,
        last == null ? nowUs : Math.max(nowUs, last.getEndUs()),
        (int) (1000 * format.segmentMs() / pace));
  }
}
