package org.gareplay.protocol.edge.session;

import org.gareplay.protocol.time.Times;

/** A phone's past as a head. It outlives a session, so that enrolling again resets nothing. */
public final class DutyRecord {
  private long failedAtUs = Times.NEVER_US;
  private long servedUntilUs = Times.NEVER_US;
  private long dutyUs;
  private long changedAtUs;
  private boolean serving;
  private boolean replacementPending;

  /** Returns the time served minus the time rested since, which keeps duty below one half. */
  public long getDutyUs(long nowUs) {
    long elapsedUs = nowUs - changedAtUs;
    return Math.max(0, dutyUs + (serving ? elapsedUs : -elapsedUs));
  }

  public void setServing(long nowUs, boolean serving) {
    dutyUs = getDutyUs(nowUs);
    changedAtUs = nowUs;
    servedUntilUs = this.serving ? nowUs : servedUntilUs;
    this.serving = serving;
  }

  /** Returns when the phone's last term at this edge ended. */
  public long getServedUntilUs() {
    return servedUntilUs;
  }

  public void forgetTermEnd() {
    servedUntilUs = Times.NEVER_US;
  }

  /** Returns when the phone last failed as a head or a standby. */
  public long getFailedAtUs() {
    return failedAtUs;
  }

  /** Returns whether the phone was lost as a stand-in, and no other has started for it yet. */
  public boolean isReplacementPending() {
    return replacementPending;
  }

  public void setReplacementPending(boolean replacementPending) {
    this.replacementPending = replacementPending;
  }

  public void recordFailure(long nowUs) {
    failedAtUs = nowUs;
  }
}
