package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.Duty;

/**
 * Has each head's stripes copied to one of the first standbys while no head seems to deliver them.
 * A takeover needs no round trip, but would have no new video to send until one had passed.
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
  private final List<Candidate> receivers = new ArrayList<>();
  private long outageSinceUs = Times.FOREVER_US;

  StandbyPrefetch(
      LeaseTable table, CandidatePool pool, LeaseMonitor monitor, DownloaderBudget downloaders) {
    this.table = table;
    this.pool = pool;
    this.monitor = monitor;
    this.downloaders = downloaders;
  }

  /** Starts or ends the copying, by the messages that have been read up to {@code readUpToUs}. */
  void updateReceivers(long nowUs, long readUpToUs) {
    boolean outage =
        !table.heads.isEmpty()
            && table.heads.stream().allMatch(head -> monitor.isSuspect(readUpToUs, head.candidate));
    outageSinceUs = outage ? Math.min(outageSinceUs, nowUs) : Times.FOREVER_US;
    boolean needed = outage && nowUs - outageSinceUs < MAX_DURATION_US;
    for (Candidate receiver : new ArrayList<>(receivers)) {
      if (!needed || receiver.getDuty() == Duty.MEMBER) {
        removePhone(nowUs, receiver);
      }
    }
    if (needed && receivers.isEmpty()) {
      addReceivers(
          nowUs,
          table.heads.stream().allMatch(head -> monitor.isSilent(readUpToUs, head.candidate)));
    }
  }

  /** Adds receivers. Only an outage in which not all heads are {@code silent} needs the budget. */
  private void addReceivers(long nowUs, boolean silent) {
    for (Candidate standby : pool.standbys) {
      if (receivers.size() < table.heads.size()
          && standby.getDuty() == Duty.STANDBY
          && nowUs - standby.session.getHeardAtUs() < SILENCE_US
          && !standby.isDismissalPending()
          && (receivers.isEmpty()
              ? downloaders.canAdmitFirstHead(standby.session.phoneId)
              : downloaders.canAdmit(standby.session.phoneId))
          && (!receivers.isEmpty()
              || silent
              || starts.tryTake(nowUs, 1, STARTS_PER_SECOND, MAX_BURST_COUNT))) {
        receivers.add(standby);
        downloaders.beginDownload(standby.session.phoneId);
      }
    }
    for (int index = 0; index < table.heads.size() && !receivers.isEmpty(); index++) {
      table.heads.get(index).copyReceiver = receivers.get(index % receivers.size());
    }
  }

  /** Ends the copying to {@code phone}, if there is any. */
  void removePhone(long nowUs, Candidate phone) {
    if (receivers.remove(phone)) {
      downloaders.endDownload(nowUs, phone.session.phoneId);
      table.heads.stream()
          .filter(head -> head.copyReceiver == phone)
          .forEach(head -> head.copyReceiver = null);
    }
  }
}
