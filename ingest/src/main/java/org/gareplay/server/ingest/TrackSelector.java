package org.gareplay.server.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.server.ingest.ProgramTables.Declaration;
import org.gareplay.server.ingest.ProgramTables.Medium;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the video and the audio among the declared tracks of one program of MPEG-TS. A silent
 * track keeps its turn, because the next one may carry talkback.
 */
final class TrackSelector {
  private static final int FIRST_MEDIA_PID = 0x20;
  private static final int NULL_PID = 0x1fff;

  /** Bounds the memory of an upload's incomplete packets. */
  private static final int MAX_TRACK_COUNT = 256;

  private final Input input;

  /** In the order of their first declaration, which is that of ffmpeg's stream indexes. */
  private final List<Integer> knownPids = new ArrayList<>();

  private final Map<Integer, Declaration> declarationsByPid = new HashMap<>();
  private final Map<Integer, MpegCodec> foundCodecsByPid = new HashMap<>();

  /** What the packets of tracks of an unknown medium have shown. */
  private final Map<Integer, Medium> foundMediaByPid = new HashMap<>();

  private List<Declaration> tracks = List.of();

  TrackSelector(Input input) {
    this.input = input;
  }

  /** {@code declared} has the tracks of all programs, which ffmpeg's stream indexes count. */
  void addKnownTracks(List<Declaration> declared) {
    for (Declaration track : declared) {
      if (knownPids.size() < MAX_TRACK_COUNT && !knownPids.contains(track.pid())) {
        knownPids.add(track.pid());
      }
    }
  }

  void setTracks(List<Declaration> declared) {
    if (declared.equals(tracks)) {
      return;
    }
    tracks = declared;
    addKnownTracks(declared);
    Set<Integer> unchangedPids = new HashSet<>();
    Map<Integer, Declaration> previous = Map.copyOf(declarationsByPid);
    declarationsByPid.clear();
    for (Declaration track : declared.subList(0, Math.min(MAX_TRACK_COUNT, declared.size()))) {
      declarationsByPid.putIfAbsent(track.pid(), track);
      Declaration earlier = previous.get(track.pid());
      if (earlier != null && earlier.codec().equals(track.codec())) {
        unchangedPids.add(track.pid());
      }
    }
    foundCodecsByPid.keySet().retainAll(unchangedPids);
    foundMediaByPid.keySet().retainAll(unchangedPids);
  }

  /** Takes these PIDs of a stream without tables for private tracks. */
  void setUndeclaredPids(List<Integer> pids) {
    setTracks(
        pids.stream()
            .filter(pid -> pid >= FIRST_MEDIA_PID && pid != NULL_PID)
            .map(
                pid ->
                    new Declaration(
                        1,
                        pid,
                        Medium.UNKNOWN,
                        "",
                        ProgramTables.createEntry(ProgramTables.PRIVATE_TYPE, pid),
                        new byte[0]))
            .toList());
  }

  @Nullable Declaration findDeclaration(int pid) {
    return declarationsByPid.get(pid);
  }

  /** {@code videoPacket} is whether the track's latest PES packet has a stream id of video. */
  boolean selectsVideo(Declaration track, boolean videoPacket) {
    if (videoPacket && track.medium() == Medium.UNKNOWN) {
      foundMediaByPid.put(track.pid(), Medium.VIDEO);
    }
    return hasSamePid(track, findVideo());
  }

  boolean mayBeAudio(Declaration track) {
    return !input.isMuted()
        && (track.medium() == Medium.UNKNOWN
            ? getMedium(track) != Medium.VIDEO
            : hasSamePid(track, findAudio()));
  }

  boolean selectsAudio(Declaration track) {
    return hasSamePid(track, findAudio());
  }

  boolean expectsAudio() {
    long count =
        tracks.stream()
            .filter(
                track ->
                    getMedium(track) == Medium.AUDIO
                        || (getMedium(track) == Medium.UNKNOWN
                            && track.getStreamType() == ProgramTables.PRIVATE_TYPE))
            .count();
    return !input.isMuted() && count >= Math.max(1, input.audioTrack());
  }

  /**
   * Records what a PES packet has shown, and returns the track's codec; or null if only the
   * declaration names it.
   */
  @Nullable MpegCodec recordCodec(Declaration track, @Nullable MpegCodec found) {
    MpegCodec declared = MpegCodec.findDeclared(track.getStreamType());
    if (declared == null && track.medium() != Medium.UNKNOWN) {
      return null;
    }
    if (found != null) {
      foundCodecsByPid.put(track.pid(), found);
    }
    MpegCodec codec = foundCodecsByPid.getOrDefault(track.pid(), declared);
    if (track.medium() == Medium.UNKNOWN && getMedium(track) != Medium.VIDEO) {
      foundMediaByPid.put(track.pid(), codec == null ? Medium.DATA : Medium.AUDIO);
    }
    return codec;
  }

  private Medium getMedium(Declaration track) {
    return foundMediaByPid.getOrDefault(track.pid(), track.medium());
  }

  private List<Declaration> listTracks(Medium medium) {
    return tracks.stream().filter(track -> getMedium(track) == medium).toList();
  }

  private @Nullable Declaration findVideo() {
    return listTracks(Medium.VIDEO).stream().findFirst().orElse(null);
  }

  private @Nullable Declaration findAudio() {
    List<Declaration> candidates = listTracks(Medium.AUDIO);
    if (input.selectsAudioTrack()) {
      return candidates.stream().skip(input.audioTrack() - 1).findFirst().orElse(null);
    }
    int index = input.findAudioIndex();
    int probedPid = index >= 0 && index < knownPids.size() ? knownPids.get(index) : -1;
    return candidates.stream()
        .filter(track -> track.pid() == probedPid)
        .findFirst()
        .or(() -> candidates.stream().findFirst())
        .orElse(null);
  }

  private static boolean hasSamePid(Declaration track, @Nullable Declaration other) {
    return other != null && other.pid() == track.pid();
  }
}
