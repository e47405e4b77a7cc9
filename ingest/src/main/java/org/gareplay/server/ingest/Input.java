package org.gareplay.server.ingest;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One ffmpeg input.
 *
 * @param name how error messages refer to it
 * @param trusted whether error messages may quote ffmpeg; false for a fan's input
 * @param options the options that precede {@code -i}
 * @param protocolOptions further such options, which apply to the connection
 * @param decoderOptions further such options, which ffprobe does not get
 * @param videoStream the argument of {@code -map} that selects the picture; null for the first one,
 *     unless the source has variants for the {@link VariantSelector}
 * @param variantIndex the index of that picture's variant in a master playlist, or -1
 * @param audioStream the argument of {@code -map} that selects the sound; null for silence
 * @param audioTrack the number from 1 of that stream if the operator chose it, {@link #MUTED}, or
 *     else 0
 * @param audioChannels the published channels of that stream
 * @param live whether frames arrive as they are captured, so that a wait for audio adds delay
 * @param stallTimeout the longest wait between two pictures; unlimited if null
 * @param listening whether the source starts the connection, at any time
 * @param relayed whether a {@link Relay} can read the URL as one stream of bytes
 * @param repeated whether a recording is played again after its end
 * @param backup whether it replaces another input, so that it may lack the selected audio
 * @param framesPerSecond the output's frame rate, or 0 for the source's
 * @param videoEndUs the timestamp at which a file's headers end its picture, or 0
 * @param program the state that all connections to this input share
 */
record Input(
    String name,
    boolean trusted,
    List<String> options,
    List<String> protocolOptions,
    List<String> decoderOptions,
    String url,
    @Nullable String videoStream,
    int variantIndex,
    @Nullable String audioStream,
    int audioTrack,
    AudioChannels audioChannels,
    boolean live,
    @Nullable Duration stallTimeout,
    boolean listening,
    boolean relayed,
    boolean repeated,
    boolean backup,
    int framesPerSecond,
    long videoEndUs,
    SelectedProgram program) {
  static final String STANDARD_INPUT_URL = "pipe:0";

  /** Precedes an index among the video tracks other than cover art. */
  static final String VIDEO_PREFIX = "0:V:";

  static final String FIRST_VIDEO = VIDEO_PREFIX + 0;

  /** Selects the first audio track, if there is one. */
  static final String ANY_AUDIO = "0:a:0?";

  /**
   * A short probe, and no frame threads, each of which would delay the decoder by a frame. All
   * tracks wait while ffmpeg guesses the codec of a private data track.
   */
  static final List<String> LOW_DELAY_OPTIONS =
      List.of("-analyzeduration", "200000", "-max_probe_packets", "8", "-thread_type", "slice");

  /** Finds the codec of a late MPEG-TS track where ffmpeg owns the connection, as in HLS. */
  static final List<String> LONG_PROBE_OPTIONS = List.of("-analyzeduration", "3M");

  static final String LOOP_OPTION = "-stream_loop";

  private static final int MUTED = -1;

  /** Names a file so that ffmpeg cannot read it as an option or a URL. */
  static Input ofFile(String name, boolean trusted, List<String> options, Path file) {
    return ofUrl(name, trusted, options, "file:" + file.toAbsolutePath(), /* live= */ false);
  }

  /** Returns a live input that may pause for any time, and that is not opened again. */
  static Input ofStream(String name, boolean trusted, List<String> options, String url) {
    return ofUrl(name, trusted, options, url, /* live= */ true);
  }

  private static Input ofUrl(
      String name, boolean trusted, List<String> options, String url, boolean live) {
    Builder builder = new Builder(name, trusted, url, live);
    builder.options = options;
    return builder.build();
  }

  /** Decodes an MPEG-TS PID as AAC in LATM, even if the probe gets none of its packets. */
  static List<String> listLatmOptions(String pid) {
    return List.of("-recast_media", "-c:i:" + pid, "aac_latm");
  }

  boolean isHttp() {
    return url.startsWith("http");
  }

  /** Returns the file of an input that is complete when it is opened, or null. */
  @Nullable Path findRecordedFile() {
    return !live && url.startsWith("file:") ? Path.of(url.substring("file:".length())) : null;
  }

  /** Returns the demuxer that the options force, or null. */
  @Nullable String findFormat() {
    int index = options.lastIndexOf("-f");
    return index < 0 ? null : options.get(index + 1);
  }

  boolean selectsAudioTrack() {
    return audioTrack > 0;
  }

  /** Returns whether the operator has asked for silence. */
  boolean isMuted() {
    return audioTrack == MUTED;
  }

  /** Returns the index of the selected picture among the video tracks, or -1 for a variant. */
  int findVideoIndex() {
    String stream = videoStream == null ? FIRST_VIDEO : videoStream;
    return stream.startsWith(VIDEO_PREFIX)
        ? Integer.parseInt(stream.substring(VIDEO_PREFIX.length()))
        : -1;
  }

  /** Returns the stream index of the audio that a probe has chosen, or -1. */
  int findAudioIndex() {
    return audioStream != null && audioStream.matches("0:\\d{1,4}")
        ? Integer.parseInt(audioStream.substring(2))
        : -1;
  }

  /** Returns whether {@code source} has the audio track that this input selects. */
  boolean findsAudio(SourceDescription source) {
    return audioStream != null && source.audioIndexes().size() >= Math.max(1, audioTrack);
  }

  Input withAudio(@Nullable String stream, AudioChannels channels) {
    return withAudio(stream, channels, 0);
  }

  /** Selects a track, numbered from 1, or else none: ffmpeg would choose any that it may read. */
  Input withAudioTrack(int number, AudioChannels channels) {
    return withAudio("0:a:" + (number - 1) + "?", channels, number)
        .withDecoderOptions(List.of("-discard:a", "all", "-discard:a:" + (number - 1), "default"));
  }

  Input withAudioChannels(AudioChannels channels) {
    return withAudio(audioStream, channels, audioTrack);
  }

  /** Selects silence, so that the sound is not missed. */
  Input withoutSound() {
    return withAudio(null, audioChannels, MUTED);
  }

  /** Takes the operator's choice of sound from {@code whole}, of which this input is a part. */
  Input withAudioOf(Input whole) {
    if (whole.selectsAudioTrack()) {
      return withAudioTrack(whole.audioTrack, whole.audioChannels);
    }
    return whole.isMuted() ? withoutSound() : withAudio(audioStream, whole.audioChannels);
  }

  Input withVideo(@Nullable String stream) {
    return change(builder -> builder.videoStream = stream);
  }

  Input withVariant(int index) {
    return change(builder -> builder.variantIndex = index);
  }

  Input withStallTimeout(Duration timeout, boolean passive) {
    return change(
        builder -> {
          builder.stallTimeout = timeout;
          builder.listening = passive;
        });
  }

  Input withConnection(List<String> connectionOptions, boolean byteStream) {
    return change(
        builder -> {
          builder.protocolOptions = connectionOptions;
          builder.relayed = byteStream;
        });
  }

  Input withRepetition(boolean repeating) {
    return change(builder -> builder.repeated = repeating);
  }

  Input toBackup(int outputFramesPerSecond) {
    return change(
        builder -> {
          builder.backup = true;
          builder.framesPerSecond = outputFramesPerSecond;
        });
  }

  Input withVideoEnd(long endUs) {
    return change(builder -> builder.videoEndUs = endUs);
  }

  Input withProgram(SelectedProgram selection) {
    return change(builder -> builder.program = selection);
  }

  Input withOptions(List<String> additionalOptions) {
    return change(builder -> builder.options = concatenate(options, additionalOptions));
  }

  Input withDecoderOptions(List<String> additionalOptions) {
    return change(
        builder -> builder.decoderOptions = concatenate(decoderOptions, additionalOptions));
  }

  /** Removes each decoder option whose name starts with {@code prefix}, and its value. */
  Input withoutDecoderOption(String prefix) {
    List<String> remaining =
        IntStream.range(0, decoderOptions.size())
            .filter(index -> !decoderOptions.get(index).startsWith(prefix))
            .filter(index -> index == 0 || !decoderOptions.get(index - 1).startsWith(prefix))
            .mapToObj(decoderOptions::get)
            .toList();
    return change(builder -> builder.decoderOptions = remaining);
  }

  /** Returns the input of a decoder that gets the same bytes on its standard input. */
  Input toPipe() {
    return withConnection(List.of(), /* byteStream= */ false)
        .withoutDecoderOption(LOOP_OPTION)
        .change(builder -> builder.url = STANDARD_INPUT_URL);
  }

  /**
   * Like {@link #toPipe}, for bytes that have only the selected tracks.
   *
   * @param audioExpected whether a part without {@code audio} may be followed by one with it
   */
  Input toSplitPart(String format, boolean audio, boolean audioExpected) {
    return toPipe()
        .withOptions(List.of("-f", format))
        .withoutDecoderOption("-discard")
        .withVideo(FIRST_VIDEO)
        .withAudio(
            audio ? ANY_AUDIO : null, audioChannels, audio || audioExpected ? 0 : audioTrack);
  }

  /** Returns the options and the URL in a new mutable list. */
  List<String> toArguments() {
    List<String> arguments = new ArrayList<>(concatenate(protocolOptions, options));
    arguments.addAll(List.of("-i", url));
    return arguments;
  }

  private Input withAudio(@Nullable String stream, AudioChannels channels, int track) {
    return change(
        builder -> {
          builder.audioStream = stream;
          builder.audioChannels = channels;
          builder.audioTrack = track;
        });
  }

  private Input change(Consumer<Builder> edit) {
    Builder builder = new Builder(name, trusted, url, live);
    builder.options = options;
    builder.protocolOptions = protocolOptions;
    builder.decoderOptions = decoderOptions;
    builder.videoStream = videoStream;
    builder.variantIndex = variantIndex;
    builder.audioStream = audioStream;
    builder.audioTrack = audioTrack;
    builder.audioChannels = audioChannels;
    builder.stallTimeout = stallTimeout;
    builder.listening = listening;
    builder.relayed = relayed;
    builder.repeated = repeated;
    builder.backup = backup;
    builder.framesPerSecond = framesPerSecond;
    builder.videoEndUs = videoEndUs;
    builder.program = program;
    edit.accept(builder);
    return builder.build();
  }

  private static List<String> concatenate(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static final class Builder {
    private final String name;
    private final boolean trusted;
    private final boolean live;
    private String url;
    private List<String> options = List.of();
    private List<String> protocolOptions = List.of();
    private List<String> decoderOptions = List.of();
    private @Nullable String videoStream = FIRST_VIDEO;
    private int variantIndex = -1;
    private @Nullable String audioStream = ANY_AUDIO;
    private int audioTrack;
    private AudioChannels audioChannels = AudioChannels.AUTOMATIC;
    private @Nullable Duration stallTimeout;
    private boolean listening;
    private boolean relayed;
    private boolean repeated;
    private boolean backup;
    private int framesPerSecond;
    private long videoEndUs;
    private SelectedProgram program = new SelectedProgram();

    Builder(String name, boolean trusted, String url, boolean live) {
      this.name = name;
      this.trusted = trusted;
      this.url = url;
      this.live = live;
    }

    Input build() {
      return new Input(
          name,
          trusted,
          options,
          protocolOptions,
          decoderOptions,
          url,
          videoStream,
          variantIndex,
          audioStream,
          audioTrack,
          audioChannels,
          live,
          stallTimeout,
          listening,
          relayed,
          repeated,
          backup,
          framesPerSecond,
          videoEndUs,
          program);
    }
  }
}
