package org.gareplay.protocol.edge.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gareplay.protocol.airtime.Zone;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.catalogue.RenditionSelector;
import org.gareplay.protocol.edge.coordinator.Coordinator;
import org.gareplay.protocol.edge.coordinator.RenditionRates;
import org.gareplay.protocol.edge.coordinator.VenueSchedule;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Schedules all clusters of one edge by the schedule on which the edges agree. */
public final class SectorScheduler implements RenditionSelector {
  /** The share of the sector's bandwidth for stripes; direct downloads get most of the rest. */
  private static final double STRIPE_BANDWIDTH_SHARE = 0.65;

  private final int sector;
  private final ContentCatalogue catalogue;
  private final Supplier<EdgeConfig.Capacity> capacity;
  private final RenditionRates rates = new RenditionRates();
  private final Coordinator coordinator;
  private final Counters counters;

  /** The zones with a block in this sector, by their position in the venue's schedule. */
  private final Map<Integer, ZoneScheduler> zonesByPosition = new TreeMap<>();

  private final Map<Integer, ZoneScheduler> zonesByBlock = new HashMap<>();

  /** Live generations wait here while a starting edge has no schedule. */
  private final Deque<ContentCatalogue.Entry> pendingEntries = new ArrayDeque<>();

  private @Nullable VenueSchedule applied;
  private int slotCount = 1;

  public SectorScheduler(
      EdgeConfig config,
      EdgeHost host,
      ContentCatalogue catalogue,
      Supplier<EdgeConfig.Capacity> capacity,
      Counters counters) {
    this.catalogue = catalogue;
    this.capacity = capacity;
    this.counters = counters;
    sector = config.edgeId() / config.venue().edgesPerSector();
    List<Zone> zones = Zone.listZones(config.venue());
    coordinator = new Coordinator(config.edgeId(), host, zones, rates);
    for (int position = 0; position < zones.size(); position++) {
      Zone zone = zones.get(position);
      for (int block : zone.blockIds()) {
        if (config.venue().blocks().get(block).sector() == sector) {
          zonesByBlock.put(
              block,
              zonesByPosition.computeIfAbsent(
                  position, unused -> new ZoneScheduler(zone, counters)));
        }
      }
    }
  }

  ZoneScheduler getZone(int block) {
    return Objects.requireNonNull(zonesByBlock.get(block));
  }

  public void addCluster(int block, ClusterScheduler cluster) {
    getZone(block).addCluster(block, cluster);
  }

  public void removeCluster(int block) {
    getZone(block).removeCluster(block);
  }

  /** Returns the tower bandwidth that a cluster may use for each slot that it fills. */
  double getSlotKbps() {
    return STRIPE_BANDWIDTH_SHARE * 1000 * capacity.get().sectorMbps() / slotCount;
  }

  @Override
  public int getRendition(int block, int streamId, int number) {
    RenditionChoices.Choice choice = getZone(block).getChoices().findChoice(streamId, number);
    return choice == null ? 0 : choice.rendition();
  }

  /** Returns whether the zone of {@code block} relays all layers of a live segment. */
  boolean isRelayedWhole(int block, SegmentId segment) {
    return new RenditionChoices.Choice(segment.rendition(), true)
        .equals(getZone(block).getChoices().findChoice(segment.streamId(), segment.number()));
  }

  public void onDeliveryReport(Session session, UplinkMessage.DeliveryReport report) {
    getZone(session.status.block()).onDeliveryReport(session.phoneId, report);
  }

  public void onEdgeMessage(long nowUs, byte[] message) {
    try {
      coordinator.onEdgeMessage(nowUs, message);
    } catch (MalformedMessageException e) {
      counters.countDrop("edge_messages", e);
    }
    applySchedule(nowUs);
  }

  public void onLiveGeneration(long nowUs, ContentCatalogue.Entry entry) {
    pendingEntries.addLast(entry);
    applySchedule(nowUs);
  }

  /** Handles a new and recent record. */
  public void onRecord(SignedRecord record) {
    if (record.getBody() instanceof Manifest manifest) {
      rates.addManifest(manifest, catalogue.getDirectory());
    } else if (record.getBody() instanceof Directory directory) {
      zonesByPosition.values().forEach(zone -> zone.getChoices().retainStreams(directory));
    }
    zonesByPosition.values().forEach(zone -> zone.broadcastRecord(record));
  }

  /** Exchanges reports and schedules with the other edges. */
  public void updateSchedule(long nowUs) {
    coordinator.onTimer(
        nowUs,
        capacity.get().radio(),
        catalogue.getDirectory(),
        () ->
            zonesByPosition.values().stream()
                .map(zone -> zone.takeReport(nowUs))
                .filter(Objects::nonNull)
                .collect(Collectors.toList()));
    applySchedule(nowUs);
  }

  /** Stripes what is due to the heads that have become ready. */
  public void stripeVideo(long nowUs) {
    zonesByPosition.values().forEach(zone -> zone.onTimer(nowUs));
  }

  private void applySchedule(long nowUs) {
    VenueSchedule schedule = coordinator.getSchedule();
    if (schedule == null) {
      return;
    }
    if (applied == null
        || schedule.version() != applied.version()
        || schedule.coordinatorId() != applied.coordinatorId()) {
      applied = schedule;
      zonesByPosition.forEach((position, zone) -> zone.setSchedule(schedule.zones().get(position)));
      slotCount =
          Math.max(
              1, zonesByPosition.values().stream().mapToInt(zone -> zone.countSlots(sector)).sum());
    }
    while (!pendingEntries.isEmpty()) {
      stripeLiveGeneration(nowUs, pendingEntries.removeFirst());
    }
  }

  private void stripeLiveGeneration(long nowUs, ContentCatalogue.Entry entry) {
    Directory.Entry stream = catalogue.getDirectory().findStream(entry.info.segment().streamId());
    VenueSchedule agreed = coordinator.getScheduleAt(1000 * entry.record.getSignedAtMs());
    RecordBody body = entry.record.getBody();
    boolean keyFrame =
        body instanceof Manifest manifest
            ? manifest.keyFrame()
            : ((GenerationAnnouncement) body).keyFrame();
    if (stream != null && agreed != null) {
      zonesByPosition.forEach(
          (position, zone) ->
              zone.onLiveGeneration(nowUs, entry, stream, keyFrame, agreed.zones().get(position)));
    }
  }

  double getMbps(int streamId, int rendition) {
    return rates.getMbps(catalogue.getDirectory(), streamId, rendition);
  }
}
