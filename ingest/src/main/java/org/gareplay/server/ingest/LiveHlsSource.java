package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.gareplay.server.ingest.MediaPlaylist.Segment;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a live HLS playlist whose segments hold all tracks. The segments that share an
 * initialisation section are the bytes of one {@link ByteStreamSource}, so a change of tracks
 * restarts only the decoder.
 */
final class LiveHlsSource implements Source {
  private static final Logger LOGGER = LoggerFactory.getLogger(LiveHlsSource.class);

  /** RFC 8216, section 6.3.3: playback starts so far before the playlist's end. */
  private static final int START_SEGMENT_COUNT = 3;

  private static final long MIN_RELOAD_INTERVAL_NS = 100_000_000;

  /** Also applies after a client error, such as an expired token, which a reconnection may cure. */
  private static final long MIN_RETRY_TIMEOUT_NS = 2_000_000_000;

  private static final String CLIENT_ERROR = "Server returned 4";

  private final Input input;
  private final String playlistUrl;
  private final HlsSegmentReader reader;
  private final Queue<Segment> segments = new ArrayDeque<>();
  private long nextSequenceNumber = -1;
  private long reloadNs;
  private long playlistDurationNs;

  /** The consecutive failures of the playlist's requests. */
  private int failureCount;

  private long firstFailureNs;
  private boolean playlistEnded;
  private String mapTag = "";
  private byte[] map = new byte[0];

  /** Whether the latest bytes have ended at another initialisation section. */
  private volatile boolean mapChanged = true;

  /** The duration of the segments skipped since the latest fetched one. */
  private long gapUs;

  private boolean discontinuityInGap;
  private final AtomicLong skippedUs = new AtomicLong();
  private Source current = Source.ofParts(List.of());
  private volatile boolean closed;

  private LiveHlsSource(Input input, String playlistUrl) {
    this.input = input;
    this.playlistUrl = playlistUrl;
    reader = new HlsSegmentReader(input);
  }

  /**
   * Returns null if ffmpeg has to fetch the segments: for a cookie, separate audio renditions, an
   * encryption other than AES-128, or a variant that has not been selected.
   */
  static @Nullable LiveHlsSource openSource(Input input) throws IOException {
    String url = input.url();
    long requestNs = System.nanoTime();
    Manifest playlist = Manifest.fetchManifest(input, url);
    List<String> variantUrls = HlsSplitter.listVariantUrls(playlist);
    if (!variantUrls.isEmpty()) {
      // The operator's track number counts the audio of all variants.
      int index =
          variantUrls.size() == 1 ? 0 : input.selectsAudioTrack() ? -1 : input.variantIndex();
      if (index < 0
          || index >= variantUrls.size()
          || playlist.hasCookie()
          || HlsSplitter.hasAudioRendition(playlist)) {
        return null;
      }
      url = variantUrls.get(index);
      playlist = Manifest.fetchManifest(input, url);
    }
    if (playlist.hasCookie()
        || !HlsSplitter.listSegments(playlist).stream()
            .allMatch(HlsSegmentReader::supportsSegment)) {
      return null;
    }
    LiveHlsSource source = new LiveHlsSource(input, url);
    source.addSegments(playlist, requestNs);
    return source;
  }

  @Override
  public @Nullable Part readPart() throws IOException {
    Part part = current.readPart();
    while (part == null && mapChanged && startBytes()) {
      part = current.readPart();
    }
    return part;
  }

  @Override
  public long getSkippedUs() {
    return skippedUs.get();
  }

  @Override
  public synchronized void close() {
    closed = true;
    reader.close();
    current.close();
  }

  /** Returns false if this source has been closed. */
  private synchronized boolean startBytes() throws IOException {
    current.close();
    if (closed) {
      return false;
    }
    mapChanged = false;
    Input bytes =
        Input.ofStream(input.name(), /* trusted= */ true, Input.LOW_DELAY_OPTIONS, "hls:")
            .withDecoderOptions(AspectRatioOptions.getOptions())
            .withAudioOf(input)
            .withProgram(input.program())
            .withStallTimeout(Objects.requireNonNull(input.stallTimeout()), /* passive= */ false);
    current = new ByteStreamSource(bytes, new SegmentBytes());
    return true;
  }

