package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Objects;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.VideoLoop;
import org.jspecify.annotations.Nullable;

/** An endless generated match that needs no ffmpeg. {@code scripts/RenderMatch.java} renders it. */
public final class BuiltInCamera implements Camera {
  /** A camera position. */
  public enum View {
    MAIN,
    GOAL
  }

  private final PacedSplitter splitter;
  private boolean withinSegment;
  private volatile boolean closed;

  /** Pads the video to {@code mbps}, so that it loads the network as a real camera does. */
  public BuiltInCamera(View view, double mbps) {
    splitter = new PacedSplitter(openStream(view, mbps));
  }

  /** Returns the first {@code segmentCount} segments without waiting. */
  public static Recording createRecording(View view, double mbps, int segmentCount) {
    try {
      return Transcoder.readRecording(openStream(view, mbps), segmentCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream openStream(View view, double mbps) {
    String name = "match-" + view.name().toLowerCase(Locale.ROOT) + ".mp4";
    try (InputStream file =
        Objects.requireNonNull(BuiltInCamera.class.getResourceAsStream(name), name)) {
      return VideoLoop.openStream(file.readAllBytes(), mbps);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable LayerChunk readChunk() throws IOException {
    if (closed && !withinSegment) {
      return null;
    }
    LayerChunk chunk =
        closed ? new LayerChunk(new byte[0], new byte[0], 0, true) : splitter.readChunk();
    withinSegment = chunk != null && !chunk.endOfSegment();
    return chunk;
  }

  @Override
  public void close() {
    closed = true;
  }
}
