package org.gareplay.server.origin.service;

import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.CaptureInterval;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.service.PublisherSession.CompleteSegment;
import org.gareplay.server.origin.state.CaptureTime;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentIndex;

/** Numbers a stream's live segments by their capture times. */
final class SegmentNumbering {
  private final MatchState state;
  private final MatchTimeService time;

  SegmentNumbering(MatchState state, MatchTimeService time) {
    this.state = state;
    this.time = time;
  }

  /** Returns whether the segment of {@code message} has a key frame or follows the newest one. */
  boolean isDecodable(PublisherSession session, int streamId, OriginMessage.Chunk message) {
    return message.chunk().keyFrame() || followsLatestSegment(session, streamId, message);
  }

  /** Returns whether the camera produced the stream's latest segment directly before this one. */
  boolean followsLatestSegment(
      PublisherSession session, int streamId, OriginMessage.Chunk message) {
    CompleteSegment newest = session.getNewestSegment();
    long previousToken = message.capture().previousToken();
    return newest == null
        ? state.getIndex(streamId).endsWithToken(previousToken)
        : newest.token() == previousToken;
  }

  /** Numbers the segment that starts with {@code message}, which must be decodable. */
  CaptureInterval chooseInterval(
      PublisherSession session, int streamId, OriginMessage.Chunk message) {
    SegmentIndex index = state.getIndex(streamId);
    CompleteSegment newest = session.getNewestSegment();
    SavedSegment previous = newest == null ? index.getLatest() : newest.result().segment();
    boolean keyFrame = message.chunk().keyFrame();
    int segmentMs = message.format().segmentMs();
    CaptureTime captured = state.getClockJumps().findCaptureTime(message.capture());
    boolean timed = captured.isKnown();
    long nowMs = time.getNowMs();
    long startMs =
        (timed ? Math.min(captured.endMs(), nowMs) : nowMs) - message.chunk().getDurationMs();
    if (previous == null) {
      return CaptureInterval.startSchedule(0, -1, startMs, segmentMs);
    }
    // A camera resumes with a key frame, so a delay within a group of pictures is only jitter.
    int toleranceMs = keyFrame ? 0 : state.getDirectory().playoutDelayMs() / 2;
    CaptureInterval last = previous.interval();
    CaptureInterval next = last.getNext(timed ? startMs : last.getEndMs(), toleranceMs, segmentMs);
    return state.getClockJumps().hasOutageEnd(last.getEndMs(), next.getEndMs())
        ? next.reserveSkippedNumbers(last)
        : next;
  }
}
