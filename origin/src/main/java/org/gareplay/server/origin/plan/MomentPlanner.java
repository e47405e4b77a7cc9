package org.gareplay.server.origin.plan;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.MomentCut;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.state.AngleCutter;
import org.gareplay.server.origin.state.MatchState;

/** Decides when a moment can be cut, and which angles it gets. */
public final class MomentPlanner {
  /** A camera whose next segment is this much overdue does not delay a moment any longer. */
  private static final long STALL_TIMEOUT_MS = 1000;

  /** Limits the wait for a backlog, so that the answer precedes the command's timeout. */
  private static final long BACKLOG_TIMEOUT_MS = 5000;

  /**
   * What a record has left beside its envelope, a moment's name, the longest title and a format.
   */
  private static final int MAX_VIDEO_BYTES = SignedRecord.MAX_BYTES - 370;

  private static final int RUN_BYTES = 6;

  private final MatchState state;
  private final MatchTimeService time;

  public MomentPlanner(MatchState state, MatchTimeService time) {
    this.state = state;
    this.time = time;
  }

  /**
   * Returns the cameras of a moment in the order of its angles. Fans' cameras have no exact capture
   * times.
   *
   * @throws CommandException if {@code command} names a stream that cannot be an angle
   */
  public static List<Directory.Entry> listCameras(MatchState state, Command.CutMoment command) {
    if (command.streams().isEmpty()) {
      return state.getDirectory().streams().stream()
          .filter(stream -> !stream.stopped() && !isFanCamera(state, stream))
          .toList();
    }
    List<Directory.Entry> cameras = command.streams().stream().map(state::getStream).toList();
    for (Directory.Entry camera : cameras) {
      if (isFanCamera(state, camera)) {
        throw new CommandException(
            Status.INVALID,
            "stream \"" + camera.name() + "\" is a fan's camera, which has no exact capture times");
      }
    }
    return cameras;
  }

  private static boolean isFanCamera(MatchState state, Directory.Entry stream) {
    Clip clip = state.getCatalogue().findClip(stream.name());
    return clip != null && clip.kind() == Clip.Kind.FAN_FEED;
  }

  /** Returns false while a camera is still delivering video that precedes the out point. */
  public boolean isDue(Command.CutMoment command) {
    long outMs = toMatchTimeMs(command.atMs()) + command.afterMs();
    long servedMs = time.getServedUs() / 1000;
    return state.getCatalogue().findClip(command.name()) != null
        || Math.min(time.getNowMs() - outMs, servedMs) >= BACKLOG_TIMEOUT_MS
        || state.getDirectory().streams().stream()
            .filter(
                stream ->
                    command.streams().isEmpty()
                        ? !isFanCamera(state, stream)
                        : command.streams().contains(stream.name()))
            .noneMatch(
                stream ->
                    isDelivering(stream, servedMs)
                        && !new AngleCutter(state, stream).hasReached(outMs));
  }

  /** A new leader counts each camera as heard at the start of its term. */
  private boolean isDelivering(Directory.Entry stream, long servedMs) {
    SavedSegment latest = state.getIndex(stream.streamId()).getLatest();
    if (latest == null || latest.last() || stream.stopped() || stream.ended()) {
      return false;
    }
    long deadlineMs = state.getDeadlineMs(latest.getId());
    long idleMs =
        deadlineMs == 0 ? 0 : time.getNowMs() - deadlineMs + state.getDirectory().playoutDelayMs();
    return Math.min(idleMs, servedMs) < latest.format().segmentMs() + STALL_TIMEOUT_MS;
  }

  private long toMatchTimeMs(long wallTimeMs) {
    return state.getWallClockHistory().toMatchTimeMs(wallTimeMs, time.getWallOffsetMs());
  }

  Clip planMoment(Command.CutMoment command) {
    Clip existing = state.getCatalogue().findClip(command.name());
    return existing == null ? cutMoment(command) : checkRepetition(existing, command);
  }

  /** Returns {@code existing} if {@code command} repeats the request that created it. */
  private static Clip checkRepetition(Clip existing, Command.CutMoment command) {
    MomentCut moment = existing.moment();
    if (moment == null || moment.requestHash() != command.requestHash()) {
      throw new CommandException(
          Status.CONFLICT,
          "the idempotency key belongs to \""
              + existing.name()
              + "\", whose request had other fields");
    }
    if (existing.state() == Clip.State.WITHDRAWN) {
      throw new CommandException(
          Status.CONFLICT, "moment \"" + existing.name() + "\" was withdrawn");
    }
    return existing;
  }

  private Clip cutMoment(Command.CutMoment command) {
    long atMs = toMatchTimeMs(command.atMs());
    List<Moment.Angle> angles = new ArrayList<>();
    List<String> streams = new ArrayList<>();
    List<String> omittedStreams = new ArrayList<>();
    for (Directory.Entry camera : listCameras(state, command)) {
      Moment.Angle angle =
          camera.stopped()
              ? null
              : new AngleCutter(state, camera)
                  .selectAngle(atMs, command.beforeMs(), command.afterMs());
      if (angle != null && fitsRecord(angles, angle)) {
        angles.add(angle);
        streams.add(camera.name());
      } else if (!camera.ended() || !command.streams().isEmpty()) {
        omittedStreams.add(camera.name());
      }
    }
    if (angles.isEmpty()) {
      throw new CommandException(
          Status.CONFLICT, "no camera has video at " + Instant.ofEpochMilli(command.atMs()));
    }
    Moment video = new Moment(command.beforeMs(), List.copyOf(angles));
    return Clip.createMoment(
        command.name(),
        command.title().isEmpty() ? createTitle() : command.title(),
        time.getWallClockMs(),
        new MomentCut(
            command.atMs(),
            command.requestHash(),
            video,
            List.copyOf(streams),
            List.copyOf(omittedStreams)));
  }

  /** All 16 angles fit unless their segment numbers have over three gaps on average. */
  private static boolean fitsRecord(List<Moment.Angle> angles, Moment.Angle added) {
    List<Moment.Angle> all = new ArrayList<>(angles);
    all.add(added);
    return new Moment(0, all).writeTo(new WireWriter()).getSize()
            + RUN_BYTES * all.get(0).runs().size()
        <= MAX_VIDEO_BYTES;
  }

  private String createTitle() {
    return "Moment " + (state.getCatalogue().listClips(clip -> clip.moment() != null).size() + 1);
  }
}
