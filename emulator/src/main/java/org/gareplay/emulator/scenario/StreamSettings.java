package org.gareplay.emulator.scenario;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One live stream of a scenario.
 *
 * @param sizeFactor multiplies the nominal segment size; drawn per segment
 * @param keyShare the key layer's share of a segment; drawn per segment
 * @param audience the share of phones that start on this stream
 * @param file the absolute path of a video, or null for random bytes
 */
public record StreamSettings(
    String name,
    double mbps,
    Range sizeFactor,
    Range keyShare,
    Ingest ingest,
    double audience,
    double offsetS,
    @Nullable Path file) {
  /** How a segment reaches the publisher. */
  public enum Ingest {
    /** Ten chunks, one per 200 ms. */
    PROGRESSIVE,
    /** One chunk at the end of the capture. */
    WHOLE
  }
}
