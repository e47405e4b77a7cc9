package org.gareplay.client;

import java.util.concurrent.CompletableFuture;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;
import org.jspecify.annotations.Nullable;

/**
 * A running phone, created by {@code ClientBuilder}. All methods are thread-safe and may be called
 * from a listener. Only {@link #close} blocks.
 */
public interface GaReplayClient extends AutoCloseable {
  /** Two minutes of the shortest segments: twice the absence that recovery must cover. */
  int MAX_REQUEST_SEGMENT_COUNT = 120_000 / StreamFormat.MIN_SEGMENT_MS;

  /**
   * Adds a listener, and repeats the current directory, clip catalogue and failures to it. All
   * listeners run on one thread, apart from the protocol's. If they fall more than 16 s behind, the
   * oldest live segments are reported as skipped.
   */
  void addListener(PhoneListener listener);

  void removeListener(PhoneListener listener);

  /** Starts watching a live stream, which need not exist yet. Null stops watching. */
  void subscribeStream(@Nullable String stream);

  /**
   * Requests the saved segments {@code first..last} of a stream. Each is retried until it is
   * delivered, unused or {@linkplain PhoneListener#onSegmentFailed failed}.
   *
   * @throws IllegalArgumentException unless the range has 1 to {@link #MAX_REQUEST_SEGMENT_COUNT}
   *     segments
   * @throws IllegalStateException while 64 MiB of requested segments await the listeners
   */
  void requestSegments(String stream, int first, int last);

  /**
   * Requests all segments of a clip, which need not be in the catalogue yet. The request lasts
   * until it is delivered, cancelled or {@linkplain PhoneListener#onClipFailed failed}. Each angle
   * of a moment has its own name; see {@code ClipEntry.listAngles}.
   *
   * @throws IllegalStateException while 64 MiB of requested segments await the listeners
   */
  void requestClip(String clip);

  /**
   * Stops the download of a clip, and discards its segments that await the listeners. A later
   * {@link #requestClip} delivers from index 0 again.
   */
  void cancelClip(String clip);

  /**
   * Asks the venue to list the 10 s of a stream up to segment {@code last}, or {@link
   * FanCut#LATEST}, as a replay for everyone. The future completes within 10 s on the protocol's
   * thread, or is cancelled if the client closes first.
   *
   * @throws IllegalArgumentException if {@code stream} or {@code last} is out of range
   */
  CompletableFuture<CutResult> requestCut(String stream, int last);

  /** Applies the fan's limits on head duty, battery and mobile data. */
  void setDutyLimits(DutyLimits limits);

  /** Returns a snapshot of the phone. The future is cancelled if the client closes first. */
  CompletableFuture<PhoneStatus> getStatus();

  /** Stops the phone, closes its radio and finishes its cache writes. */
  @Override
  void close();
}
