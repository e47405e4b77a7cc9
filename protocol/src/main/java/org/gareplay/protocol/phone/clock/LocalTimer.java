package org.gareplay.protocol.phone.clock;

import org.gareplay.protocol.time.Times;

/** The phone's monotonic time of the event being handled, and its single timer. */
public final class LocalTimer {
  private long nowUs;
  private long nextTimerUs = Times.FOREVER_US;

  public long getNowUs() {
    return nowUs;
  }

  public void setNowUs(long nowUs) {
    this.nowUs = nowUs;
  }

  public long getNextTimerUs() {
    return nextTimerUs;
  }

  /** Replaces all earlier timer requests by one at {@code timeUs}. */
  public void resetTimer(long timeUs) {
    nextTimerUs = timeUs;
  }

  /** Requests a timer at {@code timeUs} or earlier. */
  public void scheduleTimer(long timeUs) {
    nextTimerUs = Math.min(nextTimerUs, timeUs);
  }

  /** Returns whether {@code timeUs} has been reached, and otherwise requests a timer for it. */
  public boolean pollDeadline(long timeUs) {
    if (timeUs > nowUs) {
      scheduleTimer(timeUs);
    }
    return timeUs <= nowUs;
  }
}
