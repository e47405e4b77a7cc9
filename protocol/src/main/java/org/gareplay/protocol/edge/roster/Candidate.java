package org.gareplay.protocol.edge.roster;

import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.radio.FrameTags;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/**
 * An enrolled phone's duty, and what it and its peers have reported about its radio. Reports are
 * dated on the cluster's turn clock, so their delay in the tower does not change them.
 */
final class Candidate {
  /** A head that hears no other has by then had three queries go unanswered. */
  private static final long MIN_SUSPECT_US =
      FailoverBudget.SILENCE_US + 3 * FailoverBudget.QUERY_INTERVAL_US;

  final Session session;
  final Strength strength = new Strength();

  /** When its latest term ended in which no peer heard it. */
  long unheardTermEndUs = Times.NEVER_US;

  private Duty duty = Duty.MEMBER;
  private long dutySinceUs = Times.NEVER_US;
  private long dismissedAtUs = Times.NEVER_US;
  private long stoppedAtUs = Times.NEVER_US;
  private long reportedAtUs = Times.NEVER_US;
  private long receivingAtUs = Times.NEVER_US;
  private long witnessedAtUs = Times.NEVER_US;

  /** Null until a peer has heard it as a head. */
  private @Nullable FrameTags tags;

  private boolean claiming;

  private boolean departed;

  Candidate(Session session) {
    this.session = session;
  }

  Duty getDuty() {
    return duty;
  }

  long getDutySinceUs() {
    return dutySinceUs;
  }

  void setDuty(long nowUs, Duty next) {
    stoppedAtUs = duty.isTransmitting() && !next.isTransmitting() ? nowUs : stoppedAtUs;
    duty = next;

    dutySinceUs = nowUs;
    dismissedAtUs = next == Duty.MEMBER ? nowUs : dismissedAtUs;
    session.dutyRecord.setServing(nowUs, next == Duty.HEAD);
  }

  /** Notes that the phone has left this edge. A dismissal would reach it only after its return. */
  void markDeparted() {
    departed = true;
  }

  boolean hasDeparted() {
    return departed;
  }

  /** Returns whether the phone's messages may predate its latest dismissal. */
  boolean isDismissalPending() {
    return session.getConfirmedAtUs() < dismissedAtUs;
  }

  /** Returns whether it may still transmit its last term's queue, and so would add no sender. */
  boolean isDraining(long nowUs) {
    return nowUs - stoppedAtUs < 2 * FailoverBudget.LIMIT_US;
  }

  /** Notes a heartbeat, and returns the length of the radio silence on duty that it ends, or 0. */
  long onHeartbeat(long nowUs, Heartbeat heartbeat) {
    long previousReportedAtUs = reportedAtUs;
    long previousReceivingAtUs = receivingAtUs;
    reportedAtUs = Math.min(nowUs, heartbeat.clockUs());
    claiming = heartbeat.claim() != null;
    receivingAtUs = reportedAtUs - 1000L * heartbeat.silenceMs();
    return previousReceivingAtUs > dutySinceUs && receivingAtUs > previousReportedAtUs
        ? previousReportedAtUs - previousReceivingAtUs
        : 0;
  }

  /** Returns whether heartbeats are missing before {@code next}. A stall only delays them. */
  boolean hasLostHeartbeatsBefore(Heartbeat next) {
    long intervalUs = claiming ? Heartbeat.INTERVAL_US : Heartbeat.STANDBY_INTERVAL_US;
    return reportedAtUs > Times.NEVER_US
        && next.clockUs() - reportedAtUs > intervalUs + FailoverBudget.SILENCE_US / 2;
  }

  /** Returns whether the newest heartbeat was that of a transmitting phone. */
  boolean isClaiming() {
    return claiming;
  }

  /**
   * Notes that a peer last heard a head's frame under the phone's address at {@code timeUs}.
   * Anybody can send one, so it counts only as far as {@code tagSample} proves a transmission.
   */
  void onSighting(long timeUs, int tagSample) {
    tags = tags == null ? new FrameTags(session.getStatus().ticket()) : tags;
    // The sampled frame may be the first one since the peer's previous report.
    long provenUs = tags.verifySample(tagSample, timeUs) + Heartbeat.STANDBY_INTERVAL_US;
    witnessedAtUs = Math.max(witnessedAtUs, Math.min(timeUs, provenUs));
  }

  /** Returns when the newest heartbeat was sent. */
  long getReportedAtUs() {
    return reportedAtUs;
  }

  /** Returns when the radio last received a frame, by the newest heartbeat. */
  long getReceivingAtUs() {
    return receivingAtUs;
  }

  long getWitnessedAtUs() {
    return witnessedAtUs;
  }

  /** Returns whether peers have heard it well after its newest message to the edge. */
  boolean hasOutlivedLink() {
    return witnessedAtUs > session.getHeardAtUs() + FailoverBudget.SILENCE_US;
  }

  /** Returns the latest time at which transmitter, receiver and tower link are known to work. */
  long getServedAtUs() {
    return Math.min(witnessedAtUs, receivingAtUs);
  }

  /** Returns whether the newest heartbeat, if any, shows a working receiver. */
  boolean isReceiving() {
    return reportedAtUs - receivingAtUs < FailoverBudget.OVERDUE_US;
  }

  /** Returns whether its radio has received nothing for longer than a scan lasts. */
  boolean isRadioSilent() {
    return reportedAtUs - receivingAtUs > FailoverBudget.SILENCE_US;
  }

  /** Returns whether standbys must learn of its receiver's silence now, to take over in time. */
  boolean isReceiverSuspect() {
    long timeoutUs = FailoverBudget.EXPIRY_US - session.roundTrip.getSmoothedUs();
    return !isReceiving() || reportedAtUs - receivingAtUs > Math.max(MIN_SUSPECT_US, timeoutUs);
  }

  /** Returns whether its radio receives, and an assignment would reach it at once. */
  boolean isReady() {
    long lagUs = session.getHeardAtUs() - Math.max(dutySinceUs, session.getConfirmedAtUs());
    return isReceiving()
        && !isDismissalPending()
        && session.getConfirmedAtUs() >= session.getStatusRequestedAtUs()
        && lagUs - session.roundTrip.getMinimumUs() < Head.MAX_QUEUE_DELAY_US;
  }
}
