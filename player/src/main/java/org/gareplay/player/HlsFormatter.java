package org.gareplay.player;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.apache.hc.core5.net.PercentCodec;

/** Writes HLS media playlists. Each method requires at least one complete HLS segment. */
final class HlsFormatter {
  /** Twice the distance from the end at which players start. */
  static final int LISTED_DURATION_MS = 6 * Playlist.TARGET_DURATION_MS;

  /** HLS lists the parts of the last three target durations. */
  private static final int PARTS_DURATION_MS = 3 * Playlist.TARGET_DURATION_MS;

  private static final int PART_HOLD_BACK_COUNT = 3;

  private final StringBuilder text = new StringBuilder();

  private HlsFormatter() {
    addLine("#EXTM3U");
    addLine("#EXT-X-VERSION:6");
    addLine("#EXT-X-TARGETDURATION:" + Playlist.TARGET_DURATION_MS / 1000);
  }

  /** Lists the latest video, with partial segments. */
  static String formatLive(PlaylistSnapshot playlist) {
    PlaylistSnapshot listed = playlist.keepLatest(LISTED_DURATION_MS);
    // The partial segments of a long part arrive together, so a player must buffer all of them.
    int arrivalIntervalMs = Math.max(PartialSegment.TARGET_DURATION_MS, listed.getMaxPartMs());
    HlsFormatter formatter = new HlsFormatter();
    formatter.addLine(
        "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK="
            + formatSeconds(PART_HOLD_BACK_COUNT * arrivalIntervalMs));
    formatter.addLine(
        "#EXT-X-PART-INF:PART-TARGET=" + formatSeconds(PartialSegment.TARGET_DURATION_MS));
    formatter.addSegments(listed, listed.keepLatest(PARTS_DURATION_MS).parts().get(0).sequence());
    formatter.addLine("#EXT-X-PRELOAD-HINT:TYPE=PART," + formatPartUri(listed.nextPartialNumber()));
    return formatter.text.toString();
  }

  /** Lists a whole replay, which plays from offset {@code inMs}. */
  static String formatReplay(PlaylistSnapshot playlist, int inMs) {
    HlsFormatter formatter = new HlsFormatter();
    formatter.addLine("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES");
    formatter.addLine("#EXT-X-PLAYLIST-TYPE:EVENT");
    formatter.addLine("#EXT-X-START:TIME-OFFSET=" + formatSeconds(inMs) + ",PRECISE=YES");
    formatter.addSegments(playlist, Long.MAX_VALUE);
    if (playlist.ended()) {
      formatter.addLine("#EXT-X-ENDLIST");
    }
    return formatter.text.toString();
  }

  /** Adds the complete HLS segments, and the parts from segment {@code partsSequence} on. */
  private void addSegments(PlaylistSnapshot playlist, long partsSequence) {
    Part first = playlist.parts().get(0);
    addLine("#EXT-X-MEDIA-SEQUENCE:" + first.sequence());
    addLine("#EXT-X-DISCONTINUITY-SEQUENCE:" + first.period());
    addMap(first);
    long period = first.period();
    long lastSequence = playlist.getLastPart().sequence();
    for (long sequence = first.sequence(); sequence <= lastSequence; sequence++) {
      boolean complete = sequence < playlist.openSequence();
      if (!complete && sequence < partsSequence) {
        return;
      }
      List<Part> parts = playlist.listSegmentParts(sequence);
      Part head = parts.get(0);
      if (head.period() != period) {
        period = head.period();
        addLine("#EXT-X-DISCONTINUITY");
        addMap(head);
      }
      if (head.delivery().startDateMs() != 0) {
        addLine("#EXT-X-PROGRAM-DATE-TIME:" + Instant.ofEpochMilli(head.delivery().startDateMs()));
      }
      if (sequence >= partsSequence) {
        PartialSegment.listPartials(playlist, sequence).forEach(this::addPartial);
      }
      if (complete) {
        addSegment(parts);
      }
    }
  }

  private void addMap(Part part) {
    addLine("#EXT-X-MAP:URI=\"init/" + part.period() + ".mp4\"");
  }

  private void addPartial(PartialSegment partial) {
    addLine(
        "#EXT-X-PART:DURATION="
            + formatSeconds(partial.durationMs())
            + ","
            + formatPartUri(partial.number())
            + (partial.startsWithKeyFrame() ? ",INDEPENDENT=YES" : ""));
  }

  /** The title names the worst outcome among the parts, and the stream. */
  private void addSegment(List<Part> parts) {
    Part.Delivery worst =
        Collections.max(parts, Comparator.comparing(part -> part.delivery().outcome())).delivery();
    String title =
        worst.formatOutcome() + " " + PercentCodec.encode(worst.stream(), StandardCharsets.UTF_8);
    addLine("#EXTINF:" + formatSeconds(Part.sumDurationsMs(parts)) + "," + title.trim());
    addLine("segments/" + parts.get(0).sequence() + ".m4s");
  }

  private void addLine(String line) {
    text.append(line).append('\n');
  }

  private static String formatPartUri(long number) {
    return "URI=\"parts/" + number + ".m4s\"";
  }

  private static String formatSeconds(int durationMs) {
    return String.format(Locale.ROOT, "%.3f", durationMs / 1000.0);
  }
}
