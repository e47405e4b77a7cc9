package org.gareplay.benchmarks;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.gareplay.client.runtime.DiskContentStore;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.emulator.simulate.SimulationOptions;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.MemoryContentStore;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.Phone;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;

/**
 * Replays one member's inputs from a simulation into a new phone with the production engine. It
 * measures everything from a received frame to a verified segment; sockets and the player are not
 * included.
 */
public final class ReceivePathBenchmark {
  private static final Path OUTPUT_DIRECTORY = Path.of("benchmarks/target/receive-path");
  private static final int WARMUP_COUNT = 10;
  private static final int ROUND_COUNT = 9;
  private static final int HEAP_SAMPLE_COUNT = 50;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final PhoneRecorder.Recording recording;
  private int fullSegmentCount;
  private long peakHeapBytes;
  private long allocatedBytes;

  private ReceivePathBenchmark(PhoneRecorder.Recording recording) {
    this.recording = recording;
  }

  /** Each argument is a PATH=VALUE override of scenarios/cluster.json. */
  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    new ReceivePathBenchmark(recordMember(List.of(arguments))).printResults();
  }

  private static PhoneRecorder.Recording recordMember(List<String> overrides) throws IOException {
    Scenario scenario = ScenarioParser.readFile(Path.of("scenarios/cluster.json"), overrides);
    PhoneRecorder recorder = new PhoneRecorder();
    Simulation.runSimulation(
        scenario, SimulationOptions.createDefault(OUTPUT_DIRECTORY, 1), recorder);
    return recorder.selectMember();
  }

  private void printResults() throws IOException, ReflectiveOperationException {
    double[] memoryPercents = new double[ROUND_COUNT];
    double[] diskPercents = new double[ROUND_COUNT];
    for (int round = -WARMUP_COUNT; round < ROUND_COUNT; round++) {
      memoryPercents[Math.max(0, round)] = replayCalls(new MemoryContentStore(), false);
      diskPercents[Math.max(0, round)] = replayWithDisk(false);
    }
    System.out.printf(
        "%d frames, %d full segments%n", recording.countCalls("onRadioFrame"), fullSegmentCount);
    System.out.println(
        "Percent of a core, cache in memory: " + Samples.formatMedianAndRange(memoryPercents));
    System.out.println(
        "Percent of a core, cache on disk: " + Samples.formatMedianAndRange(diskPercents));
    System.out.printf(
        "Allocation, frames included: %.1f MB/s%n", allocatedBytes / 1e6 / getVideoSeconds());
    long initialHeapBytes = measureLiveHeapBytes();
    replayWithDisk(true);
    System.out.printf(
        "Peak live heap of the phone, cache on disk: %.1f MB%n",
        (peakHeapBytes - initialHeapBytes) / 1e6);
  }

  private double replayWithDisk(boolean samplesHeap)
      throws IOException, ReflectiveOperationException {
    try (DiskContentStore store =
        new DiskContentStore(OUTPUT_DIRECTORY.resolve("cache"), Runnable::run)) {
      List.copyOf(store.listContents().keySet()).forEach(store::removeContent);
      return replayCalls(store, samplesHeap);
    }
  }

  /** Returns this thread's processor time as a percentage of the duration of the played video. */
  private double replayCalls(ContentStore store, boolean samplesHeap)
      throws ReflectiveOperationException {
    fullSegmentCount = 0;
    Iterator<Object> hostResults = recording.hostResults().iterator();
    PhoneHost host =
        PhoneRecorder.createProxy(
            PhoneHost.class, (proxy, method, arguments) -> hostResults.next());
    PhoneListener listener =
        (stream, segment, outcome, bytes, verifiedAtUs) ->
            fullSegmentCount += outcome == Outcome.FULL ? 1 : 0;
    PhoneNode phone = new Phone(recording.config(), host, listener, store, new RlncContentEngine());
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNs = THREADS.getCurrentThreadCpuTime();
    int sampleInterval = recording.calls().size() / HEAP_SAMPLE_COUNT;
    for (int index = 0; index < recording.calls().size(); index++) {
      PhoneRecorder.Call call = recording.calls().get(index);
      call.method().invoke(phone, copyArguments(call.arguments()));
      if (samplesHeap && index % sampleInterval == 0) {
        peakHeapBytes = Math.max(peakHeapBytes, measureLiveHeapBytes());
      }
    }
    long elapsedNs = THREADS.getCurrentThreadCpuTime() - startNs;
    allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    if (hostResults.hasNext()) {
      throw new IllegalStateException("the replayed phone diverged from the recorded phone");
    }
    return 100 * (elapsedNs / 1e9) / getVideoSeconds();
  }

  /** Copies each frame, as a socket would, so that its allocation and retention are measured. */
  private static Object[] copyArguments(Object[] arguments) {
    Object[] copies = new Object[arguments.length];
    Arrays.setAll(
        copies,
        index -> arguments[index] instanceof byte[] bytes ? bytes.clone() : arguments[index]);
    return copies;
  }

  private int getVideoSeconds() {
    return fullSegmentCount * Scenario.SEGMENT_S;
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
