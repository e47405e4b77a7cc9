package org.gareplay.emulator.harness;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.emulator.scenario.Encoding;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.jspecify.annotations.Nullable;

/**
 * The camera of one live stream. It passes chunks to the driver at the pace of the capture. A fault
 * ends the current segment early; the capture resumes with the next group of pictures on the
 * original schedule, which leaves a gap in the segment numbers.
 */
final class CameraFeed {
  /** For how long after a chunk that can reach the origin the heads have video to send. */
  static final long ACTIVITY_TIMEOUT_US = 500_000;

  /** A segment that is being captured, and its chunks so far. */
  private record Capture(int slot, long startUs, List<CaptureChunk> chunks) {}

  private final RunContext context;
  private final int streamIndex;
  private final StreamSettings initialSettings;
  private final Encoding encoding;
  private final int slotCount;
  private final @Nullable FileVideo file;
  private final SourceMeter meter = new SourceMeter();
  private final BitSet startedSegments = new BitSet();
  private final Map<Integer, HistoryEvent.Captured> capturedSegments = new HashMap<>();
  private final Map<ClipSettings, List<Integer>> segmentsByClip = new HashMap<>();
  private @Nullable Supplier<List<CaptureChunk>> group;
  private @Nullable Capture capture;
  private boolean isRunning;

  /** The slot of segment 0, which is the first with any video. */
  private int firstSlot;

  private long activeUntilUs;

  /** The captures whose numbers are provisional, because match time may have jumped before them. */
  private @Nullable List<HistoryEvent.Captured> provisionalCaptures;

  CameraFeed(RunContext context, int streamIndex) throws IOException {
    this.context = context;
    this.streamIndex = streamIndex;
    initialSettings = context.scenario.streams().get(streamIndex);
    encoding = initialSettings.encoding();
    slotCount = context.scenario.getSegmentCount(initialSettings);
    file =
        initialSettings.file() == null
            ? null
            : new FileVideo(
                streamIndex, initialSettings.file(), initialSettings.getFormat(), slotCount);
    context.scheduler.scheduleTask(
        Scheduler.toMicroseconds(initialSettings.offsetS()), () -> beginSlot(0));
  }

  /** Handles the loss of match time on all nodes. It then jumps ahead, and so do the numbers. */
  void onMatchTimeLost() {
    if (provisionalCaptures == null && !startedSegments.isEmpty()) {
      provisionalCaptures = new ArrayList<>();
    }
  }

  /** Returns the time of the first capture that the history still lacks. */
  long getProvisionalSinceUs() {
    return provisionalCaptures == null || provisionalCaptures.isEmpty()
        ? Long.MAX_VALUE
        : provisionalCaptures.get(0).timeUs();
  }

  /** Learns the size of the jump from the first provisional capture that is published. */
  void onPublished(int segment, String sha256) {
    if (provisionalCaptures != null) {
      provisionalCaptures.stream()
          .filter(captured -> captured.renditions().get(0).sha256().equals(sha256))
          .findFirst()
          .ifPresent(captured -> confirmNumbers(Math.max(0, segment - captured.segment())));
    }
  }

  /**
   * Adds {@code jump} to the provisional numbers and to all later ones, and records their captures.
   */
  void confirmNumbers(int jump) {
    List<HistoryEvent.Captured> captures = provisionalCaptures;
    provisionalCaptures = null;
    if (captures == null || captures.isEmpty()) {
      return;
    }
    int first = captures.get(0).segment();
    BitSet shifted = startedSegments.get(first, startedSegments.length());
    startedSegments.clear(first, startedSegments.length());
    shifted.stream().forEach(index -> startedSegments.set(first + index + jump));
    firstSlot -= jump;
    for (HistoryEvent.Captured captured : captures) {
      writeCapture(
          new HistoryEvent.Captured(
              captured.timeUs(),
              captured.stream(),
              captured.segment() + jump,
              captured.durationMs(),
              captured.keyFrame(),
              captured.renditions()));
    }
  }

  double getBytesPerUs(long windowUs) {
    return meter.getBytesPerUs(context.getNowUs(), windowUs);
  }

  boolean isActive() {
    return context.getNowUs() < activeUntilUs;
  }

  /** Returns the numbers of the segments that were or are being captured. */
  BitSet getStartedSegments() {
    return (BitSet) startedSegments.clone();
  }

  HistoryEvent.Captured getCapturedSegment(int segment) {
    return Objects.requireNonNull(capturedSegments.get(segment));
  }

