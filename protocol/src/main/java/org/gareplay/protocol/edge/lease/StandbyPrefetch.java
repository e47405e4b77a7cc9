package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.Objects;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.Duty;
import org.jspecify.annotations.Nullable;

/**
 * Has the heads' stripes copied to the first standby while no head seems to deliver them. Its
 * takeover needs no round trip, but it would have no new video to send until one had passed.
 */
final class StandbyPrefetch {
  /** By then a takeover has been reported, and the deputy gets stripes of its own. */
  private static final long MAX_DURATION_US = 3 * LIMIT_US / 2;

  /** Bounds the false alarms where phones hardly hear each other. */
  private static final double STARTS_PER_SECOND = 0.05;

  private static final int MAX_BURST_COUNT = 3;

  private final LeaseTable table;
  private final CandidatePool pool;
  private final LeaseMonitor monitor;
  private final DownloaderBudget downloaders;
  private final TokenBucket starts = new TokenBucket();
  private @Nullable Candidate receiver;
  private long outageSinceUs = Times.FOREVER_US;

  StandbyPrefetch(
      LeaseTable table, CandidatePool pool, LeaseMonitor monitor, DownloaderBudget downloaders) {
    this.table = table;
    this.pool = pool;
    this.monitor = monitor;
    this.downloaders = downloaders;
  }

  /** Starts or ends the copying, by the messages that have been read up to {@code readUpToUs}. */
  void updateReceiver(long nowUs, long readUpToUs) {
    boolean outage =
        !table.heads.isEmpty()
            && table.heads.stream().allMatch(head -> monitor.isSuspect(readUpToUs, head.candidate));
    outageSinceUs = outage ? Math.min(outageSinceUs, nowUs) : Times.FOREVER_US;
    boolean needed = outage && nowUs - outageSinceUs < MAX_DURATION_US;
    if (receiver != null && (!needed || receiver.getDuty() == Duty.MEMBER)) {
      endDownload(nowUs);
    } else if (receiver == null && needed) {
      beginDownload(nowUs);
    }
    for (Head head : table.heads) {
      head.copyReceiver = receiver == null ? null : receiver.session;
    }
  }

  private void beginDownload(long nowUs) {
    Candidate standby =
        pool.standbys.stream()
            .filter(phone -> phone.getDuty() == Duty.STANDBY)
            .filter(phone -> nowUs - phone.session.getHeardAtUs() < SILENCE_US)
            .findFirst()
            .orElse(null);
    if (standby != null
        && downloaders.canAdmit(standby.session.phoneId)
        && starts.tryTake(nowUs, 1, STARTS_PER_SECOND, MAX_BURST_COUNT)) {
      receiver = standby;
      downloaders.beginDownload(standby.session.phoneId);
    }
  }

  /** Ends the copying to {@code candidate}, whose session ends. */
  void removePhone(long nowUs, Candidate candidate) {
    if (candidate == receiver) {
      endDownload(nowUs);
    }
  }

  private void endDownload(long nowUs) {
    downloaders.endDownload(nowUs, Objects.requireNonNull(receiver).session.phoneId);
    receiver = null;
    table.heads.forEach(head -> head.copyReceiver = null);
  }
}
