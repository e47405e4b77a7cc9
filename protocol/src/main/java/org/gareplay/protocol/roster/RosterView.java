package org.gareplay.protocol.roster;

import java.util.List;
import java.util.Map;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one phone sends. All times are on its own turn clock; no frame supplies one.
 *
 * <p>Frames are not authenticated, so they can only add evidence, which expires no head. They stop
 * neither a head that serves nor a phone that the edge has selected.
 */
public final class RosterView {
  private final int phoneId;
  private final SenderSelector selector;
  private final Evidence evidence = new Evidence();
  private RosterReport report;
  private long reportReceivedAtUs;
  private long frameReceivedAtUs;
  private long validUntilUs = Times.NEVER_US;
  private @Nullable Integer position;
  private long startedAtUs = Times.NEVER_US;

  public RosterView(int phoneId, RosterReport firstReport, long nowUs) {
    this(phoneId, firstReport, nowUs, Selection::selectSenders);
  }

  RosterView(int phoneId, RosterReport firstReport, long nowUs, SenderSelector selector) {
    this.phoneId = phoneId;
    this.selector = selector;
    report = firstReport;
    frameReceivedAtUs = nowUs;
    onReport(firstReport, nowUs);
  }

  public Roster getRoster() {
    return report.roster();
  }

  /** Merges the evidence of any edge, and keeps the newest report of the highest roster. */
  public void onReport(RosterReport received, long nowUs) {
    reportReceivedAtUs = nowUs;
    if (received.roster().isNewerThan(getRoster())
        || (!getRoster().isNewerThan(received.roster())
            && received.sentAtUs() > report.sentAtUs())) {
      report = received;
    }
    evidence.mergeEvidence(received.evidence(), nowUs);
    evidence.retainPhones(getRoster().phoneIds());
    // No peer that waits for this phone may find it unexpired for longer than it does itself.
    evidence.recordConfirmation(phoneId, Times.FOREVER_US);
  }

  /** Notes a frame of any block, which shows that the receiver works. */
  public void onFrameReceived(long nowUs) {
    frameReceivedAtUs = nowUs;
  }

  /**
   * Notes a frame of one of the block's senders, including this phone. One that does not serve
   * counts while this phone has no tower link either, so an outage of the edge starts no standby.
   *
   * @param isServing the sender's {@link #isServing} when it queued the frame
   */
  public void onSenderFrame(int senderId, boolean isServing, long nowUs) {
    boolean sharesOutage = senderId != phoneId && !hasTowerLink(nowUs);
    if ((isServing || sharesOutage) && getRoster().phoneIds().contains(senderId)) {
      evidence.recordService(senderId, nowUs);
    }
  }

  /** Returns whether this phone receives from radio and tower. */
  public boolean isServing(long nowUs) {
    return hasTowerLink(nowUs) && nowUs - frameReceivedAtUs < report.timeouts().getLinkUs();
  }

  /** Returns this phone's position in the turns, or null if it does not send. */
  public @Nullable Integer updatePosition(long nowUs) {
    validUntilUs = Times.FOREVER_US;
    limitValidity(reportReceivedAtUs + report.timeouts().getLinkUs(), nowUs);
    limitValidity(frameReceivedAtUs + report.timeouts().getLinkUs(), nowUs);
    limitValidity(frameReceivedAtUs + FailoverBudget.LIMIT_US, nowUs);
    // Over a slow tower, a phone without a receiver would find heads expired in each cycle.
    Integer selected =
        nowUs - frameReceivedAtUs < FailoverBudget.LIMIT_US ? selectPosition(nowUs) : null;
    if (selected == null && hasTowerLink(nowUs)) {
      selected = report.positionsById().get(phoneId);
    }
    startedAtUs = position == null && selected != null ? nowUs : startedAtUs;
    position = selected;
    return position;
  }

  /** Returns when {@link #updatePosition} is due again, unless a frame or a report comes first. */
  public long getValidUntilUs() {
    return validUntilUs;
  }

  private @Nullable Integer selectPosition(long nowUs) {
    List<Integer> headIds = getRoster().getHeadIds();
    if (headIds.contains(phoneId) && isServing(nowUs)) {
      return headIds.indexOf(phoneId);
    }
    Selection selection = selector.selectSenders(getRoster(), evidence, report.timeouts(), nowUs);
    limitValidity(selection.validUntilUs(), nowUs);
    Map<Integer, Integer> positionsById = selection.positionsById();
    if (positionsById.containsKey(phoneId) || headIds.containsAll(positionsById.keySet())) {
      return positionsById.get(phoneId);
    }
    long termEndUs = startedAtUs + Timeouts.MIN_TERM_US;
    limitValidity(termEndUs, nowUs);
    return nowUs < termEndUs ? position : null;
  }

  private void limitValidity(long timeUs, long nowUs) {
    validUntilUs = timeUs > nowUs ? Math.min(validUntilUs, timeUs) : validUntilUs;
  }

  private boolean hasTowerLink(long nowUs) {
    return nowUs - reportReceivedAtUs < report.timeouts().getLinkUs();
  }
}