  /** Selects, once, the existing segments of a cut's range and those back to its key frame. */
  List<Integer> selectClipSegments(ClipSettings clip) {
    ClipSettings.Source from = Objects.requireNonNull(clip.from());
    return segmentsByClip.computeIfAbsent(
        clip,
        key -> {
          int first = startedSegments.nextSetBit(from.first());
          return first < 0 || first > from.last()
              ? List.of()
              : IntStream.rangeClosed(encoding.getGopStart(first), from.last())
                  .filter(startedSegments::get)
                  .boxed()
                  .toList();
        });
  }

  /**
   * Starts or stops the capture.
   *
   * @param isPublisherRunning if false, the publisher ends the interrupted segment when it restarts
   */
  void setRunning(boolean running, boolean isPublisherRunning) {
    isRunning = running;
    Capture interrupted = capture;
    if (running) {
      return;
    }
    group = null;
    if (interrupted == null) {
      return;
    }
    capture = null;
    if (interrupted.chunks().isEmpty()) {
      startedSegments.clear(interrupted.slot() - firstSlot);
      return;
    }
    recordCapture(interrupted);
    if (isPublisherRunning) {
      CaptureChunk first = interrupted.chunks().get(0);
      LayerChunk end = new LayerChunk(new byte[0], new byte[0], 0, true);
      context.driver.addChunk(
          streamIndex,
          new CaptureChunk(Collections.nCopies(first.renditions().size(), end), first.keyFrame()),
          false,
          context.getNowUs());
    }
  }

  private void beginSlot(int slot) {
    if (slot == slotCount) {
      return;
    }
    StreamSettings stream = context.overrides.getGlobalScenario().streams().get(streamIndex);
    if (isRunning && encoding.getGopStart(slot) == slot) {
      firstSlot = startedSegments.isEmpty() ? slot : firstSlot;
      group =
          file != null
              ? file.openGroup(slot)
              : SyntheticVideo.createLiveGroup(
                      stream, context.scenario.createRandom("video of stream " + streamIndex, slot))
                  ::readSegment;
    }
    long durationUs = 1000L * encoding.segmentMs();
    if (group != null) {
      List<CaptureChunk> pieces = group.get();
      List<CaptureChunk> chunks =
          stream.ingest() == StreamSettings.Ingest.WHOLE ? List.of(mergeChunks(pieces)) : pieces;
      Capture started = new Capture(slot, context.getNowUs(), new ArrayList<>());
      capture = started;
      startedSegments.set(slot - firstSlot);
      for (int index = 0; index < chunks.size(); index++) {
        CaptureChunk chunk = chunks.get(index);
        context.scheduler.scheduleTask(
            context.getNowUs() + durationUs * (index + 1) / chunks.size(),
            () -> emitChunk(started, chunk));
      }
    }
    context.scheduler.scheduleTask(context.getNowUs() + durationUs, () -> beginSlot(slot + 1));
  }

  private void emitChunk(Capture owner, CaptureChunk chunk) {
    if (capture == null || capture.slot() != owner.slot()) {
      return;
    }
    owner.chunks().add(chunk);
    meter.addChunk(context.getNowUs(), chunk.getByteCount());
    if (chunk.isEndOfSegment()) {
      recordCapture(owner);
      capture = null;
    }
    if (context.canReachOrigin(context.cameras.get(streamIndex))) {
      activeUntilUs = context.getNowUs() + ACTIVITY_TIMEOUT_US;
    }
    context.driver.addChunk(
        streamIndex,
        chunk,
        chunk.isEndOfSegment() && owner.slot() == slotCount - 1,
        context.getNowUs());
  }

  private void recordCapture(Capture ended) {
    CaptureChunk whole = mergeChunks(ended.chunks());
    HistoryEvent.Captured captured =
        new HistoryEvent.Captured(
            context.getNowUs(),
            initialSettings.name(),
            ended.slot() - firstSlot,
            (int) ((context.getNowUs() - ended.startUs()) / 1000),
            whole.keyFrame(),
            Hashes.describeRenditions(whole));
    if (provisionalCaptures == null) {
      writeCapture(captured);
    } else {
      provisionalCaptures.add(captured);
    }
  }

  private void writeCapture(HistoryEvent.Captured captured) {
    capturedSegments.put(captured.segment(), captured);
    context.history.accept(captured);
  }

  private static CaptureChunk mergeChunks(List<CaptureChunk> chunks) {
    return new CaptureChunk(
        IntStream.range(0, chunks.get(0).renditions().size())
            .mapToObj(
                rendition ->
                    Layers.mergeChunks(
                        chunks.stream().map(chunk -> chunk.renditions().get(rendition)).toList()))
            .toList(),
        chunks.get(0).keyFrame());
  }
}
