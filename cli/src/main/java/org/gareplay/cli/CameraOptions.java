package org.gareplay.cli;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.ingest.AudioChannels;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.ingest.Camera;
import org.gareplay.server.ingest.CameraInput;
import org.gareplay.server.ingest.FailoverCamera;
import org.gareplay.server.ingest.FailoverCamera.BackupOpener;
import org.gareplay.server.ingest.FfmpegCamera;
import org.gareplay.server.ingest.VideoFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of {@code publish} that choose the source and its encoding. */
final class CameraOptions {
  /** Leaves room for the encoder's overshoot below GenerationCutter.MAX_SEGMENT_BYTES. */
  private static final int MAX_MBPS = 25;

  @Parameters(
      paramLabel = "INPUT",
      arity = "0..1",
      description = "A file, a capture device or a URL that ffmpeg reads.")
  private @Nullable String input;

  @Option(
      names = "--built-in",
      paramLabel = "VIEW",
      arity = "0..1",
      fallbackValue = "main",
      description = "Publish the built-in video, main or goal, which needs no ffmpeg.")
  private BuiltInCamera.@Nullable View builtInView;

  @Option(
      names = "--listen",
      description =
          "Wait for a sender to push to INPUT, rtmp://HOST:PORT/live/STREAM_KEY or"
              + " srt://HOST:PORT?passphrase=PASSPHRASE.")
  private boolean listen;

  @Option(
      names = "--multicast",
      description =
          "Join the group of INPUT and of a backup, udp://GROUP:PORT or rtp://GROUP:PORT. Any host on that network"
              + " can send to it.")
  private boolean multicast;

