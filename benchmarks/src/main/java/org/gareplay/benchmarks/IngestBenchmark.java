package org.gareplay.benchmarks;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;

/**
 * Publishes random bytes in 200 ms segments to the running origin of {@code DIRECTORY/venue.json},
 * and prints each stream's time from capture to acknowledgement.
 *
 * <p>Usage: {@code benchmarks/run ingest DIRECTORY STREAMS SECONDS SPEED KBPS...}. {@code SPEED} is
 * the multiple of real time, and each {@code KBPS} is one rendition.
 */
public final class IngestBenchmark {
  private static final int SEGMENT_MS = 200;

  private IngestBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int streamCount = Integer.parseInt(arguments[1]);
    int segmentCount = Integer.parseInt(arguments[2]) * 1000 / SEGMENT_MS;
    long intervalNs = (long) (SEGMENT_MS * 1e6 / Double.parseDouble(arguments[3]));
    StreamFormat format =
        new StreamFormat(
            SEGMENT_MS, 1000, Arrays.stream(arguments).skip(4).map(Integer::valueOf).toList());
    VenueFile venue = VenueFile.readFile(Path.of(arguments[0], "venue.json"));
    KeyDirectory keys = new KeyDirectory(Path.of(arguments[0], "keys"));
    long[][] lagsNs = new long[streamCount][segmentCount];
    long startNs = System.nanoTime() + Duration.ofSeconds(3).toNanos();
    List<PublisherClient> publishers = new ArrayList<>();
    for (long[] streamLagsNs : lagsNs) {
      AtomicInteger acknowledgedCount = new AtomicInteger();
      publishers.add(
          PublisherClient.start(
              venue,
              keys,
              "load-" + publishers.size(),
              format,
              Files.createTempDirectory(Path.of(arguments[0]), "spool-"),
              manifest -> {
                int index = acknowledgedCount.getAndIncrement();
                streamLagsNs[index] = System.nanoTime() - startNs - index * intervalNs;
              }));
    }
    List<CaptureChunk> group = createGroupOfPictures(format);
    for (int index = 0; index < segmentCount; index++) {
      while (System.nanoTime() - startNs < index * intervalNs) {
        LockSupport.parkNanos(startNs + index * intervalNs - System.nanoTime());
      }
      for (PublisherClient publisher : publishers) {
        publisher.addChunk(group.get(index % group.size()), index == segmentCount - 1);
      }
    }
    for (int index = 0; index < streamCount; index++) {
      try (PublisherClient publisher = publishers.get(index)) {
        if (!publisher.awaitDrained(Duration.ofHours(1))) {
          throw new IllegalStateException("stream " + index + " was not saved within an hour");
        }
      }
      long[] sortedNs = Arrays.stream(lagsNs[index]).sorted().toArray();
      System.out.printf(
          Locale.ROOT,
          "load-%-2d p50 %8.1f  p99 %8.1f  max %8.1f ms%n",
          index,
          sortedNs[segmentCount / 2] / 1e6,
          sortedNs[segmentCount * 99 / 100] / 1e6,
          sortedNs[segmentCount - 1] / 1e6);
    }
  }

  static List<CaptureChunk> createGroupOfPictures(StreamFormat format) {
    SplittableRandom random = new SplittableRandom(1);
    List<CaptureChunk> chunks = new ArrayList<>();
    while (chunks.size() < format.getSegmentsPerGop()) {
      chunks.add(
          new CaptureChunk(
              format.renditionKbps().stream()
                  .map(
                      kbps -> {
                        byte[] bytes = new byte[kbps * SEGMENT_MS / 8];
                        random.nextBytes(bytes);
                        return Layers.createChunk(bytes, bytes.length / 8, SEGMENT_MS, true);
                      })
                  .toList(),
              chunks.isEmpty()));
    }
    return chunks;
  }
}
