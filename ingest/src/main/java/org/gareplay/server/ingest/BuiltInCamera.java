package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Packager;
import org.gareplay.media.StreamFormat;
import org.gareplay.media.VideoLoop;
import org.gareplay.media.VideoSource;
import org.jspecify.annotations.Nullable;

/** An endless generated match that needs no ffmpeg. {@code scripts/RenderMatch.java} renders it. */
public final class BuiltInCamera implements Camera {
  /** A camera position. */
  public enum View {
    MAIN,
    GOAL,
    CORNER,
    WIDE
  }

  /** The video repeats after this. */
  public static final Duration LOOP_DURATION = Duration.ofSeconds(16);

  /** The time of the goal within the loop. */
  public static final Duration GOAL_TIME = Duration.ofSeconds(9);

  /** The files' key-frame interval. */
  private static final int FILE_GOP_MS = 1000;

  private final StreamFormat format;
  private final Packager packager;
  private @Nullable Pacer pacer;
  private volatile boolean closed;

  /** Pads each rendition to its bitrate, so that it loads the network as a real camera does. */
  public BuiltInCamera(View view, StreamFormat format) {
    this.format = format;
    packager = createPackager(view, format, () -> closed);
  }

  /** Returns the first {@code segmentCount} segments without waiting. */
  public static Recording createRecording(View view, StreamFormat format, int segmentCount) {
    try {
      Packager packager = createPackager(view, format, () -> false);
      return Recording.readSegments(format, packager::readChunk, segmentCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns one rendition in segments of 2 s. */
  public static Recording createRecording(View view, double mbps, int segmentCount) {
    List<Integer> kbps = List.of((int) Math.round(mbps * 1000));
    return createRecording(view, new StreamFormat(2000, 2000, kbps), segmentCount);
  }

  @Override
  public StreamFormat getFormat() {
    return format;
  }

  @Override
  public @Nullable CaptureChunk readChunk() throws IOException {
    if (pacer == null) {
      pacer = new Pacer();
    }
    return pacer.awaitCapture(packager.readChunk(), Duration.ZERO);
  }

  @Override
  public ChunkTiming getTiming() {
    return pacer == null
        ? Camera.super.getTiming()
        : ChunkTiming.createContinuous(pacer.getDueNs());
  }

  @Override
  public void close() {
    closed = true;
  }

  private static Packager createPackager(View view, StreamFormat format, BooleanSupplier ended) {
    if (format.gopMs() % FILE_GOP_MS != 0) {
      throw new IllegalArgumentException(
          "the built-in video's key-frame interval must be a multiple of "
              + FILE_GOP_MS
              + " ms, got "
              + format.gopMs());
    }
    VideoLoop soundtrack = readLoop(view, "high");
    List<VideoSource> renditions = new ArrayList<>();
    for (int index = 0; index < format.getRenditionCount(); index++) {
      int kbps = format.renditionKbps().get(index);
      double scale = VideoFormat.getScale(format, index, /* compact= */ true);
      String size = scale > 0.75 ? "high" : scale > 0.5 ? "medium" : "low";
      VideoSource source =
          readLoop(view, size).openVideo(VideoFormat.getVideoKbps(kbps, soundtrack.getAudioKbps()));
      renditions.add(
          new VideoSource(
              source.decoderConfig(),
              () -> ended.getAsBoolean() ? null : source.frames().readFrame()));
    }
    return new Packager(
        format, VideoFormat.BASE_FRAMES_PER_SECOND, renditions, soundtrack.openAudio());
  }

  private static VideoLoop readLoop(View view, String size) {
    String name = "match-" + view.name().toLowerCase(Locale.ROOT) + "-" + size + ".mp4";
    try (InputStream file =
        Objects.requireNonNull(BuiltInCamera.class.getResourceAsStream(name), name)) {
      return new VideoLoop(file.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
