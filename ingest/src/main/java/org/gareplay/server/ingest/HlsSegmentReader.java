package org.gareplay.server.ingest;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.gareplay.server.ingest.MediaPlaylist.Location;
import org.gareplay.server.ingest.MediaPlaylist.Segment;
import org.jspecify.annotations.Nullable;

/**
 * Downloads and decrypts HLS segments (RFC 8216), each through a {@link Relay}. One thread reads;
 * any thread may close it.
 */
final class HlsSegmentReader implements Closeable {
  /** Twenty seconds at 50 Mbit/s. */
  private static final int MAX_SEGMENT_BYTES = 128 << 20;

  static final long RETRY_INTERVAL_NS = 250_000_000;

  private static final int MAX_ATTEMPT_COUNT = 3;

  /** These attempts span 2 s. */
  private static final int MAX_SERVER_ERROR_COUNT = 9;

  private static final String SERVER_ERROR = "Server returned 5";

  /** Repeating a slower failure would empty the buffer of three segments. */
  private static final long MAX_RETRIED_ATTEMPT_NS = 2_000_000_000;

  private static final int BUFFER_BYTES = 1 << 16;
  private static final int AES_BLOCK_BYTES = 16;
  private static final Pattern AES_KEY =
      Pattern.compile("(?=.*[:,]METHOD=AES-128(,|$))(?!.*KEYFORMAT=\"(?!identity)).*URI=\"http.*");
  private static final Pattern VECTOR = Pattern.compile("[:,]IV=0[xX](\\p{XDigit}{1,32})");
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})(?:@(\\d{1,18}))?");

  private final Input input;
  private String keyUrl = "";
  private byte[] key = new byte[0];
  private @Nullable Relay relay;
  private boolean closed;

  HlsSegmentReader(Input input) {
    this.input = input;
  }

  static boolean supportsSegment(Segment segment) {
    return supportsKey(segment.keyTag()) && supportsKey(segment.mapKeyTag());
  }

  byte[] fetchMedia(Segment segment) throws IOException {
    return decryptBytes(fetchBytes(segment.location()), segment.keyTag(), segment.sequenceNumber());
  }

  /** Returns the initialisation section, which is empty without an {@code EXT-X-MAP}. */
  byte[] fetchMap(Segment segment) throws IOException {
    String tag = segment.mapTag();
    if (tag.isEmpty()) {
      return new byte[0];
    }
    Location location = new Location(findAttribute(tag, "URI"), findAttribute(tag, "BYTERANGE"));
    return decryptBytes(fetchBytes(location), segment.mapKeyTag(), segment.sequenceNumber());
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (relay != null) {
      relay.close();
    }
  }

  private static boolean supportsKey(String tag) {
    return tag.startsWith(MediaPlaylist.NO_KEY) || AES_KEY.matcher(tag).matches();
  }

  private static String findAttribute(String tag, String name) {
    Matcher value = Pattern.compile("[:,]" + name + "=\"([^\"]*)").matcher(tag);
    return value.find() ? value.group(1) : "";
  }

  private byte[] fetchBytes(Location location) throws IOException {
    for (int attempt = 1; ; attempt++) {
      long startNs = System.nanoTime();
      try {
        return downloadBytes(location);
      } catch (InvalidVideoException e) {
        boolean serverError = String.valueOf(e.getMessage()).contains(SERVER_ERROR);
        if (attempt >= (serverError ? MAX_SERVER_ERROR_COUNT : MAX_ATTEMPT_COUNT)
            || System.nanoTime() - startNs > MAX_RETRIED_ATTEMPT_NS) {
          throw e;
        }
        Pacer.sleepUntil(serverError ? startNs + RETRY_INTERVAL_NS : startNs);
      }
    }
  }

  private byte[] downloadBytes(Location location) throws IOException {
    List<String> options = new ArrayList<>(input.protocolOptions());
    Matcher range = RANGE.matcher(location.range());
    long maxByteCount = Long.MAX_VALUE;
    if (range.matches()) {
      maxByteCount = Long.parseLong(range.group(1));
      long offset = range.group(2) == null ? 0 : Long.parseLong(range.group(2));
      options.addAll(
          FfmpegProcess.formatArguments(
              "-offset %d -end_offset %d", offset, offset + maxByteCount));
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    byte[] buffer = new byte[BUFFER_BYTES];
    try (Relay download = startRelay(location.url(), options)) {
      for (int count = 0; count >= 0 && bytes.size() < maxByteCount; ) {
        count =
            download.readBytes(
                buffer, 0, (int) Math.min(buffer.length, maxByteCount - bytes.size()));
        bytes.write(buffer, 0, Math.max(0, count));
        if (bytes.size() > MAX_SEGMENT_BYTES) {
          throw new InvalidVideoException(
              "a segment of %s exceeds %d bytes".formatted(input.name(), MAX_SEGMENT_BYTES));
        }
      }
      if (bytes.size() < (range.matches() ? maxByteCount : download.getDeclaredByteCount())) {
        throw new InvalidVideoException(
            "a segment of %s ends after %d bytes".formatted(input.name(), bytes.size()));
      }
    }
    return bytes.toByteArray();
  }

  private synchronized Relay startRelay(String url, List<String> options) throws IOException {
    if (closed) {
      throw new IOException(input.name() + " has been closed");
    }
    Relay started =
        new Relay(
            Input.ofStream(input.name(), /* trusted= */ true, List.of(), url)
                .withConnection(url.startsWith("http") ? options : List.of(), true));
    relay = started;
    return started;
  }

  /** Without an {@code IV} attribute, {@code sequenceNumber} is the initialisation vector. */
  private byte[] decryptBytes(byte[] bytes, String keyTag, long sequenceNumber) throws IOException {
    if (keyTag.startsWith(MediaPlaylist.NO_KEY)) {
      return bytes;
    }
    String url = findAttribute(keyTag, "URI");
    if (!url.equals(keyUrl)) {
      key = fetchBytes(new Location(url, ""));
      keyUrl = url;
    }
    Matcher declared = VECTOR.matcher(keyTag);
    String digits = declared.find() ? declared.group(1) : Long.toHexString(sequenceNumber);
    byte[] vector =
        HexFormat.of().parseHex("0".repeat(2 * AES_BLOCK_BYTES - digits.length()) + digits);
    try {
      Cipher cipher = Cipher.getInstance("AES/CBC/PKCS5Padding");
      cipher.init(
          Cipher.DECRYPT_MODE,
          new SecretKeySpec(Arrays.copyOf(key, AES_BLOCK_BYTES), "AES"),
          new IvParameterSpec(vector));
      return cipher.doFinal(bytes);
    } catch (GeneralSecurityException e) {
      keyUrl = "";
      throw new InvalidVideoException("cannot decrypt a segment of " + input.name() + ": " + e);
    }
  }
}
