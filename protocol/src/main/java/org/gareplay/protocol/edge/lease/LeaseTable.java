package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.lease.Lease.State;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** The leases of one cluster, and what follows when one changes its state. */
final class LeaseTable {
  /** In the order of their turns. */
  final List<Lease> leases = new ArrayList<>();

  final List<Head> heads = new ArrayList<>();

  /**
   * The holders and deputies that can be sent stripes. The scheduler keeps a reference to this
   * list.
   */
  final List<Head> reachableHeads = new ArrayList<>();

  final SubstituteMonitor substitutes = new SubstituteMonitor();
  final DeputySupply deputies;

  private final EdgeHost host;
  private final CandidatePool pool;
  private final DownloaderBudget downloaders;
  private final Counters counters;
  private Consumer<Head> lossListener = head -> {};

  LeaseTable(EdgeHost host, CandidatePool pool, DownloaderBudget downloaders, Counters counters) {
    this.host = host;
    this.pool = pool;
    this.downloaders = downloaders;
    this.counters = counters;
    deputies = new DeputySupply(leases, downloaders, head -> lossListener.accept(head));
  }

  void setLossListener(Consumer<Head> listener) {
    lossListener = listener;
  }

  /** Returns the lease that a phone holds. */
  @Nullable Lease findLease(int phoneId) {
    for (Lease lease : leases) {
      if (lease.getState() != State.VACANT && lease.getHolderId() == phoneId) {
        return lease;
      }
    }
    return null;
  }

  Lease addLease(long servedAtUs) {
    assert leases.size() < HeadAssignment.MAX_HEAD_COUNT;
    leases.add(new Lease(servedAtUs));
    return leases.get(leases.size() - 1);
  }

  /** Removes a lease, and dismisses all that transmit at its position. */
  void removeLease(long nowUs, Lease lease) {
    new ArrayList<>(lease.substitutes).forEach(substitute -> releaseSubstitute(nowUs, substitute));
    Head head = lease.getHolder();
    substitutes.beginTerm(nowUs - SILENCE_US, head.candidate, lease);
    substitutes.endTerm(nowUs, head.candidate);
    revokeLease(nowUs, lease, true);
    leases.remove(lease);
  }

  void grantLease(long nowUs, Lease lease, Candidate candidate, boolean adopted) {
    int phoneId = candidate.session.phoneId;
    assert findLease(phoneId) == null : "phone " + phoneId + " already holds a lease";
    leases.forEach(other -> other.substitutes.remove(candidate));
    substitutes.onPromotion(nowUs, candidate, lease.getPredecessorServedAtUs());
    boolean promoted = candidate.getDuty() == Duty.DEPUTY;
    pool.setDuty(nowUs, candidate, Duty.HEAD);
    lease.grantTo(new Head(candidate, nowUs, adopted));
    lease.getHolder().promoted = promoted;
    heads.add(lease.getHolder());
    counters.increment("head_appointments");
    host.onHeadAppointed(phoneId);
  }

  /** Grants a lease whose holder was lost. */
  void replaceHolder(long nowUs, Lease lease, Candidate successor) {
    // With too few standbys, or after a long vacancy, a successor covers for no particular head.
    boolean named =
        successor.getDuty() == Duty.STANDBY
            && pool.standbys.size() >= leases.size()
            && nowUs - lease.getPredecessorHeardAtUs() < 2 * FailoverBudget.LIMIT_US;
    grantLease(nowUs, lease, successor, false);
    if (named) {
      host.onHeadReplaced(successor.session.phoneId, lease.getPredecessorId());
    }
  }

  /** Records a phone that transmits at the position of {@code lease} without holding it. */
  void addSubstitute(Lease lease, Candidate substitute) {
    lease.substitutes.add(substitute);
    substitutes.beginTerm(substitute.getDutySinceUs(), substitute, lease);
  }

  /** Has {@code standby} transmit beside the holder of {@code lease}. */
  void appointDeputy(long nowUs, Lease lease, Candidate standby) {
    pool.setDuty(nowUs, standby, Duty.DEPUTY);
    standby.markAppointedDeputy();
    addSubstitute(lease, standby);
    host.onHeadAppointed(standby.session.phoneId);
  }

  /** Passes a lease on. The former holder transmits until {@code successor} does. */
  void handOverLease(long nowUs, Lease lease, Candidate successor, boolean adopted) {
    Candidate predecessor = vacateLease(nowUs, lease).candidate;
    pool.setDuty(nowUs, predecessor, Duty.RETIRING);
    addSubstitute(lease, predecessor);
    grantLease(nowUs, lease, successor, adopted);
    host.onHeadReplaced(successor.session.phoneId, predecessor.session.phoneId);
  }

