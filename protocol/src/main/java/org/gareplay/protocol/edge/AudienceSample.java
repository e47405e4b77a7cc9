package org.gareplay.protocol.edge;

import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * What an edge has counted for the match report since its previous sample. It names no phone, and
 * all fans' cameras have the name {@link #FAN_CAMERAS}.
 *
 * @param viewing by camera name and block
 * @param lateViewing what phones reported late, which {@code viewing} does not include
 * @param unsettledReportIds all recently counted reports whose confirmation is not yet proven
 * @param titles by camera name, and by {@link #REPLAY_PREFIX} and clip name
 * @param stalledCameras the venue's cameras whose next segment is overdue now; a stopped one only
 *     while a phone waits for it
 * @param towerBytes all bytes sent to phones
 * @param repeatableReportIds counted reports that a phone may repeat; only one sample lists each
 * @param presence by the interval's start in match time, without late reports
 */
public record AudienceSample(
    Map<String, Map<Integer, Viewing>> viewing,
    List<LateViewing> lateViewing,
    List<Long> unsettledReportIds,
    Map<String, String> titles,
    List<String> stalledCameras,
    long towerBytes,
    List<Long> repeatableReportIds,
    Map<Long, Presence> presence) {
  /** No stream can have this name. */
  public static final String FAN_CAMERAS = "(fans)";

  /** The camera of a report that has only replays. */
  public static final String NO_CAMERA = "";

  /**
   * No stream's name starts with this. All unpinned clips of fans have the name {@link
   * #FAN_CAMERAS}.
   */
  public static final String REPLAY_PREFIX = "replay/";

  public static final AudienceSample NONE =
      new AudienceSample(
          Collections.emptyMap(),
          Collections.emptyList(),
          Collections.emptyList(),
          Collections.emptyMap(),
          Collections.emptyList(),
          0);

  public AudienceSample(
      Map<String, Map<Integer, Viewing>> viewing,
      List<LateViewing> lateViewing,
      List<Long> unsettledReportIds,
      Map<String, String> titles,
      List<String> stalledCameras,
      long towerBytes) {
    this(
        viewing,
        lateViewing,
        unsettledReportIds,
        titles,
        stalledCameras,
        towerBytes,
        Collections.emptyList(),
        Collections.emptyMap());
  }

  /**
   * Playback that should have been reported {@code ageMs} before the sample.
   *
   * @param reportId of the one report, if another edge or process may have counted it; otherwise 0
   */
  public record LateViewing(long ageMs, String camera, int block, long reportId, Viewing viewing) {}
}
