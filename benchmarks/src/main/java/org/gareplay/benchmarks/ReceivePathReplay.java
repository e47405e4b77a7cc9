package org.gareplay.benchmarks;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.client.runtime.DiskContentStore;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.RenditionListener;
import org.gareplay.protocol.phone.node.Phone;
import org.gareplay.protocol.record.Directory;

/**
 * Replays a recording into a new phone with the production engine and disk cache. It measures
 * everything from a received frame to a verified segment, and garbage collection; sockets and the
 * player are not included.
 */
public final class ReceivePathReplay {
  private static final int WARM_UP_COUNT = 20;
  private static final int ROUND_COUNT = 15;
  private static final int CALLS_PER_HEAP_SAMPLE = 2000;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final RecordingFile recording;
  private final Path cacheDirectory;
  private int fullSegmentCount;
  private int segmentMs;
  private long peakHeapBytes;
  private long allocatedBytes;

  private ReceivePathReplay(Path file) throws IOException {
    recording = new RecordingFile(file);
    cacheDirectory = file.resolveSibling("cache");
  }

  /** The argument is the path of a {@link RecordingFile}. */
  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    new ReceivePathReplay(Path.of(arguments[0])).printResults();
  }

  private void printResults() throws IOException, ReflectiveOperationException {
    double firstPercent = runRound(false);
    double[] percents = new double[ROUND_COUNT];
    for (int round = -WARM_UP_COUNT; round < ROUND_COUNT; round++) {
      percents[Math.max(0, round)] = runRound(false);
    }
    System.out.println("Full segments: " + fullSegmentCount);
    System.out.println("Percent of a core: " + Samples.formatMedianAndRange(percents));
    System.out.printf(
        "The same in the first round, without the JIT's threads: %.2f%n", firstPercent);
    System.out.printf(
        "Allocation, frames included: %.1f MB/s%n", allocatedBytes / 1e6 / getVideoSeconds());
    runRound(true);
    System.out.printf("Peak live heap of the process: %.1f MB%n", peakHeapBytes / 1e6);
  }

  private double runRound(boolean samplesHeap) throws IOException, ReflectiveOperationException {
    try (DiskContentStore store = new DiskContentStore(cacheDirectory, Runnable::run)) {
      List.copyOf(store.listContents().keySet()).forEach(store::removeContent);
      return replayCalls(store, samplesHeap);
    }
  }

  /** Returns the processor time as a percentage of the duration of the played video. */
  private double replayCalls(ContentStore store, boolean samplesHeap)
      throws IOException, ReflectiveOperationException {
    fullSegmentCount = 0;
    PhoneHost host =
        PhoneRecorder.createProxy(
            PhoneHost.class, (proxy, method, arguments) -> recording.readHostResult(method));
    PhoneListener listener =
        new RenditionListener() {
          @Override
          public void onSegmentPlayed(PlayedSegment played) {
            fullSegmentCount += played.outcome() == Outcome.FULL ? 1 : 0;
          }

          @Override
          public void onDirectoryChanged(Directory directory) {
            directory.streams().forEach(stream -> segmentMs = stream.format().segmentMs());
          }
        };
    PhoneNode phone =
        new Phone(recording.readConfig(), host, listener, store, new RlncContentEngine());
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    double startS = getProcessorSeconds();
    for (int index = 0; recording.hasMoreCalls(); index++) {
      recording.replayCall(phone);
      if (samplesHeap && index % CALLS_PER_HEAP_SAMPLE == 0) {
        peakHeapBytes = Math.max(peakHeapBytes, measureLiveHeapBytes());
      }
    }
    double elapsedS = getProcessorSeconds() - startS;
    allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    return 100 * elapsedS / getVideoSeconds();
  }

  /** Returns the processor time of this thread plus the pauses of the single-threaded collector. */
  private static double getProcessorSeconds() {
    long pauseMs =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return THREADS.getCurrentThreadCpuTime() / 1e9 + pauseMs / 1e3;
  }

  private double getVideoSeconds() {
    return fullSegmentCount * segmentMs / 1e3;
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
