package org.gareplay.server.ingest;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.server.ingest.ProgramTables.Declaration;
import org.gareplay.server.ingest.ProgramTables.Medium;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the program of one connection to MPEG-TS: the input's {@link SelectedProgram}, or else
 * the first one in the PAT that sends video.
 */
final class ProgramSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProgramSelector.class);

  /** The video of other programs after which one counts as idle. A PMT repeats within 0.5 s. */
  private static final long LIVE_IDLE_TIMEOUT_US = 1_000_000;

  private static final long RECORDED_IDLE_TIMEOUT_US = 5_000_000;

  private final Input input;
  private final ProgramTables tables;
  private final SelectedProgram selection;

  /** The first timestamp of each PID that has had video while no program was selected. */
  private final Map<Integer, Long> startsUsByPid = new HashMap<>();

  private final BitSet otherPids = new BitSet();
  private boolean timedOut;
  private int number = SelectedProgram.NONE;
  private boolean otherVideoDeclared;
  private boolean removed;

  ProgramSelector(Input input, ProgramTables tables) {
    this.input = input;
    this.tables = tables;
    selection = input.program();
  }

  /** Returns whether packets must wait for a selection, even if no PMT declares them. */
  boolean hasSeveralPrograms() {
    return selection.isPinned() || tables.listProgramNumbers().size() > 1;
  }

  /** Returns whether only other programs declare {@code pid} at present. */
  boolean excludesPid(int pid) {
    return otherPids.get(pid);
  }

  /** Returns whether a PAT has lacked the pinned program. */
  boolean wasRemoved() {
    return removed;
  }

  /** Adds a PES packet that awaits the selection, and returns whether it can change the result. */
  boolean addPendingUnit(int pid, PesHeader header) {
    // VC-1 and Dirac have no stream id of video.
    boolean video =
        header.isVideo()
            || tables.listTracks().stream()
                .anyMatch(track -> track.pid() == pid && track.medium() == Medium.VIDEO);
    if (!video || header.decodingUs() == DecoderLog.NO_TIMESTAMP) {
      return false;
    }
    Long startUs = startsUsByPid.putIfAbsent(pid, header.decodingUs());
    long timeoutUs = input.live() ? LIVE_IDLE_TIMEOUT_US : RECORDED_IDLE_TIMEOUT_US;
    boolean expiring =
        startUs != null
            && !timedOut
            && Math.abs(PesHeader.subtractUs(header.decodingUs(), startUs)) > timeoutUs;
    timedOut |= expiring;
    return startUs == null || expiring;
  }

  /** Ends the wait for programs that have sent no video so far. */
  void expireTimeout() {
    timedOut = true;
  }

  /** Records that the selected program has supplied a picture. */
  void recordVideo() {
    selection.recordVideo(number, otherVideoDeclared);
  }

  /** Returns the tracks of the selected program, or null until further packets decide on one. */
  @Nullable List<Declaration> selectTracks() {
    number = findProgramNumber();
    if (number == SelectedProgram.NONE) {
      return null;
    }
    startsUsByPid.clear();
    timedOut = false;
    if (!tables.listProgramNumbers().contains(number)) {
      reportRemoval();
    } else if (tables.findTracks(number) == null) {
      return null;
    }
    BitSet ownPids = new BitSet();
    otherPids.clear();
    otherVideoDeclared = false;
    for (Declaration track : tables.listTracks()) {
      (track.programNumber() == number ? ownPids : otherPids).set(track.pid());
      otherVideoDeclared |= track.programNumber() != number && track.medium() == Medium.VIDEO;
    }
    otherPids.andNot(ownPids);
    selection.recordPids(ownPids, otherPids);
    List<Declaration> tracks = tables.findTracks(number);
    return tracks == null ? List.of() : tracks;
  }

  private int findProgramNumber() {
    List<Integer> numbers = tables.listProgramNumbers();
    if (selection.isPinned() || numbers.contains(selection.getNumber())) {
      return selection.getNumber();
    }
    if (numbers.size() == 1) {
      return numbers.get(0);
    }
    for (int candidate : numbers) {
      List<Declaration> tracks = tables.findTracks(candidate);
      if (tracks != null && tracks.stream().anyMatch(this::hasSentVideo)) {
        return candidate;
      }
      if (!timedOut && (tracks == null || tracks.stream().anyMatch(ProgramSelector::mayBeVideo))) {
        break;
      }
    }
    return SelectedProgram.NONE;
  }

  private boolean hasSentVideo(Declaration track) {
    return mayBeVideo(track) && startsUsByPid.containsKey(track.pid());
  }

  private static boolean mayBeVideo(Declaration track) {
    return track.medium() == Medium.VIDEO || track.medium() == Medium.UNKNOWN;
  }

  private void reportRemoval() {
    if (!removed && input.stallTimeout() != null) {
      LOGGER
          .atWarn()
          .addKeyValue("input", input.name())
          .addKeyValue("program", number)
          .log("the input no longer lists the published program; restart to select another one");
    }
    removed = true;
  }
}