  @Option(
      names = "--backup",
      paramLabel = "INPUT",
      description =
          "Publish this URL, or repeat this video or picture, while the input before it is silent."
              + " Repeatable.")
  private List<String> backups = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "ffmpeg input format, such as v4l2.")
  private @Nullable String ffmpegFormat;

  @Option(names = "--loop", description = "Repeat the input file.")
  private boolean loop;

  @Option(
      names = "--audio-track",
      paramLabel = "NUMBER",
      description = "Audio track of each input, from 1; 0 publishes silence (default: automatic).")
  private @Nullable Integer audioTrack;

  @Option(
      names = "--audio-channels",
      paramLabel = "LEFT,RIGHT",
      description =
          "Channels of that track, from 1; one number for mono, or mix to downmix all"
              + " (default: auto, which downmixes a declared 5.1 layout and otherwise takes 1,2).")
  private String audioChannels = "auto";

  @Option(
      names = "--input-timeout-s",
      paramLabel = "SECONDS",
      description = "Reconnect to a live input after this long without a picture (default: 3).")
  private long inputTimeoutSeconds = CameraInput.DEFAULT_STALL_TIMEOUT.toSeconds();

  @Option(
      names = "--mbps",
      defaultValue = "4",
      description = "Bitrate of the top rendition in Mbit/s, at most 25 (default: 4).")
  private double mbps;

  @Option(
      names = "--renditions-mbps",
      paramLabel = "MBPS",
      split = ",",
      description =
          "Bitrates of the lower renditions, descending; 0 for none (default: those of"
              + " 3.2,2.4,1.6,1.2,0.8,0.6,0.4 that are at most 85 %% of --mbps).")
  private @Nullable List<Double> lowerMbps;

  @Option(
      names = "--segment-ms",
      paramLabel = "MS",
      defaultValue = "200",
      description = "Segment duration: 100, 200, 400, 500, 1000 or 2000 (default: 200).")
  private int segmentMs;

  @Option(
      names = "--gop-ms",
      paramLabel = "MS",
      defaultValue = "2000",
      description = "Key-frame interval: 1000 or 2000 (default: 2000).")
  private int gopMs;

  @Option(
      names = "--width",
      defaultValue = "1280",
      description = "Width in pixels (default: 1280).")
  private int width;

  @Option(
      names = "--height",
      defaultValue = "720",
      description = "Height in pixels (default: 720).")
  private int height;

  @Option(
      names = "--max-fps",
      paramLabel = "RATE",
      defaultValue = "60",
      description = "30 halves a source's 50 or 60 frames per second (default: 60).")
  private int maxFramesPerSecond;

  /** Returns how many of INPUT and --built-in are given. */
  int getSourceCount() {
    return (input == null ? 0 : 1) + (builtInView == null ? 0 : 1);
  }

  StreamFormat getStreamFormat() {
    if (gopMs != 1000 && gopMs != 2000) {
      throw new IllegalArgumentException("--gop-ms must be 1000 or 2000, got " + gopMs);
    }
    if (segmentMs < 100 || segmentMs % 100 != 0 || gopMs % segmentMs != 0) {
      throw new IllegalArgumentException(
          "--segment-ms must be a multiple of 100 that divides --gop-ms "
              + gopMs
              + ", got "
              + segmentMs);
    }
    return new StreamFormat(segmentMs, gopMs, getRenditionKbps());
  }

  /** Returns null if no source is given. */
  @Nullable Camera openCamera() throws IOException {
    StreamFormat stream = getStreamFormat();
    if (input == null) {
      if (listen || multicast || !backups.isEmpty()) {
        throw new IllegalArgumentException("--multicast, --listen and --backup need an INPUT");
      }
      return builtInView == null ? null : new BuiltInCamera(builtInView, stream);
    }
    if (inputTimeoutSeconds < 1 || inputTimeoutSeconds > 3600) {
      throw new IllegalArgumentException(
          "--input-timeout-s must be from 1 to 3600, got " + inputTimeoutSeconds);
    }
    if (audioTrack != null && audioTrack < 0) {
      throw new IllegalArgumentException("--audio-track must be at least 0, got " + audioTrack);
    }
    Duration timeout = Duration.ofSeconds(inputTimeoutSeconds);
    List<CameraInput> inputs = new ArrayList<>();
    AudioChannels channels = AudioChannels.parseChannels(audioChannels);
    boolean joined = multicast && CameraInput.isMulticastGroup(input);
    CameraInput primary =
        new CameraInput(input, ffmpegFormat, loop, listen, audioTrack, channels, timeout, joined);
    for (String backup : backups) {
      inputs.add(
          new CameraInput(
              backup,
              null,
              /* loop= */ new File(backup).isFile(),
              /* listen= */ false,
              audioTrack,
              channels,
              timeout,
              multicast && CameraInput.isMulticastGroup(backup)));
    }
    if (multicast && !joined && inputs.stream().noneMatch(CameraInput::multicast)) {
      throw new IllegalArgumentException(CameraInput.NO_MULTICAST_GROUP);
    }
    VideoFormat format = new VideoFormat(width, height, stream, maxFramesPerSecond);
    Camera.Opener opener = FfmpegCamera.prepareInput(primary, format);
    return addBackups(framesPerSecond -> opener.openCamera(), inputs, format).openCamera(0);
  }

  /** Checks every input now, so that a missing backup is not discovered during a match. */
  private static BackupOpener addBackups(
      BackupOpener primary, List<CameraInput> inputs, VideoFormat format) throws IOException {
    if (inputs.isEmpty()) {
      return primary;
    }
    BackupOpener backup =
        addBackups(
            FfmpegCamera.prepareBackup(inputs.get(0), format),
            inputs.subList(1, inputs.size()),
            format);
    return framesPerSecond ->
        new FailoverCamera(
            primary.openCamera(framesPerSecond), backup, FailoverCamera.DEFAULT_TIMEOUT);
  }

  private List<Integer> getRenditionKbps() {
    int topKbps = convertToKbps("--mbps", mbps, MAX_MBPS);
    if (lowerMbps == null) {
      return VideoFormat.createLadder(topKbps);
    }
    List<Integer> ladder = new ArrayList<>(List.of(topKbps));
    if (!lowerMbps.equals(List.of(0.0))) {
      double limitMbps = mbps;
      for (double rate : lowerMbps) {
        ladder.add(convertToKbps("the next of --renditions-mbps", rate, limitMbps));
        limitMbps = rate;
      }
    }
    return ladder;
  }

  private static int convertToKbps(String name, double mbps, double maxMbps) {
    if (!(mbps * 1000 >= VideoFormat.MIN_KBPS && mbps <= maxMbps)) {
      throw new IllegalArgumentException(
          name + " must be from 0.2 to " + maxMbps + ", got " + mbps);
    }
    return (int) Math.round(mbps * 1000);
  }
}
