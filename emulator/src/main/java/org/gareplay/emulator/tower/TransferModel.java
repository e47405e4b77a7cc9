package org.gareplay.emulator.tower;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.gareplay.emulator.scenario.TowerSettings;
import org.gareplay.emulator.scenario.Venue;
import org.jspecify.annotations.Nullable;

/**
 * The sectors of a {@link Tower}: transfers messages and draws their arrival times. A time in the
 * past is treated as the present.
 *
 * <p>One thread runs it at a time. Meanwhile another may call {@link #getEpoch}, {@link #hasLink},
 * {@link #getCollapseEndUs} and {@link #isEdgeConnected}, provided that the first changes none of
 * their results.
 */
final class TransferModel {
  final ArrivalQueue arrivals = new ArrivalQueue();

  private final Sector[] sectors;
  private final int[] phoneSectors;
  private final Flow[] downlinks;
  private final Flow[] uplinks;
  private final int[] epochs;
  private final boolean[] isDisconnected;
  private final boolean[] hasCoverage;
  private final BitSet disconnectedEdges = new BitSet();
  private final SplittableRandom delayRandom;

  /** By sector, a copy of {@link Sector#getNextCompletionUs}. */
  private final long[] completionsUs;

  private TowerSettings settings;
  private @Nullable SampleFilter sampleFilter;
  private long timeUs;

  /** A lower bound of {@link #completionsUs}. */
  private long nextCompletionUs = Long.MAX_VALUE;

  private long videoBytes;
  private long downlinkMessageCount;
  private long uplinkMessageCount;

  TransferModel(TowerSettings settings, int[] phoneSectors, long seed) {
    this.settings = settings;
    this.phoneSectors = phoneSectors;
    delayRandom = new SplittableRandom(seed);
    sectors = new Sector[settings.sectorCount()];
    completionsUs = new long[sectors.length];
    Arrays.fill(completionsUs, Long.MAX_VALUE);
    downlinks = new Flow[phoneSectors.length];
    uplinks = new Flow[phoneSectors.length];
    epochs = new int[phoneSectors.length];
    isDisconnected = new boolean[phoneSectors.length];
    hasCoverage = new boolean[phoneSectors.length];
    Arrays.setAll(
        sectors, index -> new Sector(settings, this::scheduleArrival, this::dropMessages));
    Arrays.setAll(downlinks, phone -> new Flow());
    Arrays.setAll(uplinks, phone -> new Flow());
    for (int phone = 0; phone < phoneSectors.length; phone++) {
      getSector(phone).addPhone(phone);
    }
  }

  void setVenue(Venue venue) {
    boolean isSampled =
        venue.clusters().stream().anyMatch(cluster -> cluster.getMemberWeight() > 1);
    sampleFilter = isSampled ? new SampleFilter(settings, venue) : null;
  }

  void sendMessage(TowerMessage message) {
    if (!isAdmitted(message)) {
      return;
    }
    advanceTo(message.timeUs);
    if (isReachable(message.phone) && isEdgeConnected(message.edgeId)) {
      Sector sector = getSector(message.phone);
      message.epoch = epochs[message.phone];
      (message.isDownlink ? sector.downlink : sector.uplink)
          .enqueueMessage(timeUs, getFlow(message), message);
      updateCompletion(phoneSectors[message.phone]);
    }
  }

  /** Completes the transfers that end at or before {@code nowUs}. */
  void advanceTo(long nowUs) {
    timeUs = Math.max(timeUs, nowUs);
    if (nextCompletionUs <= timeUs) {
      long nextUs = Long.MAX_VALUE;
      for (int index = 0; index < sectors.length; index++) {
        if (completionsUs[index] <= timeUs) {
          sectors[index].advanceTo(timeUs);
          completionsUs[index] = sectors[index].getNextCompletionUs();
        }
        nextUs = Math.min(nextUs, completionsUs[index]);
      }
      nextCompletionUs = nextUs;
    }
  }

  long getTimeUs() {
    return timeUs;
  }

  void setSettings(long nowUs, TowerSettings newSettings) {
    advanceTo(nowUs);
    settings = newSettings;
    for (int index = 0; index < sectors.length; index++) {
      sectors[index].downlink.setCapacity(timeUs, settings.sectorMbps());
      sectors[index].uplink.setCapacity(timeUs, settings.sectorMbps());
      updateCompletion(index);
    }
  }

