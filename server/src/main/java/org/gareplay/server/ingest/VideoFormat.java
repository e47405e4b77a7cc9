package org.gareplay.server.ingest;

/**
 * The encoding of a stream: H.264 at 30 frames per second with stereo AAC, in segments of 2 s.
 *
 * @param mbps the bitrate limit for video and audio together
 */
public record VideoFormat(int width, int height, double mbps) {
  public static final VideoFormat DEFAULT = new VideoFormat(1280, 720, 4);
  static final int FRAMES_PER_SECOND = 30;
  static final int SEGMENT_SECONDS = 2;
  static final int FRAMES_PER_SEGMENT = FRAMES_PER_SECOND * SEGMENT_SECONDS;

  public VideoFormat {
    if (Math.min(width, height) < 16
        || Math.max(width, height) > 4096
        || (width | height) % 2 != 0) {
      throw new IllegalArgumentException(
          "width and height must be even numbers from 16 to 4096, got " + width + "x" + height);
    }
    if (!(mbps >= 0.2 && mbps <= 40)) {
      throw new IllegalArgumentException("mbps must be from 0.2 to 40, got " + mbps);
    }
  }
}
