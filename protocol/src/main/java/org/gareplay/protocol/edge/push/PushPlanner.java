package org.gareplay.protocol.edge.push;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.coordinator.Demand;
import org.gareplay.protocol.edge.coordinator.Grant;
import org.gareplay.protocol.edge.coordinator.Load;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.tower.PushBatch;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** Decides which clips one zone pushes, when, and in which renditions. See journal/clip-push.md. */
final class PushPlanner {
  /** Fewer phones are served from heads' caches or the tower, even where a push takes one copy. */
  private static final int MIN_VIEWER_COUNT = 3;

  /**
   * Cameras yield only at their next key frames. Until then pushes borrow this share of the
   * capacity, about half of the airtime that the budget keeps free.
   */
  private static final double BORROWED_SHARE =
      Double.parseDouble(System.getProperty("borrow", "0.12"));

  /** The mean time until a camera's next key frame. */
  private static final double YIELD_US = 500.0 * StreamFormat.MAX_SEGMENT_MS;

  /** The first batch is sent this many times faster than it plays, which fills phones' buffers. */
  private static final double START_PACE = Double.parseDouble(System.getProperty("pace", "2"));

  /** With this lead, a segment has about as long to arrive as a live one. More wastes airtime. */
  private static final int LEAD_MS = Integer.getInteger("lead", 1500);

  /** A later batch gains at most this share of its video as lead, which leaves optional frames. */
  private static final double MAX_GAIN_SHARE =
      Double.parseDouble(System.getProperty("gain", "0.3"));

  /** At a slower pace, viewers would wait for over a quarter of the clip before it starts. */
  private static final double MIN_PACE = 0.8;

  /** A batch is planned this early: the edges fetch its segments, and tell its viewers. */
  private static final long NOTICE_US = 300_000;

  /** A batch stays listed until its viewers have reported what they have received of it. */
  private static final long RETENTION_US = 3 * UplinkMessage.ClipInterest.RENEWAL_INTERVAL_US / 2;

  private final long nowUs;
  private final ZoneSchedule zone;

  /** From this many viewers on, a push takes fewer tower bytes than their direct downloads. */
  private final double minViewerCount;

  PushPlanner(long nowUs, ZoneSchedule zone) {
    this.nowUs = nowUs;
    this.zone = zone;
    minViewerCount =
        Math.max(
            MIN_VIEWER_COUNT,
            zone.blocks().stream()
                .filter(ZoneSchedule.Block::occupied)
                .mapToDouble(zone::getSupplyShare)
                .sum());
  }

  /**
   * Returns the zone's pushes.
   *
   * @param previous its pushes of {@code elapsedUs} ago
   * @param audiences by clip id, for each clip that may be pushed
   */
  List<Push> planPushes(long elapsedUs, List<Push> previous, Map<Integer, ClipAudience> audiences) {
    Map<Integer, Push> pushesByClipId = new LinkedHashMap<>();
    previous.forEach(
        push ->
            pushesByClipId.putIfAbsent(
                push.clipId(), push.removeBatchesBefore(nowUs - RETENTION_US)));
    audiences.forEach(
        (clipId, unused) ->
            pushesByClipId.putIfAbsent(
                clipId,
                new Push(clipId, zone.blocks().get(0).id(), 0, 0, 0, Collections.emptyList())));
    List<Push> pushes = new ArrayList<>();
    for (Push push : pushesByClipId.values()) {
      ClipAudience audience = audiences.get(push.clipId());
      int count = audience == null ? 0 : forecastAudience(push, audience);
      if (audience != null && (count > 0 || !push.batches().isEmpty())) {
        pushes.add(push.withAudience(count));
      }
    }
    pushes.sort(Comparator.comparingInt(Push::audience).reversed());
    List<Push> kept = pushes.subList(0, Math.min(pushes.size(), Demand.MAX_CLIP_COUNT));
    long activeCount = kept.stream().filter(push -> push.audience() > 0).count();
    kept.replaceAll(
        push -> {
          ClipAudience audience = audiences.get(push.clipId());
          return audience == null || push.audience() == 0
              ? push
              : advancePush(push, audience, 1.0 / activeCount, elapsedUs);
        });
    return kept;
  }

