package org.gareplay.benchmarks;

import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;

/** Measures the symbols and time that a polluted generation needs, against discarding it. */
public final class PollutionExperiment {
  private static final int TRIAL_COUNT = 200;
  private static final int HEAD_COUNT = 5;
  private static final int MAX_SYMBOLS_PER_SOURCE_SYMBOL = 5;

  private enum Damage {
    RANDOM_PAYLOAD,
    RANDOM_BYTE,
    SAME_BIT
  }

  /** One of the heads damages {@code share} of its symbols, under its own or random addresses. */
  private record Pollution(Damage damage, double share, boolean spoofed) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final ContentEngine engine = new RlncContentEngine();
  private final byte[] content = new byte[88_000];
  private final GenerationInfo generation;
  private final SymbolEncoder encoder;
  private long decodeNs;

  private PollutionExperiment() {
    random.nextBytes(content);
    generation = GenerationInfo.describeContent(new SegmentId(1, 0), 0, true, content);
    encoder = engine.createEncoder(generation, content);
  }

  public static void main(String[] arguments) {
    PollutionExperiment experiment = new PollutionExperiment();
    for (int pass = 0; pass < 5; pass++) {
      experiment.runTrials(new Pollution(Damage.RANDOM_PAYLOAD, 1, true), false); // Warm-up.
    }
    System.out.println("Cells: share decoded, then mean symbols and mean ms per generation");
    System.out.println("| Damage | Share | Spoofed | Recovery | Discard on mismatch |");
    experiment.printRow(new Pollution(Damage.SAME_BIT, 0, false));
    for (Damage damage : Damage.values()) {
      for (double share : new double[] {0.1, 1}) {
        experiment.printRow(new Pollution(damage, share, false));
        experiment.printRow(new Pollution(damage, share, true));
      }
    }
  }

  private void printRow(Pollution pollution) {
    System.out.printf(
        "| %s | %.1f | %b | %s | %s |%n",
        pollution.damage(),
        pollution.share(),
        pollution.spoofed(),
        runTrials(pollution, false),
        runTrials(pollution, true));
  }

  private String runTrials(Pollution pollution, boolean discards) {
    decodeNs = 0;
    int[] counts =
        IntStream.range(0, TRIAL_COUNT)
            .map(trial -> countSymbols(pollution, discards))
            .filter(count -> count > 0)
            .toArray();
    return String.format(
        Locale.ROOT,
        "%.2f, %.1f, %.2f",
        counts.length / (double) TRIAL_COUNT,
        Arrays.stream(counts).average().orElse(Double.NaN),
        decodeNs / 1e6 / TRIAL_COUNT);
  }

  /** Returns the number of received symbols at which the generation decoded, or 0. */
  private int countSymbols(Pollution pollution, boolean discards) {
    GenerationBuffer buffer = engine.createBuffer(generation);
    int symbolId = 0;
    for (int count = 1;
        count <= MAX_SYMBOLS_PER_SOURCE_SYMBOL * generation.getSymbolCount();
        count++) {
      while (random.nextDouble() < 0.3) {
        symbolId++;
      }
      int senderId = symbolId % HEAD_COUNT;
      byte[] symbol = encoder.encodeSymbol(symbolId++);
      if (senderId == 0 && random.nextDouble() < pollution.share()) {
        damageSymbol(symbol, pollution.damage());
        senderId = pollution.spoofed() ? random.nextInt(HEAD_COUNT) : senderId;
      }
      long startNs = System.nanoTime();
      buffer.addSymbol(symbol, 0, symbol.length, senderId);
      byte[] decoded = buffer.tryDecode();
      decodeNs += System.nanoTime() - startNs;
      if (decoded != null) {
        if (!Arrays.equals(decoded, content)) {
          throw new IllegalStateException("wrong content was accepted under " + pollution);
        }
        return count;
      }
      if (discards && buffer.isPolluted()) {
        buffer = engine.createBuffer(generation);
      }
    }
    return 0;
  }

  private void damageSymbol(byte[] symbol, Damage damage) {
    switch (damage) {
      case RANDOM_PAYLOAD ->
          IntStream.range(SymbolFormat.ID_BYTES, symbol.length)
              .forEach(index -> symbol[index] = (byte) random.nextInt());
      case RANDOM_BYTE ->
          symbol[random.nextInt(SymbolFormat.ID_BYTES, symbol.length)] ^=
              (byte) random.nextInt(1, 256);
      case SAME_BIT -> symbol[symbol.length / 2] ^= 1;
    }
  }
}
