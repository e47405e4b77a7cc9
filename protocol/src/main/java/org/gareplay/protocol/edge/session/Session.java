package org.gareplay.protocol.edge.session;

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

  public final int connectionId;
  public final int phoneId;
  public final PlaybackLedger.Viewer viewer = new PlaybackLedger.Viewer();
  public UplinkMessage.Status status;

  /** When the newest status, heartbeat or member's ping arrived. */
  public long heardAtUs;

  public long statusRequestedAtUs = Times.NEVER_US;

  /** The round trip to the phone, with the time that messages wait in its downlink queue. */
  public final RoundTripEstimator roundTrip = new RoundTripEstimator();

  /** The edge time up to which the phone has received all messages. */
  public long confirmedAtUs;

  /** What a head or a standby was last sent; null for a member. */
  public DownlinkMessage.@Nullable HeadAssignment assignment;

  public final DutyRecord dutyRecord;

  /** Tower symbols that the phone was sent for relaying. */
  public long relayedSymbolCount;

  /** Whether the ticket is for another sector, to which the phone may still be attached. */
  public boolean visitor;

  /** Keeps one phone from using up the direct-download budget of the others. */
  public final TokenBucket downloadAllowance;

  /** Limits the work and the control bytes that this phone's messages can cause. */
  public final TokenBucket messageAllowance;

  /** Limits the content bytes for which this phone receives checksums. */
  public final TokenBucket checksumAllowance;

  /** Creates a session that continues the limits and the record of the phone's previous one. */
  public Session(int connectionId, UplinkMessage.Status status, @Nullable Session previous) {
    dutyRecord = previous == null ? new DutyRecord() : previous.dutyRecord;
    downloadAllowance = previous == null ? new TokenBucket() : previous.downloadAllowance;
    messageAllowance = previous == null ? new TokenBucket() : previous.messageAllowance;
    checksumAllowance = previous == null ? new TokenBucket() : previous.checksumAllowance;
    this.connectionId = connectionId;
    this.status = status;
    phoneId = status.ticket().phoneId();
  }

  /**
   * Notes that the phone received the message of {@code edgeTimeUs}, and answered {@code holdUs}
   * later. Returns whether that is news.
   */
  public boolean recordConfirmation(long nowUs, long edgeTimeUs, long holdUs) {
    boolean advanced = edgeTimeUs > confirmedAtUs && edgeTimeUs <= nowUs;
    if (advanced) {
      confirmedAtUs = edgeTimeUs;
      roundTrip.addSample(nowUs - edgeTimeUs - holdUs);
    }
    return advanced;
  }

  /** Returns whether the phone has not answered the latest request for proof of life. */
  public boolean isStatusPending() {
    return heardAtUs < statusRequestedAtUs;
  }

  public boolean hasLowBattery() {
    return status.batteryPercent() < UplinkMessage.Status.LOW_BATTERY_PERCENT;
  }

  public boolean isDisplaced() {
    return status.radio().placement() == Placement.DISPLACED;
  }

  public boolean isRemote() {
    return status.radio().placement() == Placement.REMOTE;
  }
}
