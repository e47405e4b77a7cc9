package org.gareplay.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gareplay.server.transport.Json;

/**
 * Sends clips in real time to {@code publish}, and compares each exported rendition with what was
 * sent. Each clip is repeated, and its last 6 s are measured, after the presets have settled.
 * Arguments: the command that starts {@code gareplay}, which may pin it to cores, and the clips.
 */
public final class PictureBenchmark {
  private static final int MEASURED_SECONDS = 6;
  private static final int SETTLING_SECONDS = 12;
  private static final int SEGMENT_MS = 200;
  private static final int MEASURED_SEGMENT_COUNT = MEASURED_SECONDS * 1000 / SEGMENT_MS;
  private static final int FIRST_MEASURED_SEGMENT = SETTLING_SECONDS * 1000 / SEGMENT_MS;
  private static final int FLV_HEADER_BYTES = 13;
  private static final int FLV_TAG_OVERHEAD_BYTES = 15;
  private static final Pattern METRICS =
      Pattern.compile("(?s)(?=.*SSIM Y:\\S+ \\((?<ssim>[^)]+))(?=.*PSNR y:(?<psnr>\\S+))");

  private final OriginProcesses origins;
  private final List<String> launcher;

  private PictureBenchmark(OriginProcesses origins, List<String> launcher) {
    this.origins = origins;
    this.launcher = launcher;
  }

  public static void main(String[] arguments) throws Exception {
    try (OriginProcesses origins = new OriginProcesses("127.0.0.1")) {
      origins.startReplicas(0, 1, 2);
      PictureBenchmark benchmark = new PictureBenchmark(origins, List.of(arguments[0].split(" ")));
      for (int index = 1; index < arguments.length; index++) {
        benchmark.measureClip(Path.of(arguments[index]).toAbsolutePath(), "clip" + index);
      }
    }
  }

  private void measureClip(Path clip, String stream) throws Exception {
    System.out.println("== " + clip.getFileName());
    // The manual's settings for an encoder, at a contribution bitrate. A further second ends the
    // last segment.
    runProgram(
        "ffmpeg -v error -y -stream_loop -1 -i INPUT -f lavfi -i anoisesrc=r=48000:c=pink:a=0.2:seed=1"
            + " -t %d -map 0:v -map 1:a -c:v libx264 -preset veryfast -tune zerolatency -b:v 16M -g 60"
                .formatted(SETTLING_SECONDS + MEASURED_SECONDS + 1)
            + " -colorspace bt709 -color_primaries bt709 -color_trc bt709 -c:a aac -ac 2 source.flv",
        clip);
    publishSource(stream);
    JsonNode ladder =
        Json.MAPPER
            .readTree(origins.sendRequest(0, "GET streams", new byte[0]))
            .findValue("rendition_kbps");
    System.out.println(
        "nominal_kbps  lines  kbps  ssim_db  psnr_db  peak_bytes  peak/mean  key_share");
    for (int rendition = 0; rendition < ladder.size(); rendition++) {
      String file = stream + "-" + rendition + ".mp4";
      String command = "export --stream %s --rendition %d %s".formatted(stream, rendition, file);
      if (origins.startCommand(command).waitFor() != 0) {
        throw new IOException(command + " failed");
      }
      measureRendition(origins.directory.resolve(file), ladder.get(rendition).asInt());
    }
  }

