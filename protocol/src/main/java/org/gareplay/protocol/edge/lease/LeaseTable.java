package org.gareplay.protocol.edge.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** The leases of one cluster, and what follows when one is granted or revoked. */
final class LeaseTable {
  /** In the order of their turns. */
  final List<Lease> leases = new ArrayList<>();

  /** The holders. The scheduler keeps a reference to this list. */
  final List<Head> heads = new ArrayList<>();

  /** Is told of each head that will not transmit what it was sent. */
  Consumer<Head> lossListener = head -> {};

  private final EdgeHost host;
  private final Downlink downlink;
  private final DownloaderBudget downloaders;
  private final Counters counters;

  LeaseTable(EdgeHost host, Downlink downlink, DownloaderBudget downloaders, Counters counters) {
    this.host = host;
    this.downlink = downlink;
    this.downloaders = downloaders;
    this.counters = counters;
  }

  @Nullable Lease findLease(int phoneId) {
    for (Lease lease : leases) {
      if (lease.isHeldBy(phoneId)) {
        return lease;
      }
    }
    return null;
  }

  Lease addLease() {
    assert leases.size() < HeadAssignment.MAX_HEAD_COUNT;
    Lease lease = new Lease();
    leases.add(lease);
    return lease;
  }

  Head grantLease(long nowUs, Lease lease, Session session) {
    assert lease.head == null && findLease(session.phoneId) == null;
    for (Lease other : leases) {
      Head holder = other.head;
      if (other.predecessorId == session.phoneId && (holder == null || !holder.confirmed)) {
        lease.swapPredecessors(other); // A head that returns replaces itself.
      }
    }
    Head head = new Head(session, nowUs);
    lease.head = head;
    heads.add(head);
    counters.increment("head_appointments");
    host.onHeadAppointed(session.phoneId);
    return head;
  }

  /** Reports whom a head replaces. Until it confirms, it may have taken over another lease. */
  void reportSuccession(Lease lease, Session session) {
    if (lease.predecessorServed) {
      host.onHeadReplaced(session.phoneId, lease.predecessorId);
    }
  }

  /** Ends the term of the holder, if any. In a planned handover it still sends its queue. */
  void revokeLease(long nowUs, Lease lease, boolean planned) {
    Head head = lease.head;
    if (head == null) {
      return;
    }
    Session session = head.session;
    lease.head = null;
    lease.vacatedAtUs = nowUs;
    lease.earlierId = lease.predecessorId;
    lease.predecessorId = session.phoneId;
    lease.predecessorServed =
        head.heardHeartbeatCount * Heartbeat.INTERVAL_US >= FailoverBudget.LIMIT_US;
    heads.remove(head);
    if (head.supplied) {
      downloaders.endDownload(nowUs, session.phoneId);
    }
    downlink.sendDismissal(nowUs, session);
    host.onHeadRemoved(session.phoneId, planned);
  }

  /** Revokes the lease of a head that will not transmit what it was sent. */
  void expireLease(long nowUs, Lease lease, Head head, boolean planned) {
    revokeLease(nowUs, lease, planned);
    head.session.failedAtUs = planned ? head.session.failedAtUs : nowUs;
    head.transmittedUpToUs = Math.min(head.transmittedUpToUs, head.owedSinceUs);
    lossListener.accept(head);
  }

  /** Dismisses a phone that acts as a head without a lease, by a takeover or from another edge. */
  void rejectClaim(long nowUs, Session session, boolean takeover) {
    if (takeover) {
      counters.increment("head_takeovers_rejected");
      session.failedAtUs = nowUs;
    }
    if (takeover || session.dismissedAtUs == Times.NEVER_US) {
      host.onHeadRemoved(session.phoneId, true);
    }
    downlink.sendDismissal(nowUs, session);
  }

  /** Gives downloader slots to the heads that lack one, as far as the budget allows. */
  void supplyHeads() {
    for (Head head : heads) {
      if (!head.supplied && canSupply(head)) {
        head.supplied = true;
        downloaders.beginDownload(head.session.phoneId);
      }
    }
  }

  private boolean canSupply(Head head) {
    int phoneId = head.session.phoneId;
    if (head.adopted || !Head.isAnySupplied(heads)) {
      return downloaders.canAdmit(phoneId);
    }
    // A visitor may load another sector, and a dead appointee would waste a scarce slot.
    return !head.session.visitor
        && (head.confirmed
            ? downloaders.canAdmitWithMargin(phoneId)
            : downloaders.canAdmitOptional(phoneId));
  }
}
