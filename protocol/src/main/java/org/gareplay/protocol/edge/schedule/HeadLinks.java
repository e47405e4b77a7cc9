package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.gareplay.protocol.edge.lease.Head;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * What the heads of one cluster report about their downlinks and turns, and who gets the next
 * symbols.
 */
final class HeadLinks {
  /** Stripes may take this share of a measured downlink, so that bursts drain. */
  private static final double DOWNLINK_LOAD_SHARE = 0.8;

  /** A downlink with this multiple of an equal share of the load gets an equal share. */
  private static final double SUFFICIENT_LOAD_FACTOR = 3;

  /** A head whose downlink lags this much more than its peers' is stalled or lost. */
  private static final long STALL_US = 400_000;

  private static final double MIN_USABLE_SHARE = 0.2;

  private static final UplinkMessage.RelayReport NO_REPORT =
      new UplinkMessage.RelayReport(0, 0, 0, 0, 100, 0);

  private static final class Link {
    UplinkMessage.RelayReport report = NO_REPORT;

    /** The symbols supplied so far, over the link's weight. */
    double virtualTime;

    /** Starts with what a new head may recode by itself, or have from its previous edge. */
    long unreportedQuota = GenerationInfo.MAX_SYMBOL_COUNT;
  }

  private final List<Head> heads;
  private final Map<Head, Link> links = new HashMap<>();
  private double virtualTime;
  private double loadKbps = 1;
  private double medianKbps = Double.POSITIVE_INFINITY;

  HeadLinks(List<Head> heads) {
    this.heads = heads;
  }

  /**
   * Stores a report, and returns the frames that it claims, at most the head's unreported quota.
   */
  int addReport(Head head, UplinkMessage.RelayReport report) {
    links.keySet().retainAll(heads);
    Link link = openLink(head);
    link.report = report;
    medianKbps =
        Quantiles.getMedian(
            streamReports(UplinkMessage.RelayReport::downlinkKbps).filter(kbps -> kbps > 0),
            Double.POSITIVE_INFINITY);
    int frameCount = (int) Math.min(report.sentFrameCount(), link.unreportedQuota);
    link.unreportedQuota -= frameCount;
    return frameCount;
  }

  void addQuota(Head head, int quota) {
    openLink(head).unreportedQuota += quota;
  }

  private Link openLink(Head head) {
    return links.computeIfAbsent(head, unused -> new Link());
  }

  private UplinkMessage.RelayReport getReport(Head head) {
    Link link = links.get(head);
    return link == null ? NO_REPORT : link.report;
  }

  /** Sets the bitrate that all heads together download. */
  void setLoadKbps(double loadKbps) {
    this.loadKbps = Math.max(1, loadKbps);
  }

  /** Returns the head's downlink rate. An unmeasured one is taken to be like the others. */
  private double getKbps(Head head) {
    int kbps = getReport(head).downlinkKbps();
    return kbps > 0 ? kbps : medianKbps;
  }

  /**
   * Returns the share of its turns that the head can use. Even a blocked one keeps some work, which
   * measures it.
   */
  double getUsableShare(Head head) {
    return Math.max(MIN_USABLE_SHARE, Math.min(1, getReport(head).usablePercent() / 100.0));
  }

  /** Returns the bitrate that the supplied heads can download together. */
  double getDownlinkKbps() {
    return DOWNLINK_LOAD_SHARE
        * heads.stream().filter(head -> head.supplied).mapToDouble(this::getKbps).sum();
  }

  DoubleStream streamReports(ToDoubleFunction<UplinkMessage.RelayReport> field) {
    return heads.stream().map(this::getReport).mapToDouble(field);
  }

  /** Returns the streams that phones without a tower link have asked the heads for. */
  int getOverheardMask() {
    int mask = 0;
    for (Head head : heads) {
      mask |= getReport(head).overheardMask();
    }
    return mask;
  }

  /** Returns the supplied heads whose downlinks keep up with their peers'. */
  List<Head> listReceivers(long nowUs) {
    List<Head> receivers = new ArrayList<>(heads);
    receivers.removeIf(head -> !head.supplied || head.session.assignment == null);
    double limitUs =
        STALL_US
            + Quantiles.getMedian(
                receivers.stream().mapToDouble(head -> head.getQueueDelayUs(nowUs)), 0);
    receivers.removeIf(head -> head.getQueueDelayUs(nowUs) > limitUs);
    return receivers;
  }

  /**
   * Returns the position in {@code receivers} of the head for the next symbols, by weighted fair
   * queueing.
   */
  int assignSymbols(List<Head> receivers, int symbolCount) {
    int selected = 0;
    double earliestTime = Double.POSITIVE_INFINITY;
    for (int position = 0; position < receivers.size(); position++) {
      Link link = openLink(receivers.get(position));
      link.virtualTime = Math.max(link.virtualTime, virtualTime);
      if (link.virtualTime < earliestTime) {
        earliestTime = link.virtualTime;
        selected = position;
      }
    }
    virtualTime = earliestTime;
    double sufficientKbps = SUFFICIENT_LOAD_FACTOR * loadKbps / receivers.size();
    openLink(receivers.get(selected)).virtualTime +=
        symbolCount
            * Math.max(
                1 / getUsableShare(receivers.get(selected)),
                sufficientKbps / getKbps(receivers.get(selected)));
    return selected;
  }
}