  /**
   * Returns the index at which the next batch begins, or -1. Half the viewers keep a push going.
   */
  private int findNextIndex(Push push, ClipAudience audience) {
    PushBatch last = push.findLastBatch();
    return last == null
        ? audience.findLackedIndex(0, minViewerCount)
        : audience.findLackedIndex(last.endIndex(), minViewerCount / 2);
  }

  private int forecastAudience(Push push, ClipAudience audience) {
    PushBatch last = push.findLastBatch();
    int index = findNextIndex(push, audience);
    if (index >= 0) {
      return audience.forecastAudience(index);
    }
    return last != null && last.getEndUs() > nowUs ? push.audience() : 0;
  }

  /** Adds the next batch if it is due. The push has {@code share} of what nothing else uses. */
  private Push advancePush(Push push, ClipAudience audience, double share, long elapsedUs) {
    Load load = zone.load();
    Grant grant = load.findClipGrant(push.clipId());
    double spareKbps = share * load.getSpareKbps();
    double allottedKbps = spareKbps + (grant == null ? 0 : grant.kbps());
    double vacatedKbps =
        push.vacatedKbps() == 0 && grant == null
            ? spareKbps
            : Math.min(
                allottedKbps,
                push.vacatedKbps()
                    + (allottedKbps - push.vacatedKbps()) * Math.min(1, elapsedUs / YIELD_US));
    PushBatch batch =
        planBatch(
            push,
            audience,
            allottedKbps,
            vacatedKbps,
            share * BORROWED_SHARE * load.capacityKbps());
    Push updated = push.withVacatedKbps((int) Math.ceil(vacatedKbps));
    return batch == null ? updated : updated.addBatch(batch, audience.clip().format().segmentMs());
  }

  private @Nullable PushBatch planBatch(
      Push push,
      ClipAudience audience,
      double allottedKbps,
      double vacatedKbps,
      double borrowableKbps) {
    PushBatch last = push.findLastBatch();
    int index =
        last != null && last.getEndUs() - nowUs > NOTICE_US ? -1 : findNextIndex(push, audience);
    if (index < 0) {
      return null;
    }
    ClipEntry clip = audience.clip();
    StreamFormat format = Demand.addOverhead(clip.format());
    int lowestKbps = format.renditionKbps().get(format.getRenditionCount() - 1);
    boolean awaited = audience.countWaiting(index) >= minViewerCount / 2;
    boolean starting = awaited && (last == null || last.getEndUs() < nowUs);
    double kbps = vacatedKbps + (awaited ? borrowableKbps : 0);
    // Only the start, and the lowest rendition, may exceed what the allocator has agreed to.
    kbps = starting ? kbps : Math.min(kbps, Math.max(allottedKbps, lowestKbps));
    int gopIndex = index % format.getSegmentsPerGop();
    int rendition =
        last != null && last.endIndex() == index && gopIndex > 0
            ? last.rendition()
            : format.findRenditionWithin(kbps / (starting ? START_PACE : 1));
    double pace = kbps / format.renditionKbps().get(rendition);
    if (kbps < MIN_PACE * lowestKbps) {
      return null;
    }
    int count =
        Math.min(
            format.getSegmentsPerGop() - gopIndex,
            StreamFormat.MAX_SEGMENT_MS / format.segmentMs());
    if (!starting) {
      double gainShare =
          (double) (LEAD_MS + format.segmentMs() - push.leadMs()) / (count * format.segmentMs());
      pace = Math.min(pace, 1 / (1 - Math.max(0, Math.min(MAX_GAIN_SHARE, gainShare))));
    }
    return new PushBatch(
        index,
        Math.min(clip.getSegmentCount(), index + count),
        rendition,
        last == null ? nowUs : Math.max(nowUs, last.getEndUs()),
        (int) (1000 * format.segmentMs() / Math.max(MIN_PACE, pace)));
  }
}
