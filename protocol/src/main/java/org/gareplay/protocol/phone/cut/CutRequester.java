package org.gareplay.protocol.phone.cut;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.tower.UplinkMessage;

/** Sends a fan's cuts to the selected edge one at a time, and repeats each until it is answered. */
public final class CutRequester {
  /** Outlasts the failure of an edge and an election of the origin's leader together. */
  public static final long TIMEOUT_US = 10_000_000;

  /** Exceeds a commit, and an edge does not repeat what it has lost to a change of leader. */
  private static final long MIN_RETRY_INTERVAL_US = 1_000_000;

  private record Submission(
      UplinkMessage.CutRequest request, long deadlineUs, Consumer<CutResult> callback) {}

  private final LocalTimer timer;
  private final EdgeSelector edge;
  private final ArrayDeque<Submission> submissions = new ArrayDeque<>();
  private long lastRequestId = Long.MIN_VALUE;
  private long sendDueUs = Long.MIN_VALUE;

  /** The copies of the oldest submission that have been sent. */
  private int sentCount;

  public CutRequester(LocalTimer timer, EdgeSelector edge) {
    this.timer = timer;
    this.edge = edge;
  }

  /** Calls {@code callback} once, within {@link #TIMEOUT_US}. */
  public void submitCut(FanCut cut, Consumer<CutResult> callback) {
    // The time keeps a restarted phone from taking the answer to an earlier request.
    lastRequestId = Math.max(lastRequestId + 1, timer.getNowUs());
    submissions.add(
        new Submission(
            new UplinkMessage.CutRequest(lastRequestId, cut),
            timer.getNowUs() + TIMEOUT_US,
            callback));
    timer.scheduleTimer(timer.getNowUs());
  }

  public void onReply(DownlinkMessage.CutReply reply) {
    if (!submissions.isEmpty() && submissions.element().request.requestId() == reply.requestId()) {
      CutResult result = reply.result();
      // Each copy is a command of its own, and an unanswered one may still be executed.
      completeOldest(
          result.status() == CutResult.Status.SAVED || sentCount == 1
              ? result
              : new CutResult(CutResult.Status.UNCONFIRMED, result.text()));
    }
  }

  /** The phone ignores its former edge's answer, so it asks again after its next status. */
  public void onEdgeSelected() {
    sendDueUs = Long.MIN_VALUE;
  }

  private void completeOldest(CutResult result) {
    sentCount = 0;
    sendDueUs = Long.MIN_VALUE;
    timer.scheduleTimer(timer.getNowUs());
    submissions.remove().callback.accept(result);
  }

  public void onTimer() {
    while (!submissions.isEmpty() && timer.pollDeadline(submissions.element().deadlineUs)) {
      completeOldest(CutResult.UNCONFIRMED);
    }
    if (!submissions.isEmpty() && edge.isConnected() && timer.pollDeadline(sendDueUs)) {
      if (sendDueUs != Long.MIN_VALUE) {
        // A member would otherwise notice a failed edge only at its next status.
        edge.sendRequest(new UplinkMessage.Ping(timer.getNowUs(), true));
      }
      edge.sendMessage(submissions.element().request);
      sentCount++;
      sendDueUs = timer.getNowUs() + MIN_RETRY_INTERVAL_US + edge.getRoundTrip().getTimeoutUs();
      timer.scheduleTimer(sendDueUs);
    }
  }
}
