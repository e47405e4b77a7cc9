package org.gareplay.protocol.edge.session;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** The soft state that an edge holds about one enrolled phone. */
public final class Session {
  /**
   * Dependent layers are withheld from a phone whose downlink lags this much; all at twice this.
   */
  public static final long CONGESTION_LAG_US = 900_000;

  /** A former head's audience is not measured, so the last verdict on it holds for this long. */
  private static final long ISOLATION_US = 30_000_000;

  /** A transfer that is unconfirmed for this long was lost with the phone's link. */
  private static final long TRANSFER_TIMEOUT_US = 30_000_000;

  private record Transfer(long timeUs, int byteCount) {}

  public final int connectionId;
  public final int phoneId;
  public final PlaybackLedger.Viewer viewer;
  public final DutyRecord dutyRecord;

  /** The round trip to the phone, with the time that messages wait in its downlink queue. */
  public final RoundTripEstimator roundTrip = new RoundTripEstimator();

  /** Keeps one phone from using up the direct-download budget of the others. */
  public final TokenBucket downloadAllowance;

  /** Limits the work and the control bytes that this phone's messages can cause. */
  public final TokenBucket messageAllowance;

  /** Limits the content bytes for which this phone receives checksums. */
  public final TokenBucket checksumAllowance;

  private final boolean visitor;
  private UplinkMessage.Status status;
  private long heardAtUs;
  private long statusRequestedAtUs = Times.NEVER_US;
  private long confirmedAtUs;
  private long lostUpToUs = Times.NEVER_US;
  private long isolatedAtUs = Times.NEVER_US;
  private DownlinkMessage.@Nullable HeadAssignment assignment;
  private long relayedSymbolCount;
  private final Deque<Transfer> unconfirmed = new ArrayDeque<>(1);

  /** Creates a session that continues the limits and the record of the phone's previous one. */
  public Session(
      int connectionId, UplinkMessage.Status status, boolean visitor, @Nullable Session previous) {
    this.visitor = visitor;
    dutyRecord = previous == null ? new DutyRecord() : previous.dutyRecord;
    downloadAllowance = previous == null ? new TokenBucket() : previous.downloadAllowance;
    messageAllowance = previous == null ? new TokenBucket() : previous.messageAllowance;
    checksumAllowance = previous == null ? new TokenBucket() : previous.checksumAllowance;
    this.connectionId = connectionId;
    this.status = status;
    phoneId = status.ticket().phoneId();
    viewer = new PlaybackLedger.Viewer(phoneId);
  }

  public void onStatus(long nowUs, UplinkMessage.Status update) {
    // The request that a first status repeats is another edge's, and gives no round trip.
    if (update.requestedAtUs() == statusRequestedAtUs) {
      recordConfirmation(nowUs, statusRequestedAtUs, 0);
    }
    status = update;
    heardAtUs = nowUs;
  }

  public void onHeartbeat(long nowUs, UplinkMessage.Heartbeat heartbeat) {
    recordConfirmation(nowUs, heartbeat.receivedUpToUs(), 1000L * heartbeat.holdMs());
    heardAtUs = nowUs;
  }

  /** A member whose link has returned can fill a vacancy a round trip before its status. */
  public void onPing(long nowUs, UplinkMessage.Ping ping) {
    heardAtUs = ping.selected() && assignment == null ? nowUs : heardAtUs;
  }

  /** Notes that the phone received the message of {@code edgeTimeUs}, and held it for a time. */
  private void recordConfirmation(long nowUs, long edgeTimeUs, long holdUs) {
    if (edgeTimeUs > confirmedAtUs && edgeTimeUs <= nowUs) {
      confirmedAtUs = edgeTimeUs;
      removeTransfersBefore(edgeTimeUs);
      roundTrip.addSample(nowUs - edgeTimeUs - holdUs);
    }
  }

  public UplinkMessage.Status getStatus() {
    return status;
  }

  /** Returns when the newest status, heartbeat or member's ping arrived. */
  public long getHeardAtUs() {
    return heardAtUs;
  }

  /** Returns the edge time up to which the phone has received all messages. */
  public long getConfirmedAtUs() {
    return confirmedAtUs;
  }

  /** Returns what a phone on duty was last sent, or null. */
  public DownlinkMessage.@Nullable HeadAssignment getAssignment() {
    return assignment;
  }

  void setAssignment(DownlinkMessage.HeadAssignment assignment) {
    this.assignment = assignment;
  }

  /** Notes that the phone has no assignment. If it is on duty, it is sent one again. */
  public void forgetAssignment() {
    assignment = null;
  }

  /** Returns the tower symbols that the phone was sent for relaying. */
  public long getRelayedSymbolCount() {
    return relayedSymbolCount;
  }

  void countRelayedSymbols(int symbolCount) {
    relayedSymbolCount += symbolCount;
  }

  /** Records {@code byteCount} bytes of video that were sent at {@code timeUs}. */
  void addTransfer(long timeUs, int byteCount) {
    removeTransfersBefore(timeUs - TRANSFER_TIMEOUT_US);
    unconfirmed.addLast(new Transfer(timeUs, byteCount));
  }

  /** Notes that the unconfirmed video from before {@code nowUs} was lost with the phone's link. */
  public void markTransfersLost(long nowUs) {
    lostUpToUs = nowUs;
  }

  public long getLostUpToUs() {
    return lostUpToUs;
  }

  private void removeTransfersBefore(long timeUs) {
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().timeUs < timeUs) {
      unconfirmed.removeFirst();
    }
  }

  /** Returns the bytes of video that the phone was sent in any role, and has not confirmed. */
  public long countUnconfirmedBytes() {
    return unconfirmed.stream().mapToLong(Transfer::byteCount).sum();
  }

  /** Returns whether the ticket is for another sector, to which the phone may still be attached. */
  public boolean isVisitor() {
    return visitor;
  }

  void onStatusRequested(long nowUs) {
    statusRequestedAtUs = nowUs;
  }

  public long getStatusRequestedAtUs() {
    return statusRequestedAtUs;
  }

  /** Returns whether the phone has not answered the latest request for proof of life. */
  public boolean isStatusPending() {
    return heardAtUs < statusRequestedAtUs;
  }

  public boolean hasLowBattery() {
    return status.batteryPercent() < UplinkMessage.Status.LOW_BATTERY_PERCENT;
  }

  /** Notes that few of its block's phones hear this head. */
  public void markIsolated(long nowUs) {
    isolatedAtUs = nowUs;
  }

  /** Returns whether the phone is away from its block, by its own report or by the standbys'. */
  public boolean isDisplaced() {
    return status.radio().placement() == Placement.DISPLACED
        || heardAtUs - isolatedAtUs < ISOLATION_US;
  }

  public boolean isRemote() {
    return status.radio().placement() == Placement.REMOTE;
  }
}
