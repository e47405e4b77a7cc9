package org.gareplay.protocol.edge.session;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.catalogue.RenditionSelector;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** Answers phones' requests for records, also those that the origin must supply or sign first. */
public final class RecordService {
  /** Phones get this many timelines per playout delay, so that two can be lost without a skip. */
  private static final int TIMELINES_PER_DELAY = 4;

  /** Beyond this the oldest request is dropped; its phone repeats it. */
  private static final int MAX_PENDING_COUNT = 1024;

  /** A subscription survives one lost renewal, or a stall of the link as long as the interval. */
  private static final long SUBSCRIPTION_US = 2 * UplinkMessage.RecordRequest.RENEWAL_INTERVAL_US;

  /** The share of a congested tower for the manifests that the radio has not brought. */
  private static final double MANIFEST_BANDWIDTH_SHARE = 0.2;

  private record Subscription(Session session, long endUs) {}

  private record PendingRequest(RecordKey key, Session session) {}

  private final ContentCatalogue catalogue;
  private final RenditionSelector renditions;
  private final Downlink downlink;
  private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();

  /** By phone, the sessions that get each forwarded timeline and their stream's manifests. */
  private final Map<Integer, Subscription> subscriptions = new LinkedHashMap<>();

  private final TokenBucket manifestAllowance = new TokenBucket();
  private double manifestBytesPerSecond = Double.POSITIVE_INFINITY;
  private long forwardedTimelineMs;

  public RecordService(
      ContentCatalogue catalogue, RenditionSelector renditions, Downlink downlink) {
    this.catalogue = catalogue;
    this.renditions = renditions;
    this.downlink = downlink;
  }

  /** Admits the records that a phone with {@code status} lacks, in the order to verify them. */
  public List<SignedRecord> takeUpdates(long nowUs, UplinkMessage.Status status) {
    UplinkMessage.RecordVersions versions =
        status.versions().selectMatch(catalogue.getDirectory().matchId());
    List<SignedRecord> updates = catalogue.listUpdates(versions);
    updates.addAll(listLiveManifests(status, versions.latestSegment(), nowUs / 1000));
    updates.removeIf(record -> !takeAllowance(nowUs, record));
    long heldUntilMs = versions.timelineMs() + getPlayoutDelayMs() / 2;
    SignedRecord timeline = catalogue.findRecord(RecordKey.forTimelineAfter(heldUntilMs));
    if (timeline != null) {
      updates.add(timeline);
    }
    return updates;
  }

  /** Sets this edge's measured part of the tower, which is infinite without congestion. */
  public void setCapacity(double mbps) {
    manifestBytesPerSecond = MANIFEST_BANDWIDTH_SHARE * mbps * 1e6 / Byte.SIZE;
  }

  /**
   * Returns whether the tower has room for a record. Manifests for every phone would keep a starved
   * tower full, and so delay those for the heads. Saved video gets half of the burst.
   */
  private boolean takeAllowance(long nowUs, SignedRecord record) {
    return !(record.getBody() instanceof Manifest manifest)
        || Double.isInfinite(manifestBytesPerSecond)
        || manifestAllowance.tryTake(
            nowUs,
            record.getBytes().length,
            manifestBytesPerSecond,
            manifestBytesPerSecond / (1000 * manifest.deadlineMs() > nowUs ? 1 : 2));
  }

  private void sendRecord(long nowUs, Session session, SignedRecord record) {
    if (takeAllowance(nowUs, record)) {
      downlink.sendRecord(session, record, 0);
    }
  }

  public void serveRequest(long nowUs, Session session, RecordKey key) {
    SignedRecord record = findRecord(session, key);
    if (key.kind() == RecordKey.Kind.TIMELINE) {
      subscribeSession(nowUs, session, key.value());
    } else if (record != null) {
      if (key.kind() == RecordKey.Kind.CLIP_NAME && record.getBody() instanceof ClipEntry clip) {
        downlink.sendMessage(
            session.connectionId,
            new DownlinkMessage.LookupResult(clip.sequence(), catalogue.getClipSequence()));
      }
      sendRecord(nowUs, session, record);
    } else if (key.namesSegment() && catalogue.fetchSegment(nowUs, resolveSegment(session, key))) {
      pendingRequests.add(new PendingRequest(key, session));
      if (pendingRequests.size() > MAX_PENDING_COUNT) {
        pendingRequests.remove(pendingRequests.iterator().next());
      }
    }
  }

