package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;
import static org.gareplay.server.ingest.Preset.FAST;
import static org.gareplay.server.ingest.Preset.FASTER;
import static org.gareplay.server.ingest.Preset.SUPERFAST;
import static org.gareplay.server.ingest.Preset.VERYFAST;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The settings of each rendition's encoder at each level of effort. All levels give the same
 * parameter sets, so a change of level at a key frame is invisible to players and exports. See
 * journal/picture-per-bit.md.
 *
 * @param live whether each frame must leave the encoder before the next one arrives
 * @param upload whether this is a clip, which is fetched in whole groups of pictures
 * @param compact whether the lower renditions have smaller pictures and all have one reference, to
 *     save CPU time
 */
record EncodingPlan(
    VideoFormat format, int framesPerSecond, boolean live, boolean upload, boolean compact) {
  /** The level at which a camera starts. The one below it only prevents dropped video. */
  static final int BASE_LEVEL = 1;

  /**
   * The presets of the renditions from 70 % of the top bitrate, from 50 %, and below. The lower
   * ones come first, because fans watch them when the channel is scarce.
   */
  private static final List<List<Preset>> LEVELS =
      List.of(
          List.of(SUPERFAST, SUPERFAST, SUPERFAST),
          List.of(VERYFAST, VERYFAST, VERYFAST),
          List.of(VERYFAST, FASTER, FASTER),
          List.of(VERYFAST, FASTER, FAST),
          List.of(FASTER, FAST, FAST),
          List.of(FAST, FAST, FAST));

  static final int LEVEL_COUNT = LEVELS.size();

  /** Decoding, and passing the pictures to each encoder, cost about as much as two encoders. */
  private static final int OVERHEAD_ENCODER_COUNT = 2;

  /** Each further thread adds a slice, which costs about 0.1 dB. */
  private static final double MAX_CORES_PER_THREAD = 1 / 3.0;

  private static final int MAX_THREAD_COUNT = 8;

  /** Bounds the key frame, and thereby the key layer and the largest segment. */
  private static final int RATE_BUFFER_MS = 250;

  private static final int UPLOAD_RATE_BUFFER_MS = 500;

  /**
   * Without lookahead, x264 runs its macroblock tree only at an infinite key-frame interval, so the
   * key frames are forced. The references and {@code stitchable} fix the parameter sets. Slower
   * presets would spend bits on {@code psy}, which {@code veryfast} lacks.
   */
  private static final String X264_PARAMETERS =
      ":mbtree=1:qcomp=0.5:aq-mode=2:aq-strength=0.8:psy=0:stitchable=1:ref=";

  /** Chooses full sizes if they leave the slack of a {@link LevelGovernor} on {@code coreCount}. */
  static EncodingPlan createPlan(
      Input input, VideoFormat format, int framesPerSecond, int coreCount) {
    boolean upload = !input.trusted() && !input.live();
    EncodingPlan full = new EncodingPlan(format, framesPerSecond, input.live(), upload, false);
    return full.estimateCoreCount(BASE_LEVEL) <= LevelGovernor.MAX_PLANNED_LOAD * coreCount
        ? full
        : new EncodingPlan(format, framesPerSecond, input.live(), upload, true);
  }

  /** A fan's camera shares the origin's host, and an upload has a timeout. */
  int getFixedLevel() {
    return upload && !compact ? BASE_LEVEL + 1 : BASE_LEVEL;
  }

  int getFramesPerGop() {
    return format.stream().gopMs() * framesPerSecond / 1000;
  }

  Preset getPreset(int rendition, int level) {
    double share = VideoFormat.getBitrateShare(format.stream(), rendition);
    return format.draft()
        ? Preset.ULTRAFAST
        : LEVELS.get(level).get(share >= 0.7 ? 0 : share >= 0.5 ? 1 : 2);
  }

  /** Returns the cores that the whole pipeline takes on the measured host, for ordinary footage. */
  double estimateCoreCount(int level) {
    return OVERHEAD_ENCODER_COUNT * VERYFAST.estimateCoreCount(getPixelsPerSecond(0))
        + IntStream.range(0, format.stream().getRenditionCount())
            .mapToDouble(
                index -> getPreset(index, level).estimateCoreCount(getPixelsPerSecond(index)))
            .sum();
  }

  /** Returns the lines and the preset of each rendition. */
  String describeLevel(int level) {
    return String.join(
        ",",
        IntStream.range(0, format.stream().getRenditionCount())
            .mapToObj(
                index ->
                    format.getHeight(index, compact) + "p/" + getPreset(index, level).getName())
            .toList());
  }

  /** Returns ffmpeg's arguments from 4:2:0 pictures of the format's size up to the muxer's. */
  List<String> listVideoArguments(int rendition, int level) {
    Preset preset = getPreset(rendition, level);
    double coreCount = preset.estimateCoreCount(getPixelsPerSecond(rendition));
    int renditionKbps = format.stream().renditionKbps().get(rendition);
    int kbps = VideoFormat.getVideoKbps(renditionKbps, format.getAudioKbps(rendition));
    List<String> arguments =
        new ArrayList<>(
            formatArguments(
                "-f rawvideo -pix_fmt yuv420p -s %dx%d -framerate %d -i pipe:0 -filter_threads 1"
                    + " -vf setparams=range=tv:colorspace=bt709:color_primaries=bt709"
                    + ":color_trc=bt709,scale=%d:%d,setsar=1",
                format.width(),
                format.height(),
                framesPerSecond,
                format.getWidth(rendition, compact),
                format.getHeight(rendition, compact)));
    arguments.addAll(
        formatArguments(
            "-c:v libx264 -preset %s -threads %d -force_key_frames expr:not(mod(n,%d))"
                + " -sc_threshold 0 -bf 0"
                + " -color_range tv -colorspace bt709 -color_primaries bt709 -color_trc bt709"
                + " -b:v %dk -maxrate %<dk -bufsize %dk -x264-params repeat-headers=1:keyint=infinite%s",
            preset.getName(),
            Math.min(1 + (int) (coreCount / MAX_CORES_PER_THREAD), MAX_THREAD_COUNT),
            getFramesPerGop(),
            kbps,
            kbps * (upload ? UPLOAD_RATE_BUFFER_MS : RATE_BUFFER_MS) / 1000,
            format.draft() ? "" : X264_PARAMETERS + (compact ? 1 : 2)));
    arguments.addAll(live ? List.of("-tune", "zerolatency") : List.of());
    return arguments;
  }

  private double getPixelsPerSecond(int rendition) {
    return (double) framesPerSecond
        * format.getWidth(rendition, compact)
        * format.getHeight(rendition, compact);
  }
}
