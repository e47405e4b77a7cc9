package org.gareplay.protocol.phone.acquire;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.PushBatch;
import org.gareplay.protocol.tower.UplinkMessage.ClipInterest;
import org.jspecify.annotations.Nullable;

/**
 * Tells the edge which clips this phone lacks, and keeps what the edge announces of their pushes.
 */
public final class ClipPushes {
  /** The next batch is announced before the last one ends. This allows for a slow link. */
  private static final long CONTINUATION_TIMEOUT_US = 400_000;

  /** Bounds the notices of clips whose requests have ended. */
  private static final long NOTICE_LIFETIME_US = 5_000_000;

  private static final class Interest {
    long answerDueUs;
    long renewalDueUs = Times.NEVER_US;
    long declaredAtUs;
  }

  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final EdgeSelector edge;
  private final Map<Integer, Interest> interestsByClipId = new LinkedHashMap<>();
  private final Map<Integer, List<PushBatch>> batchesByClipId = new HashMap<>();

  public ClipPushes(LocalTimer timer, ProtocolClock clock, EdgeSelector edge) {
    this.timer = timer;
    this.clock = clock;
    this.edge = edge;
  }

  /**
   * Declares, until the next {@link #endUndeclaredInterests}, that a requested range is lacking.
   */
  public void declareInterest(ClipEntry clip, int firstIndex, int endIndex) {
    if (!edge.isConnected()) {
      return;
    }
    long nowUs = timer.getNowUs();
    Interest interest = interestsByClipId.get(clip.getAngleId());
    if (interest == null) {
      interest = new Interest();
      interest.answerDueUs =
          getStripedUs(clip, firstIndex) == Times.NEVER_US
              ? nowUs + edge.getRoundTrip().getTimeoutUs()
              : Times.NEVER_US;
      interestsByClipId.put(clip.getAngleId(), interest);
    }
    interest.declaredAtUs = nowUs;
    if (nowUs >= interest.renewalDueUs) {
      interest.renewalDueUs = nowUs + ClipInterest.RENEWAL_INTERVAL_US;
      edge.sendMessage(new ClipInterest(clip.getAngleId(), firstIndex, endIndex, true));
    }
  }

  /** Reports once that a range is lacking of an angle that the viewer may select next. */
  public void reportOtherAngle(ClipEntry angle, int firstIndex, int endIndex) {
    if (edge.isConnected() && !interestsByClipId.containsKey(angle.getAngleId())) {
      edge.sendMessage(new ClipInterest(angle.getAngleId(), firstIndex, endIndex, false));
    }
  }

  /** Ends the interests that have not been declared at the current time. */
  public void endUndeclaredInterests() {
    interestsByClipId
        .entrySet()
        .removeIf(
            entry -> {
              boolean ended = entry.getValue().declaredAtUs != timer.getNowUs();
              if (ended) {
                edge.sendMessage(new ClipInterest(entry.getKey(), 0, 0, true));
              }
              return ended;
            });
  }

  public void onNotice(DownlinkMessage.PushNotice notice) {
    Interest interest = interestsByClipId.get(notice.clipId());
    batchesByClipId
        .values()
        .removeIf(batches -> getEndUs(batches) + NOTICE_LIFETIME_US < timer.getNowUs());
    if (interest != null) {
      interest.answerDueUs = Times.NEVER_US;
      if (!notice.batches().isEmpty()) {
        batchesByClipId.put(notice.clipId(), notice.batches());
      }
    }
  }

  /** Returns whether the edge is about to say if {@code clip} is pushed. */
  public boolean isAwaitingNotice(ClipEntry clip) {
    Interest interest = interestsByClipId.get(clip.getAngleId());
    return interest != null && timer.getNowUs() < interest.answerDueUs;
  }

  /** Returns the announced batch that contains segment {@code index}, or null. */
  public @Nullable PushBatch findBatch(ClipEntry clip, int index) {
    for (PushBatch batch :
        batchesByClipId.getOrDefault(clip.getAngleId(), Collections.emptyList())) {
      if (batch.containsIndex(index) && batch.rendition() < clip.format().getRenditionCount()) {
        return batch;
      }
    }
    return null;
  }

  /**
   * Returns the local time by which the edge has striped segment {@code index}, or {@link
   * Times#NEVER_US} if no push brings it. A running push is assumed to continue in real time.
   */
  public long getStripedUs(ClipEntry clip, int index) {
    PushBatch batch = findBatch(clip, index);
    if (batch != null) {
      return toLocalUs(batch.getStartUs(index + 1));
    }
    List<PushBatch> batches = batchesByClipId.get(clip.getAngleId());
    if (batches == null || getEndUs(batches) + CONTINUATION_TIMEOUT_US < timer.getNowUs()) {
      return Times.NEVER_US;
    }
    PushBatch last = batches.get(batches.size() - 1);
    long intervalUs = Math.max(last.intervalUs(), 1000L * clip.format().segmentMs());
    return index < last.endIndex()
        ? Times.NEVER_US
        : getEndUs(batches) + (index + 1 - last.endIndex()) * intervalUs;
  }

  private long getEndUs(List<PushBatch> batches) {
    return toLocalUs(batches.get(batches.size() - 1).getEndUs());
  }

  private long toLocalUs(long matchUs) {
    return matchUs - clock.getTowerTimeUs(timer.getNowUs()) + timer.getNowUs();
  }
}
