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
final class SimulatedCamera {
  /** For how long after a chunk that can reach the origin the heads have video to send. */
  static final long ACTIVITY_TIMEOUT_US = 500_000;

  /** Without {@link Driver#hasExactTime}, a capture waits this long for the origin's number. */
  private static final long NUMBERING_TIMEOUT_US = 60_000_000;

  /** After an outage of this length, the origin may leave hours of numbers unused. */
  private static final long LONG_OUTAGE_US = 480_000_000;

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

  /** The captures whose numbers the origin may still raise, oldest first. */
  private final List<HistoryEvent.Captured> provisionalCaptures = new ArrayList<>();

  /** Numbers may jump by any amount in captures from this time on, so those stay provisional. */
  private long jumpStartUs = Long.MAX_VALUE;

  /** No jump follows the publication of a capture from after this time. */
  private long jumpEndUs = Long.MAX_VALUE;

  private long lastPublicationUs;

  SimulatedCamera(RunContext context, int streamIndex) throws IOException {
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
    if (!startedSegments.isEmpty()) {
      expectJump(context.getNowUs() + 1);
    }
  }

  private void expectJumpAfterLongOutage() {
    if (context.getNowUs() - lastPublicationUs >= LONG_OUTAGE_US - 1000L * encoding.segmentMs()) {
      expectJump(context.getNowUs());
    }
  }

  private void expectJump(long startUs) {
    jumpStartUs = Math.min(jumpStartUs, startUs);
    jumpEndUs = Long.MAX_VALUE;
  }

  /** Returns the time of the first capture that the history still lacks. */
  long getProvisionalSinceUs() {
    return provisionalCaptures.isEmpty() ? Long.MAX_VALUE : provisionalCaptures.get(0).timeUs();
  }

  /** Learns the origin's numbers from a provisional capture that is published. */
  void onPublished(int segment, String sha256) {
    expectJumpAfterLongOutage();
    lastPublicationUs = context.getNowUs();
    if (jumpStartUs != Long.MAX_VALUE) {
      // The spool's backlog keeps its numbers, and the first new segment follows it.
      jumpEndUs = Math.min(jumpEndUs, lastPublicationUs + 1000L * encoding.segmentMs());
    }
    provisionalCaptures.stream()
        .filter(captured -> captured.renditions().get(0).sha256().equals(sha256))
        .findFirst()
        .ifPresent(
            captured -> {
              int jump = segment - captured.segment();
              if (captured.timeUs() >= jumpStartUs
                  || 1000L * encoding.segmentMs() * jump <= NUMBERING_TIMEOUT_US) {
                raiseNumbers(jump);
              }
              if (captured.timeUs() > jumpEndUs) {
                jumpStartUs = Long.MAX_VALUE;
                jumpEndUs = Long.MAX_VALUE;
              }
              confirmCaptures(Math.max(captured.timeUs(), getConfirmationLimitUs()));
            });
  }

  /** Adds a positive {@code jump} to the provisional numbers and to all later ones. */
  private void raiseNumbers(int jump) {
    if (jump <= 0) {
      return;
    }
    int first = provisionalCaptures.get(0).segment();
    BitSet shifted = startedSegments.get(first, startedSegments.length());
    startedSegments.clear(first, startedSegments.length());
    shifted.stream().forEach(index -> startedSegments.set(first + index + jump));
    firstSlot -= jump;
    provisionalCaptures.replaceAll(
        captured ->
            new HistoryEvent.Captured(
                captured.timeUs(),
                captured.stream(),
                captured.segment() + jump,
                captured.durationMs(),
                captured.keyFrame(),
                captured.renditions()));
    provisionalCaptures.forEach(captured -> capturedSegments.put(captured.segment(), captured));
  }

  /** Returns the time of the latest capture that needs no publication to confirm its number. */
  private long getConfirmationLimitUs() {
    long timeoutUs = context.driver.hasExactTime() ? 0 : NUMBERING_TIMEOUT_US;
    return Math.min(context.getNowUs() - timeoutUs, jumpStartUs - 1);
  }

  /** Writes the provisional captures up to {@code limitUs} to the history. */
  void confirmCaptures(long limitUs) {
    while (!provisionalCaptures.isEmpty() && getProvisionalSinceUs() <= limitUs) {
      context.history.accept(provisionalCaptures.remove(0));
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
    capturedSegments.put(captured.segment(), captured);
    provisionalCaptures.add(captured);
    expectJumpAfterLongOutage();
    confirmCaptures(getConfirmationLimitUs());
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
