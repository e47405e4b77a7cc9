package org.gareplay.media;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Consecutive encoded frames of one track, from time 0. */
@FunctionalInterface
public interface FrameSource {
  /** Blocks until the next frame is available; returns null at the end. */
  byte @Nullable [] readFrame() throws IOException;
}
