package org.gareplay.emulator.scenario;

import java.nio.file.Path;
import org.gareplay.media.StreamFormat;
import org.jspecify.annotations.Nullable;

/**
 * One live stream of a scenario.
 *
 * @param sizeFactor multiplies the nominal size; drawn per group of pictures
 * @param keyShare the key frame's share of its group of pictures; drawn per group
 * @param audience the share of phones that start on this stream
 * @param rank its position in the operator's order, from 1; at 0 it follows the ranked streams
 * @param file the absolute path of a video, or null for random bytes
 */
public record StreamSettings(
    String name,
    double mbps,
    Range sizeFactor,
    Range keyShare,
    Ingest ingest,
    double audience,
    int rank,
    double offsetS,
    @Nullable Path file,
    Encoding encoding) {
  public StreamFormat getFormat() {
    return encoding.toFormat(mbps);
  }

  /** How a segment reaches the publisher. */
  public enum Ingest {
    /** One chunk per 200 ms. */
    PROGRESSIVE,
    /** One chunk at the end of the capture. */
    WHOLE
  }
}
