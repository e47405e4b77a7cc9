package org.gareplay.server.ingest;

import com.sun.jna.Platform;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What ffmpeg reads. Only operators may choose these values.
 *
 * @param location a file, a capture device or a URL
 * @param ffmpegFormat ffmpeg's input format, such as {@code v4l2}; detected if null
 * @param loop whether a file repeats without end
 * @param listen whether to accept a connection at an RTMP, SRT or TCP URL instead of making one
 * @param audioTrack the number of the audio track from 1, or 0 for silence; automatic if null
 * @param stallTimeout how long a live source may send no picture before it is opened again
 * @param multicast whether to join the group of a UDP or RTP URL, whose senders are unauthenticated
 */
public record CameraInput(
    String location,
    @Nullable String ffmpegFormat,
    boolean loop,
    boolean listen,
    @Nullable Integer audioTrack,
    AudioChannels audioChannels,
    Duration stallTimeout,
    boolean multicast) {
  public static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(3);
  public static final String NO_MULTICAST_GROUP =
      "--multicast needs a udp:// or rtp:// URL with a multicast address";

  private static final Logger LOGGER = LoggerFactory.getLogger(CameraInput.class);
  private static final List<String> LISTENER_SCHEMES = List.of("rtmp", "srt", "tcp");

  /** These bind all interfaces, whatever the URL's host, unless {@code localaddr} is set. */
  private static final List<String> DATAGRAM_SCHEMES = List.of("udp", "udplite", "rtp");

  /** These bind all interfaces, or an address that a peer announces. */
  private static final List<String> UNSUPPORTED_SCHEMES = List.of("srtp", "sap", "rist");

  /** ffmpeg may open such a location as {@code image2}, which takes no options for HTTP. */
  private static final Pattern PICTURE =
      Pattern.compile("(?is).*\\.(png|jpe?g|bmp|tiff?|webp|gif|tga|jp2|jxl|svg|p[abgp]m)");

  /** ffmpeg would take such a path for the pattern of a numbered sequence. */
  private static final Pattern PICTURE_WITH_PERCENT_SIGN =
      Pattern.compile("(?is).*%.*\\.(png|jpe?g|bmp|tiff?|webp)");

  private static final Pattern BYTE_STREAM_SCHEME =
      Pattern.compile("tcp|tls|unix|udp|udplite|srt|rtmp\\w*|https?");

  /** These demuxers make their own connections. */
  private static final List<String> CONNECTING_FORMATS =
      List.of("hls", "dash", "image2", "concat", "rtsp", "rtp", "sdp");

  private static final Pattern MANIFEST = Pattern.compile("(?is)[^?#]*\\.(m3u8|mpd)([?#].*)?");

  /** The limits of SRTO_PASSPHRASE. */
  private static final int MIN_PASSPHRASE_BYTES = 10;

  private static final int MAX_PASSPHRASE_BYTES = 79;

  /** Joins no multicast group. */
  public CameraInput(
      String location,
      @Nullable String ffmpegFormat,
      boolean loop,
      boolean listen,
      @Nullable Integer audioTrack,
      AudioChannels audioChannels,
      Duration stallTimeout) {
    this(location, ffmpegFormat, loop, listen, audioTrack, audioChannels, stallTimeout, false);
  }

  public CameraInput(String location, @Nullable String ffmpegFormat, boolean loop) {
    this(location, ffmpegFormat, loop, false, null, AudioChannels.AUTOMATIC, DEFAULT_STALL_TIMEOUT);
  }

  /** Returns how long ffmpeg awaits HTTP data. It is set before any fragment's length is known. */
  static Duration getHttpTimeout(Duration stallTimeout) {
    return stallTimeout.plusNanos(1000 * FragmentTracker.MAX_FRAGMENT_US);
  }

  /** Returns the URL of the {@link RtmpListener} that accepts the senders, if any. */
  @Nullable InputUrl findRtmpListenerUrl() {
    InputUrl url = InputUrl.parseUrl(location);
    return listen && url != null && url.getScheme().equals("rtmp") ? url : null;
  }

  /**
   * Checks a file or a URL, and chooses ffmpeg's options.
   *
   * @throws InvalidVideoException if this is no video file, device or URL, or if it would accept
   *     video from an unauthenticated sender on another host
   */
  Input resolveInput() throws IOException {
    InputUrl url = InputUrl.parseUrl(location);
    if (listen && (url == null || !LISTENER_SCHEMES.contains(url.getScheme()))) {
      throw new InvalidVideoException("--listen needs an rtmp://, srt:// or tcp:// URL");
    }
    if (multicast && !isMulticastGroup(location)) {
      throw new InvalidVideoException(NO_MULTICAST_GROUP);
    }
    List<String> options = ffmpegFormat == null ? List.of() : List.of("-f", ffmpegFormat);
    File file = new File(location);
    Input input;
    boolean seekable = true;
    boolean probed = false;
    AudioChannels channels = audioChannels;
    if (file.isFile() && PlaylistSource.isDashManifest(location)) {
      input = Input.ofFile(location, true, options, Path.of(location));
      seekable = false;
    } else if (file.isFile()) {
      input = Input.ofFile(location, true, options, Path.of(location));
      if (ffmpegFormat == null
          && PICTURE_WITH_PERCENT_SIGN.matcher(file.getAbsolutePath()).matches()) {
        input = input.withOptions(List.of("-f", "image2", "-pattern_type", "none"));
      }
      if (ContainerLayout.readLayout(file.toPath(), /* trusted= */ true).isTruncated()) {
        LOGGER.atWarn().addKeyValue("input", location).log("the file is truncated");
      }
      VideoProbe probe = VideoProbe.probeInput(input);
      probed = true;
      seekable = probe.seekable();
      channels = probe.adaptChannels(channels, audioTrack == null ? 0 : audioTrack);
      input = probe.adaptInput(input, channels);
    } else if ("lavfi".equals(ffmpegFormat)) {
      input = Input.ofStream(location, true, options, location);
    } else if (url != null) {
      input =
          resolveUrl(url, options)
              .withOptions(Input.LOW_DELAY_OPTIONS)
              .withDecoderOptions(AspectRatioOptions.getOptions());
    } else if (file.exists() || ffmpegFormat != null) {
      boolean pipe = isNamedPipe(file);
      input =
          Input.ofStream(location, true, options, location)
              .withConnection(List.of(), pipe)
              .withOptions(Input.LOW_DELAY_OPTIONS)
              .withDecoderOptions(AspectRatioOptions.getOptions())
              .withStallTimeout(stallTimeout, /* passive= */ pipe);
    } else {
      // A URL without its scheme still has its password.
      String name = location.replaceFirst(":.*@", ":***@");
      throw new InvalidVideoException("cannot read " + name + " as a video: No such file");
    }
    if (ffmpegFormat != null && input.relayed()) {
      checkFormat(ffmpegFormat);
    }
    if (audioTrack == null) {
      input = input.withAudio(input.audioStream(), channels);
    } else {
      input = audioTrack > 0 ? input.withAudioTrack(audioTrack, channels) : input.withoutSound();
    }
    if (probed) {
      EditListCheck.checkEdits(input);
    }
    return input
        .withVideo(input.findVideoIndex() > 0 ? input.videoStream() : null)
        .withDecoderOptions(loop && seekable ? List.of(Input.LOOP_OPTION, "-1") : List.of());
  }

  public static boolean isMulticastGroup(String location) {
    InputUrl url = InputUrl.parseUrl(location);
    return url != null && DATAGRAM_SCHEMES.contains(url.getScheme()) && url.isMulticast();
  }

  private static boolean isNamedPipe(File file) throws IOException {
    // These are S_IFMT and S_IFIFO.
    return !Platform.isWindows()
        && file.exists()
        && ((int) Files.getAttribute(file.toPath(), "unix:mode") & 0xf000) == 0x1000;
  }

  /** The decoder would report a mistake only once a sender has connected. */
  private static void checkFormat(String format) throws IOException {
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", List.of("-h", "demuxer=" + format))) {
      String help = new String(process.getStandardOutput().readAllBytes(), StandardCharsets.UTF_8);
      if (!help.startsWith("Demuxer")) {
        throw new InvalidVideoException("--format " + format + " is no input format of ffmpeg");
      }
    }
  }

  private Input resolveUrl(InputUrl url, List<String> formatOptions) throws InvalidVideoException {
    url.checkAddress();
    String passphrase = readPassphrase(url);
    String scheme = url.getScheme();
    boolean passive =
        listen
            || url.getParameter("listen") != null
            || "listener".equals(url.getParameter("mode"))
            || DATAGRAM_SCHEMES.contains(scheme);
    if ((passive && !multicast) || UNSUPPORTED_SCHEMES.contains(scheme)) {
      checkAuthentication(url);
    }
    if (findRtmpListenerUrl() != null) {
      return Input.ofStream(url.getName(), true, List.of("-f", "flv"), url.getName())
          .withStallTimeout(stallTimeout, passive);
    }
    List<String> options = new ArrayList<>();
    if (LISTENER_SCHEMES.contains(scheme)) {
      // The format is unknown yet, so only the decoder can tell a stall from a long MP4 fragment.
      long pauseUs = scheme.equals("rtmp") ? 0 : FragmentTracker.MAX_IRREGULAR_FRAGMENT_US;
      options.addAll(
          List.of("-rw_timeout", Long.toString(stallTimeout.toMillis() * 1000 + pauseUs)));
    } else if (scheme.equals("rtsp")) {
      options.addAll(List.of("-rtsp_flags", "prefer_tcp"));
    } else if (scheme.startsWith("http")
        && !"image2".equals(ffmpegFormat)
        && !PICTURE.matcher(location).matches()) {
      // Resumes an interrupted download at its offset, if the server accepts ranges.
      options.addAll(List.of("-reconnect", "1", "-reconnect_delay_max", "1"));
      options.addAll(
          List.of("-rw_timeout", Long.toString(getHttpTimeout(stallTimeout).toMillis() * 1000)));
    } else if (DATAGRAM_SCHEMES.contains(scheme) && !multicast) {
      options.addAll(List.of("-localaddr", url.getHost().replaceAll("[\\[\\]]", "")));
    }
    if (listen) {
      options.addAll(scheme.equals("srt") ? List.of("-mode", "listener") : List.of("-listen", "1"));
    }
    // Whether ffmpeg decodes a passphrase in the URL depends on its version.
    options.addAll(passphrase == null ? List.of() : List.of("-passphrase", passphrase));
    String address = passphrase == null ? location : url.removeParameter("passphrase");
    boolean byteStream =
        BYTE_STREAM_SCHEME.matcher(scheme).matches()
            && !(scheme.startsWith("http") && MANIFEST.matcher(location).matches())
            && (ffmpegFormat == null || !CONNECTING_FORMATS.contains(ffmpegFormat));
    return Input.ofStream(url.getName(), true, formatOptions, address)
        .withConnection(options, byteStream)
        .withStallTimeout(stallTimeout, passive);
  }

  /** Returns the decoded passphrase of an SRT URL, or null. */
  private static @Nullable String readPassphrase(InputUrl url) throws InvalidVideoException {
    String value = url.getParameter("passphrase");
    if (value == null || !url.getScheme().equals("srt")) {
      return null;
    }
    String passphrase = InputUrl.decodeValue(value);
    int byteCount = passphrase.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount < MIN_PASSPHRASE_BYTES || byteCount > MAX_PASSPHRASE_BYTES) {
      throw new InvalidVideoException(
          "the passphrase of %s must have %d to %d bytes, got %d"
              .formatted(url.getName(), MIN_PASSPHRASE_BYTES, MAX_PASSPHRASE_BYTES, byteCount));
    }
    if (passphrase.contains("\0")) {
      throw new InvalidVideoException(
          "the passphrase of " + url.getName() + " must not contain %00");
    }
    return passphrase;
  }

  private void checkAuthentication(InputUrl url) throws InvalidVideoException {
    boolean authenticated;
    String remedy;
    if (findRtmpListenerUrl() != null) {
      authenticated = !url.getStreamKey().isEmpty();
      remedy = "end the URL with /live/STREAM_KEY";
    } else if (url.getScheme().equals("srt")) {
      String enforced = url.getParameter("enforced_encryption");
      authenticated =
          url.getParameter("passphrase") != null && (enforced == null || enforced.equals("1"));
      remedy = "add ?passphrase=PASSPHRASE, and leave enforced_encryption on";
    } else {
      authenticated = false;
      remedy =
          isMulticastGroup(location)
              ? "give --multicast if only trusted hosts are on that network"
              : "listen for RTMP with a stream key, or for SRT with a passphrase";
    }
    boolean local =
        url.isLoopback()
            && url.getParameter("localaddr") == null
            && !UNSUPPORTED_SCHEMES.contains(url.getScheme());
    if (!authenticated && !local) {
      throw new InvalidVideoException(
          url.getName() + " would publish the video of anyone who reaches it; " + remedy);
    }
  }
}
