package org.gareplay.protocol.phone.acquire;

import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.Urgency;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.time.Times;

/** What a phone hears the heads doing, and whether they reach it well enough. */
public final class HeadActivity {
  private static final long HEAD_TIMEOUT_US = 700_000;

  private final LocalTimer timer;
  private long heardAtUs = Times.NEVER_US;
  private long idleAtUs = Times.NEVER_US;

  /** When heads were last heard sending video of each urgency or a lower one. */
  private long keyAtUs = Times.NEVER_US;

  private long dependentAtUs = Times.NEVER_US;
  private long replayAtUs = Times.NEVER_US;

  /** Smoothed frames from heads per source symbol of a key-layer generation. */
  private double coverage = 1;

  public HeadActivity(LocalTimer timer) {
    this.timer = timer;
  }

  public void onDataFrame(Urgency urgency) {
    heardAtUs = timer.getNowUs();
    keyAtUs = timer.getNowUs();
    dependentAtUs = urgency == Urgency.LIVE_KEY ? dependentAtUs : timer.getNowUs();
    replayAtUs = urgency == Urgency.REPLAY ? timer.getNowUs() : replayAtUs;
  }

  public void onControlFrame(FrameBody body) {
    heardAtUs = timer.getNowUs();
    idleAtUs =
        body instanceof FrameBody.Beacon beacon && beacon.idle() ? timer.getNowUs() : idleAtUs;
  }

  public void recordCoverage(GenerationState generation) {
    coverage +=
        Math.min(0.5, generation.symbolCount / 100.0)
            * (Math.min(1, (double) generation.headFrameCount / generation.symbolCount) - coverage);
  }

  public boolean isAudible() {
    return timer.getNowUs() - heardAtUs < HEAD_TIMEOUT_US;
  }

  /** Returns whether heads deliver most of each generation to this phone. */
  public boolean isCovering() {
    return isAudible() && coverage > 0.7;
  }

  boolean isIdle() {
    return idleAtUs > keyAtUs;
  }

  /** Returns when a head last said that it has nothing to send. */
  long getIdleAtUs() {
    return idleAtUs;
  }

  /** Returns when a head last sent video that does not take precedence over {@code urgency}. */
  long getOtherWorkAtUs(Urgency urgency) {
    return switch (urgency) {
      case LIVE_KEY -> keyAtUs;
      case LIVE_DEPENDENT -> dependentAtUs;
      case REPLAY -> replayAtUs;
    };
  }
}
