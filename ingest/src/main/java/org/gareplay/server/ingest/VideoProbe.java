package org.gareplay.server.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a file's headers say about its main video stream and its sound.
 *
 * @param videoIndex the index of that stream among the video tracks
 * @param width the stored width; 0 if the first picture is too far into the file
 * @param pixelAspect a pixel's width over its height
 * @param transposed whether the picture is shown turned by a quarter
 * @param minDurationSeconds a lower bound that timestamp jumps do not affect; 0 if unknown
 * @param endSeconds the timestamp at which the picture ends; 0 if unknown
 * @param audioStream the argument of {@code -map} for the best decodable audio track, if any
 * @param audioTracks ffprobe's description of each audio track
 * @param seekable whether ffmpeg finds the first key frame again, which it misses in MPEG-TS,
 *     MPEG-PS and raw video
 */
record VideoProbe(
    int videoIndex,
    int width,
    int height,
    double pixelAspect,
    boolean transposed,
    double minDurationSeconds,
    double endSeconds,
    @Nullable String audioStream,
    List<JsonNode> audioTracks,
    boolean seekable) {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final ObjectMapper JSON = new ObjectMapper();

  /** ffmpeg declares this in an AVI stream whose header it cannot update. */
  private static final long UNKNOWN_AVI_FRAME_COUNT = 1 << 30;

  /** Reads as much as the largest upload, and keeps none of it in memory. */
  private static final List<String> DEEP_PROBE_OPTIONS =
      FfmpegProcess.formatArguments(
          "-fflags nobuffer -analyzeduration 3600M -probesize %d",
          UploadNormaliser.MAX_UPLOAD_BYTES);

  /** A track with fewer pixels in all its frames than this share of another is a thumbnail. */
  private static final double MAX_THUMBNAIL_SHARE = 0.125;

  /** The frames are counted among so many packets of all tracks. */
  private static final List<String> COUNTING_OPTIONS =
      List.of("-count_packets", "-read_intervals", "%+#5000");

  /** The {@link PartSplitter} or the {@link VariantSelector} chooses the video of these formats. */
  private static final String STREAMING_FORMATS = "mpeg.*|flv|hls|dash";

  /**
   * Describes a file.
   *
   * @throws InvalidVideoException if it has no video
   */
  static VideoProbe probeInput(Input input) throws IOException {
    JsonNode result = runProbe(input);
    String format = result.at("/format/format_name").asText();
    if (format.equals("mpegts") && result.path("programs").size() > 1) {
      TransportStreamDemuxer.selectProgram(input, Objects.requireNonNull(input.findRecordedFile()));
    }
    List<JsonNode> streams = listStreams(input, result);
    List<JsonNode> audioTracks = filterStreams(streams, "audio");
    if (!audioTracks.isEmpty() && chooseAudio(audioTracks).isMissingNode()) {
      // The track may start after the default probe's 5 s.
      streams = listStreams(input, runProbe(input.withOptions(DEEP_PROBE_OPTIONS)));
    }
    List<JsonNode> videos = filterStreams(streams, "video");
    // The tty demuxer renders any text file as a video.
    if (videos.isEmpty() || format.equals("tty")) {
      throw new InvalidVideoException(input.name() + " has no video stream");
    }
    int videoIndex =
        videos.size() > 1 && !format.matches(STREAMING_FORMATS) ? chooseVideo(input) : 0;
    return describeVideo(
        videos.get(videoIndex), videoIndex, filterStreams(streams, "audio"), format);
  }

  /** Returns {@code input} with its main video track, for MP4 at a URL that accepts ranges. */
  static Input selectMainVideo(Input input) throws IOException {
    int videoIndex = chooseVideo(input);
    return videoIndex > 0 ? input.withVideo(Input.VIDEO_PREFIX + videoIndex) : input;
  }

  static JsonNode runProbe(Input input) throws IOException {
    List<String> arguments = input.toArguments();
    arguments.addAll(
        FfmpegProcess.formatArguments(
            "-of json -show_entries stream=index,codec_type,width,height,sample_aspect_ratio"
                + ",start_time,duration,nb_frames,nb_read_packets,r_frame_rate,pix_fmt,sample_fmt,channels,codec_name,channel_layout"
                + ":program=program_num:stream_side_data=rotation:stream_tags=variant_bitrate"
                + ":stream_disposition=default,attached_pic:format=format_name,size"));
    try (FfmpegProcess process =
        new FfmpegProcess("ffprobe", arguments, !input.trusted(), line -> {}, () -> {})
            .setTimeout(TIMEOUT)) {
      byte[] output = process.getStandardOutput().readAllBytes();
      process.checkExit(input);
      return JSON.readTree(output);
    }
  }

  /** Returns {@code input} with this file's video and audio tracks. */
  Input adaptInput(Input input, AudioChannels channels) throws IOException {
    // The other containers declare one aspect ratio.
    return input
        .withVideo(Input.VIDEO_PREFIX + videoIndex)
        .withAudio(audioStream, adaptChannels(channels, 0))
        .withVideoEnd(Math.round(endSeconds * 1e6))
        .withDecoderOptions(seekable ? List.of() : AspectRatioOptions.getOptions());
  }

  /** Returns the selection for audio track {@code number}, from 1, or for the best one if 0. */
  AudioChannels adaptChannels(AudioChannels channels, int number) {
    for (int index = 0; index < audioTracks.size(); index++) {
      JsonNode track = audioTracks.get(index);
      if (number == 0 ? ("0:" + track.path("index")).equals(audioStream) : index == number - 1) {
        return channels.adaptToFileTrack(
            track.path("codec_name").asText(), track.path("channel_layout").asText());
      }
    }
    return channels;
  }

  /** Returns {@code limits} with the size that fits this video. */
  VideoFormat fitFormat(VideoFormat limits) {
    if (width == 0 || height == 0) {
      return limits;
    }
    double shownWidth = width * pixelAspect;
    return transposed ? limits.fitSource(height, shownWidth) : limits.fitSource(shownWidth, height);
  }

  /** Returns the streams of the {@link Input#program}, or all if that is unknown. */
  private static List<JsonNode> listStreams(Input input, JsonNode result) {
    List<String> indexes =
        result
            .path("programs")
            .valueStream()
            .filter(program -> program.path("program_num").asInt() == input.program().getNumber())
            .flatMap(program -> program.findValuesAsText("index").stream())
            .toList();
    return result
        .path("streams")
        .valueStream()
        .filter(stream -> indexes.isEmpty() || indexes.contains(stream.path("index").asText()))
        .toList();
  }

  /** Leaves out cover art. */
  static List<JsonNode> filterStreams(List<JsonNode> streams, String codecType) {
    return streams.stream()
        .filter(stream -> stream.path("codec_type").asText().equals(codecType))
        .filter(stream -> stream.at("/disposition/attached_pic").asInt() == 0)
        .toList();
  }

  /** Returns the index of the default or else the first video track that is no thumbnail. */
  private static int chooseVideo(Input input) throws IOException {
    List<JsonNode> videos =
        filterStreams(listStreams(input, runProbe(input.withOptions(COUNTING_OPTIONS))), "video");
    double maxPixelCount = videos.stream().mapToDouble(VideoProbe::countPixels).max().orElse(0);
    return videos.stream()
        .filter(video -> countPixels(video) >= MAX_THUMBNAIL_SHARE * maxPixelCount)
        .min(Comparator.comparingInt(video -> -video.at("/disposition/default").asInt()))
        .map(videos::indexOf)
        .orElse(0);
  }

  private static double countPixels(JsonNode video) {
    return video.path("nb_read_packets").asDouble()
        * video.path("width").asInt()
        * video.path("height").asInt();
  }

  private static VideoProbe describeVideo(
      JsonNode stream, int videoIndex, List<JsonNode> audioTracks, String format) {
    JsonNode audio = chooseAudio(audioTracks);
    double framesPerSecond = parseRatio(stream.path("r_frame_rate"), Double.POSITIVE_INFINITY);
    long frameCount = stream.path("nb_frames").asLong();
    return new VideoProbe(
        videoIndex,
        stream.path("width").asInt(),
        stream.path("height").asInt(),
        parseRatio(stream.path("sample_aspect_ratio"), 1),
        Math.abs(stream.findPath("rotation").asInt() % 180) == 90,
        Math.min(
            stream.path("duration").asDouble(),
            frameCount == UNKNOWN_AVI_FRAME_COUNT ? 0 : frameCount / framesPerSecond),
        stream.path("start_time").asDouble() + stream.path("duration").asDouble(),
        audio.isMissingNode() ? null : "0:" + audio.path("index").asInt(),
        audioTracks,
        !format.matches("mpeg.*|h264|hevc"));
  }

  /** Prefers the default track. Only a track that ffmpeg can decode has a sample format. */
  private static JsonNode chooseAudio(List<JsonNode> streams) {
    JsonNode choice = MissingNode.getInstance();
    for (JsonNode stream : streams) {
      if (stream.has("sample_fmt") && stream.path("channels").asInt() > 0) {
        if (stream.at("/disposition/default").asInt() == 1) {
          return stream;
        }
        choice = choice.isMissingNode() ? stream : choice;
      }
    }
    return choice;
  }

  private static double parseRatio(JsonNode text, double defaultValue) {
    String[] parts = text.asText().split("[:/]", -1);
    return text.asText().matches("[1-9]\\d*[:/][1-9]\\d*")
        ? Double.parseDouble(parts[0]) / Double.parseDouble(parts[1])
        : defaultValue;
  }
}
