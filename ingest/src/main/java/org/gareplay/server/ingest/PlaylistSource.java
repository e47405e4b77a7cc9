package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets ffmpeg open an input. If that is an HLS or DASH recording that it would not decode whole,
 * this continues with a playlist for each part instead; if it is live HLS, with a {@link
 * LiveHlsSource}.
 */
final class PlaylistSource implements Source {
  /** {@link Manifest#resolveUrl} has checked every URL of a part. */
  private static final List<String> PART_OPTIONS =
      FfmpegProcess.formatArguments(
          "-f hls -protocol_whitelist file,http,https,httpproxy,tcp,tls,crypto,data -allowed_extensions ALL");

  private final Input input;
  private final TemporaryDirectories directories = new TemporaryDirectories();
  private final List<RecordedPart> recordedParts = new ArrayList<>();
  private List<PlaylistPart> parts = List.of();
  private List<String> partOptions = List.of();
  private boolean started;
  private boolean manifestRead;
  private volatile boolean recording;
  private volatile @Nullable Source liveSource;
  private volatile boolean closed;

  PlaylistSource(Input input) {
    this.input = input;
  }

  /** ffmpeg may fail to open the periods of such a manifest, so it is read first. */
  static boolean isDashManifest(String location) {
    return location.matches("(?is)[^?]*\\.mpd(\\?.*)?");
  }

  @Override
  public @Nullable Part readPart() throws IOException {
    if (!started) {
      started = true;
      if (!input.trusted() || !isDashManifest(input.url()) || !splitRecording(/* dash= */ true)) {
        return Part.ofInput(input);
      }
    }
    Source live = liveSource;
    if (live != null) {
      return closed ? null : live.readPart();
    }
    if (recordedParts.size() >= parts.size()) {
      return null;
    }
    PlaylistPart next = parts.get(recordedParts.size());
    Path file = next.writePlaylists(directories.createDirectory());
    Input part =
        Input.ofFile(input.name(), /* trusted= */ true, partOptions, file)
            .withDecoderOptions(AspectRatioOptions.getOptions())
            .withAudioOf(input);
    part = next.hasVariants() ? VariantSelector.selectVariant(part, /* failed= */ false) : part;
    recordedParts.add(new RecordedPart(part, next.getMinDurationUs()));
    return Part.ofInput(part);
  }

  @Override
  public boolean acceptPart(SourceDescription description) throws IOException {
    boolean dash = description.format().equals("dash");
    if (manifestRead || !description.isSegmented()) {
      return true;
    }
    if (dash || description.durationUs() > 0) {
      return !splitRecording(dash);
    }
    // An empty playlist may yet become a recording.
    return description.videoCount() == 0 || !followLiveHls();
  }

  @Override
  public void onOpenFailed() {
    if (manifestRead || !input.isHttp()) {
      return;
    }
    try {
      Manifest manifest = Manifest.fetchManifest(input, input.url());
      recording =
          manifest.isHls()
              ? HlsSplitter.isRecording(input, manifest)
              : DashSplitter.splitRecording(input, manifest) != null;
    } catch (IOException unreadable) {
      // A live source may not have started yet.
    }
  }

  @Override
  public boolean isRecording() {
    return recording;
  }

  @Override
  public boolean isLiveHls() {
    return liveSource != null;
  }

  @Override
  public long getSkippedUs() {
    Source live = liveSource;
    return live == null ? 0 : live.getSkippedUs();
  }

  @Override
  public List<RecordedPart> listRecordedParts() {
    return recordedParts;
  }

  @Override
  public void close() {
    closed = true;
    directories.close();
    Source live = liveSource;
    if (live != null) {
      live.close();
    }
  }

  /** Returns whether a {@link LiveHlsSource} replaces the input. */
  private boolean followLiveHls() throws IOException {
    manifestRead = true;
    liveSource = input.isHttp() ? LiveHlsSource.openSource(input) : null;
    return liveSource != null;
  }

  /** Returns whether parts replace the input. Only ffmpeg's own requests can return a cookie. */
  private boolean splitRecording(boolean dash) throws IOException {
    manifestRead = true;
    Manifest manifest = Manifest.fetchManifest(input, input.url());
    List<PlaylistPart> found =
        dash
            ? DashSplitter.splitRecording(input, manifest)
            : HlsSplitter.splitRecording(input, manifest);
    if (found == null) {
      return false;
    }
    recording = true;
    if (found.size() <= (dash && !manifest.hasCookie() ? 0 : 1)) {
      recordedParts.add(
          new RecordedPart(input, found.isEmpty() ? 0 : found.get(0).getMinDurationUs()));
      return false;
    }
    parts = found;
    partOptions = buildPartOptions();
    return true;
  }

  private List<String> buildPartOptions() throws IOException {
    Duration timeout =
        Objects.requireNonNullElse(input.stallTimeout(), CameraInput.DEFAULT_STALL_TIMEOUT);
    List<String> options = new ArrayList<>(PART_OPTIONS);
    options.addAll(
        List.of(
            "-rw_timeout", Long.toString(CameraInput.getHttpTimeout(timeout).toMillis() * 1000)));
    // A patch release of each version has added this check of the segments' names, which DASH
    // fails.
    try (FfmpegProcess help = new FfmpegProcess("ffmpeg", List.of("-h", "demuxer=hls"))) {
      if (new String(help.getStandardOutput().readAllBytes(), StandardCharsets.UTF_8)
          .contains("-extension_picky")) {
        options.addAll(List.of("-extension_picky", "0"));
      }
    }
    return options;
  }
}
