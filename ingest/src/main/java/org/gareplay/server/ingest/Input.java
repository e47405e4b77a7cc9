package org.gareplay.server.ingest;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One ffmpeg input.
 *
 * @param name how error messages refer to it
 * @param trusted whether error messages may quote ffmpeg; false for a fan's input
 * @param options the options that precede {@code -i}
 * @param decoderOptions further such options, which ffprobe does not get
 * @param videoStream the argument of {@code -map} that selects the picture; null for the first one,
 *     unless the source has variants for the {@link VariantSelector}
 * @param audioStream the argument of {@code -map} that selects the sound; null for silence
 * @param audioTrack the number from 1 of that stream if the operator chose it, -1 if they chose
 *     silence, or else 0
 * @param audioChannels the published channels of that stream
 * @param live whether frames arrive as they are captured, so that a wait for audio adds delay
 * @param stallTimeout the longest wait between two pictures; unlimited if null
 * @param listening whether the source connects to ffmpeg, at any time
 * @param videoEndUs the timestamp at which a file's headers end its picture, or 0
 */
record Input(
    String name,
    boolean trusted,
    List<String> options,
    List<String> decoderOptions,
    String url,
    @Nullable String videoStream,
    @Nullable String audioStream,
    int audioTrack,
    AudioChannels audioChannels,
    boolean live,
    @Nullable Duration stallTimeout,
    boolean listening,
    long videoEndUs) {
  static final String STANDARD_INPUT_URL = "pipe:0";
  static final String FIRST_VIDEO = "0:V:0";

  /** Selects the first audio track, if there is one. */
  static final String ANY_AUDIO = "0:a:0?";

  /**
   * A short probe, and no frame threads, each of which would delay the decoder by a frame. All
   * tracks wait while ffmpeg guesses the codec of a private data track.
   */
  static final List<String> LOW_DELAY_OPTIONS =
      List.of("-analyzeduration", "200000", "-max_probe_packets", "8", "-thread_type", "slice");

  /** MPEG-PS declares no tracks, and at a low bitrate its first pack holds seconds of video. */
  static final List<String> PROGRAM_STREAM_OPTIONS = List.of("-analyzeduration", "3M");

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
    return new Input(
        name,
        trusted,
        options,
        List.of(),
        url,
        FIRST_VIDEO,
        ANY_AUDIO,
        0,
        AudioChannels.AUTOMATIC,
        live,
        null,
        false,
        0);
  }

  Input withAudio(@Nullable String stream, AudioChannels channels) {
    return withAudio(stream, channels, 0);
  }

  /** Selects a track, numbered from 1, or else none: ffmpeg would choose any that it may read. */
  Input withAudioTrack(int number, AudioChannels channels) {
    return withAudio("0:a:" + (number - 1) + "?", channels, number)
        .withDecoderOptions(List.of("-discard:a", "all", "-discard:a:" + (number - 1), "default"));
  }

  /** Selects silence, so that the sound is not missed. */
  Input withoutSound() {
    return withAudio(null, audioChannels, -1);
  }

  boolean isMuted() {
    return audioTrack < 0;
  }

  /** Takes the operator's choice of sound from {@code whole}, of which this input is a part. */
  Input withAudioOf(Input whole) {
    if (whole.selectsAudioTrack()) {
      return withAudioTrack(whole.audioTrack, whole.audioChannels);
    }
    return whole.isMuted() ? withoutSound() : withAudio(audioStream, whole.audioChannels);
  }

  /** Returns the file of an input that is complete when it is opened, or null. */
  @Nullable Path findRecordedFile() {
    return !live && url.startsWith("file:") ? Path.of(url.substring("file:".length())) : null;
  }

  boolean hasProgramStreamProbe() {
    return options.containsAll(PROGRAM_STREAM_OPTIONS);
  }

  /** Decodes these MPEG-TS PIDs as AAC in LATM, even if the probe gets none of their packets. */
  Input withLatmTracks(List<String> ids) {
    return withDecoderOptions(
        ids.stream().flatMap(id -> Stream.of("-recast_media", "-c:i:" + id, "aac_latm")).toList());
  }

  boolean selectsAudioTrack() {
    return audioTrack > 0;
  }

  /** Returns whether {@code source} has the audio track that this input selects. */
  boolean findsAudio(SourceDescription source) {
    return audioStream != null && source.audioIndexes().size() >= Math.max(1, audioTrack);
  }

  /** Leaves out the selected audio track if the probe cannot decode it. */
  Input withUsableAudioOnly() {
    return withDecoderOptions(List.of("-discard:a", "all", "-discard:a:u", "default"));
  }

  Input withVideo(@Nullable String stream) {
    return withStreams(stream, audioStream, audioChannels, audioTrack);
  }

  private Input withAudio(@Nullable String stream, AudioChannels channels, int track) {
    return withStreams(videoStream, stream, channels, track);
  }

  private Input withStreams(
      @Nullable String video, @Nullable String audio, AudioChannels channels, int track) {
    return new Input(
        name,
        trusted,
        options,
        decoderOptions,
        url,
        video,
        audio,
        track,
        channels,
        live,
        stallTimeout,
        listening,
        videoEndUs);
  }

  Input withStallTimeout(Duration timeout, boolean passive) {
    return new Input(
        name,
        trusted,
        options,
        decoderOptions,
        url,
        videoStream,
        audioStream,
        audioTrack,
        audioChannels,
        live,
        timeout,
        passive,
        videoEndUs);
  }

  Input withVideoEnd(long endUs) {
    return new Input(
        name,
        trusted,
        options,
        decoderOptions,
        url,
        videoStream,
        audioStream,
        audioTrack,
        audioChannels,
        live,
        stallTimeout,
        listening,
        endUs);
  }

  Input withOptions(List<String> additionalOptions) {
    return addOptions(additionalOptions, List.of());
  }

  Input withDecoderOptions(List<String> additionalOptions) {
    return addOptions(List.of(), additionalOptions);
  }

  private Input addOptions(List<String> common, List<String> decoderOnly) {
    return new Input(
        name,
        trusted,
        Stream.concat(options.stream(), common.stream()).toList(),
        Stream.concat(decoderOptions.stream(), decoderOnly.stream()).toList(),
        url,
        videoStream,
        audioStream,
        audioTrack,
        audioChannels,
        live,
        stallTimeout,
        listening,
        videoEndUs);
  }

  /** Returns the options and the URL in a new mutable list. */
  List<String> toArguments() {
    List<String> arguments = new ArrayList<>(options);
    arguments.addAll(List.of("-i", url));
    return arguments;
  }
}
