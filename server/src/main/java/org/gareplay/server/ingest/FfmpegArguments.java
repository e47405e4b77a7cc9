package org.gareplay.server.ingest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Builds the command lines that produce the stream that {@code SegmentSplitter} expects. */
final class FfmpegArguments {
  private static final int AUDIO_BITS_PER_SECOND = 96_000;

  /** Converts linear BT.2020 primaries to BT.709 (ITU-R BT.2407). */
  private static final String GAMUT_FILTER =
      "colorchannelmixer=1.6605:-0.5876:-0.0728:0:-0.1246:1.1329:-0.0083:0:-0.0182:-0.1006:1.1187";

  /**
   * The AAC encoder prepends 1024 samples. Trimming as many starts both tracks at time 0; otherwise
   * the muxer lengthens the first video frame.
   */
  private static final String AUDIO_FILTERS =
      "aresample=48000:async=1:first_pts=0,apad,atrim=start_sample=1024";

  private FfmpegArguments() {}

  /** Formats {@code template} and splits it at spaces, so {@code values} must not be user text. */
  @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
  static List<String> formatArguments(String template, Object... values) {
    return List.of(String.format(Locale.ROOT, template, values).split(" "));
  }

  /** Names a file so that ffmpeg cannot read it as an option or a URL. */
  static List<String> buildFileInput(List<String> options, Path file) {
    List<String> arguments = new ArrayList<>(options);
    arguments.addAll(List.of("-i", "file:" + file.toAbsolutePath()));
    return arguments;
  }

  /** Encodes without lookahead, letterboxed so that the input's size may change. */
  static List<String> buildLiveCommand(
      List<String> input, VideoFormat format, TransferFunction transfer) {
    String filters =
        buildPictureFilters(
                Integer.toString(format.width()), Integer.toString(format.height()), transfer)
            + ",pad="
            + format.width()
            + ":"
            + format.height()
            + ":-1:-1";
    return buildCommand(input, filters, format, List.of("-tune", "zerolatency"));
  }

  /** Encodes at most {@code durationSeconds}. A portrait input swaps the format's dimensions. */
  static List<String> buildFileCommand(
      List<String> input, VideoFormat format, TransferFunction transfer, double durationSeconds) {
    String maxWidth = "if(gte(dar,1)," + format.width() + "," + format.height() + ")";
    String maxHeight = "if(gte(dar,1)," + format.height() + "," + format.width() + ")";
    String filters =
        "fps="
            + VideoFormat.FRAMES_PER_SECOND
            + ":start_time=0,"
            + buildPictureFilters(maxWidth, maxHeight, transfer);
    return buildCommand(input, filters, format, formatArguments("-t %.6f", durationSeconds));
  }

  private static String buildPictureFilters(
      String maxWidth, String maxHeight, TransferFunction transfer) {
    String size =
        "scale=w='2*max(1,round(min(%1$s,%2$s*dar)/2))':h='2*max(1,round(min(%2$s,%1$s/dar)/2))'"
            .formatted(maxWidth, maxHeight);
    return size
        + (transfer == TransferFunction.SDR ? ":" : "," + buildToneMapFilters(transfer) + ",scale=")
        + "out_range=tv:out_color_matrix=bt709,"
        + "format=yuv420p,setsar=1,sidedata=delete,"
        + "setparams=colorspace=bt709:color_primaries=bt709:color_trc=bt709";
  }

  /**
   * Applies a Reinhard curve with lookup tables, because many ffmpeg builds lack {@code zscale}.
   */
  private static String buildToneMapFilters(TransferFunction transfer) {
    String curve =
        "st(0,min(1,val/maxval));st(1,"
            + transfer.linearExpression
            + ");min(1,1.1*ld(1)/(ld(1)+0.5))*maxval";
    String table = "lutrgb=r='%1$s':g='%1$s':b='%1$s'";
    return String.join(
        ",",
        "format=gbrp12le",
        table.formatted(curve),
        GAMUT_FILTER,
        table.formatted("gammaval(1/2.2)"));
  }

  private static List<String> buildCommand(
      List<String> input, String videoFilters, VideoFormat format, List<String> outputOptions) {
    long videoBitsPerSecond = Math.round(format.mbps() * 1e6) - AUDIO_BITS_PER_SECOND;
    List<String> arguments = new ArrayList<>(List.of("-nostdin"));
    arguments.addAll(input);
    // Automatic stream selection takes the mono silence only if the input has no audio.
    arguments.addAll(
        formatArguments(
            "-f lavfi -i anullsrc=r=48000:cl=mono -filter_complex_threads 2 -filter_complex [0:V:0]%s -af %s"
                + " -shortest -sn -dn -map_metadata -1 -map_chapters -1 -c:a aac -ac 2 -b:a %d",
            videoFilters, AUDIO_FILTERS, AUDIO_BITS_PER_SECOND));
    // A rate buffer of 250 ms bounds the key frame, and thereby the key layer.
    arguments.addAll(
        formatArguments(
            "-c:v libx264 -preset veryfast -threads 4 -fps_mode cfr -r %d -g %d -sc_threshold 0 -bf 0"
                + " -b:v %d -maxrate %<d -bufsize %d -x264-params repeat-headers=1",
            VideoFormat.FRAMES_PER_SECOND,
            VideoFormat.FRAMES_PER_SEGMENT,
            videoBitsPerSecond,
            videoBitsPerSecond / 4));
    arguments.addAll(outputOptions);
    arguments.addAll(
        formatArguments(
            "-f mp4 -movflags empty_moov+default_base_moof+frag_keyframe+skip_trailer"
                + " -frag_duration 199000 -video_track_timescale 90000 -flush_packets 1 pipe:1"));
    return arguments;
  }
}
