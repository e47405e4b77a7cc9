package org.gareplay.benchmarks.window;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Replays one {@link Trace} with the block code and with sliding windows, at equal airtime. */
public final class WindowComparison {
  private static final int WARM_UP_SEGMENT_COUNT = 30;

  /** Selects a random {@code share} of the heads' quota frames, with or without repair frames. */
  private record Airtime(String name, double share, boolean repair) {}

  private static final List<Airtime> AIRTIMES =
      List.of(
          new Airtime("feedback", 1, true),
          new Airtime("no feedback", 1, false),
          new Airtime("85 % quota", 0.85, false));

  private final Trace trace;
  private final int segmentCount;

  private WindowComparison(Trace trace) {
    this.trace = trace;
    segmentCount = trace.generationLengths().size();
  }

  /** The argument is a directory that {@link TraceRecorder} wrote. */
  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    Trace trace = Trace.readFile(Path.of(arguments[0], "members.trace"));
    WindowComparison comparison = new WindowComparison(trace);
    comparison.printSimulatedWaits();
    comparison.printRows("block", new BlockCode(trace));
    for (int windowSegmentCount : new int[] {1, 2, 5}) {
      comparison.printRows(
          "window " + windowSegmentCount, new WindowCode(trace, windowSegmentCount, true));
    }
    comparison.printRows("window 5, no recoding", new WindowCode(trace, 5, false));
  }

  private void printSimulatedWaits() {
    DoubleStream waitsMs =
        trace.members().stream()
            .flatMapToDouble(
                member ->
                    IntStream.range(WARM_UP_SEGMENT_COUNT, segmentCount)
                        .mapToDouble(
                            segment ->
                                member.playedUs().containsKey(segment)
                                    ? (member.playedUs().getOrDefault(segment, 0)
                                            - (segment + 1) * Trace.SEGMENT_US)
                                        / 1e3
                                    : Double.POSITIVE_INFINITY));
    System.out.printf(
        Locale.ROOT,
        "%d members, %d scored segments%n"
            + "| code | frames | sent | received | p50 | p99 | p99.9 | undecoded %% | header | CPU %%"
            + " | peak kB |%n| simulated | | | | %s |%n",
        trace.members().size(),
        segmentCount - WARM_UP_SEGMENT_COUNT,
        formatWaits(waitsMs));
  }

  private void printRows(String name, Code code) {
    double sourceBytes =
        trace.generationLengths().stream().flatMap(List::stream).mapToLong(bytes -> bytes).sum();
    for (Airtime airtime : AIRTIMES) {
      LongAdder receivedBytes = new LongAdder();
      LongAdder headerBytes = new LongAdder();
      LongAdder symbolCount = new LongAdder();
      List<MemberReplay> replays =
          IntStream.range(0, trace.members().size())
              .parallel()
              .mapToObj(
                  index -> {
                    Trace.Member member = trace.members().get(index);
                    SplittableRandom random = new SplittableRandom(index);
                    List<Trace.Reception> receptions = selectReceptions(member, airtime, random);
                    List<Code.Arrival> arrivals = code.encodeReceptions(receptions, random);
                    receptions.forEach(reception -> receivedBytes.add(reception.length()));
                    arrivals.forEach(arrival -> headerBytes.add(arrival.headerBytes()));
                    symbolCount.add(arrivals.size());
                    return new MemberReplay(member, code.createReceiver(), arrivals, segmentCount);
                  })
              .toList();
      long[] cpuNs = replays.stream().mapToLong(replay -> replay.cpuNs).sorted().toArray();
      System.out.printf(
          Locale.ROOT,
          "| %s | %s | %.2f | %.2f | %s | %.0f | %.2f | %d |%n",
          name,
          airtime.name,
          (airtime.share * trace.quotaAirBytes() + (airtime.repair ? trace.repairAirBytes() : 0))
              / sourceBytes,
          receivedBytes.sum() / sourceBytes / replays.size(),
          formatWaits(
              replays.stream()
                  .flatMapToDouble(
                      replay -> Arrays.stream(replay.waitsMs).skip(WARM_UP_SEGMENT_COUNT))),
          (double) headerBytes.sum() / symbolCount.sum(),
          0.1 * cpuNs[cpuNs.length / 2] / segmentCount / Trace.SEGMENT_US,
          replays.stream().mapToInt(replay -> replay.peakBytes).max().orElseThrow() / 1000);
    }
  }

  /** Start-up is not compared, so it keeps all its frames. */
  private static List<Trace.Reception> selectReceptions(
      Trace.Member member, Airtime airtime, SplittableRandom random) {
    return member.receptions().stream()
        .filter(
            reception ->
                reception.segment() < WARM_UP_SEGMENT_COUNT
                    || (reception.proactive()
                        ? random.nextDouble() < airtime.share
                        : airtime.repair))
        .toList();
  }

  private static String formatWaits(DoubleStream waitsMs) {
    double[] sorted = waitsMs.sorted().toArray();
    return String.format(
            Locale.ROOT,
            "%.0f | %.0f | %.0f | %.3f",
            sorted[sorted.length / 2],
            sorted[(int) (0.99 * sorted.length)],
            sorted[(int) (0.999 * sorted.length)],
            100.0 * Arrays.stream(sorted).filter(Double::isInfinite).count() / sorted.length)
        .replace("Infinity", "-");
  }
}
