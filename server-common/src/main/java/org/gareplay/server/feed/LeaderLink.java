package org.gareplay.server.feed;

import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;

/**
 * A client's path to the origin's leader, and the match time that it learns there. The client sends
 * heartbeats to every replica. While the leader does not answer directly, it asks the followers to
 * pass them on, and uses the first one that returns an answer.
 */
public final class LeaderLink {
  private static final long UNHEARD = Long.MIN_VALUE;

  private final long timeoutUs;
  private final MatchClock clock = new MatchClock();
  private int replicaId = -1;
  private int relayId = -1;
  private long heardAtUs;
  private long heardDirectlyAtUs = UNHEARD;
  private long wallOffsetMs;
  private volatile OriginMessage.CommitReceipt receipt = OriginMessage.CommitReceipt.NONE;

  /** A path counts as broken after {@code timeoutUs} without an answer. */
  public LeaderLink(long timeoutUs) {
    this.timeoutUs = timeoutUs;
  }

  public MatchClock getClock() {
    return clock;
  }

  /** Returns the replica that leads or relays, or -1 if the leader has not answered recently. */
  public int getReplicaId(long nowUs) {
    return nowUs - heardAtUs < timeoutUs ? replicaId : -1;
  }

  /** Returns the follower of the latest path that worked, or -1 if that was direct. */
  int getRelayId() {
    return relayId;
  }

  /** Returns how far {@code wallClockUs}, read at {@code nowUs}, is ahead of the median replica. */
  public long getWallClockSkewMs(long nowUs, long wallClockUs) {
    return clock.isRunning() ? (wallClockUs - clock.toMatchUs(nowUs)) / 1000 - wallOffsetMs : 0;
  }

  public OriginMessage.Heartbeat createHeartbeat(long nowUs, int receiverId) {
    if (heardDirectlyAtUs == UNHEARD) {
      heardDirectlyAtUs = nowUs;
    }
    return new OriginMessage.Heartbeat(
        nowUs, clock.getWitnessUs(nowUs), needsRelay(nowUs, receiverId), receipt);
  }

  /** Sends {@code next} with each heartbeat, unless the current receipt covers it. */
  public void addReceipt(OriginMessage.CommitReceipt next) {
    if (next.supersedes(receipt)) {
      receipt = next;
    }
  }

  OriginMessage.CommitReceipt getReceipt() {
    return receipt;
  }

  public void onReply(long nowUs, int senderId, OriginMessage.LeaderReply reply) {
    addReceipt(reply.receipt());
    if (senderId == reply.leaderId()) {
      heardDirectlyAtUs = nowUs;
    } else if (!needsRelay(nowUs, senderId)) {
      return;
    }
    replicaId = senderId;
    relayId = senderId == reply.leaderId() ? -1 : senderId;
    heardAtUs = nowUs;
    wallOffsetMs = reply.wallOffsetMs();
    if (reply.echoedUs() != MatchClock.UNKNOWN) {
      clock.addSample(reply.echoedUs(), nowUs, reply.matchUs());
    }
  }

  private boolean needsRelay(long nowUs, int followerId) {
    int currentId = getReplicaId(nowUs);
    return nowUs - heardDirectlyAtUs >= timeoutUs && (currentId < 0 || currentId == followerId);
  }
}