  /** RFC 8216, section 6.3.4: an unchanged playlist is reloaded after half the interval. */
  private void addSegments(Manifest playlist, long requestNs) throws InvalidVideoException {
    List<Segment> listed = HlsSplitter.listSegments(playlist);
    // A cache may return an older playlist, but not one that is older than the start of playback.
    if (!listed.isEmpty()
        && listed.get(listed.size() - 1).sequenceNumber() + 2 * START_SEGMENT_COUNT
            < nextSequenceNumber) {
      throw new InvalidVideoException(input.name() + " has restarted its media sequence");
    }
    int start = nextSequenceNumber < 0 ? Math.max(0, listed.size() - START_SEGMENT_COUNT) : 0;
    for (Segment segment : listed.subList(start, listed.size())) {
      if (!HlsSegmentReader.supportsSegment(segment)) {
        throw new InvalidVideoException(input.name() + " has changed its encryption");
      }
      if (nextSequenceNumber >= 0 && segment.sequenceNumber() > nextSequenceNumber) {
        reportSkippedSegment("it has left the playlist");
      }
      if (segment.sequenceNumber() >= nextSequenceNumber) {
        segments.add(segment);
        nextSequenceNumber = segment.sequenceNumber() + 1;
      }
    }
    playlistDurationNs = 1000 * listed.stream().mapToLong(Segment::durationUs).sum();
    playlistEnded = HlsSplitter.hasEndTag(playlist);
    long intervalNs = listed.isEmpty() ? 0 : 1000 * listed.get(listed.size() - 1).durationUs();
    reloadNs =
        requestNs + Math.max(MIN_RELOAD_INTERVAL_NS, intervalNs / (segments.isEmpty() ? 2 : 1));
  }

  /** Waits for the next segment, and leaves it in the queue. Returns null at the end. */
  private @Nullable Segment peekSegment() throws IOException {
    while (segments.isEmpty() && !playlistEnded && !closed) {
      Pacer.sleepUntil(reloadNs);
      if (!closed) {
        reloadPlaylist();
      }
    }
    return closed ? null : segments.peek();
  }

  /** Repeats a failed request while the next segment may still be listed. */
  private void reloadPlaylist() throws IOException {
    long requestNs = System.nanoTime();
    Manifest playlist;
    try {
      playlist = Manifest.fetchManifest(input, playlistUrl);
    } catch (InvalidVideoException e) {
      firstFailureNs = failureCount++ == 0 ? requestNs : firstFailureNs;
      boolean clientError = String.valueOf(e.getMessage()).contains(CLIENT_ERROR);
      long timeoutNs = Math.max(MIN_RETRY_TIMEOUT_NS, clientError ? 0 : playlistDurationNs);
      if (System.nanoTime() - firstFailureNs > timeoutNs) {
        throw e;
      }
      reloadNs = requestNs + HlsSegmentReader.RETRY_INTERVAL_NS;
      return;
    }
    failureCount = 0;
    addSegments(playlist, requestNs);
  }

  /**
   * Returns whether {@code segment} needs another initialisation section. Its bytes decide: a URL
   * may carry a changing token, and a restarted encoder may reuse one.
   */
  private boolean updateMap(Segment segment) throws IOException {
    if (segment.mapTag().equals(mapTag) && !segment.startsRun()) {
      return false;
    }
    byte[] previous = map;
    map = reader.fetchMap(segment);
    mapTag = segment.mapTag();
    return !Arrays.equals(previous, map);
  }

  private void reportSkippedSegment(@Nullable String reason) {
    LOGGER
        .atWarn()
        .addKeyValue("input", input.name())
        .addKeyValue("reason", reason)
        .log("cannot fetch a segment");
  }

  /** An initialisation section, and the segments up to the next one. */
  private final class SegmentBytes implements ByteConnection {
    private ByteBuffer unread = ByteBuffer.allocate(0);
    private boolean started;

    @Override
    public int readBytes(byte[] buffer, int offset, int length) throws IOException {
      while (!unread.hasRemaining()) {
        Segment segment = mapChanged ? null : peekSegment();
        if (segment == null) {
          return -1;
        }
        try {
          fetchNextBytes(segment);
        } catch (InvalidVideoException e) {
          segments.poll();
          gapUs += segment.durationUs();
          discontinuityInGap |= segment.startsRun();
          reportSkippedSegment(e.getMessage());
        }
      }
      int count = Math.min(length, unread.remaining());
      unread.get(buffer, offset, count);
      return count;
    }

    @Override
    public void close() {}

    private void fetchNextBytes(Segment segment) throws IOException {
      if (updateMap(segment) && started) {
        mapChanged = true;
        return;
      }
      byte[] media = reader.fetchMedia(segment);
      segments.remove();
      skippedUs.addAndGet(discontinuityInGap || segment.startsRun() ? gapUs : 0);
      gapUs = 0;
      discontinuityInGap = false;
      unread =
          started
              ? ByteBuffer.wrap(media)
              : ByteBuffer.allocate(map.length + media.length).put(map).put(media).flip();
      started = true;
    }
  }
}
