package org.gareplay.server.origin.service;

import org.gareplay.protocol.record.Directory;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.OriginMessage.Refusal;
import org.gareplay.server.message.PublisherIds;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.state.CaptureTime;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentIndex;
import org.gareplay.server.origin.state.StreamHistory;
import org.jspecify.annotations.Nullable;

/**
 * Decides which spooled video must not be saved: that of a stop, that of another match, and that
 * which precedes another publisher's saved video. Only proof discards a segment. One that may be
 * such video is withheld, and waits for an operator.
 */
final class AdmissionPolicy {
  /** An estimate further in the future shows that its wall clock was wrong. */
  private static final long MAX_LEAD_MS = 5000;

  private final MatchState state;
  private final MatchTimeService time;
  private final boolean previousMatchRetired;

  AdmissionPolicy(MatchState state, MatchTimeService time, boolean previousMatchRetired) {
    this.state = state;
    this.time = time;
    this.previousMatchRetired = previousMatchRetired;
  }

  /**
   * Returns the permanent refusal of unsaved video, or null if it may be saved.
   *
   * @param standby whether another publisher has the stream's session
   */
  @Nullable Refusal findRefusal(
      String stream, long publisherId, OriginMessage.Capture capture, boolean standby) {
    if (capture.token() == 0) {
      return null;
    }
    CaptureTime captured = state.getClockJumps().findCaptureTime(capture);
    boolean released = capture.context().source() == CaptureContext.Source.RELEASED;
    if (!released && mayBelongToAnotherMatch(capture, captured)) {
      return new Refusal(
          capture.token(), Refusal.Action.WITHHOLD, "the video may belong to an earlier match");
    }
    Directory.Entry entry = state.findStream(stream);
    if ((entry != null && entry.stopped())
        || (!released && mayOverlapPastStop(stream, capture, captured))) {
      boolean proven = state.isFanFeed(stream) ? isFeedRemoved(entry) : captured.exact();
      return createRefusal(capture, proven, "an operator stopped stream \"" + stream + "\"");
    }
    return findSupersession(stream, publisherId, capture, captured, standby);
  }

  /**
   * A fan's feed has only arrival times, so nothing else proves that its video must not be saved.
   */
  private boolean isFeedRemoved(Directory.@Nullable Entry entry) {
    return entry == null || state.getCatalogue().isWithdrawnFeed(entry.streamId());
  }

  private static Refusal createRefusal(
      OriginMessage.Capture capture, boolean proven, String reason) {
    return proven
        ? new Refusal(capture.token(), Refusal.Action.DISCARD, reason)
        : new Refusal(
            capture.token(),
            Refusal.Action.WITHHOLD,
            "the capture time is uncertain, and " + reason);
  }

  private boolean mayBelongToAnotherMatch(OriginMessage.Capture capture, CaptureTime captured) {
    CaptureContext context = capture.context();
    boolean currentRun = context.source() == CaptureContext.Source.CURRENT_RUN;
    long matchStartMs = state.getClockJumps().getMatchStartMs();
    if (context.matchId() == 0) {
      // A publisher may start before its match, so an early time alone shows nothing.
      return previousMatchRetired && !currentRun && captured.endMs() < matchStartMs;
    }
    long differingBits = context.matchId() ^ state.getDirectory().matchId();
    return (differingBits & Directory.ORIGINAL_MATCH_MASK) != 0
        && !(currentRun && capture.convertedMs() >= matchStartMs);
  }

  private boolean mayOverlapPastStop(
      String stream, OriginMessage.Capture capture, CaptureTime captured) {
    StreamHistory history = state.getStreamHistory();
    int precedingIndex = capture.context().getPrecedingIndex(state.getDirectory().matchId());
    if (state.isFanFeed(stream)) {
      return history.wasStoppedAfterEntry(stream, precedingIndex, CaptureTime.UNBOUNDED);
    }
    if (captured.exact()) {
      return history.wasStopped(stream, captured.endMs() - capture.durationMs(), captured.endMs());
    }
    long recordedMs = capture.recordedMs();
    // The receipt of a stop's end can arrive within a chunk, which only the recorded time shows.
    return history.wasStoppedAfterEntry(stream, precedingIndex, captured.maxEndMs())
        || (recordedMs != MatchClock.UNKNOWN
            && history.wasStopped(stream, recordedMs - capture.durationMs(), recordedMs));
  }

  /** The publishers of a fan's feed hold different parts of it, whatever their capture times. */
  private @Nullable Refusal findSupersession(
      String stream,
      long publisherId,
      OriginMessage.Capture capture,
      CaptureTime captured,
      boolean standby) {
    SegmentIndex index = state.getIndexByName(stream);
    SavedSegment latest = index.getLatest();
    if (latest == null
        || !captured.isKnown()
        || latest.publisherId() == publisherId
        || index.endsWithToken(capture.previousToken())
        || state.isFanFeed(stream)) {
      return null;
    }
    boolean proven = !latest.timeEstimated() && captured.maxEndMs() < latest.capturedAtMs();
    boolean suspected =
        captured.endMs() < latest.capturedAtMs()
            || captured.endMs() > time.getNowMs() + MAX_LEAD_MS;
    // The order of one spool overrules an estimate, but a standby's spool may be a copy.
    boolean continuesSpool =
        !standby && PublisherIds.continuesRun(publisherId, latest.publisherId());
    // The other publisher's later video will exceed the bound, and thus settle the question.
    boolean awaitsProof = standby && captured.maxEndMs() != CaptureTime.UNBOUNDED;
    return proven || (suspected && !continuesSpool && !awaitsProof)
        ? createRefusal(
            capture, proven, "another publisher saved later video of stream \"" + stream + "\"")
        : null;
  }
}
