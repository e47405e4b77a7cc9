package org.gareplay.protocol.roster;

import static org.gareplay.protocol.roster.Conditions.HEAD_COUNT;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;

/** Measures the model from its transmissions and faults. It reads no node's evidence. */
final class SenderMeter {
  /** A working phone's time as a sender, from its first frame on the air. */
  private static final class Term {
    final long startUs;
    long endUs = Times.FOREVER_US;
    boolean endsByFault;

    Term(long startUs) {
      this.startUs = startUs;
    }
  }

  /** A time in which a sender was missing. Each start ends the oldest one. */
  record Failover(long startUs, long endUs) {
    long getDurationUs() {
      return endUs - startUs;
    }
  }

  private record Change(long timeUs, int senderCountChange) {}

  /** The faults of phones that others took for senders although they were none. */
  final List<Long> hiddenFaultTimesUs = new ArrayList<>();

  int startCount;
  int healthyReplacementCount;

  /** The senders that failed beside a surplus one, so that no further phone has to start. */
  int absorbedLossCount;

  /** In turns. */
  double airtime;

  private final EventQueue events;
  private final List<Term> terms = new ArrayList<>();
  private final Map<Integer, Term> latestTermsById = new HashMap<>();
  private final Map<Integer, Long> faultTimesUsById = new HashMap<>();

  SenderMeter(EventQueue events) {
    this.events = events;
  }

  void onTransmission(ModelPhone phone, Transmission transmission) {
    airtime += transmission.airtimeInTurns;
    startCount += transmission == Transmission.START ? 1 : 0;
    if (phone.fault == null && transmission != Transmission.BEACON && !isSending(phone)) {
      Term term = new Term(events.getNowUs());
      terms.add(term);
      latestTermsById.put(phone.id, term);
      if (phone.position == null) {
        onStop(phone);
      }
    }
  }

  void onStop(ModelPhone phone) {
    endTerm(phone, false);
  }

  void onFault(ModelPhone phone, Fault fault) {
    long nowUs = events.getNowUs();
    faultTimesUsById.put(phone.id, nowUs);
    Term term = latestTermsById.get(phone.id);
    if (isSending(phone)) {
      long senderCount = terms.stream().filter(other -> other.endUs > nowUs).count();
      absorbedLossCount += senderCount > HEAD_COUNT ? 1 : 0;
    } else if (fault.isLinkFault()
        || (term != null && nowUs - term.endUs < FailoverBudget.LIMIT_US)) {
      hiddenFaultTimesUs.add(nowUs);
    }
    endTerm(phone, true);
  }

  void onHeadReplaced(ModelPhone head) {
    healthyReplacementCount += faultTimesUsById.containsKey(head.id) ? 0 : 1;
  }

  /** Lists the failovers after the start of the run. A term under {@code minTermUs} ends none. */
  List<Failover> listFailovers(long minTermUs) {
    List<Change> changes = new ArrayList<>();
    for (Term term : terms) {
      if (term.endsByFault || term.endUs - term.startUs >= minTermUs) {
        changes.add(new Change(term.startUs, 1));
        changes.add(new Change(term.endUs, -1));
      }
    }
    changes.removeIf(change -> change.timeUs() > events.getNowUs());
    changes.sort(Comparator.comparingLong(Change::timeUs));
    List<Failover> failovers = new ArrayList<>();
    Queue<Long> lossTimesUs = new ArrayDeque<>();
    int senderCount = 0;
    for (Change change : changes) {
      senderCount += change.senderCountChange();
      if (change.senderCountChange() < 0 && senderCount < HEAD_COUNT) {
        lossTimesUs.add(change.timeUs());
      } else if (change.senderCountChange() > 0 && !lossTimesUs.isEmpty()) {
        failovers.add(new Failover(lossTimesUs.remove(), change.timeUs()));
      }
    }
    lossTimesUs.forEach(timeUs -> failovers.add(new Failover(timeUs, events.getNowUs())));
    return failovers;
  }

  private boolean isSending(ModelPhone phone) {
    Term term = latestTermsById.get(phone.id);
    return term != null && term.endUs == Times.FOREVER_US;
  }

  private void endTerm(ModelPhone phone, boolean endsByFault) {
    Term term = latestTermsById.get(phone.id);
    if (term != null && term.endUs == Times.FOREVER_US) {
      term.endUs = events.getNowUs();
      term.endsByFault = endsByFault;
    }
  }
}