  /** Prints the cores of the publisher with its ffmpeg processes, and the delay of its segments. */
  private void publishSource(String stream) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(launcher));
      builder.command().addAll(List.of("publish", "--stream", stream, "--segments"));
      builder.command().add(Integer.toString(FIRST_MEASURED_SEGMENT + MEASURED_SEGMENT_COUNT));
      builder.command().add("tcp://127.0.0.1:" + server.getLocalPort());
      Process publisher =
          builder
              .directory(origins.directory.toFile())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      server.setSoTimeout(60_000);
      try (Socket connection = server.accept();
          BufferedReader saved = publisher.inputReader(StandardCharsets.UTF_8)) {
        byte[] source = Files.readAllBytes(origins.directory.resolve("source.flv"));
        long startNs = System.nanoTime();
        var unused =
            CompletableFuture.runAsync(() -> sendTags(source, connection, startNs))
                .thenRunAsync(
                    publisher::destroy, CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS));
        measureSegments(publisher, saved, startNs);
        publisher.waitFor(30, TimeUnit.SECONDS);
      } finally {
        publisher.destroy();
      }
    }
  }

  private static void measureSegments(Process publisher, BufferedReader saved, long startNs)
      throws IOException {
    double[] delaysMs = new double[MEASURED_SEGMENT_COUNT];
    Map<Long, Duration> startTimes = Map.of();
    double coreCount = 0;
    long measuredNs = 0;
    for (int index = -FIRST_MEASURED_SEGMENT; index < MEASURED_SEGMENT_COUNT; index++) {
      if (saved.readLine() == null) {
        throw new IOException("publish has not saved every segment");
      }
      long nowNs = System.nanoTime();
      if (index >= 0) {
        delaysMs[index] =
            (nowNs - startNs) / 1e6 - (double) (FIRST_MEASURED_SEGMENT + index) * SEGMENT_MS;
      }
      if (index == 0) {
        startTimes = readCpuTimes(publisher);
        measuredNs = nowNs;
      } else if (index == MEASURED_SEGMENT_COUNT - 3) {
        for (Map.Entry<Long, Duration> entry : readCpuTimes(publisher).entrySet()) {
          Duration used =
              entry.getValue().minus(startTimes.getOrDefault(entry.getKey(), Duration.ZERO));
          coreCount += (double) used.toNanos() / (nowNs - measuredNs);
        }
      }
    }
    System.out.printf(
        Locale.ROOT,
        "cores %.2f; ms from a segment's first frame until it is saved: %s%n",
        coreCount,
        Samples.formatMedianAndRange(delaysMs));
  }

  private static Map<Long, Duration> readCpuTimes(Process process) {
    Map<Long, Duration> timesByPid = new HashMap<>();
    Stream.concat(Stream.of(process.toHandle()), process.descendants())
        .forEach(
            each ->
                each.info().totalCpuDuration().ifPresent(time -> timesByPid.put(each.pid(), time)));
    return timesByPid;
  }

  private static void sendTags(byte[] flv, Socket connection, long startNs) {
    ByteBuffer fields = ByteBuffer.wrap(flv);
    try {
      connection.setTcpNoDelay(true);
      OutputStream output = connection.getOutputStream();
      output.write(flv, 0, FLV_HEADER_BYTES);
      for (int offset = FLV_HEADER_BYTES; offset < flv.length; ) {
        int tagBytes = FLV_TAG_OVERHEAD_BYTES + (fields.getInt(offset) & 0xffffff);
        long timestampMs = Integer.toUnsignedLong(fields.getInt(offset + 4)) >>> 8;
        TimeUnit.NANOSECONDS.sleep(startNs + 1_000_000 * timestampMs - System.nanoTime());
        output.write(flv, offset, tagBytes);
        offset += tagBytes;
      }
    } catch (IOException e) {
      // The publisher has all its segments, or measureSegments reports its end.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The metrics are those of luma at the top rendition's size. The bytes include the sound. */
  private void measureRendition(Path file, int nominalKbps) throws Exception {
    String window =
        "setpts=PTS-STARTPTS,trim=%s:duration=%d,settb=1/30,setpts=N,scale=1280:720,split"
            .formatted(SETTLING_SECONDS - 0.005, MEASURED_SECONDS);
    Matcher metrics =
        METRICS.matcher(
            runProgram(
                "ffmpeg -nostats -i INPUT -i source.flv -an -lavfi [0:v]%1$s[a][b];[1:v]%1$s[c][d];[a][c]ssim;[b][d]psnr -f null -"
                    .formatted(window),
                file));
    if (!metrics.lookingAt()) {
      throw new IOException("ffmpeg has not compared " + file);
    }
    JsonNode listing =
        Json.MAPPER.readTree(
            runProgram(
                "ffprobe -v error -of json -show_entries packet=codec_type,pts_time,size,flags:stream=height INPUT",
                file));
    long[] segmentBytes = new long[MEASURED_SEGMENT_COUNT];
    long keyBytes = 0;
    for (JsonNode packet : listing.get("packets")) {
      int index =
          (int) Math.round(1000 * packet.get("pts_time").asDouble()) / SEGMENT_MS
              - FIRST_MEASURED_SEGMENT;
      if (index >= 0 && index < segmentBytes.length) {
        segmentBytes[index] += packet.get("size").asLong();
        boolean key =
            packet.get("codec_type").asText().equals("video")
                && packet.get("flags").asText().contains("K");
        keyBytes += key ? packet.get("size").asLong() : 0;
      }
    }
    double totalBytes = (double) Arrays.stream(segmentBytes).sum();
    long peakBytes = Arrays.stream(segmentBytes).max().orElseThrow();
    System.out.printf(
        Locale.ROOT,
        "%12d %6d %5.0f %8.2f %8.2f %11d %10.2f %10.3f%n",
        nominalKbps,
        listing.findValue("height").asInt(),
        totalBytes * 8 / 1000 / MEASURED_SECONDS,
        Double.parseDouble(metrics.group("ssim")),
        Double.parseDouble(metrics.group("psnr")),
        peakBytes,
        peakBytes * segmentBytes.length / totalBytes,
        keyBytes / totalBytes);
    Files.delete(file);
  }

  /**
   * Replaces the word INPUT in {@code command}, and returns standard output with standard error.
   */
  private String runProgram(String command, Path input) throws IOException, InterruptedException {
    List<String> words =
        Stream.of(command.split(" "))
            .map(word -> word.equals("INPUT") ? input.toString() : word)
            .toList();
    Process process =
        new ProcessBuilder(words)
            .directory(origins.directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(command + " failed: " + output);
    }
    return output;
  }
}
