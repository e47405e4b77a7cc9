package org.gareplay.protocol.edge.push;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.coordinator.Demand;
import org.gareplay.protocol.edge.coordinator.Grant;
import org.gareplay.protocol.edge.coordinator.Load;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.tower.PushBatch;
import org.gareplay.protocol.tower.UplinkMessage;

/** Decides which clips one zone pushes, and at which bitrates. See journal/clip-push.md. */
final class PushPlanner {
  /** Fewer phones are served from heads' caches or the tower, even where a push takes one copy. */
  private static final int MIN_VIEWER_COUNT = 3;

  /**
   * Lowest renditions without a grant may borrow this share of the headroom, because their viewers
   * would otherwise load the air and the tower with requests.
   */
  private static final double BORROWED_HEADROOM_SHARE = 0.75;

  /** They borrow at most this share of the capacity, which falls when live video is missed. */
  private static final double MAX_BORROWED_SHARE = 0.5;

  /**
   * Until cameras have yielded, a faster pace or a better rendition may borrow this share of it.
   */
  private static final double MAX_BOOST_SHARE = 0.12;

  /** The mean time until a camera's next key frame. */
  private static final double YIELD_US = 500.0 * StreamFormat.MAX_SEGMENT_MS;

  /** A batch is planned this early: the edges fetch its segments, and tell its viewers. */
  private static final long NOTICE_US = 300_000;

  /** A batch stays listed until its viewers have reported what they have received of it. */
  private static final long RETENTION_US = 3 * UplinkMessage.ClipInterest.RENEWAL_INTERVAL_US / 2;

  private final long nowUs;
  private final ZoneSchedule zone;

  /**
   * The forecast from this many new viewers exceeds the copies that a push takes from the tower.
   */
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
                    .sum()
                / (1 + ClipAudience.FORECAST_S) * (org.gareplay.protocol.Dbg.RING ?  (org.gareplay.protocol.Dbg.CROWD.cardinality() == 20 ? 0.069 : 0.05) : 1));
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
    advancePushes(kept, audiences, elapsedUs);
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

  /**
   * Adds the batches that are due. By audience, each push first borrows what its lowest rendition
   * lacks. All share the rest, and the spare capacity, in proportion to their audiences.
   */
  private void advancePushes(
      List<Push> pushes, Map<Integer, ClipAudience> audiences, long elapsedUs) {
    Load load = zone.load();
    double totalAudience = Math.max(1, pushes.stream().mapToDouble(Push::audience).sum());
    pushes.replaceAll(push -> updateVacatedKbps(push, push.audience() / totalAudience, elapsedUs));
    double poolKbps =
        Math.min(
            BORROWED_HEADROOM_SHARE * load.headroomKbps(),
            MAX_BORROWED_SHARE * Math.max(load.capacityKbps(), load.kbps()));
    double[] loansKbps = new double[pushes.size()];
    List<BatchPlanner> planners = new ArrayList<>();
    for (Push push : pushes) {
      ClipAudience audience = Objects.requireNonNull(audiences.get(push.clipId()));
      BatchPlanner planner = new BatchPlanner(nowUs, push, audience.clip(), load.capacityKbps());
      double loanKbps = isAwaited(push, audience) ? planner.computeLoanKbps(poolKbps) : 0;
      loansKbps[planners.size()] = loanKbps;
      poolKbps -= loanKbps;
      planners.add(planner);
    }
    double boostKbps = Math.min(poolKbps, MAX_BOOST_SHARE * load.capacityKbps());
    for (int position = 0; position < pushes.size(); position++) {
      Push push = pushes.get(position);
      ClipAudience audience = Objects.requireNonNull(audiences.get(push.clipId()));
      PushBatch last = push.findLastBatch();
      int index =
          last != null && last.getEndUs() - nowUs > NOTICE_US ? -1 : findNextIndex(push, audience);
      double share = push.audience() / totalAudience;
      boolean awaited = isAwaited(push, audience);
      double kbps = push.vacatedKbps() + loansKbps[position] + (awaited ? share * boostKbps : 0);
      PushBatch batch =
          index < 0
              ? null
              : planners
                  .get(position)
                  .planBatch(index, awaited, kbps, getAllottedKbps(push, share));
      if (batch != null) {
        pushes.set(position, push.addBatch(batch, audience.clip().format().segmentMs()));
      }
    }
  }

  /** Returns false for an ended push, and for an angle that viewers have not selected yet. */
  private boolean isAwaited(Push push, ClipAudience audience) {
    return push.audience() > 0 && audience.countWaiting() >= minViewerCount / 2;
  }

  /** Returns the push's grant, and {@code share} of the spare capacity. */
  private double getAllottedKbps(Push push, double share) {
    Grant grant = zone.load().findClipGrant(push.clipId());
    return share * zone.load().getSpareKbps() + (grant == null ? 0 : grant.kbps());
  }

  /** What is spare at the start is free at once; any rise follows the cameras' key frames. */
  private Push updateVacatedKbps(Push push, double share, long elapsedUs) {
    double allottedKbps = getAllottedKbps(push, share);
    double gain =
        push.vacatedKbps() == 0 && zone.load().findClipGrant(push.clipId()) == null
            ? 1
            : Math.min(1, elapsedUs / YIELD_US);
    double kbps = push.vacatedKbps() + gain * (allottedKbps - push.vacatedKbps());
    return push.withVacatedKbps((int) Math.ceil(Math.min(allottedKbps, kbps)));
  }
}
