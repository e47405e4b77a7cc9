package org.gareplay.server.ingest;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What ffmpeg reads. Only operators may choose these values.
 *
 * @param location a file, a capture device or a URL
 * @param ffmpegFormat ffmpeg's input format, such as {@code v4l2}; detected if null
 * @param loop whether a file repeats without end
 * @param listen whether to accept a connection at an RTMP, SRT or TCP URL instead of making one
 * @param audioTrack the number of the audio track from 1, or 0 for silence; automatic if null
 * @param stallTimeout how long a live source may send no picture before it is opened again
 */
public record CameraInput(
    String location,
    @Nullable String ffmpegFormat,
    boolean loop,
    boolean listen,
    @Nullable Integer audioTrack,
    Duration stallTimeout) {
  public static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(3);

  private static final Pattern URL = Pattern.compile("([a-zA-Z][\\w+.-]*)://(?:[^/]*@)?([^/?#]*)");
  private static final Pattern LISTENER_QUERY = Pattern.compile("[?&](mode=listener|listen\\b)");
  private static final List<String> LISTENER_SCHEMES = List.of("rtmp", "srt", "tcp");

  public CameraInput(String location, @Nullable String ffmpegFormat, boolean loop) {
    this(location, ffmpegFormat, loop, false, null, DEFAULT_STALL_TIMEOUT);
  }

  /** Returns whether this is an HTTP URL, which may name a file as well as a live stream. */
  boolean isHttp() {
    return getScheme().startsWith("http");
  }

  /**
   * Checks a file, and chooses ffmpeg's options.
   *
   * @throws InvalidVideoException if this is no video file, device or URL
   */
  Input resolveInput() throws IOException {
    if (listen && !LISTENER_SCHEMES.contains(getScheme())) {
      throw new InvalidVideoException(
          "cannot listen at " + getName() + ": expected an rtmp://, srt:// or tcp:// URL");
    }
    List<String> options = new ArrayList<>();
    if (ffmpegFormat != null) {
      options.addAll(List.of("-f", ffmpegFormat));
    }
    List<String> loopOptions = loop ? List.of("-stream_loop", "-1") : List.of();
    File file = new File(location);
    if (file.isFile()) {
      Input input = Input.ofFile(location, true, options, Path.of(location));
      return selectAudio(input.withAudioStream(VideoProbe.probeInput(input).audioStream()))
          .withOptions(loopOptions);
    }
    if (!file.exists() && ffmpegFormat == null && getScheme().isEmpty()) {
      throw new InvalidVideoException("cannot read " + location + " as a video: No such file");
    }
    options.addAll(loopOptions);
    if ("lavfi".equals(ffmpegFormat)) {
      return selectAudio(
          new Input(location, true, options, location, Input.ANY_AUDIO, true, null, false));
    }
    options.addAll(getLiveOptions());
    boolean passive =
        listen
            || LISTENER_QUERY.matcher(location).find()
            || List.of("udp", "rtp").contains(getScheme());
    return selectAudio(
        new Input(
            getName(), true, options, location, Input.ANY_AUDIO, true, stallTimeout, passive));
  }

  private List<String> getLiveOptions() {
    List<String> options = new ArrayList<>(Input.LOW_DELAY_OPTIONS);
    if (LISTENER_SCHEMES.contains(getScheme())) {
      options.addAll(List.of("-rw_timeout", Long.toString(stallTimeout.toMillis() * 1000)));
    } else if (getScheme().equals("rtsp")) {
      options.addAll(List.of("-rtsp_flags", "prefer_tcp"));
    }
    if (listen) {
      options.addAll(
          getScheme().equals("srt") ? List.of("-mode", "listener") : List.of("-listen", "1"));
    }
    return options;
  }

  private Input selectAudio(Input input) {
    return audioTrack == null
        ? input
        : input.withAudioStream(audioTrack == 0 ? null : "0:a:" + (audioTrack - 1));
  }

  /** Omits a URL's user, path and query, which hold passwords and stream keys. */
  private String getName() {
    Matcher url = URL.matcher(location);
    return url.lookingAt() ? url.group(1) + "://" + url.group(2) : location;
  }

  private String getScheme() {
    Matcher url = URL.matcher(location);
    return url.lookingAt() ? url.group(1).toLowerCase(Locale.ROOT) : "";
  }
}
