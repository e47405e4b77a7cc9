package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.roster.ClusterRoster;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;

/** Selects the live generations that one cluster relays, each once. */
final class LiveSupply {
  /** A starting cluster relays at least the video of this share of the playout delay. */
  private static final double MIN_CATCH_UP_SHARE = 0.15;

  private final int block;
  private final ContentCatalogue catalogue;
  private final Counters counters;
  private final RenditionChoices choices;
  private final ClusterRoster roster;
  private final HeadLinks links;
  private final StreamDemand demand = new StreamDemand();

  /** Per stream, the arrival sequence number of the newest live generation that was handled. */
  private final Map<Integer, Long> stripedSequences = new HashMap<>();

  /** Per stream, the newest segment that was relayed as a camera's backlog. */
  private final Map<Integer, Integer> backlogNumbers = new HashMap<>();

  /** Whether the live window may hold generations that this cluster should relay and has not. */
  private boolean behind = true;

  /** Generations that arrived before this are not relayed. */
  private long startedAtUs = Times.FOREVER_US;

  private boolean demandChanged;

  LiveSupply(
      int block,
      ContentCatalogue catalogue,
      Counters counters,
      RenditionChoices choices,
      ClusterRoster roster,
      HeadLinks links) {
    this.block = block;
    this.catalogue = catalogue;
    this.counters = counters;
    this.choices = choices;
    this.roster = roster;
    this.links = links;
  }

  StreamDemand getDemand() {
    return demand;
  }

  int getWatchedMask() {
    return demand.getWatchedMask() | links.getOverheardMask();
  }

  /** Notes that the set of watched streams may have changed. */
  void invalidateDemand() {
    demandChanged = true;
  }

  void updateDemand(long nowUs) {
    if (demandChanged) {
      demandChanged = false;
      behind = true;
      demand.updateDemand(nowUs, catalogue.getDirectory(), roster.getSessions());
    }
  }

  /** Notes that the live window or the schedule has changed. */
  void invalidateWindow() {
    behind = true;
  }

  boolean isBehind() {
    return behind;
  }

  /** Returns whether {@code segment} is in the rendition of the cluster's zone. */
  boolean isChosen(SegmentId segment) {
    return choices.getChoice(block, segment).rendition() == segment.rendition();
  }

  /** Returns whether the zone relays the dependent layer of {@code segment}. */
  boolean isWhole(SegmentId segment) {
    return choices.getChoice(block, segment).whole();
  }

  /**
   * Returns whether {@code segment} is chosen, and its stream is watched here or by phones that
   * depend on this cluster's slots.
   */
  boolean isRelayed(SegmentId segment, ClusterPart part) {
    int rank = catalogue.getDirectory().getRank(segment.streamId());
    return isChosen(segment)
        && rank >= 0
        && ((getWatchedMask() | part.block().relayedMask()) >> rank & 1) != 0
        && !catalogue.getDirectory().isStopped(segment.streamId());
  }

  /**
   * Returns the generations of {@code window} that are to be relayed, and have not been returned
   * before.
   */
  List<ContentCatalogue.Entry> takeGenerations(
      long nowUs, Deque<LiveGeneration> window, ClusterPart part) {
    if (!behind) {
      return new ArrayList<>();
    }
    behind = false;
    if (startedAtUs == Times.FOREVER_US) {
      // Catching up takes the spare airtime; without enough, all later video would be late too.
      // A cluster from another edge catches up in any case: a gap freezes the rest of its group.
      double share =
          roster.getHandedOverAtUs() != Times.NEVER_US
              ? 1
              : Math.max(MIN_CATCH_UP_SHARE, 1 - part.zone().load().airtimeDemand());
      startedAtUs =
          Math.max(
              roster.getHandedOverAtUs(),
              nowUs - (long) (1000 * catalogue.getDirectory().playoutDelayMs() * share));
    }
    List<ContentCatalogue.Entry> entries = new ArrayList<>();
    for (LiveGeneration generation : window) {
      GenerationInfo info = generation.entry().info;
      int streamId = info.segment().streamId();
      if (generation.sequence() <= stripedSequences.getOrDefault(streamId, -1L)
          || !isRelayed(info.segment(), part)) {
        continue;
      }
      stripedSequences.put(streamId, generation.sequence());
      if (!info.keyLayer() && !isWhole(info.segment())) {
        counters.increment("dependent_generations_shed");
      } else if (generation.receivedAtUs() > Math.max(startedAtUs, roster.getHandedOverAtUs())) {
        entries.add(generation.entry());
      }
    }
    return entries;
  }

  /** Returns whether {@code segment} is relayed as a backlog, and if so remembers that. */
  boolean markBacklog(long nowUs, SegmentId segment) {
    boolean backlog = catalogue.getTimelines().isBacklog(nowUs, segment);
    if (backlog) {
      backlogNumbers.merge(segment.streamId(), segment.number(), Math::max);
    }
    return backlog;
  }

  /**
   * Every phone lacks a shed layer, so their requests would take the permits that key layers need.
   * For the same reason, a request for a backlog gets only spare permits, as an early one does.
   */
  UplinkMessage.SymbolRequest removeShedLayers(long nowUs, UplinkMessage.SymbolRequest request) {
    SegmentId segment = request.segment();
    if (!catalogue.isLive(nowUs, segment)) {
      return request;
    }
    return new UplinkMessage.SymbolRequest(
        segment,
        removeShedLayers(nowUs, segment, request.deficits()),
        removeShedLayers(nowUs, segment, request.ownDeficits()),
        request.early() || segment.number() <= backlogNumbers.getOrDefault(segment.streamId(), -1),
        request.forClip());
  }

  private List<Deficit> removeShedLayers(long nowUs, SegmentId segment, List<Deficit> deficits) {
    List<Deficit> relayed = new ArrayList<>(deficits);
    relayed.removeIf(
        deficit -> {
          ContentCatalogue.Entry entry =
              catalogue.loadGeneration(nowUs, segment, deficit.generationId());
          return entry != null
              && !entry.info.keyLayer()
              && isChosen(entry.info.segment())
              && !isWhole(entry.info.segment());
        });
    return relayed;
  }
}
