package org.gareplay.server.ingest;

import java.nio.ByteBuffer;
import java.util.List;
import org.gareplay.media.Captions;

/**
 * Carries CEA-608 captions past the raw pictures. ffmpeg can output them only within video, so the
 * decoder also encodes each picture as one macroblock of H.264. Captions are a stream of bytes, so
 * they join the next picture that is encoded, and no picture waits for them. Thread-safe.
 */
final class CaptionQueue {
  /** A minute of both fields, which the longest fragment of a source can hold. */
  private static final int MAX_BYTES = 60 * 60 * Captions.TRIPLET_BYTES;

  private static final int MAX_FRAME_BYTES = Captions.MAX_TRIPLET_COUNT * Captions.TRIPLET_BYTES;

  private final ByteBuffer triplets = ByteBuffer.allocate(MAX_BYTES);

  /** Returns the decoder's arguments from {@code -map} up to the output's URL. */
  static List<String> listOutputArguments(String videoStream) {
    return FfmpegProcess.formatArguments(
        "-map %s -vf scale=16:16:flags=neighbor,format=yuv420p,setsar=1,settb=1/30,setpts=N"
            + " -fps_mode passthrough -enc_time_base 1:30 -c:v libx264 -preset ultrafast"
            + " -tune zerolatency -threads 1 -qp 51 -a53cc 1 -f h264 -flush_packets 1",
        videoStream);
  }

  /** Returns how many calls of {@link #takeTriplets} empty the queue. */
  synchronized int countFrames() {
    return (triplets.position() + MAX_FRAME_BYTES - 1) / MAX_FRAME_BYTES;
  }

  /** Removes and returns as many triplets as fit into a frame. */
  synchronized byte[] takeTriplets() {
    byte[] taken = new byte[Math.min(triplets.position(), MAX_FRAME_BYTES)];
    triplets.flip().get(taken).compact();
    return taken;
  }

  synchronized void addTriplets(byte[] added) {
    triplets.put(added, 0, Math.min(added.length, triplets.remaining()));
  }
}
