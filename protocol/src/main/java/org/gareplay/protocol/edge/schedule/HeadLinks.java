package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.gareplay.protocol.edge.roster.Head;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** The links to the heads of one cluster, and what they have measured together. */
final class HeadLinks {
  /** Stripes may take this share of a measured downlink, so that bursts drain. */
  private static final double DOWNLINK_LOAD_SHARE = 0.75;

  /** A head whose downlink lags this much more than its peers' is stalled or lost. */
  private static final long STALL_US = 400_000;

  /**
   * A working link carries this much. A lower rate was probably measured on an overloaded tower,
   * and would select video that is too small to measure it again.
   */
  private static final double MIN_PLAUSIBLE_KBPS = 1000;

  /** A queue confirms a lower rate for this long: three of the longest segments. */
  private static final long CONFIRMATION_US = 6_000_000;

  private final List<Head> heads;
  private final List<HeadLink> links = new ArrayList<>();
  private UplinkMessage.@Nullable HearingReport hearing;

  private boolean everHeard;
  private long laggedAtUs = Times.NEVER_US;
  private double typicalKbps = Double.POSITIVE_INFINITY;

  HeadLinks(List<Head> heads) {
    this.heads = heads;
  }

  HeadLink openLink(Head head) {
    for (HeadLink link : links) {
      if (link.head == head) {
        return link;
      }
    }
    HeadLink link = new HeadLink(head);
    links.add(link);
    return link;
  }

  /** Returns the links of the heads that have turns. */
  List<HeadLink> listLinks() {
    List<HeadLink> current = new ArrayList<>(heads.size());
    for (Head head : heads) {
      HeadLink link = openLink(head);
      if (link.updateTurns()) {
        current.add(link);
      }
    }
    if (links.size() > heads.size()) {
      links.removeIf(link -> !heads.contains(link.head));
    }
    return current;
  }

  /** Returns those of them whose downlinks keep up with their peers'. */
  List<HeadLink> listSenders(long nowUs) {
    List<HeadLink> senders = listLinks();
    laggedAtUs = senders.stream().anyMatch(link -> link.isLagging(nowUs)) ? nowUs : laggedAtUs;
    senders.forEach(link -> link.setMinKbps(getMinKbps(nowUs)));
    senders.removeIf(link -> link.head.hasBlockedDownlink(heads, 3 * STALL_US / 2));
    double limitUs =
        STALL_US + Quantiles.getMedian(senders, link -> link.head.getQueueDelayUs(nowUs), 0);
    senders.removeIf(link -> link.head.getQueueDelayUs(nowUs) > limitUs);
    return senders;
  }

  private double getMinKbps(long nowUs) {
    return nowUs - laggedAtUs < CONFIRMATION_US ? 0 : MIN_PLAUSIBLE_KBPS;
  }

  /**
   * Returns the median of the measured downlink rates, which stands for an unmeasured one. It
   * outlasts the measured heads, because a low rendition has no burst that measures their
   * successors.
   */
  double getTypicalKbps() {
    List<HeadLink> measured = new ArrayList<>(links);
    measured.removeIf(link -> link.getReport().downlinkKbps() <= 0);
    typicalKbps =
        Quantiles.getMedian(measured, link -> link.getReport().downlinkKbps(), typicalKbps);
    return typicalKbps;
  }

  /**
   * Returns the bitrate that up to {@code headCount} of the supplied heads can download together.
   * Further heads are temporary, and a rendition that needs them would outlast them.
   */
  double getDownlinkKbps(long nowUs, int headCount) {
    List<HeadLink> current = listLinks();
    double fallbackKbps = getTypicalKbps();
    current.removeIf(link -> !link.head.supplied);
    current.forEach(link -> link.setMinKbps(getMinKbps(nowUs)));
    // A cluster that reports 0 sets no limit, although its next head will be as slow.
    return DOWNLINK_LOAD_SHARE
        * current.stream()
            .mapToDouble(link -> link.getKbps(fallbackKbps))
            .average()
            .orElse(Double.isFinite(fallbackKbps) ? fallbackKbps : 0)
        * Math.max(1, Math.min(headCount, current.size()));
  }

  /** Returns the median over the heads, which one false report cannot move. */
  double getMedian(ToDoubleFunction<HeadLink> field, double fallback) {
    return Quantiles.getMedian(listLinks(), field, fallback);
  }

  /** Returns the streams that phones without a tower link have asked the heads for. */
  int getOverheardMask() {
    int mask = 0;
    for (HeadLink link : links) {
      mask |= link.getReport().overheardMask();
    }
    return mask;
  }

  /**
   * Combines the heads' reports. If they no longer hear anybody, that is an outage and no
   * measurement.
   */
  void addHearing(Head head, UplinkMessage.HearingReport report) {
    openLink(head).setHearing(report);
    List<UplinkMessage.HearingReport> reports =
        listLinks().stream()
            .map(HeadLink::getHearing)
            .filter(Objects::nonNull)
            .collect(Collectors.toList());
    Map<Integer, Integer> rateSums = new TreeMap<>();
    reports.forEach(
        other ->
            other
                .blocks()
                .forEach(heard -> rateSums.merge(heard.block(), heard.frameRate(), Integer::sum)));
    everHeard |= !rateSums.isEmpty();
    double sentRate =
        heads.size()
            * reports.stream()
                .mapToInt(UplinkMessage.HearingReport::sentFrameRate)
                .average()
                .orElse(0);
    hearing =
        everHeard && rateSums.isEmpty()
            ? null
            : UplinkMessage.HearingReport.createReport(
                sentRate,
                (int) Quantiles.getMedian(reports, UplinkMessage.HearingReport::heardBlockCount, 0),
                rateSums,
                1.0 / Math.max(1, reports.size()));
  }

  UplinkMessage.@Nullable HearingReport getHearing() {
    return hearing;
  }
}
