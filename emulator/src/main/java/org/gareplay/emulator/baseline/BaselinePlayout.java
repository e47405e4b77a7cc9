package org.gareplay.emulator.baseline;

import java.util.TreeMap;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.playout.PlaybackCounter;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.tower.PlaybackReport;

/** Gives each segment of the watched stream one outcome, in order and by its deadline. */
final class BaselinePlayout {
  private final GenerationTable table;
  private final PhoneListener listener;
  private final String stream;
  private final TreeMap<Integer, Manifest> manifestsByNumber = new TreeMap<>();
  private final PlaybackCounter playback = new PlaybackCounter();
  private int streamId;

  /** The next segment to play, or -1 before the first record of the stream. */
  private int nextNumber = -1;

  /**
   * The deadline of the next segment on the origin's clock; estimated if its manifest is absent.
   */
  private long deadlineMs;

  private boolean expectsSegment;
  private boolean needsManifest = true;

  BaselinePlayout(GenerationTable table, PhoneListener listener, String stream) {
    this.table = table;
    this.listener = listener;
    this.stream = stream;
  }

  String getStream() {
    return stream;
  }

  boolean needsManifest() {
    return needsManifest && !stream.isEmpty();
  }

  /** Returns what was played of the stream {@code streamId} since the previous call. */
  PlaybackReport takePlaybackReport(int streamId) {
    this.streamId = streamId;
    return playback.takeReport(streamId);
  }

  /** Starts playout at segment {@code number}, unless it has started. */
  void startAtSegment(int number, long estimatedDeadlineMs) {
    if (nextNumber < 0) {
      nextNumber = number;
      deadlineMs = estimatedDeadlineMs;
      expectsSegment = true;
    }
  }

  void addManifest(Manifest manifest) {
    startAtSegment(manifest.segment().number(), manifest.deadlineMs());
    if (manifest.segment().number() >= nextNumber) {
      manifestsByNumber.put(manifest.segment().number(), manifest);
      expectsSegment = true;
      needsManifest = false;
    }
  }

  /**
   * Reports each decided outcome and returns the local time of the next deadline.
   *
   * @param clockOffsetUs an upper bound of the origin's clock minus the local clock
   */
  long playSegments(long nowUs, long clockOffsetUs) {
    while (expectsSegment) {
      Manifest manifest = manifestsByNumber.get(nextNumber);
      deadlineMs = manifest == null ? deadlineMs : manifest.deadlineMs();
      Outcome outcome = Outcome.FULL;
      byte[] bytes = manifest == null ? null : table.assembleSegment(manifest, false);
      if (bytes == null) {
        long deadlineUs = 1000 * deadlineMs - clockOffsetUs;
        if (nowUs < deadlineUs) {
          return deadlineUs;
        }
        bytes = manifest == null ? null : table.assembleSegment(manifest, true);
        outcome = bytes == null ? Outcome.SKIPPED : Outcome.KEY_ONLY;
      }
      listener.onSegmentPlayed(
          stream, nextNumber, outcome, bytes == null ? new byte[0] : bytes, nowUs);
      streamId = manifest == null ? streamId : manifest.segment().streamId();
      long delayMs =
          manifest == null
              ? 0
              : (nowUs + clockOffsetUs) / 1000 - manifest.capturedAtMs() + manifest.durationMs();
      playback.addOutcome(streamId, outcome, bytes == null ? 0 : bytes.length, delayMs);
      manifestsByNumber.remove(nextNumber++);
      deadlineMs += Manifest.NOMINAL_DURATION_MS;
      needsManifest = manifest == null;
      expectsSegment = manifest == null || !manifest.last() || !manifestsByNumber.isEmpty();
    }
    return Long.MAX_VALUE;
  }
}
