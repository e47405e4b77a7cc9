package org.gareplay.protocol.edge.schedule;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.roster.Head;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** What one head has reported, and how far its downlink and its turns are booked. */
final class HeadLink {
  /** Even a blocked head keeps some work, which measures it. */
  private static final double MIN_USABLE_SHARE = 0.2;

  /** Beyond the jitter of a link, for which its round trip stands, this much lag is a queue. */
  private static final long MAX_QUEUE_US = 300_000;

  /** Records take up to a tenth of a slow downlink, and its measured rate errs by as much. */
  private static final double DRAINING_FACTOR = 1.3;

  /** A new head gets its share for this long, even where others could send sooner. */
  private static final long START_US = 3 * FailoverBudget.LIMIT_US / 2;

  final Head head;
  private UplinkMessage.RelayReport report = new UplinkMessage.RelayReport(0, 0, 0, 0, 100, 0);
  private UplinkMessage.@Nullable HearingReport hearing;
  private DownlinkMessage.@Nullable HeadAssignment assignment;
  private List<Turn> turns = Collections.emptyList();
  private long turnsFreeAtUs = Times.NEVER_US;
  private double minKbps;
  private long downlinkFreeAtUs = Times.NEVER_US;

  /** How long the turns take to carry the optional symbols that count until the given time. */
  private long optionalDelayUs;

  private long optionalUntilUs = Times.NEVER_US;

  /** Starts with what a new head may recode by itself, or have from its previous edge. */
  private long unreportedQuota = GenerationInfo.MAX_SYMBOL_COUNT;

  private long recordedGenerationId;

  /** The bytes by which a new head is below half of an equal share. */
  private double deficitBytes;

  HeadLink(Head head) {
    this.head = head;
  }

  /**
   * Stores a report, and returns the frames that it claims, at most the head's unreported quota.
   */
  int addReport(UplinkMessage.RelayReport update) {
    report = update;
    int frameCount = (int) Math.min(report.sentFrameCount(), unreportedQuota);
    unreportedQuota -= frameCount;
    return frameCount;
  }

  UplinkMessage.RelayReport getReport() {
    return report;
  }

  void setHearing(UplinkMessage.HearingReport hearing) {
    this.hearing = hearing;
  }

  UplinkMessage.@Nullable HearingReport getHearing() {
    return hearing;
  }

  double getKbps(double typicalKbps) {
    return Math.max(minKbps, report.downlinkKbps() > 0 ? report.downlinkKbps() : typicalKbps);
  }

  /** Sets the rate below which a measurement of the downlink is disregarded. */
  void setMinKbps(double minKbps) {
    this.minKbps = minKbps;
  }

  long getTransferUs(double kilobits, double typicalKbps) {
    return (long) Math.ceil(1e6 * kilobits / getKbps(typicalKbps));
  }

  double getUsableShare() {
    return Math.max(MIN_USABLE_SHARE, Math.min(1, report.usablePercent() / 100.0));
  }

  /** Follows the head's assignment, and returns whether it has turns. */
  boolean updateTurns() {
    DownlinkMessage.HeadAssignment current = head.session.getAssignment();
    if (!Objects.equals(current, assignment)) {
      assignment = current;
      turns =
          current == null
              ? Collections.emptyList()
              : current
                  .schedule()
                  .listTurns(
                      Math.max(0, current.getPosition(head.session.phoneId)),
                      current.headIds().size());
    }
    return !turns.isEmpty();
  }

  /** Returns the head's share of its zone's round. */
  double getRoundShare() {
    return turns.stream().mapToDouble(turn -> (double) turn.lengthUs() / turn.cycleUs()).sum();
  }

  /**
   * Returns when a further transmission could be on the air, on the clock of the turns. That lags
   * by the least downlink delay, so only the jitter and the {@code transferUs} add to the time.
   */
  long getStartUs(long nowUs, long airtimeUs, long transferUs) {
    long arrivalUs = Math.max(nowUs, downlinkFreeAtUs) + transferUs + getJitterUs();
    // A head sends in a turn if half of the transmission fits.
    long middleUs = Math.max(turnsFreeAtUs, arrivalUs) + airtimeUs / 2;
    return Math.max(middleUs - airtimeUs / 2, Turn.findStartUs(turns, middleUs));
  }

