package org.gareplay.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;

/**
 * Runs cameras with evenly spread phases against the origin of {@code DIRECTORY/venue.json}, on the
 * same host, and prints the time from a moment's out point to the API's answer.
 *
 * <p>Usage: {@code benchmarks/run moment DIRECTORY STREAMS MOMENTS KBPS...}.
 */
public final class MomentBenchmark {
  private static final int SEGMENT_MS = 200;
  private static final int WARM_UP_MS = 15_000;

  private MomentBenchmark() {}

  @SuppressWarnings("FutureReturnValueIgnored") // A camera that fails lacks its angles.
  public static void main(String[] arguments) throws Exception {
    int streamCount = Integer.parseInt(arguments[1]);
    StreamFormat format =
        new StreamFormat(
            SEGMENT_MS, 1000, Arrays.stream(arguments).skip(3).map(Integer::valueOf).toList());
    Path directory = Path.of(arguments[0]);
    VenueFile venue = VenueFile.readFile(directory.resolve("venue.json"));
    KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
    List<CaptureChunk> group = IngestBenchmark.createGroupOfPictures(format);
    List<PublisherClient> publishers = new ArrayList<>();
    ScheduledExecutorService cameras = Executors.newSingleThreadScheduledExecutor();
    try {
      while (publishers.size() < streamCount) {
        Path spool = Files.createTempDirectory(directory, "spool-");
        publishers.add(
            PublisherClient.start(
                venue, keys, "load-" + publishers.size(), format, spool, manifest -> {}));
      }
      AtomicInteger chunkCount = new AtomicInteger();
      cameras.scheduleAtFixedRate(
          () -> {
            int count = chunkCount.getAndIncrement();
            publishers
                .get(count % streamCount)
                .addChunk(group.get(count / streamCount % group.size()), false);
          },
          0,
          SEGMENT_MS * 1000L / streamCount,
          TimeUnit.MICROSECONDS);
      Thread.sleep(WARM_UP_MS);
      measureMoments(new OriginApiClient(venue, keys), streamCount, Integer.parseInt(arguments[2]));
    } finally {
      cameras.shutdownNow();
      publishers.forEach(PublisherClient::close);
    }
  }

  private static void measureMoments(OriginApiClient api, int streamCount, int momentCount)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    long[] delaysMs = new long[momentCount];
    int completeCount = 0;
    for (int index = 0; index < momentCount; index++) {
      Instant out = Instant.ofEpochMilli(System.currentTimeMillis() + random.nextInt(100, 500));
      JsonNode clip =
          api.sendRequest(
              "POST",
              "moments",
              Map.of("at", out.minusSeconds(2).toString(), "before_s", 8, "after_s", 2));
      delaysMs[index] = Duration.between(out, Instant.now()).toMillis();
      List<JsonNode> durationsMs = clip.at("/moment/angles").findValues("duration_ms");
      if (durationsMs.stream().filter(ms -> ms.asInt() >= 10_000 - 34).count() == streamCount) {
        completeCount++;
      }
    }
    long firstMs = delaysMs[0];
    Arrays.sort(delaysMs);
    System.out.printf(
        Locale.ROOT,
        "first %d  p50 %d  p95 %d  max %d ms; %d over 200 ms; %d of %d moments have all angles in full%n",
        firstMs,
        delaysMs[momentCount / 2],
        delaysMs[momentCount * 95 / 100],
        delaysMs[momentCount - 1],
        Arrays.stream(delaysMs).filter(ms -> ms > 200).count(),
        completeCount,
        momentCount);
  }
}
