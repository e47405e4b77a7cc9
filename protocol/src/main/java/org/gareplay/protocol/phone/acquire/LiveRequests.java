package org.gareplay.protocol.phone.acquire;

import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * Turns the needs of live playout into requests. Playout declares each need again at every timer,
 * with its deadline in local time.
 */
public final class LiveRequests {

  private final LocalTimer timer;
  private final TopUpRequests topUps;
  private final SegmentCache cache;

  private final RecordRequests requests;
  private final EdgeSelector edge;
  private final HeadActivity heads;
  private final Fallback fallback;
  private RecordKey timelineKey = RecordKey.forTimelineAfter(0);

  private long subscribedAtUs = Times.NEVER_US;
  private long pingedAtUs = Times.NEVER_US;

  public LiveRequests(
      LocalTimer timer,
      DirectRequests direct,
      SegmentCache cache,
      RecordRequests requests,
      EdgeSelector edge,
      HeadActivity heads,
      RepairEscalation escalation,
      SymbolReceiver receiver) {
    fallback = new Fallback(timer, escalation, heads);
    this.timer = timer;
    topUps = new TopUpRequests(timer, escalation, heads, edge, direct, receiver);
    this.cache = cache;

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
      requests.requestRecord(key, RecordRequests.Route.INTEREST);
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
      requests.requestRecord(key, RecordRequests.Route.RADIO_ONLY);
    }
    // Heads broadcast timelines unasked, so their listeners subscribe as late as an answer allows.
    long dueUs =
        heads.isAudible() ? deadlineUs - edge.getRoundTrip().getTimeoutUs() : Times.NEVER_US;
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
    requests.requestRecord(key, RecordRequests.Route.RADIO_FIRST, deadlineUs);
  }

  /** Needs a published segment whole, or in the lowest rendition if that is surer. */
  public void needSegment(SegmentId id, StreamFormat format, long deadlineUs) {
    SegmentState relayed = cache.findSegment(id);
    Manifest manifest = relayed == null ? null : relayed.getManifest();
    if (relayed != null && manifest != null && manifest.keyFrame()) {
      fallback.reviewGroup(relayed, format, deadlineUs);
    }
    SegmentId needed = fallback.selectRendition(id, format);
    boolean fromEdge = fallback.isInGroup(id, format);
    SegmentState segment = cache.findSegment(needed);
    if (segment == null || segment.getManifest() == null) {
      requests.requestRecord(
          RecordKey.forManifest(needed),
          fromEdge ? RecordRequests.Route.TOWER_FIRST : RecordRequests.Route.RADIO_FIRST,
          deadlineUs);
    } else if (!segment.isComplete(false)) {
      topUps.needSegment(segment, deadlineUs, fallback.getOutlook(needed, id));
    }
  }

  /** Ends a pass over the needed segments. */
  public void sendTopUpRequests() {
    topUps.sendDueRequests();
  }

  /** Notes the outcome of a live segment. */
  public void onSegmentPlayed(PlayedSegment played) {
    fallback.onSegmentPlayed(played);
  }
}