  /** Starts or renews a subscription. A new one gets what was signed after {@code knownAtMs}. */
  private void subscribeSession(long nowUs, Session session, long knownAtMs) {
    Subscription previous =
        subscriptions.put(session.phoneId, new Subscription(session, nowUs + SUBSCRIPTION_US));
    if (previous != null && previous.session == session && previous.endUs > nowUs) {
      return;
    }
    long deadlineMs = Math.max(nowUs / 1000, knownAtMs + getPlayoutDelayMs());
    listLiveManifests(session.getStatus(), -1, deadlineMs)
        .forEach(record -> sendRecord(nowUs, session, record));
    SignedRecord timeline = catalogue.findRecord(RecordKey.forTimelineAfter(knownAtMs));
    if (timeline != null) {
      downlink.sendRecord(session, timeline, 0);
    }
  }

  /** Returns the relayed manifests above {@code number} with a deadline after {@code timeMs}. */
  private List<SignedRecord> listLiveManifests(
      UplinkMessage.Status status, int number, long timeMs) {
    List<SignedRecord> found = new ArrayList<>();
    for (int next = catalogue.getLatestNumber(status.streamId()); next > number; ) {
      SignedRecord record = findRelayed(status.block(), status.streamId(), next);
      if (record == null || ((Manifest) record.getBody()).deadlineMs() <= timeMs) {
        break;
      }
      found.add(record);
      next = ((Manifest) record.getBody()).previousNumber();
    }
    Collections.reverse(found);
    return found;
  }

  private @Nullable SignedRecord findRecord(Session session, RecordKey key) {
    if (key.kind() == RecordKey.Kind.LATEST_MANIFEST) {
      int streamId = (int) key.value();
      return findRelayed(
          session.getStatus().block(), streamId, catalogue.getLatestNumber(streamId));
    }
    return catalogue.findRecord(
        key.namesSegment() ? RecordKey.forManifest(resolveSegment(session, key)) : key);
  }

  private @Nullable SignedRecord findRelayed(int block, int streamId, int number) {
    return number < 0
        ? null
        : catalogue.findRecord(RecordKey.forManifest(getRelayed(block, streamId, number)));
  }

  private SegmentId getRelayed(int block, int streamId, int number) {
    return new SegmentId(streamId, number, renditions.getRendition(block, streamId, number));
  }

  /** An unused number is answered with the manifest after the gap, which proves the gap. */
  private SegmentId resolveSegment(Session session, RecordKey key) {
    SegmentId requested = key.getSegment();
    Manifest covering = catalogue.findManifestFor(requested);
    int number = covering == null ? requested.number() : covering.segment().number();
    if (key.kind() == RecordKey.Kind.RELAYED_MANIFEST) {
      return getRelayed(session.getStatus().block(), requested.streamId(), number);
    }
    return covering == null || number == requested.number() ? requested : covering.segment();
  }

  /** Answers the requests that have waited for a saved segment. */
  public void onSegmentLoaded() {
    pendingRequests.removeIf(
        request -> {
          SignedRecord record = findRecord(request.session, request.key);
          if (record != null) {
            downlink.sendRecord(request.session, record, 0);
          }
          return record != null;
        });
  }

  /** Returns whether the phones of {@code block} get a new record. */
  private boolean isRelayed(int block, SignedRecord record) {
    return !(record.getBody() instanceof Manifest manifest)
        || manifest
            .segment()
            .equals(getRelayed(block, manifest.segment().streamId(), manifest.segment().number()));
  }

  /**
   * Tells the phones that watch no listed stream of a new directory, and subscribes them to the
   * timelines. Polling would not reach them by a new stream's first deadline over a stalled link.
   */
  public void announceDirectory(long nowUs, SignedRecord directory, List<Session> sessions) {
    for (Session session : sessions) {
      if (session.getStatus().streamId() == 0) {
        downlink.sendRecord(session, directory, 0);
        subscriptions.put(session.phoneId, new Subscription(session, nowUs + SUBSCRIPTION_US));
      }
    }
  }

  /** Passes a new record to the subscribed sessions, and returns whether heads get it too. */
  public boolean forwardRecord(long nowUs, SignedRecord record) {
    if (record.getBody() instanceof Timeline timeline) {
      if (timeline.timeMs() < forwardedTimelineMs + getTimelineIntervalMs()) {
        return false;
      }
      forwardedTimelineMs = timeline.timeMs();
    }
    subscriptions.values().removeIf(subscription -> subscription.endUs <= nowUs);
    for (Subscription subscription : subscriptions.values()) {
      UplinkMessage.Status status = subscription.session.getStatus();
      if (record.getBody() instanceof Manifest manifest
          ? manifest.segment().streamId() == status.streamId() && isRelayed(status.block(), record)
          : record.getBody() instanceof Timeline) {
        sendRecord(nowUs, subscription.session, record);
      }
    }
    return true;
  }

  /** Half an origin interval less, so that jitter does not select every other timeline late. */
  private int getTimelineIntervalMs() {
    return getPlayoutDelayMs() / TIMELINES_PER_DELAY - Timeline.INTERVAL_MS / 2;
  }

  private int getPlayoutDelayMs() {
    return catalogue.getDirectory().playoutDelayMs();
  }
}
