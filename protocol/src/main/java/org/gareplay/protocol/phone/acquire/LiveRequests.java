package org.gareplay.protocol.phone.acquire;

import java.util.SplittableRandom;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * Turns the needs of live playout into requests. Playout declares each need again at every timer,
 * with its deadline in local time.
 */
public final class LiveRequests {
  private static final long DIRECT_RETRY_US = 250_000;

  /** A direct download starts at most this long before the deadline, and at least 5/8 of it. */
  private static final long MAX_DIRECT_LEAD_US = 800_000;

  /** Heads relay a stream for a phone without a tower link while it asks at this interval. */
  private static final long INTEREST_INTERVAL_US = 1_000_000;

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Locality locality;
  private final DutyBudget duty;
  private final SegmentCache cache;
  private final RecordStore records;
  private final RecordRequests requests;
  private final EdgeSelector edge;
  private final HeadActivity heads;
  private RecordKey timelineKey = RecordKey.forTimelineAfter(0);
  private long subscribedAtUs = Times.NEVER_US;
  private long pingedAtUs = Times.NEVER_US;

  public LiveRequests(
      LocalTimer timer,
      SplittableRandom random,
      Locality locality,
      DutyBudget duty,
      SegmentCache cache,
      RecordStore records,
      RecordRequests requests,
      EdgeSelector edge,
      HeadActivity heads) {
    this.timer = timer;
    this.random = random;
    this.locality = locality;
    this.duty = duty;
    this.cache = cache;
    this.records = records;
    this.requests = requests;
    this.edge = edge;
    this.heads = heads;
  }

  /** Needs a directory above {@code version}. An edge sends it in answer to the phone's status. */
  public void needDirectory(long version) {
    requestInterest(new RecordKey(RecordKey.Kind.DIRECTORY, version));
  }

  private void requestInterest(RecordKey key) {
    if (!edge.isConnected()) {
      requests.requestRecord(
          key, INTEREST_INTERVAL_US, Times.FOREVER_US, 11 * INTEREST_INTERVAL_US / 10);
    }
  }

  /**
   * Needs a timeline, or a manifest of the stream, that is newer than {@code knownAtMs}.
   *
   * @param publishedAtUs the earliest time at which the stream's next segment can be published
   */
  public void needTimeline(int streamId, long knownAtMs, long publishedAtUs, long deadlineUs) {
    requestInterest(new RecordKey(RecordKey.Kind.LATEST_MANIFEST, streamId));
    RecordKey key = RecordKey.forTimelineAfter(knownAtMs);
    if (!key.equals(timelineKey)) {
      requests.cancelRequest(timelineKey);
      timelineKey = key;
    }
    long delayUs = deadlineUs - publishedAtUs;
    if (timer.pollDeadline(publishedAtUs + delayUs / 2)) {
      requests.requestRecord(key, 0, Times.FOREVER_US, delayUs);
    }
    // Heads broadcast timelines unasked, so their listeners subscribe as late as an answer allows.
    long dueUs = heads.isAudible() ? getLastTowerUs(deadlineUs) : Times.NEVER_US;
    if (edge.isConnected()
        && timer.pollDeadline(
            Math.max(dueUs, subscribedAtUs + UplinkMessage.RecordRequest.RENEWAL_INTERVAL_US))) {
      subscribedAtUs = timer.getNowUs();
      timer.scheduleTimer(subscribedAtUs + UplinkMessage.RecordRequest.RENEWAL_INTERVAL_US);
      edge.sendMessage(new UplinkMessage.RecordRequest(key));
    }
    if (timer.pollDeadline(
        Math.max(publishedAtUs, Math.max(pingedAtUs, edge.getHeardAtUs())) + delayUs / 2)) {
      // Unlike a subscription, an unanswered ping makes the phone look for another edge.
      pingedAtUs = timer.getNowUs();
      edge.sendRequest(new UplinkMessage.Ping(pingedAtUs));
    }
    subscribedAtUs = edge.isConnected() ? subscribedAtUs : Times.NEVER_US;
  }

  /** Needs the manifest of a number that is published or unused. */
  public void needManifest(RecordKey key, long deadlineUs) {
    // The radio is asked first only during time that the edge's answer does not need.
    long slackUs = Math.max(0, getLastTowerUs(deadlineUs) - timer.getNowUs());
    if (!requests.isPending(key) && deadlineUs > timer.getNowUs()) {
      requests.requestRecord(
          key,
          2 * locality.getSymbolGapUs(),
          heads.isAudible() ? slackUs / 8 + Times.drawDelayUs(random, slackUs / 4) : 0,
          deadlineUs - timer.getNowUs());
    }
  }

  /**
   * Needs a published segment whole. Asks the edge at a random time shortly before the deadline.
   */
  public void needSegment(SegmentId id, long deadlineUs) {
    SegmentState segment = cache.findSegment(id);
    if (segment == null || segment.getManifest() == null) {
      needManifest(RecordKey.forManifest(id), deadlineUs);
      return;
    }
    if (segment.isComplete(false)) {
      return;
    }
    if (segment.directRequestDueUs == Times.NEVER_US) {
      long leadUs = Math.min(MAX_DIRECT_LEAD_US, 400L * records.getDirectory().playoutDelayMs());
      segment.directRequestDueUs = deadlineUs - leadUs + Times.drawDelayUs(random, 3 * leadUs / 8);
    }
    if (timer.pollDeadline(segment.directRequestDueUs)
        && timer.getNowUs() < deadlineUs - edge.getRoundTrip().getMinimumUs()
        && duty.hasMobileData()) {
      edge.sendMessage(new UplinkMessage.SymbolRequest(id, segment.listDeficits()));
      segment.directRequestDueUs =
          timer.getNowUs() + DIRECT_RETRY_US + Times.drawDelayUs(random, DIRECT_RETRY_US);
      timer.scheduleTimer(segment.directRequestDueUs);
    }
  }

  /** Returns the last time at which a request gets the edge's answer by {@code deadlineUs}. */
  private long getLastTowerUs(long deadlineUs) {
    return deadlineUs - edge.getRoundTrip().getTimeoutUs();
  }
}
