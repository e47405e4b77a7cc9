package org.gareplay.protocol.edge.push;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.VenueSchedule;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Lets all edges agree on the pushes. The schedule's coordinator plans them from the others' counts
 * of viewers, and its successor continues its last plan. Unlike schedules, both messages leave at
 * once when they change, because viewers wait for them.
 */
final class PushCoordinator {
  private static final int COUNTS_TYPE = 4;
  private static final int PLAN_TYPE = 5;

  /** Unchanged counts and plans are repeated as often as schedules. */
  private static final long INTERVAL_US = 200_000;

  /** Longer than an election at the origin, during which no message passes. */
  private static final long TIMEOUT_US = 1_000_000;

  /** With these limits, each message stays within 64 kB. */
  private static final int MAX_RANGE_COUNT = 3000;

  private static final int MAX_PUSH_COUNT = 400;

  private record Report(long receivedAtUs, List<ViewerCount> counts) {}

  private final int edgeId;
  private final EdgeHost host;
  private final ContentCatalogue catalogue;
  private final Map<Integer, Report> reportsByEdgeId = new TreeMap<>();
  private List<Push> pushes = Collections.emptyList();
  private long plannedAtUs = Times.NEVER_US;
  private long planDueUs = Times.NEVER_US;
  private long reportDueUs = Times.NEVER_US;

  PushCoordinator(int edgeId, EdgeHost host, ContentCatalogue catalogue) {
    this.edgeId = edgeId;
    this.host = host;
    this.catalogue = catalogue;
  }

  static boolean acceptsMessage(byte[] message) {
    return message.length > 0 && (message[0] == COUNTS_TYPE || message[0] == PLAN_TYPE);
  }

  List<Push> getPushes() {
    return pushes;
  }

  /** Has the next timer report the counts. */
  void requestReport() {
    reportDueUs = Times.NEVER_US;
  }

  void onEdgeMessage(long nowUs, byte[] message, VenueSchedule schedule) {
    WireReader reader = new WireReader(message);
    int type = reader.readUint8();
    int senderId = reader.readInt32();
    if (type == COUNTS_TYPE) {
      reportsByEdgeId.put(
          senderId, new Report(nowUs, reader.readList(MAX_RANGE_COUNT, ViewerCount::readFrom)));
    } else if (senderId == schedule.coordinatorId() && senderId != edgeId) {
      pushes = reader.readList(MAX_PUSH_COUNT, Push::readFrom);
      plannedAtUs = nowUs;
    }
  }

  void onTimer(long nowUs, VenueSchedule schedule, ClipViewers viewers) {
    if (nowUs >= reportDueUs && !viewers.isEmpty()) {
      reportDueUs = nowUs + INTERVAL_US;
      sendCounts(nowUs, schedule.coordinatorId(), viewers.takeCounts(nowUs));
    }
    reportsByEdgeId.values().removeIf(report -> nowUs - report.receivedAtUs > TIMEOUT_US);
    if (schedule.coordinatorId() != edgeId) {
      pushes = nowUs - plannedAtUs > 2 * TIMEOUT_US ? Collections.emptyList() : pushes;
    } else if (!pushes.isEmpty() || !reportsByEdgeId.isEmpty()) {
      List<Push> previous = pushes;
      pushes = planPushes(nowUs, schedule);
      plannedAtUs = nowUs;
      boolean extended =
          pushes.stream()
              .map(Push::findLastBatch)
              .anyMatch(
                  batch ->
                      batch != null
                          && previous.stream()
                              .noneMatch(push -> batch.equals(push.findLastBatch())));
      if (extended || (nowUs >= planDueUs && !previous.isEmpty())) {
        planDueUs = nowUs + INTERVAL_US;
        host.sendToEdges(
            EdgeHost.ALL_EDGES,
            createWriter(PLAN_TYPE).writeList(pushes, Push::writeTo).toByteArray());
      }
    }
  }

  private void sendCounts(long nowUs, int coordinatorId, List<ViewerCount> counts) {
    if (counts.size() > MAX_RANGE_COUNT) {
      counts.sort(
          Comparator.comparingInt(count -> -count.waitingCount() - count.otherAngleCount()));
    }
    List<ViewerCount> sent = counts.subList(0, Math.min(counts.size(), MAX_RANGE_COUNT));
    if (coordinatorId == edgeId) {
      reportsByEdgeId.put(edgeId, new Report(nowUs, sent));
    } else {
      host.sendToEdges(
          coordinatorId,
          createWriter(COUNTS_TYPE).writeList(sent, ViewerCount::writeTo).toByteArray());
    }
  }

  private WireWriter createWriter(int type) {
    return new WireWriter().writeInt8(type).writeInt32(edgeId);
  }

  private List<Push> planPushes(long nowUs, VenueSchedule schedule) {
    Map<Integer, List<ViewerCount>> countsByBlock = new HashMap<>();
    for (Report report : reportsByEdgeId.values()) {
      report.counts.forEach(
          count ->
              countsByBlock.computeIfAbsent(count.block(), id -> new ArrayList<>()).add(count));
    }
    List<Push> planned = new ArrayList<>();
    for (ZoneSchedule zone : schedule.zones()) {
      List<Push> previous = new ArrayList<>(pushes);
      previous.removeIf(push -> !zone.containsBlock(push.block()));
      Map<Integer, List<ViewerCount>> countsByClipId = new TreeMap<>();
      previous.forEach(push -> countsByClipId.put(push.clipId(), new ArrayList<>()));
      for (ZoneSchedule.Block block : zone.blocks()) {
        for (ViewerCount count : countsByBlock.getOrDefault(block.id(), Collections.emptyList())) {
          countsByClipId.computeIfAbsent(count.clipId(), id -> new ArrayList<>()).add(count);
        }
      }
      Map<Integer, ClipAudience> audiences = new TreeMap<>();
      countsByClipId.forEach(
          (clipId, counts) -> {
            ClipEntry clip = catalogue.findPlayableAngle(clipId);
            if (clip != null) {
              audiences.put(clipId, new ClipAudience(clip, counts));
            }
          });
      planned.addAll(
          new PushPlanner(nowUs, zone).planPushes(nowUs - plannedAtUs, previous, audiences));
    }
    return planned.subList(0, Math.min(planned.size(), MAX_PUSH_COUNT));
  }
}
