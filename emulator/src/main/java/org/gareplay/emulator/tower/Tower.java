package org.gareplay.emulator.tower;

import java.util.Arrays;
import java.util.BitSet;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.gareplay.emulator.scenario.TowerSettings;
import org.gareplay.emulator.scenario.Venue;
import org.jspecify.annotations.Nullable;

/**
 * The cellular network between phones and edges, without I/O. Not thread-safe.
 *
 * <p>A message is first transferred, at the lower of the phone's rate and its fair share of the
 * phone's sector, and then delayed. Each phone's messages arrive in order. They are lost silently,
 * in flight too, while the phone is disconnected or its sector is collapsed.
 *
 * <p>Every method with a time parameter advances the model to that time. A time in the past is
 * treated as the present.
 */
public final class Tower {
  private record Arrival(long timeUs, long sequence, TowerMessage message)
      implements Comparable<Arrival> {
    @Override
    public int compareTo(Arrival other) {
      return timeUs == other.timeUs
          ? Long.compare(sequence, other.sequence)
          : Long.compare(timeUs, other.timeUs);
    }
  }

  private final Sector[] sectors;
  private final int[] phoneSectors;
  private final Flow[] downlinks;
  private final Flow[] uplinks;
  private final boolean[] isDisconnected;
  private final BitSet disconnectedEdges = new BitSet();
  private final PriorityQueue<Arrival> arrivals = new PriorityQueue<>();
  private final SplittableRandom delayRandom;
  private TowerSettings settings;
  private @Nullable SampleFilter sampleFilter;
  private long timeUs;

  /** A lower bound of all sectors' next completion times. */
  private long nextCompletionUs = Long.MAX_VALUE;

  private long videoBytes;
  private long downlinkMessageCount;
  private long uplinkMessageCount;

  /** Creates a tower at time 0. Phones have no coverage until {@link #setPhoneRates}. */
  public Tower(TowerSettings settings, int[] phoneSectors, long seed) {
    this.settings = settings;
    this.phoneSectors = phoneSectors.clone();
    delayRandom = new SplittableRandom(seed);
    sectors = new Sector[settings.sectorCount()];
    downlinks = new Flow[phoneSectors.length];
    uplinks = new Flow[phoneSectors.length];
    isDisconnected = new boolean[phoneSectors.length];
    Arrays.setAll(sectors, index -> new Sector(settings, this::scheduleArrival));
    Arrays.setAll(downlinks, phone -> getSector(phone).addFlow(phone, true));
    Arrays.setAll(uplinks, phone -> getSector(phone).addFlow(phone, false));
  }

  /** Applies a {@link SampleFilter} if any cluster of {@code venue} has more seats than phones. */
  public void setVenue(Venue venue) {
    boolean isSampled =
        venue.clusters().stream().anyMatch(cluster -> cluster.getMemberWeight() > 1);
    sampleFilter = isSampled ? new SampleFilter(settings, venue) : null;
  }

  public void sendDownlink(long nowUs, int edgeId, int phone, byte[] message, boolean isVideo) {
    if (sampleFilter == null
        || !isVideo
        || sampleFilter.admitVideo(nowUs, edgeId, phone, message)) {
      sendMessage(nowUs, downlinks[phone], edgeId, message, isVideo);
    }
  }

  /** Sends a message to any edge, through the phone's own sector. */
  public void sendUplink(long nowUs, int phone, int edgeId, byte[] message) {
    if (sampleFilter == null || sampleFilter.admitUplink(nowUs, phone, message)) {
      sendMessage(nowUs, uplinks[phone], edgeId, message, false);
    }
  }

  /** Completes the transfers that end at or before {@code nowUs}. */
  public void advanceTo(long nowUs) {
    timeUs = Math.max(timeUs, nowUs);
    if (nextCompletionUs <= timeUs) {
      nextCompletionUs = Long.MAX_VALUE;
      for (Sector sector : sectors) {
        sector.advanceTo(timeUs);
        nextCompletionUs = Math.min(nextCompletionUs, sector.getNextCompletionUs());
      }
    }
  }

  /**
   * Delivers the transferred messages that arrive before {@code endUs}. It does not advance the
   * model, so a driver may look ahead by up to the minimum delay.
   */
  public void deliverMessages(long endUs, TowerListener listener) {
    while (!arrivals.isEmpty() && arrivals.element().timeUs() < endUs) {
      Arrival arrival = arrivals.remove();
      TowerMessage message = arrival.message();
      Flow flow = message.flow();
      if (message.epoch() != flow.epoch || disconnectedEdges.get(message.edgeId())) {
        continue;
      }
      if (arrival.timeUs() < flow.stalledUntilUs) {
        arrivals.add(new Arrival(flow.stalledUntilUs, arrival.sequence(), message));
      } else if (flow.isDownlink) {
        flow.lastDeliveryUs = arrival.timeUs();
        listener.onDownlinkMessage(arrival.timeUs(), message.edgeId(), flow.phone, message.bytes());
      } else {
        listener.onUplinkMessage(arrival.timeUs(), flow.phone, message.edgeId(), message.bytes());
      }
    }
  }

  /** Returns a time before which no transfer ends and no message arrives. */
  public long getNextEventUs() {
    return Math.min(
        nextCompletionUs, arrivals.isEmpty() ? Long.MAX_VALUE : arrivals.element().timeUs());
  }

  public void setSettings(long nowUs, TowerSettings newSettings) {
    prepareRateChange(nowUs);
    settings = newSettings;
    for (Sector sector : sectors) {
      sector.downlink.setCapacity(timeUs, settings.sectorMbps());
      sector.uplink.setCapacity(timeUs, settings.sectorMbps());
    }
  }

