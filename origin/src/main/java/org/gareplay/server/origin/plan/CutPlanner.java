package org.gareplay.server.origin.plan;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.state.ClipCutter;
import org.gareplay.server.origin.state.MatchState;

/** Decides which clip a cut yields: a new one, an existing one, or a fans' clip that grows. */
final class CutPlanner {
  /** Fans' cuts merge up to this length, so that a busy match does not become one long clip. */
  private static final int MAX_MERGED_MS = 30_000;

  private final MatchState state;
  private final MatchTimeService time;

  CutPlanner(MatchState state, MatchTimeService time) {
    this.state = state;
    this.time = time;
  }

  Clip planCut(Command.Cut command) {
    ClipCutter cutter = new ClipCutter(state, state.getStream(command.stream()));
    Clip.Content content;
    long recentMs = 0;
    if (command instanceof Command.CutClip cut) {
      content = cutter.selectRange(cut.first(), cut.last());
    } else if (command instanceof Command.CutInterval cut) {
      content = cutter.selectInterval(cut.inMs(), cut.outMs());
    } else {
      recentMs = ((Command.CutRecentClip) command).durationMs();
      content = cutter.selectBefore(cutter.getRecentEndMs(), recentMs);
    }
    boolean unnamed = command.name().isEmpty();
    String name =
        unnamed
            ? deriveName(cutter, content, clip -> clip.content().equals(content))
            : command.name();
    Clip existing = state.getCatalogue().findClip(name);
    // A client that repeats a request must not undo a withdrawal.
    if (unnamed && existing != null && existing.state() == Clip.State.WITHDRAWN) {
      throw new CommandException(
          Status.CONFLICT,
          "a replay of exactly this range was withdrawn; to publish it again, cut it with another"
              + " in or out point, or with a name");
    }
    if (existing == null
        || existing.state() != Clip.State.PUBLISHED
        || existing.kind() == Clip.Kind.MOMENT
        || !existing.content().equals(content)) {
      String title =
          command.title().isEmpty() ? createTitle(cutter, content, recentMs) : command.title();
      return createClip(name, title, Clip.OPERATOR, content);
    }
    return existing
        .withPhoneId(Clip.OPERATOR)
        .withTitle(command.title().isEmpty() ? existing.title() : command.title());
  }

  /**
   * A clip grows only at its end, because phones that are playing it count segments from its start.
   */
  Clip planFanCut(Command.CutForFan command) {
    ClipCutter cutter = new ClipCutter(state, state.getStream(command.stream()));
    if (cutter.getStream().stopped()) {
      throw new CommandException(
          Status.FORBIDDEN, "a cut from a stopped stream needs the admin token");
    }
    long outMs =
        command.last() < 0 ? cutter.getRecentEndMs() : cutter.getRecentEndMs(command.last());
    long startMs =
        (command.last() < 0 ? outMs : cutter.getEndMs(command.last()))
            - Command.CutForFan.DURATION_MS;
    Clip.Content content = cutter.selectBefore(outMs, outMs - startMs);
    long inMs = Math.max(cutter.getInMs(content), startMs);
    List<Clip> overlapping = state.getCatalogue().listOverlappingAngles(content);
    Clip merged = null;
    for (Clip clip : overlapping) {
      long clipInMs = cutter.getInMs(clip.content());
      if (clip.state() != Clip.State.PUBLISHED
          || clip.kind() == Clip.Kind.MOMENT
          || clipInMs > inMs
          || cutter.getOutMs(clip.content()) <= inMs) {
        continue;
      }
      if (cutter.getOutMs(clip.content()) >= outMs) {
        return clip;
      }
      if (merged == null
          && clip.getRank() == ClipEntry.Rank.FAN
          && outMs - clipInMs <= MAX_MERGED_MS) {
        Clip.Content union = cutter.selectBefore(outMs, outMs - clipInMs);
        merged = cutter.getInMs(union) == clipInMs ? clip.withContent(union) : null;
      }
    }
    if (overlapping.stream()
        .anyMatch(
            clip ->
                clip.state() == Clip.State.WITHDRAWN
                    && revealsMoment(cutter, content, clip, overlapping))) {
      throw new CommandException(Status.CONFLICT, "a replay of this moment was withdrawn");
    }
    return merged != null
        ? merged
        : createClip(
            deriveName(cutter, content, clip -> false),
            createTitle(cutter, content, Command.CutForFan.DURATION_MS),
            Clip.FANS,
            content);
  }

  /**
   * Returns whether {@code content} plays a part of {@code withdrawn}. A part of an official replay
   * that a published one of {@code clips} shows does not count: the operator has cut it again.
   */
  private static boolean revealsMoment(
      ClipCutter cutter, Clip.Content content, Clip withdrawn, List<Clip> clips) {
    long startMs = Math.max(cutter.getInMs(content), cutter.getInMs(withdrawn.content()));
    long endMs = Math.min(cutter.getOutMs(content), cutter.getOutMs(withdrawn.content()));
    List<Clip.Content> published =
        clips.stream()
            .filter(clip -> clip.isReplay() && withdrawn.phoneId() == Clip.OPERATOR)
            .map(Clip::content)
            .sorted(Comparator.comparingLong(cutter::getInMs))
            .toList();
    for (Clip.Content shown : published) {
      if (cutter.getInMs(shown) <= startMs) {
        startMs = Math.max(startMs, cutter.getOutMs(shown));
      }
    }
    return startMs < endMs;
  }

  /**
   * Returns the first name for {@code content} that is free or belongs to a {@code reusable} clip.
   */
  private String deriveName(ClipCutter cutter, Clip.Content content, Predicate<Clip> reusable) {
    String prefix =
        cutter.getStream().name() + "-" + content.getFirstNumber() + "-" + content.getLastNumber();
    for (int attempt = 1; ; attempt++) {
      String name = attempt == 1 ? prefix : prefix + "-" + attempt;
      Clip existing = state.getCatalogue().findClip(name);
      if (existing == null || reusable.test(existing)) {
        return name;
      }
    }
  }

  /**
   * Names the time of the in point on a clock that all cameras share. A cut of the latest {@code
   * recentMs} has the requested time, because a key frame or a stop moves each camera's in point.
   */
  private static String createTitle(ClipCutter cutter, Clip.Content content, long recentMs) {
    long elapsedMs =
        recentMs > 0
            ? cutter.getElapsedMs(cutter.getOutMs(content) - 1) - recentMs
            : cutter.getElapsedMs(cutter.getInMs(content));
    long seconds = Math.max(0, Math.round(elapsedMs / 1000.0));
    return String.format(
        Locale.ROOT, "%s at %d:%02d", cutter.getStream().title(), seconds / 60, seconds % 60);
  }

  private Clip createClip(String name, String title, int phoneId, Clip.Content content) {
    state.getCatalogue().checkNameIsFree(name);
    return new Clip(
        name, title, Clip.Kind.CUT, Clip.State.PUBLISHED, phoneId, time.getWallClockMs(), content);
  }
}
