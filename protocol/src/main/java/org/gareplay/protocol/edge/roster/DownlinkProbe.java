package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes slow links from a congested sector when heads of a cluster lag. A standby is sent
 * as many bytes as a head has queued. A congested sector serves both at the same rate, so a standby
 * that finishes much sooner shows that the head's own link is the bottleneck.
 */
final class DownlinkProbe {
  /** The lag at which the edge begins to assume a congested sector. */
  private static final long MIN_LAG_US = Head.MAX_QUEUE_DELAY_US / 2;

  /** A head is slow if the standby's rate is at least this many times its own. */
  private static final double MIN_RATE_RATIO = 3;

  private static final int MIN_PROBE_BYTES = 4_000;
  private static final int MAX_PROBE_BYTES = 32_000;
  private static final long TIMEOUT_US = 3 * LIMIT_US;
  private static final long MIN_INTERVAL_US = LIMIT_US / 2;
  private static final long MAX_INTERVAL_US = 16 * LIMIT_US;

  private final List<Head> heads;
  private final CandidatePool pool;
  private final Downlink downlink;

  /** The heads without a verdict, and the video that each had not confirmed at the start. */
  private final Map<Head, Long> queuedBytesByHead = new LinkedHashMap<>();

  private @Nullable Candidate standby;
  private long startedAtUs = Times.NEVER_US;
  private long endedAtUs = Times.NEVER_US;
  private long intervalUs;
  private int probeBytes;

  /** The standby's time for {@link #probeBytes}, once it has confirmed them. */
  private long transferUs = Times.FOREVER_US;

  /** Creates a probe for the live list of a cluster's heads. */
  DownlinkProbe(List<Head> heads, CandidatePool pool, Downlink downlink) {
    this.heads = heads;
    this.pool = pool;
    this.downlink = downlink;
  }

  /** Returns whether {@code candidate} is the standby of the latest probe. */
  boolean isProbed(Candidate candidate) {
    return candidate == standby;
  }

  /** Notes a status, with which the standby confirms the probe. */
  void onStatus(long nowUs, Candidate candidate) {
    Session session = candidate.session;
    if (candidate == standby && session.getConfirmedAtUs() >= startedAtUs) {
      transferUs = Math.min(transferUs, nowUs - startedAtUs - session.roundTrip.getMinimumUs());
    }
  }

  /** Starts a probe if one is due, and returns the heads that have just proved slow. */
  List<Head> pollSlowHeads(long nowUs) {
    List<Head> slowHeads = new ArrayList<>();
    if (!queuedBytesByHead.isEmpty()) {
      endedAtUs = nowUs;
      queuedBytesByHead
          .keySet()
          .removeIf(
              head ->
                  !heads.contains(head)
                      || head.session.getConfirmedAtUs() >= startedAtUs
                      || nowUs - startedAtUs > TIMEOUT_US);
      queuedBytesByHead.forEach(
          (head, byteCount) -> {
            if (isSlow(head, byteCount)) {
              slowHeads.add(head);
            }
          });
      slowHeads.forEach(queuedBytesByHead::remove);
      intervalUs = slowHeads.isEmpty() ? intervalUs : 0;
    } else if (nowUs - endedAtUs >= intervalUs && isProbeNeeded()) {
      startProbe(nowUs);
    }
    return slowHeads;
  }

  private boolean isProbeNeeded() {
    return Head.areMostQueued(Head.listUnblocked(heads), MIN_LAG_US)
        || heads.stream().anyMatch(head -> head.hasBlockedDownlink(heads, Head.MAX_QUEUE_DELAY_US));
  }

  private boolean isSlow(Head head, long queuedBytes) {
    double expectedUs = (double) transferUs * Math.max(1, (double) queuedBytes / probeBytes);
    // The minimum round trip stands for the jitter of the link.
    long minUs = MIN_LAG_US + head.session.roundTrip.getMinimumUs();
    return head.getBackloggedUs(startedAtUs)
        > Math.max(minUs, (long) (MIN_RATE_RATIO * expectedUs));
  }

  private void startProbe(long nowUs) {
    // The standby of the previous probe may have a slow link too.
    Candidate next = pool.findStandby(nowUs, other -> other.isReady() && other != standby);
    next = next == null ? pool.findStandby(nowUs, Candidate::isReady) : next;
    long maxBytes =
        heads.stream().mapToLong(head -> head.session.countUnconfirmedBytes()).max().orElse(0);
    int byteCount = (int) Math.max(MIN_PROBE_BYTES, Math.min(MAX_PROBE_BYTES, maxBytes));
    if (next == null || !downlink.trySendProbe(nowUs, next.session, byteCount)) {
      return;
    }
    intervalUs =
        nowUs - endedAtUs > 2 * MAX_INTERVAL_US
            ? MIN_INTERVAL_US
            : Math.max(MIN_INTERVAL_US, Math.min(MAX_INTERVAL_US, 2 * intervalUs));
    standby = next;
    startedAtUs = nowUs;
    probeBytes = byteCount;
    transferUs = Times.FOREVER_US;
    for (Head head : heads) {
      queuedBytesByHead.put(head, head.session.countUnconfirmedBytes());
      downlink.requestStatus(nowUs, head.session);
    }
  }
}
