package org.gareplay.emulator.history;

import java.util.List;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code history.jsonl}. Times are true microseconds since the start of the run, and
 * hashes are lower-case hexadecimal SHA-256 digests that the harness computed.
 */
public sealed interface HistoryEvent {
  /** The duration of a segment in a history that does not give one. */
  int DEFAULT_SEGMENT_MS = 2000;

  long timeUs();

  /** The first line, which marks a history that has the events beyond the required ones. */
  record RunStarted(long timeUs, int version, int phoneCount, int playoutDelayMs, long warmupUs)
      implements HistoryEvent {
    /** Version 1 has no {@link HeadStarted#replaces}, and one failover clock per cluster. */
    public static final int LATEST_VERSION = 2;

    public RunStarted(long timeUs, int phoneCount, int playoutDelayMs, long warmupUs) {
      this(timeUs, LATEST_VERSION, phoneCount, playoutDelayMs, warmupUs);
    }
  }

  /** A sector of the tower collapsed in the second before {@code timeUs}. */
  record TowerCollapsed(long timeUs) implements HistoryEvent {}

  /** The last line. */
  record RunEnded(long timeUs) implements HistoryEvent {}

  /** The source's bytes of one rendition of a live segment. */
  record Rendition(String sha256, String keySha256, int byteCount) {}

  /**
   * The source's bytes, at the end of the capture.
   *
   * @param renditions all of them; index 0 is the top rendition
   */
  record Captured(
      long timeUs,
      String stream,
      int segment,
      int durationMs,
      boolean keyFrame,
      List<Rendition> renditions)
      implements HistoryEvent {
    public long getStartUs() {
      return timeUs - 1000L * durationMs;
    }

    /** Returns the hash that {@code played} must have, or null if its rendition does not exist. */
    public @Nullable String findExpectedHash(Played played) {
      boolean isReducedTop = played.outcome() == Outcome.REDUCED && played.rendition() == 0;
      boolean isFullLower = played.outcome() == Outcome.FULL && played.rendition() > 0;
      if (isReducedTop || isFullLower || played.rendition() >= renditions.size()) {
        return null;
      }
      Rendition rendition = renditions.get(played.rendition());
      return played.outcome().isWhole() ? rendition.sha256() : rendition.keySha256();
    }
  }

  /** The origin has stored the segment durably and signed its hashes. */
  record Published(
      long timeUs, String stream, int segment, String sha256, String keySha256, long deadlineUs)
      implements HistoryEvent {}

  /** The source's hash and size of each segment of one rendition of a clip. */
  record ClipRendition(List<String> sha256s, List<Integer> byteCounts) {}

  /**
   * The origin has published a clip.
   *
   * @param durationsMs the duration of each segment
   * @param renditions all of them; index 0 is the top rendition
   */
  record ClipPublished(
      long timeUs, String clip, List<Integer> durationsMs, List<ClipRendition> renditions)
      implements HistoryEvent {}

  /** A phone starts watching a stream. */
  record Online(long timeUs, int phone, int cluster, String stream) implements HistoryEvent {}

  /** A phone stops watching. A switch is an Offline and an Online with the same time. */
  record Offline(long timeUs, int phone, int cluster, String stream) implements HistoryEvent {}

  /**
   * A phone hands an outcome to its player.
   *
   * @param sha256 null if the segment is skipped or the phone carries only coefficient vectors
   * @param verifiedUs ignored if the segment is skipped
   */
  record Played(
      long timeUs,
      int phone,
      String stream,
      int segment,
      Outcome outcome,
      int rendition,
      @Nullable String sha256,
      long verifiedUs)
      implements HistoryEvent {}

  /** The live stream or clip that a requested segment belongs to. */
  record Source(String name, boolean isClip) {
    public static Source ofStream(String name) {
      return new Source(name, false);
    }

    public static Source ofClip(String name) {
      return new Source(name, true);
    }
  }

  /** The application asks for one saved segment. Segments of a clip are numbered from 0. */
  record Requested(long timeUs, int phone, Source source, int segment) implements HistoryEvent {}

  /** The application receives a requested segment. */
  record Fetched(
      long timeUs, int phone, Source source, int segment, int rendition, @Nullable String sha256)
      implements HistoryEvent {}

  /**
   * A scenario action starts or is undone. An empty battery is recorded as a {@code crash}.
   *
   * @param servers names of the form {@code edge-3} and {@code origin-0}
   * @param links the links of a {@code cut}, such as {@code radio_rx}; otherwise empty
   */
  record Fault(
      long timeUs,
      String action,
      boolean undo,
      List<Integer> phones,
      List<String> servers,
      List<String> links)
      implements HistoryEvent {}

  /**
   * The video frame from which a new head transmits a head's share.
   *
   * @param replaces the lost head whose loss this ends, if any
   */
  record HeadStarted(long timeUs, int phone, int cluster, @Nullable Integer replaces)
      implements HistoryEvent {}

  /**
   * A fault disables a phone that is a head at that moment.
   *
   * @param withholding whether it only withholds video, which the failover promise does not cover
   */
  record HeadLost(long timeUs, int phone, int cluster, boolean withholding)
      implements HistoryEvent {}

  /**
   * The failover clock of a lost head stops or starts; initially it runs.
   *
   * @param phone the lost head, or null for all of the cluster's, present and future
   * @param lostAtUs selects one of that head's losses; null selects all
   */
  record FailoverClock(
      long timeUs, @Nullable Integer phone, @Nullable Long lostAtUs, int cluster, boolean running)
      implements HistoryEvent {}
}
