package org.gareplay.protocol.phone.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.FrameBody.LeaseReport;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** What a head or a standby has heard of its cluster's other heads and standbys. */
final class LeaseView {
  /** One position in the cluster's turns. A new holder renews it only by being heard. */
  static final class Lease {
    /** The holder by the newest assignment, and by that or by a later takeover. */
    int assignedId;

    int holderId;

    /** The last holder that was {@code heard}, or else the first one. */
    int heardHolderId;

    boolean heard;

    long renewedAtUs;

    /** Since when the holder has received nothing, by its report at {@code reportedAtUs}. */
    long impairedSinceUs;

    long reportedAtUs = Times.NEVER_US;

    /** When this phone first asked for the holder after its renewal. */
    long queriedAtUs = Times.NEVER_US;

    /** Returns when the holder was last known to transmit and to receive. */
    long getServedAtUs(long nowUs) {
      boolean current = nowUs - reportedAtUs < 4 * FailoverBudget.QUERY_INTERVAL_US;
      return current ? Math.min(renewedAtUs, impairedSinceUs) : renewedAtUs;
    }
  }

  private static final class Peer {
    long heardAtUs = Times.NEVER_US;
    boolean head;
    int dataFrameCount;
  }

  final List<Lease> leases = new ArrayList<>();
  private final Map<Integer, Peer> peersById = new LinkedHashMap<>();

  void clear() {
    leases.clear();
    peersById.clear();
  }

  void onAssignment(long nowUs, HeadAssignment assignment) {
    List<Lease> previous = new ArrayList<>(leases);
    leases.clear();
    for (int holderId : assignment.headIds()) {
      Lease lease = holderId == HeadAssignment.VACANT ? null : findLease(previous, holderId);
      int position = leases.size();
      if (position < previous.size()
          && previous.get(position).assignedId == holderId
          && assignment.standbyIds().contains(previous.get(position).holderId)) {
        leases.add(previous.get(position)); // The edge does not know of this takeover yet.
        continue;
      }
      if (lease == null
          && position < previous.size()
          && (previous.get(position).holderId == HeadAssignment.VACANT
              || !assignment.headIds().contains(previous.get(position).holderId))) {
        lease = previous.get(position);
      }
      if (lease == null || leases.contains(lease)) {
        lease = new Lease();
        lease.heardHolderId = holderId;
        lease.renewedAtUs = nowUs;
      }
      lease.assignedId = holderId;
      lease.holderId = holderId;
      leases.add(lease);
    }
    List<Integer> phoneIds = new ArrayList<>(assignment.headIds());
    phoneIds.addAll(assignment.standbyIds());
    peersById.keySet().retainAll(phoneIds);
    phoneIds.forEach(phoneId -> peersById.computeIfAbsent(phoneId, unused -> new Peer()));
  }

  private static @Nullable Lease findLease(List<Lease> leases, int holderId) {
    for (Lease lease : leases) {
      if (lease.holderId == holderId) {
        return lease;
      }
    }
    return null;
  }

  /** Returns the position of a phone's lease, or -1. */
  int getPosition(int phoneId) {
    return leases.indexOf(findLease(leases, phoneId));
  }

  /** Returns the number of heads and standbys. */
  int getPeerCount() {
    return peersById.size();
  }

  /** Notes a frame of the own cluster, and returns whether a head or a standby sent it. */
  boolean onFrame(Frame frame, long receivedAtUs) {
    Peer peer = peersById.get(frame.senderId());
    if (peer == null) {
      return false;
    }
    peer.heardAtUs = receivedAtUs;
    peer.head = frame.fromHead();
    peer.dataFrameCount += peer.head && frame.body() instanceof FrameBody.Data ? 1 : 0;
    if (frame.body() instanceof LeaseReport report) {
      for (LeaseReport.Sighting sighting : report.sightings()) {
        if (sighting.position() >= 0) {
          renewLease(
              sighting.phoneId(), sighting.position(), receivedAtUs - 1000L * sighting.ageMs());
        }
      }
      Lease lease =
          peer.head ? renewLease(frame.senderId(), report.position(), receivedAtUs) : null;
      if (lease != null) {
        lease.impairedSinceUs = receivedAtUs - 1000L * report.impairedMs();
        lease.reportedAtUs = receivedAtUs;
      }
    } else if (peer.head) {
      renewLease(frame.senderId(), -1, receivedAtUs);
    }
    return true;
  }

  /** Renews a head's lease. A standby that is heard at an overdue position has taken it over. */
  private @Nullable Lease renewLease(int phoneId, int position, long heardAtUs) {
    Lease lease = findLease(leases, phoneId);
    if (lease == null && position >= 0 && position < leases.size()) {
      Lease claimed = leases.get(position);
      boolean impaired =
          claimed.reportedAtUs - claimed.impairedSinceUs
              > FailoverBudget.OVERDUE_US - 2 * FailoverBudget.QUERY_INTERVAL_US;
      if (peersById.containsKey(phoneId)
          && (impaired || heardAtUs - claimed.renewedAtUs > FailoverBudget.OVERDUE_US / 2)) {
        lease = claimed;
        lease.holderId = phoneId;
      }
    }
    if (lease != null) {
      lease.reportedAtUs = lease.heardHolderId == phoneId ? lease.reportedAtUs : Times.NEVER_US;
      lease.heardHolderId = phoneId;
      lease.heard = true;
      lease.renewedAtUs = Math.max(lease.renewedAtUs, heardAtUs);
    }
    return lease;
  }

  /** Lists the peers that this phone has heard itself and that are not overdue. */
  List<LeaseReport.Sighting> listSightings(long nowUs) {
    List<LeaseReport.Sighting> sightings = new ArrayList<>();
    peersById.forEach(
        (phoneId, peer) -> {
          if (nowUs - peer.heardAtUs < FailoverBudget.OVERDUE_US) {
            sightings.add(
                new LeaseReport.Sighting(
                    phoneId,
                    peer.head ? getPosition(phoneId) : -1,
                    (int) ((nowUs - peer.heardAtUs) / 1000)));
          }
        });
    return sightings;
  }

  /** Returns the peers heard after {@code sinceUs}, and resets the counts of their frames. */
  List<UplinkMessage.PeerReport> takeReports(long nowUs, long sinceUs) {
    List<UplinkMessage.PeerReport> reports = new ArrayList<>();
    peersById.forEach(
        (phoneId, peer) -> {
          if (peer.heardAtUs >= sinceUs) {
            reports.add(
                new UplinkMessage.PeerReport(
                    phoneId,
                    Times.toUint16Ms(nowUs - peer.heardAtUs),
                    Math.min(0xffff, peer.dataFrameCount)));
            peer.dataFrameCount = 0;
          }
        });
    return reports;
  }
}