  /** Like {@link #handOverLease}, but the holder has a fault, and its stripes are sent again. */
  void handOverFaultyLease(long nowUs, Lease lease, Candidate successor) {
    Head head = lease.getHolder();
    head.session.dutyRecord.recordFailure(nowUs);
    reportLoss(nowUs, lease);
    handOverLease(nowUs, lease, successor, false);
    head.candidate.markFaulty();
    markSlotFailed(head);
  }

  private void markSlotFailed(Head head) {
    if (head.supplied) {
      downloaders.markFailed(head.session.phoneId);
    }
  }

  /** Gives the stripes that the holder has not transmitted to the other heads. */
  void reportLoss(long nowUs, Lease lease) {
    lossListener.accept(lease.getHolder());
    lease.getHolder().transmittedUpToUs = nowUs;
  }

  /** Dismisses the holder. Unless that is {@code planned}, it has failed. */
  void revokeLease(long nowUs, Lease lease, boolean planned) {
    boolean silent = lease.getState() == State.SILENT;
    Head head = vacateLease(nowUs, lease);
    if (!planned) {
      lease.markHolderLost();
      head.session.dutyRecord.recordFailure(nowUs);
      lossListener.accept(head);
      markSlotFailed(head);
    }
    if (silent && head.supplied) {
      RoundTripEstimator roundTrip = head.session.roundTrip;
      downloaders.abandonDownload(
          nowUs, head.session.phoneId, roundTrip.getTimeoutUs() - roundTrip.getMinimumUs());
    }
    pool.dismissPhone(nowUs, head.candidate);
    host.onHeadRemoved(head.session.phoneId, planned);
  }

  private Head vacateLease(long nowUs, Lease lease) {
    Head head = lease.vacate();
    heads.remove(head);
    reachableHeads.remove(head);
    if (head.supplied) {
      downloaders.endDownload(nowUs, head.session.phoneId);
    }
    return head;
  }

  /** Dismisses a phone that transmits without a lease. */
  void releaseSubstitute(long nowUs, Candidate candidate) {
    releaseSubstitute(nowUs, candidate, true);
  }

  /**
   * Dismisses a phone that transmits without a lease. Unless that is {@code planned}, it has
   * failed.
   */
  void releaseSubstitute(long nowUs, Candidate candidate, boolean planned) {
    leases.forEach(lease -> lease.substitutes.remove(candidate));
    substitutes.endTerm(nowUs, candidate);
    pool.dismissPhone(nowUs, candidate);
    host.onHeadRemoved(candidate.session.phoneId, planned);
  }

  /**
   * Gives downloader slots to the heads that lack one, as far as the budget allows. A silent head
   * keeps its slot, but gets stripes only if no other head and no deputy can.
   */
  void supplyHeads(long nowUs) {
    reachableHeads.clear();
    for (Lease lease : leases) {
      if (lease.getState() == State.OFFERED || lease.getState() == State.ACTIVE) {
        reachableHeads.add(lease.getHolder());
        if (!lease.getHolder().supplied && canSupply(lease)) {
          lease.getHolder().supplied = true;
          downloaders.beginDownload(lease.getHolderId());
        }
        assert !lease.getHolder().supplied || downloaders.isDownloading(lease.getHolderId())
            : "head " + lease.getHolderId() + " downloads without a slot";
      }
    }
    if (!Head.isAnySupplied(reachableHeads) && deputies.admitDeputies(nowUs)) {
      leases.stream()
          .filter(lease -> lease.getState() == State.SILENT)
          .forEach(lease -> reportLoss(nowUs, lease));
    }
    deputies.removeFormerDeputies(nowUs);
    deputies.addReceiversTo(reachableHeads);
    if (!Head.isAnySupplied(reachableHeads)) {
      reachableHeads.clear();
      reachableHeads.addAll(heads);
    }
  }

  private boolean canSupply(Lease lease) {
    if (leases.stream().noneMatch(Lease::isSupplied)) {
      return downloaders.canAdmitFirstHead(lease.getHolderId());
    } else if (lease.getHolder().adopted) {
      return downloaders.canAdmit(lease.getHolderId());
    }
    // A visitor may load another sector, and a dead appointee would waste a scarce slot.
    return !lease.getHolder().session.isVisitor()
        && (downloaders.canAdmitReplacement(lease.getHolderId(), lease.getState() == State.ACTIVE)
            || (lease.getState() == State.ACTIVE
                ? downloaders.canAdmitWithMargin(lease.getHolderId())
                : downloaders.canAdmitAppointee(lease.getHolderId())));
  }
}
