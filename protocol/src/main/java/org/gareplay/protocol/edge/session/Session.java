package org.gareplay.protocol.edge.session;

import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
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
  public long heardAtUs;

  /** The round trip to the phone, with the time that messages wait in its downlink queue. */
  public final RoundTripEstimator roundTrip = new RoundTripEstimator();

  /** The edge time of the newest message that the phone has confirmed. */
  private long confirmedAtUs;

  public long statusRequestedAtUs = Times.NEVER_US;
  public long dismissedAtUs = Times.NEVER_US;

  /** When the phone became a standby, or {@link Times#NEVER_US} if it is none. */
  public long standbySinceUs = Times.NEVER_US;

  /** The phone failed as a head, and is a last resort until this time. */
  public long penalisedUntilUs;

  /**
   * When the phone's radio last failed, or {@link Times#NEVER_US} if it has passed a check since.
   */
  public long radioFailedAtUs;

  public long radioPassedAtUs = Times.NEVER_US;
  public long headDutyUs;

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
    penalisedUntilUs = previous == null ? Times.NEVER_US : previous.penalisedUntilUs;
    radioFailedAtUs = previous == null ? Times.NEVER_US : previous.radioFailedAtUs;
    headDutyUs = previous == null ? 0 : previous.headDutyUs;
    downloadAllowance = previous == null ? new TokenBucket() : previous.downloadAllowance;
    messageAllowance = previous == null ? new TokenBucket() : previous.messageAllowance;
    checksumAllowance = previous == null ? new TokenBucket() : previous.checksumAllowance;
    this.connectionId = connectionId;
    this.status = status;
    phoneId = status.ticket().phoneId();
  }

  /** Notes that the phone has received what the edge sent up to {@code edgeTimeUs}. */
  public void recordConfirmation(long nowUs, long edgeTimeUs) {
    if (edgeTimeUs > confirmedAtUs && edgeTimeUs <= nowUs) {
      confirmedAtUs = edgeTimeUs;
      roundTrip.addSample(nowUs - edgeTimeUs);
    }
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
