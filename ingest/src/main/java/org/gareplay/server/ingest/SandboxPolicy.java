package org.gareplay.server.ingest;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Keeps the video of fans and editors from an ffmpeg that has the origin's privileges. */
public final class SandboxPolicy {
  private static final String OVERRIDE_VARIABLE = "GAREPLAY_ALLOW_UNCONFINED_FFMPEG";

  private SandboxPolicy() {}

  /** Throws {@link FfmpegMissingException} unless this process may transcode a fan's video. */
  public static void checkFanVideo() throws IOException {
    checkFanVideo(
        InstalledProgram.getProgram("ffmpeg").findConfinable().isPresent(),
        System.getenv(OVERRIDE_VARIABLE));
  }

  static void checkFanVideo(boolean confined, @Nullable String override) throws IOException {
    if (!confined && !"1".equals(override)) {
      throw new FfmpegMissingException(
          "this origin takes no video from fans or editors, because it has no Landlock to confine ffmpeg",
          "run it on Linux 5.13 or newer, or set " + OVERRIDE_VARIABLE + "=1");
    }
  }
}
