package org.gareplay.protocol.edge.push;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.Demand;
import org.gareplay.protocol.edge.coordinator.VenueSchedule;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.tower.PushBatch;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** One edge's part in the pushes: connects its viewers, the agreed plan and its clusters. */
public final class ClipPusher {
  private record Key(int clipId, int block) {}

  private final ContentCatalogue catalogue;
  private final Counters counters;
  private final ClipViewers viewers;
  private final PushCoordinator coordinator;
  private Map<Key, PushCursor> cursors = new HashMap<>();
  private Map<Key, List<PushBatch>> batchesByBlock = new HashMap<>();
  private List<List<PushBatch>> announcedBatches = Collections.emptyList();
  private @Nullable VenueSchedule schedule;

  public ClipPusher(
      int edgeId, EdgeHost host, ContentCatalogue catalogue, Downlink downlink, Counters counters) {
    this.catalogue = catalogue;
    this.counters = counters;
    viewers = new ClipViewers(downlink, this::listBatches);
    coordinator = new PushCoordinator(edgeId, host, catalogue);
  }

  public static boolean acceptsMessage(byte[] message) {
    return PushCoordinator.acceptsMessage(message);
  }

  public void onEdgeMessage(long nowUs, byte[] message) {
    try {
      if (schedule != null) {
        coordinator.onEdgeMessage(nowUs, message, schedule);
      }
    } catch (MalformedMessageException e) {
      counters.countDrop("edge_messages", e);
    }
  }

  public void onInterest(long nowUs, Session session, UplinkMessage.ClipInterest interest) {
    ClipEntry clip = catalogue.findPlayableAngle(interest.clipId());
    if (clip != null
        && viewers.addInterest(nowUs, session, interest, clip)
        && listBatches(interest.clipId(), session.getStatus().block()).isEmpty()) {
      coordinator.requestReport();
    }
  }

  /** Returns what the pushes ask of the allocator, each under one block of its zone. */
  public Map<Integer, List<Demand>> getDemands() {
    Map<Integer, List<Demand>> demandsByBlock = new HashMap<>();
    for (Push push : coordinator.getPushes()) {
      ClipEntry clip = catalogue.findPlayableAngle(push.clipId());
      if (clip != null && push.audience() > 0) {
        List<Integer> kbps = Demand.addOverhead(clip.format()).renditionKbps();
        demandsByBlock
            .computeIfAbsent(push.block(), unused -> new ArrayList<>())
            .add(new Demand(push.clipId(), kbps, push.audience(), 0));
      }
    }
    return demandsByBlock;
  }

  /** Updates the plan by the {@code current} schedule, and stripes what is due. */
  public void onTimer(long nowUs, VenueSchedule current, PushTarget target) {
    schedule = current;
    coordinator.onTimer(nowUs, current, viewers);
    Map<Key, PushCursor> previousCursors = cursors;
    cursors = new HashMap<>();
    batchesByBlock = new HashMap<>();
    List<List<PushBatch>> batches = new ArrayList<>();
    for (ZoneSchedule zone : current.zones()) {
      for (Push push : coordinator.getPushes()) {
        ClipEntry clip = catalogue.findPlayableAngle(push.clipId());
        if (clip != null && zone.containsBlock(push.block()) && target.servesZone(zone)) {
          batches.add(push.batches());
          zone.blocks()
              .forEach(
                  block -> batchesByBlock.put(new Key(push.clipId(), block.id()), push.batches()));
          Key key = new Key(push.clipId(), push.block());
          PushCursor cursor =
              previousCursors.getOrDefault(key, new PushCursor(catalogue, counters));
          cursors.put(key, cursor);
          cursor.releaseGenerations(
              nowUs,
              clip,
              push.batches(),
              (entry, last) -> target.pushGeneration(nowUs, zone, entry, last));
        }
      }
    }
    if (!batches.equals(announcedBatches)) {
      announcedBatches = batches;
      viewers.announceBatches();
    }
  }

  private List<PushBatch> listBatches(int clipId, int block) {
    return batchesByBlock.getOrDefault(new Key(clipId, block), Collections.emptyList());
  }
}
