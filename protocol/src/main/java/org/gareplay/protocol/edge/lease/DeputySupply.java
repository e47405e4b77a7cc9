package org.gareplay.protocol.edge.lease;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/**
 * Supplies deputies with stripes while every holder is silent. The holders may only be stalled, so
 * they keep their leases, but without this the cluster would get no new video until those expire.
 */
final class DeputySupply {
  /**
   * The deputies of one fault report within this time. The first alone would get all the backlog.
   */
  private static final long TAKEOVER_SPREAD_US = 2 * Heartbeat.INTERVAL_US;

  private final List<Lease> leases;
  private final DownloaderBudget downloaders;
  private final Consumer<Head> lossListener;
  private final Map<Candidate, Head> headsByDeputy = new LinkedHashMap<>();

  DeputySupply(List<Lease> leases, DownloaderBudget downloaders, Consumer<Head> lossListener) {
    this.leases = leases;
    this.downloaders = downloaders;
    this.lossListener = lossListener;
  }

  /** Returns one deputy for each silent holder that has any, if possible one with a slot. */
  private List<Candidate> listDeputies() {
    List<Candidate> deputies = new ArrayList<>();
    for (Lease lease : leases) {
      if (lease.getState() == Lease.State.SILENT) {
        lease.substitutes.stream()
            .filter(phone -> phone.getDuty() == Duty.DEPUTY && phone.isClaiming())
            .min(Comparator.comparing(phone -> !downloaders.holdsSlot(phone.session.phoneId)))
            .ifPresent(deputies::add);
      }
    }
    return deputies;
  }

  /** Gives downloader slots to the deputies that lack one, and returns whether any got one. */
  boolean admitDeputies(long nowUs) {
    List<Candidate> deputies = listDeputies();
    if (deputies.size() < leases.size()
        && deputies.stream()
            .allMatch(deputy -> nowUs - deputy.getDutySinceUs() < TAKEOVER_SPREAD_US)) {
      return false;
    }
    int previousCount = headsByDeputy.size();
    for (Candidate deputy : deputies) {
      if (!headsByDeputy.containsKey(deputy) && downloaders.canAdmit(deputy.session.phoneId)) {
        Head head = new Head(deputy, nowUs, false);
        head.supplied = true;
        downloaders.beginDownload(deputy.session.phoneId);
        headsByDeputy.put(deputy, head);
      }
    }
    return headsByDeputy.size() > previousCount;
  }

  /** Ends the supply of former deputies. A dismissed one discards its queue. */
  void removeFormerDeputies(long nowUs) {
    for (Iterator<Head> iterator = headsByDeputy.values().iterator(); iterator.hasNext(); ) {
      Head head = iterator.next();
      if (head.candidate.getDuty() != Duty.DEPUTY) {
        iterator.remove();
        downloaders.endDownload(nowUs, head.session.phoneId);
        if (head.candidate.getDuty() != Duty.HEAD) {
          lossListener.accept(head);
        }
      }
    }
  }

  /** Adds the supplied deputies whose holders are still silent to {@code receivers}. */
  void addReceiversTo(List<Head> receivers) {
    if (!headsByDeputy.isEmpty()) {
      listDeputies().stream()
          .map(headsByDeputy::get)
          .filter(Objects::nonNull)
          .forEach(receivers::add);
    }
  }

  void onHeartbeat(Candidate reporter, Heartbeat heartbeat) {
    Head head = headsByDeputy.get(reporter);
    if (head != null) {
      head.onHeartbeat(heartbeat);
    }
  }
}
