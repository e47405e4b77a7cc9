package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** Submits the scenario's clips, and records the first publication of each segment and clip. */
final class Publications {
  private static final long CLIP_RETRY_INTERVAL_US = 1_000_000;

  private record UploadedSegment(int durationMs, List<HistoryEvent.Rendition> renditions) {
    UploadedSegment(CaptureChunk segment) {
      this(segment.getDurationMs(), Hashes.describeRenditions(segment));
    }
  }

  /** A published segment of a live stream. */
  record LiveSegment(String stream, int number, long publishedAtUs) {}

  private final RunContext context;
  private final Map<String, SimulatedCamera> cameras;
  private final StreamRanker ranker;
  private final Map<Integer, String> streamNames = new HashMap<>();
  private final Set<SegmentId> publishedSegments = new HashSet<>();
  private final Map<Long, LiveSegment> segmentsByGenerationId = new HashMap<>();
  private final Map<String, ClipSettings> unpublishedClips = new HashMap<>();

  /** By clip name. They are hashed before time 0, because that would stall a real-time run. */
  private final Map<String, List<UploadedSegment>> uploadedSegments = new HashMap<>();

  Publications(RunContext context, Map<String, SimulatedCamera> cameras) {
    this.context = context;
    this.cameras = cameras;
    ranker = new StreamRanker(context);
    for (ClipSettings clip : context.scenario.clips()) {
      unpublishedClips.put(clip.name(), clip);
      if (clip.from() == null) {
        List<CaptureChunk> segments = getUpload(clip).createUpload().segments();
        uploadedSegments.put(clip.name(), segments.stream().map(UploadedSegment::new).toList());
      }
      context.scheduler.scheduleTask(Scheduler.toMicroseconds(clip.atS()), () -> submitClip(clip));
    }
  }

  void onPublished(long timeUs, SignedRecord record) {
    if (record.getBody() instanceof Directory directory) {
      directory.streams().forEach(entry -> streamNames.put(entry.streamId(), entry.name()));
      ranker.onDirectory(directory);
    } else if (record.getBody() instanceof Manifest manifest) {
      String stream = streamNames.get(manifest.segment().streamId());
      if (stream != null) {
        LiveSegment segment = new LiveSegment(stream, manifest.segment().number(), timeUs);
        manifest
            .generations()
            .forEach(generation -> segmentsByGenerationId.putIfAbsent(generation.id(), segment));
      }
      if (stream != null
          && manifest.segment().rendition() == 0
          && publishedSegments.add(manifest.segment())) {
        SimulatedCamera camera = cameras.get(stream);
        if (camera != null) {
          camera.onPublished(manifest.segment().number(), manifest.sha256().toString());
        }
        context.history.accept(
            new HistoryEvent.Published(
                timeUs,
                stream,
                manifest.segment().number(),
                manifest.sha256().toString(),
                manifest.keySha256().toString(),
                timeUs + 1000L * context.scenario.playoutDelayMs()));
      }
    } else if (record.getBody() instanceof ClipEntry entry) {
      ClipSettings clip = unpublishedClips.remove(entry.name());
      if (clip != null) {
        context.history.accept(describeClip(timeUs, clip));
      }
    }
  }

  /** Returns null for a generation that is not published yet, or belongs to an upload. */
  @Nullable LiveSegment findSegment(long generationId) {
    return segmentsByGenerationId.get(generationId);
  }

  private void submitClip(ClipSettings clip) {
    if (!unpublishedClips.containsKey(clip.name())) {
      return;
    }
    ClipSettings.Source from = clip.from();
    if (from == null) {
      context.driver.uploadClip(getUpload(clip));
    } else {
      List<Integer> segments = getCamera(from).selectClipSegments(clip);
      if (segments.isEmpty()) {
        return;
      }
      context.driver.cutClip(
          clip.name(), from.stream(), segments.get(0), segments.get(segments.size() - 1));
    }
    context.scheduler.scheduleTask(
        context.getNowUs() + CLIP_RETRY_INTERVAL_US, () -> submitClip(clip));
  }

  private HistoryEvent describeClip(long timeUs, ClipSettings clip) {
    List<Integer> durationsMs = new ArrayList<>();
    List<List<HistoryEvent.Rendition>> segments = new ArrayList<>();
    ClipSettings.Source from = clip.from();
    if (from == null) {
      for (UploadedSegment segment : Objects.requireNonNull(uploadedSegments.get(clip.name()))) {
        durationsMs.add(segment.durationMs());
        segments.add(segment.renditions());
      }
    } else {
      for (int number : getCamera(from).selectClipSegments(clip)) {
        HistoryEvent.Captured segment = getCamera(from).getCapturedSegment(number);
        durationsMs.add(segment.durationMs());
        segments.add(segment.renditions());
      }
    }
    return new HistoryEvent.ClipPublished(
        timeUs,
        clip.name(),
        durationsMs,
        IntStream.range(0, segments.get(0).size())
            .mapToObj(
                rendition ->
                    new HistoryEvent.ClipRendition(
                        segments.stream().map(segment -> segment.get(rendition).sha256()).toList(),
                        segments.stream()
                            .map(segment -> segment.get(rendition).byteCount())
                            .toList()))
            .toList());
  }

  private SimulatedCamera getCamera(ClipSettings.Source from) {
    return Objects.requireNonNull(cameras.get(from.stream()));
  }

  private SyntheticClip getUpload(ClipSettings clip) {
    return new SyntheticClip(
        clip, context.scenario.deriveSeed("clip video", context.scenario.clips().indexOf(clip)));
  }
}