  /** Books one transmission of {@code frameCount} frames. */
  void bookTransmission(long nowUs, int frameCount, long airtimeUs, long transferUs) {
    long startUs = getStartUs(nowUs, airtimeUs, transferUs);
    long turnUs = turns.get(0).lengthUs();
    // What the previous transmission left of its turn is carried over, as the head does.
    long carriedUs =
        Math.max(
            0,
            Turn.findStartUs(turns, turnsFreeAtUs)
                + turnUs
                - Math.max(turnsFreeAtUs, Turn.findStartUs(turns, turnsFreeAtUs)));
    long remainingUs =
        (long) (airtimeUs / getUsableShare())
            - (carriedUs <= airtimeUs / 2 && turnsFreeAtUs > nowUs ? carriedUs : 0);
    turnsFreeAtUs = startUs;
    while (remainingUs > 0) {
      long turnStartUs = Turn.findStartUs(turns, turnsFreeAtUs);
      turnsFreeAtUs = Math.max(turnsFreeAtUs, turnStartUs);
      long usedUs = Math.min(remainingUs, turnStartUs + turnUs - turnsFreeAtUs);
      turnsFreeAtUs += usedUs;
      remainingUs -= usedUs;
    }
    downlinkFreeAtUs = Math.max(nowUs, downlinkFreeAtUs) + transferUs;
    addQuota(frameCount);
  }

  /** Lets the head's reports claim {@code frameCount} more frames. */
  void addQuota(int frameCount) {
    unreportedQuota += frameCount;
  }

  /** Returns when a further optional frame could be on the air, if no needed one overtakes it. */
  long getOptionalStartUs(long nowUs) {
    return getStartUs(nowUs, 0, 0) + (nowUs < optionalUntilUs ? optionalDelayUs : 0);
  }

  /** Notes optional symbols, so that those of the other streams go to other heads. */
  void bookOptionalSymbols(long nowUs, long airtimeUs) {
    if (nowUs >= optionalUntilUs) {
      optionalUntilUs = nowUs + 1000L * StreamFormat.MIN_SEGMENT_MS;
      optionalDelayUs = 0;
    }
    optionalDelayUs += (long) (airtimeUs / getRoundShare());
  }

  /**
   * Returns whether the head still has to be sent the record of {@code generation}, and notes that
   * it is.
   */
  boolean pollRecord(GenerationInfo generation) {
    boolean needed = recordedGenerationId != generation.id();
    recordedGenerationId = generation.id();
    return needed;
  }

  /** Returns the start of the first turn that a message sent now can reach. */
  long getNextTurnUs(long nowUs) {
    return Turn.findStartUs(turns, nowUs + getJitterUs());
  }

  /**
   * Returns whether a transmission sent within {@code horizonUs} from now would find a turn
   * unbooked.
   */
  boolean hasFreeTurn(long nowUs, long horizonUs) {
    return getStartUs(nowUs, turns.get(0).lengthUs() / 2, 0) < nowUs + getJitterUs() + horizonUs;
  }

  /** Returns what its downlink can carry within {@code horizonUs} beyond its bookings. */
  double getFreeBytes(long nowUs, long horizonUs, double typicalKbps) {
    long freeUs = nowUs + horizonUs - Math.max(nowUs, downlinkFreeAtUs);
    return freeUs > 0 ? freeUs * getKbps(typicalKbps) / 8000 : 0;
  }

  /**
   * Returns by how much saved video overbooks the downlink. It fills the link, and records are not
   * booked, so a queue would otherwise grow until live video is withheld.
   */
  double getReplayBookingFactor(long nowUs) {
    return head.getQueueDelayUs(nowUs) > MAX_QUEUE_US / 2 ? DRAINING_FACTOR : 1;
  }

  /** Returns whether its downlink will have carried all bookings within {@code horizonUs}. */
  boolean hasFreeDownlink(long nowUs, long horizonUs) {
    return downlinkFreeAtUs < nowUs + horizonUs;
  }

  /** Returns whether the head needs symbols to show that it still delivers, as in a quiet scene. */
  boolean isIdle(long nowUs) {
    return nowUs - turnsFreeAtUs > FailoverBudget.LIMIT_US;
  }

  /**
   * Notes that one of {@code headCount} heads, {@code booked}, was given {@code byteCount} bytes.
   */
  void updateDeficit(long nowUs, HeadLink booked, int byteCount, int headCount) {
    deficitBytes =
        head.hasStartedWithin(nowUs, START_US)
            ? Math.max(
                -byteCount, deficitBytes + byteCount * (0.5 / headCount - (booked == this ? 1 : 0)))
            : Double.NEGATIVE_INFINITY;
  }

  /** Returns whether a new head needs the next transmission to take over a head's share. */
  boolean hasDeficit() {
    return deficitBytes >= 0;
  }

  /** Returns whether more bytes would only queue in the tower, ahead of the next key layer. */
  boolean isLagging(long nowUs) {
    return head.getQueueDelayUs(nowUs) > MAX_QUEUE_US + head.session.roundTrip.getMinimumUs();
  }

  private long getJitterUs() {
    RoundTripEstimator roundTrip = head.session.roundTrip;
    return roundTrip.hasSample() ? roundTrip.getSmoothedUs() - roundTrip.getMinimumUs() : 0;
  }

  /** Returns how far the turns are booked beyond the next one. */
  long getBacklogUs(long nowUs) {
    return Math.max(0, turnsFreeAtUs - getNextTurnUs(nowUs));
  }
}