  void setPhoneRates(long nowUs, int phone, double downlinkMbps, double uplinkMbps) {
    advanceTo(nowUs);
    getSector(phone).downlink.setLimit(timeUs, downlinks[phone], downlinkMbps);
    getSector(phone).uplink.setLimit(timeUs, uplinks[phone], uplinkMbps);
    hasCoverage[phone] = downlinkMbps > 0 && uplinkMbps > 0;
    dropIfUnreachable(phone);
  }

  void setConnected(long nowUs, int phone, boolean isConnected) {
    advanceTo(nowUs);
    isDisconnected[phone] = !isConnected;
    dropIfUnreachable(phone);
  }

  void setStalled(long nowUs, int phone, boolean isStalled) {
    advanceTo(nowUs);
    getSector(phone).downlink.setStalled(timeUs, downlinks[phone], isStalled);
    getSector(phone).uplink.setStalled(timeUs, uplinks[phone], isStalled);
    updateCompletion(phoneSectors[phone]);
  }

  void setEdgeConnected(int edgeId, boolean isConnected) {
    disconnectedEdges.set(edgeId, !isConnected);
  }

  boolean isEdgeConnected(int edgeId) {
    return !disconnectedEdges.get(edgeId);
  }

  /** Returns how often the phone's messages were discarded, which invalidates those in flight. */
  int getEpoch(int phone) {
    return epochs[phone];
  }

  /** Returns whether the phone is connected and has coverage. */
  boolean hasLink(int phone) {
    return !isDisconnected[phone] && hasCoverage[phone];
  }

  /** Returns when the latest collapse of the phone's sector ends, or 0. */
  long getCollapseEndUs(int phone) {
    return getSector(phone).collapsedUntilUs;
  }

  boolean isReachable(int phone) {
    return hasLink(phone) && timeUs >= getCollapseEndUs(phone);
  }

  /** Returns when the phone last completed video, or the present if it may be transferring some. */
  long getLastVideoUs(int phone) {
    return downlinks[phone].queue.isEmpty() ? downlinks[phone].lastVideoUs : timeUs;
  }

  Flow getDownlink(int phone) {
    return downlinks[phone];
  }

  double[] getMbps(int second, boolean isDownlink) {
    return Arrays.stream(sectors)
        .mapToDouble(
            sector -> (isDownlink ? sector.downlink : sector.uplink).getMbps(timeUs, second))
        .toArray();
  }

  TowerTotals getTotals() {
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

  private Flow getFlow(TowerMessage message) {
    return (message.isDownlink ? downlinks : uplinks)[message.phone];
  }

  private boolean isAdmitted(TowerMessage message) {
    if (sampleFilter == null) {
      return true;
    }
    return message.isDownlink
        ? !message.isVideo
            || sampleFilter.admitVideo(message.timeUs, message.edgeId, message.phone, message.bytes)
        : sampleFilter.admitUplink(message.timeUs, message.phone, message.bytes);
  }

  private void updateCompletion(int sectorIndex) {
    completionsUs[sectorIndex] = sectors[sectorIndex].getNextCompletionUs();
    nextCompletionUs = Math.min(nextCompletionUs, completionsUs[sectorIndex]);
  }

  private void dropIfUnreachable(int phone) {
    if (!isReachable(phone)) {
      dropMessages(phone, timeUs);
    }
    updateCompletion(phoneSectors[phone]);
  }

  /** Discards a phone's messages, both queued and in flight. */
  private void dropMessages(int phone, long nowUs) {
    epochs[phone]++;
    getSector(phone).downlink.dropMessages(nowUs, downlinks[phone]);
    getSector(phone).uplink.dropMessages(nowUs, uplinks[phone]);
  }

  private void scheduleArrival(TowerMessage message, long transferredAtUs) {
    Flow flow = getFlow(message);
    flow.transferredBytes += message.bytes.length;
    if (message.isVideo) {
      videoBytes += message.bytes.length;
      flow.lastVideoUs = transferredAtUs;
    }
    if (message.isDownlink) {
      downlinkMessageCount++;
    } else {
      uplinkMessageCount++;
    }
    double delayMs = settings.delayMs().drawValue(delayRandom);
    flow.lastArrivalUs = Math.max(flow.lastArrivalUs, transferredAtUs + Math.round(1000 * delayMs));
    message.timeUs = flow.lastArrivalUs;
    message.sequence = downlinkMessageCount + uplinkMessageCount;
    arrivals.addMessage(message);
  }
}
