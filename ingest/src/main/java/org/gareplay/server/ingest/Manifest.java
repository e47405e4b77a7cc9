package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An HLS playlist or a DASH manifest.
 *
 * @param url the location after all redirects, as an {@code http}, {@code https} or {@code file}
 *     URL
 */
@SuppressWarnings("ArrayRecordComponent") // Manifests are never compared.
record Manifest(String url, byte[] content, boolean hasCookie) {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_BYTES = 32 << 20;
  private static final Pattern HEADER =
      Pattern.compile("(?i)\\[trace] header='(Location|Set-Cookie): *(.*)'$");

  /** ffmpeg downloads it, with the authentication, certificates and proxy of the decoder. */
  static Manifest fetchManifest(Input input, String url) throws IOException {
    List<String> arguments =
        new ArrayList<>(formatArguments("-nostdin -loglevel repeat+level+trace -f data -i"));
    arguments.add(url);
    arguments.addAll(formatArguments("-map 0 -c copy -f data pipe:1"));
    List<Matcher> headers = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> logEnded = new CompletableFuture<>();
    try (FfmpegProcess process =
        new FfmpegProcess(
                "ffmpeg",
                arguments,
                /* confined= */ false,
                line -> {
                  Matcher header = HEADER.matcher(line);
                  if (header.find()) {
                    headers.add(header);
                  }
                },
                () -> logEnded.complete(true))
            .setTimeout(TIMEOUT)) {
      byte[] content = process.getStandardOutput().readNBytes(MAX_BYTES + 1);
      if (content.length > MAX_BYTES) {
        throw new InvalidVideoException(
            "a manifest of " + input.name() + " exceeds the limit of " + MAX_BYTES + " bytes");
      }
      process.checkExit(input);
      logEnded.join();
      String location = url;
      boolean hasCookie = false;
      for (Matcher header : headers) {
        if (header.group(1).equalsIgnoreCase("Location")) {
          location = resolveUrl(location, header.group(2));
        } else {
          hasCookie = true;
        }
      }
      return new Manifest(location, content, hasCookie);
    }
  }

  boolean isHls() {
    return new String(content, StandardCharsets.ISO_8859_1).contains("#EXTM3U");
  }

  /**
   * Resolves {@code reference} as leniently as ffmpeg does.
   *
   * @throws InvalidVideoException if a remote manifest refers to anything but an HTTP URL
   */
  static String resolveUrl(String base, String reference) throws InvalidVideoException {
    if (reference.startsWith("data:")) {
      return reference;
    }
    try {
      URL url = new URL(new URL(base), reference);
      if (base.startsWith("file:") || url.getProtocol().matches("https?")) {
        return url.toString();
      }
    } catch (MalformedURLException e) {
      // Its message may quote a password.
    }
    throw new InvalidVideoException("the manifest refers to a location that is not an HTTP URL");
  }
}
