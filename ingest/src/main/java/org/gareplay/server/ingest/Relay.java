package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An ffmpeg that only copies a connection's bytes, so that every protocol and URL option of ffmpeg
 * works and no decoder owns the connection.
 */
final class Relay implements ByteConnection {
  static final String REJECTED_PASSPHRASE = " rejected the passphrase, or its absence";

  private static final Logger LOGGER = LoggerFactory.getLogger(Relay.class);

  /** libsrt writes to standard error itself. */
  private static final Pattern SRT_REJECTION =
      Pattern.compile("REJECT.{0,40}(Incorrect passphrase|Password required)");

  private static final Pattern HTTP_HEADER =
      Pattern.compile(
          FfmpegProcess.LOG_CONTEXT
              + "\\[trace] (?:(?<status>http_code=)|header='(?i:content-length: *(?<length>\\d{1,18})'"
              + "|content-range: *bytes [\\d-]+/(?<total>\\d{1,18})'|accept-ranges: *bytes))");

  /** Live servers declare these lengths for clients that need one. */
  private static final List<Long> PLACEHOLDER_BYTE_COUNTS =
      List.of(2_000_000_000L, (1L << 31) - 1, (1L << 32) - 1);

  private final Input input;
  private final FfmpegProcess process;
  private final CompletableFuture<Boolean> headersRead = new CompletableFuture<>();
  private volatile boolean passphraseRejected;
  private volatile long declaredByteCount;
  private volatile boolean seekable;

  Relay(Input input) throws IOException {
    this.input = input;
    List<String> arguments = new ArrayList<>(input.protocolOptions());
    arguments.addAll(
        FfmpegProcess.formatArguments(
            // Only the trace level reports HTTP's headers.
            "-loglevel repeat+level+%s -nostdin -nostats -probesize 32 -f data -raw_packet_size 65536",
            input.isHttp() ? "trace" : "info"));
    arguments.addAll(List.of("-i", input.url()));
    arguments.addAll(
        FfmpegProcess.formatArguments("-map 0 -c copy -f data -flush_packets 1 pipe:1"));
    process =
        new FfmpegProcess(
            "ffmpeg",
            arguments,
            /* confined= */ false,
            this::parseLine,
            () -> headersRead.complete(true));
    try {
      process.startWatchdog();
    } catch (IOException e) {
      process.close();
      throw e;
    }
  }

  @Override
  public int readBytes(byte[] buffer, int offset, int length) throws IOException {
    int count = process.getStandardOutput().read(buffer, offset, length);
    headersRead.join();
    if (count < 0 && process.awaitFailure() != null && passphraseRejected && !input.listening()) {
      throw new InvalidVideoException(input.name() + REJECTED_PASSPHRASE);
    }
    if (count < 0) {
      process.checkExit(input);
    }
    return count;
  }

  /** Returns the bytes for a reader that knows their count, and needs no reason for a failure. */
  InputStream getStream() {
    // A process's stream fails to skip in a pipe.
    return Channels.newInputStream(Channels.newChannel(process.getStandardOutput()));
  }

  @Override
  public long getDeclaredByteCount() {
    return PLACEHOLDER_BYTE_COUNTS.contains(declaredByteCount) ? 0 : declaredByteCount;
  }

  @Override
  public boolean isSeekable() {
    return seekable && getDeclaredByteCount() > 0;
  }

  @Override
  public void close() {
    process.close();
  }

  private void parseLine(String line) {
    if (headersRead.isDone()) {
      return;
    }
    Matcher header = HTTP_HEADER.matcher(line);
    if (line.startsWith("[info] Input #0, data")) {
      headersRead.complete(true);
    } else if (header.lookingAt()) {
      parseHeader(header);
    } else if (!passphraseRejected && SRT_REJECTION.matcher(line).find()) {
      passphraseRejected = true;
      reportWrongPassphrase();
    }
  }

  private void parseHeader(Matcher header) {
    if (header.group("status") != null) {
      // A redirection or a challenge may have preceded this response.
      declaredByteCount = 0;
      seekable = false;
    } else if (header.group("length") != null) {
      declaredByteCount = Math.max(declaredByteCount, Long.parseLong(header.group("length")));
    } else {
      seekable = true;
      if (header.group("total") != null) {
        declaredByteCount = Long.parseLong(header.group("total"));
      }
    }
  }

  private void reportWrongPassphrase() {
    if (input.listening()) {
      LOGGER
          .atWarn()
          .addKeyValue("input", input.name())
          .log(
              "refused a sender with another passphrase; this URL is percent-decoded, and + is a space");
    }
  }
}
