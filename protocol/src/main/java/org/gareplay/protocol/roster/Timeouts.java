package org.gareplay.protocol.roster;

import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/**
 * The timers of the selection. See journal/roster.md for the bound and the measured alternatives.
 *
 * @param evidenceUs a phone expires this long after it last served
 * @param turnUs replaces {@code evidenceUs} while the phone's heartbeat is overdue
 * @param heartbeatUs a heartbeat is overdue this long after the previous one was sent
 * @param rankStepUs how long a standby has to show a frame, before the next one starts too
 */
public record Timeouts(long evidenceUs, long turnUs, long heartbeatUs, long rankStepUs) {
  /** Send jitter of 10 ms, and the difference between two turn clocks. */
  static final long RANK_STEP_US = 12_000;

  /** The jitter of a head's last frame, and twice the error of a turn clock. */
  static final long MARGIN_US = 20_000;

  /** What the promise leaves after a rank step for every standby. */
  static final long EVIDENCE_US =
      FailoverBudget.LIMIT_US - HeadAssignment.MAX_STANDBY_COUNT * RANK_STEP_US - MARGIN_US;

  /**
   * In a longer cycle, each sender also transmits a beacon in a peer's turn. A standby that misses
   * two frames in a row then still receives a third before {@link #EVIDENCE_US} has passed.
   */
  public static final long MAX_CYCLE_WITHOUT_BEACON_US = (EVIDENCE_US - MARGIN_US) / 3;

  /**
   * A standby yields to the heads at once, and to another standby only after this time. A
   * replacement counts once it has sent a quarter of a head's share of one second.
   */
  static final long MIN_TERM_US = FailoverBudget.LIMIT_US / 3;

  /** The longest silence of a head in a short cycle: 110 ms between beacons, and a 150 ms scan. */
  private static final long MIN_TURN_US = 260_000;

  public Timeouts {
    if (rankStepUs <= 0 || heartbeatUs <= 0 || turnUs <= 0 || turnUs > evidenceUs) {
      throw new IllegalArgumentException(
          "expected positive timeouts and turnUs <= evidenceUs, but evidenceUs is "
              + evidenceUs
              + ", turnUs "
              + turnUs
              + ", heartbeatUs "
              + heartbeatUs
              + " and rankStepUs "
              + rankStepUs);
    }
  }

  /**
   * Derives the phones' timeouts.
   *
   * @param frameGapUs the longest time between two frames of one sender
   * @param towerDelayUs the longest one-way delay that the edge measures, without stalls
   */
  public static Timeouts deriveTimeouts(long frameGapUs, long towerDelayUs) {
    return new Timeouts(
        EVIDENCE_US,
        Math.min(EVIDENCE_US, Math.max(MIN_TURN_US, frameGapUs + MARGIN_US)),
        Heartbeat.INTERVAL_US + towerDelayUs + MARGIN_US,
        RANK_STEP_US);
  }

  /** Returns the edge's timeouts: it sees a standby's first frame only after a round trip. */
  public Timeouts toEdgeTimeouts() {
    return new Timeouts(evidenceUs, turnUs, heartbeatUs, 2 * heartbeatUs);
  }

  /**
   * Returns for how long a phone still serves without a reception on a link. The edge confirms no
   * such phone, so it expires {@code evidenceUs} after the fault, like a mute one.
   */
  public long getLinkUs() {
    return evidenceUs - turnUs;
  }

  /**
   * Returns for how long the edge still confirms a phone whose radio receives nothing. The overdue
   * heartbeat and the report of it take the rest of {@code evidenceUs}.
   */
  public long getReceptionUs() {
    return Math.max(0, evidenceUs - 2 * heartbeatUs);
  }
}
