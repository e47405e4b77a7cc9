package org.gareplay.emulator.harness;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;

/** Decides whether a phone of the sender's cluster can still use a video frame. */
record FrameUtility(
    RunContext context, ClusterCoverage coverage, Publications publications, Fans fans) {
  /** A head's first copy of a segment may leave this long after other heads have completed it. */
  private static final long FIRST_TRANSMISSION_US = 500_000;

  boolean isUsable(long timeUs, int sender, byte[] videoFrame) {
    Publications.LiveSegment segment =
        publications.findSegment(
            ((FrameBody.Data) Frame.parseFrame(videoFrame).body()).generationId());
    if (segment == null) {
      return true;
    }
    long ageUs = timeUs - segment.publishedAtUs();
    boolean isBeforeDeadline = ageUs <= 1000L * context.scenario.playoutDelayMs();
    return (isBeforeDeadline && ageUs <= FIRST_TRANSMISSION_US)
        || coverage.getMembers(context.getCurrentCluster(context.phones.get(sender))).stream()
            .map(phone -> fans.getFan(phone.index))
            .anyMatch(
                fan ->
                    (isBeforeDeadline && fan.awaitsOutcome(segment)) || fan.hasRequested(segment));
  }
}
