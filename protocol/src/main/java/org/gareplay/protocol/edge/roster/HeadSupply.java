package org.gareplay.protocol.edge.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.jspecify.annotations.Nullable;

/** Makes stripes and downloader permits follow the senders that work. */
final class HeadSupply {
  /** The senders that can be sent stripes. The scheduler keeps a reference to this list. */
  final List<Head> receivers = new ArrayList<>();

  private final DownloaderBudget downloaders;
  private Consumer<Head> lossListener = head -> {};

  HeadSupply(DownloaderBudget downloaders) {
    this.downloaders = downloaders;
  }

  void setLossListener(Consumer<Head> listener) {
    lossListener = listener;
  }

  /** Gives the stripes that {@code head} has not transmitted to the other senders. */
  void reportLoss(long nowUs, Head head) {
    lossListener.accept(head);
    head.transmittedUpToUs = nowUs;
  }

  /** Ends a sender's download. The permit of one that has {@code failed} admits a replacement. */
  void endSupply(long nowUs, Term term, boolean failed) {
    receivers.remove(term.head);
    if (!term.head.supplied) {
      return;
    }
    term.head.supplied = false;
    downloaders.endDownload(nowUs, term.getPhoneId());
    if (failed) {
      downloaders.markFailed(term.getPhoneId());
    }
    if (term.overdue) {
      RoundTripEstimator roundTrip = term.head.session.roundTrip;
      downloaders.abandonDownload(
          nowUs,
          term.getPhoneId(),
          term.head.session.getHeardAtUs(),
          roundTrip.getTimeoutUs() - roundTrip.getMinimumUs(),
          term.candidate::hasOutlivedLink);
    }
  }

  /**
   * Selects the receivers, and gives them permits as far as the budget allows. An overdue sender
   * keeps its permit until it is replaced, but gets stripes only if no other can.
   */
  void updateReceivers(long nowUs, Roster roster) {
    receivers.clear();
    for (Term term : roster.terms) {
      if (!term.isActive()) {
        continue;
      }
      boolean failed = term.loss != Term.Loss.NONE;
      if (isSuperseded(term, roster.findReplacement(term))) {
        if (failed && term.head.supplied) {
          reportLoss(nowUs, term.head);
        }
        endSupply(nowUs, term, failed);
      } else if (!term.overdue) {
        receivers.add(term.head);
      }
    }
    for (Head head : receivers) {
      if (!head.supplied && canSupply(head)) {
        head.supplied = true;
        downloaders.beginDownload(head.session.phoneId);
      }
      assert !head.supplied || downloaders.isDownloading(head.session.phoneId)
          : "head " + head.session.phoneId + " downloads without a permit";
    }
    if (!Head.isAnySupplied(receivers)) {
      for (Term term : roster.terms) {
        if (term.overdue && term.head.supplied) {
          receivers.add(term.head);
        }
      }
    }
  }

  /** Returns whether a sender's stripes and permit are of more use elsewhere. */
  private static boolean isSuperseded(Term term, @Nullable Term replacement) {
    if (replacement != null) {
      // One that still delivers its stripes keeps them until its replacement has a permit.
      return term.loss == Term.Loss.NONE
          ? replacement.planned && replacement.head.supplied
          : term.overdue || term.loss == Term.Loss.TRANSMITTER || replacement.head.supplied;
    }
    // Any standby can claim to have started, so that alone obtains no stripes.
    Term predecessor = term.predecessor;
    boolean needed =
        term.reported || predecessor == null || !predecessor.isWorking() || predecessor.overdue;
    return term.getState() == Term.State.STAND_IN && (term.loss != Term.Loss.NONE || !needed);
  }

  private boolean canSupply(Head head) {
    int phoneId = head.session.phoneId;
    boolean confirmed = head.activeSinceUs != 0;
    if (!Head.isAnySupplied(receivers)) {
      return downloaders.canAdmit(phoneId, DownloaderBudget.Priority.FIRST_HEAD);
    } else if (head.adopted) {
      return downloaders.canAdmit(phoneId, DownloaderBudget.Priority.ADOPTED_HEAD);
    }
    // A visitor may load another sector, and a dead appointee would waste a scarce permit.
    return !head.session.isVisitor()
        && downloaders.canAdmit(
            phoneId,
            confirmed ? DownloaderBudget.Priority.HEAD : DownloaderBudget.Priority.APPOINTEE);
  }
}
