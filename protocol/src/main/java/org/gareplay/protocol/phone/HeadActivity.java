package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.FrameBody;

/** What a phone hears the heads doing, and whether they reach it well enough. */
final class HeadActivity {
  private static final long HEAD_TIMEOUT_US = 700_000;

  private final PhoneContext context;
  private long heardAtUs = PhoneContext.NEVER_US;
  private long idleAtUs = PhoneContext.NEVER_US;

  /** When heads were last heard sending video of each urgency or a lower one. */
  private long keyAtUs = PhoneContext.NEVER_US;

  private long dependentAtUs = PhoneContext.NEVER_US;
  private long replayAtUs = PhoneContext.NEVER_US;

  /** Smoothed frames from heads per source symbol of a key-layer generation. */
  private double coverage = 1;

  HeadActivity(PhoneContext context) {
    this.context = context;
  }

  void onDataFrame(Urgency urgency) {
    heardAtUs = context.nowUs;
    keyAtUs = context.nowUs;
    dependentAtUs = urgency == Urgency.LIVE_KEY ? dependentAtUs : context.nowUs;
    replayAtUs = urgency == Urgency.REPLAY ? context.nowUs : replayAtUs;
  }

  void onControlFrame(FrameBody body) {
    heardAtUs = context.nowUs;
    idleAtUs = body instanceof FrameBody.Beacon beacon && beacon.idle() ? context.nowUs : idleAtUs;
  }

  void recordCoverage(GenerationState generation) {
    coverage +=
        Math.min(0.5, generation.symbolCount / 100.0)
            * (Math.min(1, (double) generation.headFrameCount / generation.symbolCount) - coverage);
  }

  boolean isAudible() {
    return context.nowUs - heardAtUs < HEAD_TIMEOUT_US;
  }

  /** Returns whether heads deliver most of each generation to this phone. */
  boolean isCovering() {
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