  /** Sets a phone's rate limits. If either is 0, the phone has no coverage in both directions. */
  public void setPhoneRates(long nowUs, int phone, double downlinkMbps, double uplinkMbps) {
    prepareRateChange(nowUs);
    getSector(phone).downlink.setLimit(timeUs, downlinks[phone], downlinkMbps);
    getSector(phone).uplink.setLimit(timeUs, uplinks[phone], uplinkMbps);
    dropIfUnreachable(phone);
  }

  /** Disconnects or reconnects a phone, without notifying either end. */
  public void setConnected(long nowUs, int phone, boolean isConnected) {
    prepareRateChange(nowUs);
    isDisconnected[phone] = !isConnected;
    dropIfUnreachable(phone);
  }

  /**
   * Holds a phone's messages in both directions, those in flight too. The caller calls {@link
   * #endStall} at {@code endUs}.
   */
  public void startStall(long nowUs, int phone, long endUs) {
    setStalled(nowUs, phone, true);
    downlinks[phone].stalledUntilUs = endUs;
    uplinks[phone].stalledUntilUs = endUs;
  }

  public void endStall(long nowUs, int phone) {
    setStalled(nowUs, phone, false);
  }

  public boolean isStalled(int phone) {
    return downlinks[phone].isStalled;
  }

  /** Disconnects an edge from all phones, or reconnects it. */
  public void setEdgeConnected(int edgeId, boolean isConnected) {
    disconnectedEdges.set(edgeId, !isConnected);
  }

  /** Returns whether the phone is connected, has coverage, and its sector is not collapsed. */
  public boolean isReachable(int phone) {
    return !isDisconnected[phone]
        && downlinks[phone].limitMbps > 0
        && uplinks[phone].limitMbps > 0
        && !getSector(phone).isCollapsed(timeUs);
  }

  /** Returns for how long the phone's downlink has been transferring. */
  public long getDownloadUs(int phone) {
    return downlinks[phone].activeUs;
  }

  /** Returns when a message last reached the phone, or {@link Long#MIN_VALUE}. */
  public long getLastDownlinkUs(int phone) {
    return downlinks[phone].lastDeliveryUs;
  }

  public long getDownlinkBytes(int phone) {
    return downlinks[phone].transferredBytes;
  }

  /** Returns each sector's mean downlink rate during one second of the run. */
  public double[] getDownlinkMbps(int second) {
    return Arrays.stream(sectors)
        .mapToDouble(sector -> sector.downlink.getMbps(timeUs, second))
        .toArray();
  }

  /** Returns each sector's mean uplink rate during one second of the run. */
  public double[] getUplinkMbps(int second) {
    return Arrays.stream(sectors)
        .mapToDouble(sector -> sector.uplink.getMbps(timeUs, second))
        .toArray();
  }

  public TowerTotals getTotals() {
    return new TowerTotals(
        Arrays.stream(downlinks).mapToLong(flow -> flow.transferredBytes).sum(),
        videoBytes,
        Arrays.stream(uplinks).mapToLong(flow -> flow.transferredBytes).sum(),
        downlinkMessageCount,
        uplinkMessageCount,
        Arrays.stream(sectors).mapToInt(sector -> sector.collapseCount).sum(),
        Arrays.stream(sectors).mapToInt(sector -> sector.peakDownloaderCount).max().orElse(0));
  }

  private Sector getSector(int phone) {
    return sectors[phoneSectors[phone]];
  }

  private void setStalled(long nowUs, int phone, boolean isStalled) {
    prepareRateChange(nowUs);
    getSector(phone).downlink.setStalled(timeUs, downlinks[phone], isStalled);
    getSector(phone).uplink.setStalled(timeUs, uplinks[phone], isStalled);
  }

  private void sendMessage(long nowUs, Flow flow, int edgeId, byte[] bytes, boolean isVideo) {
    advanceTo(nowUs);
    if (isReachable(flow.phone) && !disconnectedEdges.get(edgeId)) {
      SharedLink link = getSector(flow.phone).getLink(flow);
      link.enqueueMessage(timeUs, new TowerMessage(flow, flow.epoch, edgeId, bytes, isVideo));
      nextCompletionUs = Math.min(nextCompletionUs, link.getNextCompletionUs());
    }
  }

  /** Advances the model and invalidates {@link #nextCompletionUs}, which new rates may lower. */
  private void prepareRateChange(long nowUs) {
    advanceTo(nowUs);
    nextCompletionUs = timeUs;
  }

  private void dropIfUnreachable(int phone) {
    if (!isReachable(phone)) {
      getSector(phone).downlink.dropMessages(timeUs, downlinks[phone]);
      getSector(phone).uplink.dropMessages(timeUs, uplinks[phone]);
    }
  }

  private void scheduleArrival(TowerMessage message, long transferredAtUs) {
    Flow flow = message.flow();
    flow.transferredBytes += message.bytes().length;
    videoBytes += message.isVideo() ? message.bytes().length : 0;
    if (flow.isDownlink) {
      downlinkMessageCount++;
    } else {
      uplinkMessageCount++;
    }
    double delayMs = settings.delayMs().drawValue(delayRandom);
    flow.lastArrivalUs = Math.max(flow.lastArrivalUs, transferredAtUs + Math.round(1000 * delayMs));
    arrivals.add(
        new Arrival(flow.lastArrivalUs, downlinkMessageCount + uplinkMessageCount, message));
  }
}
