package org.gareplay.server.origin.service;

import java.util.ArrayDeque;
import java.util.stream.Stream;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.state.SegmentBuilder;
import org.jspecify.annotations.Nullable;

/** The publisher of one stream, and its segments that are not acknowledged yet. */
final class PublisherSession {
  static final long NO_SEQUENCE = -1;

  /** A segment whose last chunk arrived at the local time {@code receivedAtUs}. */
  record CompleteSegment(long token, SegmentBuilder.Result result, long receivedAtUs) {
    /** Each segment takes one fsync, however small it is. */
    private static final int MIN_COST_BYTES = 128 << 10;

    int getCostBytes() {
      return Math.max(MIN_COST_BYTES, result.byteCount());
    }
  }

  final String stream;
  final long publisherId;
  final ArrayDeque<CompleteSegment> waiting = new ArrayDeque<>();
  final ArrayDeque<CompleteSegment> replicating = new ArrayDeque<>();

  /** Published segments whose acknowledgements wait until their deadlines are final. */
  final ArrayDeque<CompleteSegment> published = new ArrayDeque<>();

  /** When each of {@link #replicating} started to replicate, in local time. */
  final ArrayDeque<Long> replicationStartsUs = new ArrayDeque<>();

  Client client;
  boolean onBackup;

  /** {@link MatchTimeService#getServedUs} at the publisher's last message. */
  long heardAtUs;

  /**
   * The last local time at which overload delayed this stream, less the credit of quick commits.
   */
  long delayedAtUs = Long.MIN_VALUE / 2;

  long nextSequence = NO_SEQUENCE;
  @Nullable SegmentBuilder builder;

  /** The permanent refusal of the segment at which the session is stalled. */
  OriginMessage.@Nullable Refusal rejection;

  /** Whether the stream's creation or its change of format is being replicated. */
  boolean configuring;

  /** A refused title or rank is not submitted again, so it does not hold up the video. */
  boolean titleSubmitted;

  boolean rankSubmitted;

  PublisherSession(String stream, long publisherId, Client client) {
    this.stream = stream;
    this.publisherId = publisherId;
    this.client = client;
  }

  @Nullable CompleteSegment getOldestSegment() {
    return replicating.isEmpty() ? waiting.peekFirst() : replicating.getFirst();
  }

  @Nullable CompleteSegment getNewestSegment() {
    return waiting.isEmpty() ? replicating.peekLast() : waiting.getLast();
  }

  boolean isCommitting(long token) {
    return streamSegments().anyMatch(segment -> segment.token == token);
  }

  int getSegmentCount() {
    return waiting.size() + replicating.size() + published.size();
  }

  /** Returns whether the publisher must wait for an acknowledgement before it sends more. */
  boolean isWindowFull() {
    return getSegmentCount() >= OriginMessage.MAX_WINDOW_SEGMENT_COUNT
        || streamSegments().mapToInt(segment -> segment.result.byteCount()).sum()
            >= OriginMessage.WINDOW_BYTES;
  }

  int getReplicatingBytes() {
    return replicating.stream().mapToInt(CompleteSegment::getCostBytes).sum();
  }

  private Stream<CompleteSegment> streamSegments() {
    return Stream.of(published, replicating, waiting).flatMap(ArrayDeque::stream);
  }

  /** Stalls the session until the publisher has discarded or withheld the segment. */
  void rejectSegment(OriginMessage.Refusal refusal) {
    rejection = refusal;
    nextSequence = NO_SEQUENCE;
    builder = null;
  }
}
