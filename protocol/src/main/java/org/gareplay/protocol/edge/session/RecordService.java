package org.gareplay.protocol.edge.session;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Answers phones' requests for records, including manifests that the origin must supply first. */
public final class RecordService {
  /** For this long after a pause, the edge may lack manifests that the origin has published. */
  private static final long ORIGIN_CATCH_UP_US = 200_000;

  /** After a start, whole segments follow the first directory, and the JVM is cold. */
  private static final long INITIAL_CATCH_UP_US = 1_000_000;

  /** Beyond this the oldest request is dropped; its phone repeats it. */
  private static final int MAX_PENDING_COUNT = 1024;

  private record PendingRequest(SegmentId segment, Session session) {}

  private final ContentCatalogue catalogue;
  private final Downlink downlink;
  private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();
  private long caughtUpAtUs = Times.NEVER_US;

  public RecordService(ContentCatalogue catalogue, Downlink downlink) {
    this.catalogue = catalogue;
    this.downlink = downlink;
  }

  /** Notes the end of a pause of this edge. */
  public void onResumed(long nowUs) {
    caughtUpAtUs = Math.max(caughtUpAtUs, nowUs + ORIGIN_CATCH_UP_US);
  }

  public void onFirstDirectory(long nowUs) {
    caughtUpAtUs = nowUs + INITIAL_CATCH_UP_US;
  }

  public void serveRequest(long nowUs, Session session, RecordKey key) {
    SignedRecord record = catalogue.findRecord(nowUs, key);
    if (record != null) {
      downlink.sendRecord(session, record, 0);
    } else if (key.kind() == RecordKey.Kind.MANIFEST) {
      onManifestMissing(nowUs, session, key.getSegment());
    }
  }

  private void onManifestMissing(long nowUs, Session session, SegmentId segment) {
    if (!catalogue.isUnpublished(segment)) {
      pendingRequests.add(new PendingRequest(segment, session));
      if (pendingRequests.size() > MAX_PENDING_COUNT) {
        pendingRequests.remove(pendingRequests.iterator().next());
      }
    } else if (nowUs > caughtUpAtUs) {
      downlink.sendMessage(session.connectionId, new DownlinkMessage.NotPublished(segment, nowUs));
    }
  }

  /** Answers the requests that have waited for the manifest {@code record} of {@code segment}. */
  public void onManifestLoaded(SegmentId segment, SignedRecord record) {
    for (Iterator<PendingRequest> iterator = pendingRequests.iterator(); iterator.hasNext(); ) {
      PendingRequest request = iterator.next();
      if (request.segment.equals(segment)) {
        iterator.remove();
        downlink.sendRecord(request.session, record, 0);
      }
    }
  }
}
