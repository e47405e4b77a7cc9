package org.gareplay.protocol.edge.lease;

import java.util.List;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** An appointed head, and the evidence about its health. */
public final class Head {
  private static final long MIN_SILENCE_TIMEOUT_US = 160_000;
  private static final long MAX_SILENCE_TIMEOUT_US = 450_000;

  public final Session session;
  final long appointedAtUs;

  /** The newest edge message that the head has confirmed. */
  public long receivedUpToUs;

  /** Stripes sent before this time have been transmitted. */
  public long transmittedUpToUs;

  /** When another head last heard this one. */
  public long witnessedAtUs;

  /** When this head last heard another one. */
  long heardPeerAtUs;

  /** Whether it holds a downloader slot. Until then it relays only what it has overheard. */
  public boolean supplied;

  int accusedPhoneId = -1;

  public DownlinkMessage.@Nullable HeadAssignment assignment;
  private long heartbeatAtUs;
  private boolean answered;

  /** A slowly decaying maximum of the intervals between heartbeats. */
  private double peakIntervalUs;

  Head(Session session, long nowUs) {
    this.session = session;
    appointedAtUs = nowUs;
    transmittedUpToUs = nowUs;
    resetEvidence(nowUs);
  }

  public static boolean isAnySupplied(List<Head> heads) {
    for (Head head : heads) {
      if (head.supplied) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the downlinks of most of {@code heads} lag by more than {@code lagUs}. */
  public static boolean areMostLagging(long nowUs, List<Head> heads, long lagUs) {
    return 2 * heads.stream().filter(head -> head.getQueueDelayUs(nowUs) > lagUs).count()
        > heads.size();
  }

  /** Returns how far the downlink lags beyond the shortest round trip of the link. */
  public long getQueueDelayUs(long nowUs) {
    return nowUs - receivedUpToUs - session.roundTrip.getMinimumUs();
  }

  /** Treats the head as healthy at {@code nowUs}. */
  void resetEvidence(long nowUs) {
    receivedUpToUs = nowUs;
    witnessedAtUs = nowUs;
    heardPeerAtUs = nowUs;
    heartbeatAtUs = nowUs;
  }

  /** Shortens the radio timeout of an adopted head, which may have failed at its previous edge. */
  void advanceRadioProbe() {
    witnessedAtUs -= HeadHealth.MIN_SUSPICION_US;
    heardPeerAtUs -= HeadHealth.MIN_SUSPICION_US;
  }

  void recordHeartbeat(long nowUs, UplinkMessage.Heartbeat heartbeat) {
    peakIntervalUs =
        answered ? Math.max(0.998 * peakIntervalUs, (double) (nowUs - heartbeatAtUs)) : 0;
    answered = true;
    heartbeatAtUs = nowUs;
    receivedUpToUs = Math.min(nowUs, Math.max(receivedUpToUs, heartbeat.receivedUpToUs()));
    transmittedUpToUs = receivedUpToUs - 1000L * heartbeat.backlogMs();
    heardPeerAtUs = Math.max(heardPeerAtUs, nowUs - 1000L * heartbeat.silenceMs());
    accusedPhoneId = heartbeat.polluterId();
  }

  /** Returns whether heartbeats have stopped. The timeout grows with the link's jitter. */
  boolean isSilent(long nowUs) {
    double timeoutUs =
        Math.min(MAX_SILENCE_TIMEOUT_US, Math.max(MIN_SILENCE_TIMEOUT_US, 2 * peakIntervalUs));
    return nowUs - heartbeatAtUs
        > (answered
            ? Math.max(timeoutUs, session.roundTrip.getMarginUs())
            : Math.max(timeoutUs, session.roundTrip.getTimeoutUs()));
  }
}
