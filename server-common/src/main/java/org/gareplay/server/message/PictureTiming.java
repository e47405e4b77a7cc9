package org.gareplay.server.message;

import org.gareplay.media.Discontinuity;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a publisher states about the pictures of a chunk or a segment, by which moments align them.
 *
 * @param delayMs from the end of the last picture to the end of capture, which follows any stall of
 *     the source, the wait for sound, and the encoder
 */
public record PictureTiming(int delayMs, @Nullable Discontinuity discontinuity) {
  /** Continuous pictures without a delay. Earlier formats state nothing else. */
  public static final PictureTiming NONE = new PictureTiming(0, null);

  /** Bounds each field in both directions, so that sums within a segment cannot overflow. */
  private static final int MAX_MS = 1 << 28;

  public PictureTiming {
    delayMs = limitMs(delayMs);
    if (discontinuity != null) {
      discontinuity =
          new Discontinuity(limitMs(discontinuity.startMs()), limitMs(discontinuity.endMs()));
    }
  }

  public static int limitMs(long valueMs) {
    return (int) Math.max(-MAX_MS, Math.min(MAX_MS, valueMs));
  }

  public static PictureTiming readFrom(WireReader in) {
    int delayMs = in.readInt32();
    if (!in.readBoolean()) {
      return new PictureTiming(delayMs, null);
    }
    int startMs = in.readInt32();
    int endMs = in.readInt32("end of the discontinuity", startMs, Integer.MAX_VALUE);
    return new PictureTiming(delayMs, new Discontinuity(startMs, endMs));
  }

  public WireWriter writeTo(WireWriter writer) {
    writer.writeInt32(delayMs).writeBoolean(discontinuity != null);
    return discontinuity == null
        ? writer
        : writer.writeInt32(discontinuity.startMs()).writeInt32(discontinuity.endMs());
  }
}
