package org.gareplay.server.origin.service;

import java.util.Objects;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.replica.ClientTransport;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.replica.CommitReceipts;
import org.gareplay.server.origin.service.PublisherSession.CompleteSegment;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentIndex;

/** Tells publishers which of their segments are saved. */
final class SegmentAcknowledger {
  private final MatchState state;
  private final ClientTransport clients;
  private final EdgeFeedService feed;
  private final CommitReceipts receipts;

  SegmentAcknowledger(
      MatchState state, ClientTransport clients, EdgeFeedService feed, CommitReceipts receipts) {
    this.state = state;
    this.clients = clients;
    this.feed = feed;
    this.receipts = receipts;
  }

  /** Acknowledges the publisher's oldest segment and its successors if they are saved already. */
  boolean repeatAcknowledgements(Client client, OriginMessage.Probe probe) {
    SegmentIndex index = state.getIndexByName(probe.stream());
    int firstIndex = findSavedIndex(index, probe.oldest());
    if (firstIndex < 0) {
      return false;
    }
    int streamId = Objects.requireNonNull(index.getLatest()).streamId();
    int endIndex = Math.min(index.getCount(), firstIndex + OriginMessage.MAX_WINDOW_SEGMENT_COUNT);
    for (int segmentIndex = firstIndex; segmentIndex < endIndex; segmentIndex++) {
      SegmentId segment = new SegmentId(streamId, index.getNumber(segmentIndex));
      acknowledgeSegment(client, index.getToken(segmentIndex), segment);
    }
    return true;
  }

  /** Returns -1 if the segment is not saved. The latest segment's successor needs no search. */
  private static int findSavedIndex(SegmentIndex index, OriginMessage.Capture capture) {
    return capture.token() == 0 || index.endsWithToken(capture.previousToken())
        ? -1
        : index.findToken(capture.token());
  }

  boolean isSaved(int streamId, OriginMessage.Capture capture) {
    return findSavedIndex(state.getIndex(streamId), capture) >= 0;
  }

  void acknowledgePublishedSegments(PublisherSession session) {
    while (!session.published.isEmpty()) {
      CompleteSegment oldest = session.published.element();
      if (!acknowledgeSegment(session.client, oldest.token(), oldest.result().segment().getId())) {
        break;
      }
      session.published.remove();
    }
  }

  /**
   * Returns false, and sends nothing, while another leader could still change the deadline, or the
   * manifest is not published yet.
   */
  private boolean acknowledgeSegment(Client client, long token, SegmentId segment) {
    if (!state.hasKnownDeadline(segment) || feed.isUnpublished(state.getLogIndex(segment))) {
      return false;
    }
    clients.sendMessage(
        client,
        new OriginMessage.Acknowledgement(
            token, state.signManifests(segment).get(0), receipts.issueReceipt()));
    return true;
  }
}
