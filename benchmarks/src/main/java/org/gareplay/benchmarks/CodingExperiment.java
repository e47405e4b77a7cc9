package org.gareplay.benchmarks;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.codec.Decoder;
import org.gareplay.codec.SymbolFormat;

/**
 * Measures the airtime cost of generation sizes and of unequal protection with the real decoder.
 */
public final class CodingExperiment {
  private static final int TRIAL_COUNT = 10_000;
  private static final int LISTENER_COUNT = 100;
  private static final int KEY_SYMBOL_COUNT = 38;
  private static final int DEPENDENT_SYMBOL_COUNT = 218;
  private static final int WINDOW_SYMBOL_COUNT = KEY_SYMBOL_COUNT + DEPENDENT_SYMBOL_COUNT;

  /** Two-state loss with a mean burst length in frames, or independent loss if that is 0. */
  private record Loss(double share, int burstLength) {
    boolean drawLoss(boolean previousLost, SplittableRandom random) {
      double correlation = burstLength == 0 ? 0 : 1 - 1 / (burstLength * (1 - share));
      return random.nextDouble() < correlation ? previousLost : random.nextDouble() < share;
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);

  private CodingExperiment() {}

  public static void main(String[] arguments) {
    CodingExperiment experiment = new CodingExperiment();
    experiment.printGenerationSizes();
    System.out.println(
        "\n| Key redundancy | Loss | Separate key | Expanding key | Separate full | Expanding full |");
    for (double keyRedundancy : new double[] {2.2, 3}) {
      for (double lossShare : new double[] {0.25, 0.3, 0.35, 0.45, 0.55}) {
        experiment.printProtection(keyRedundancy, 1.7, lossShare);
      }
    }
  }

  private void printGenerationSizes() {
    List<Loss> losses =
        List.of(new Loss(0.3, 0), new Loss(0.3, 16), new Loss(0.7, 0), new Loss(0.7, 14));
    System.out.println(
        "Frames per 1,440 content bytes: one listener / worst of 100, under " + losses);
    for (int symbolCount : new int[] {16, 32, 64, 128, 192, 256}) {
      double payloadShare =
          ((SymbolFormat.MAX_SYMBOL_BYTES - symbolCount) & ~7)
              / (double) SymbolFormat.MAX_SYMBOL_BYTES;
      System.out.printf("| %d |", symbolCount);
      for (Loss loss : losses) {
        double[] costs = new double[TRIAL_COUNT];
        Arrays.setAll(
            costs, trial -> countTransmissions(symbolCount, loss) / (symbolCount * payloadShare));
        double worstCost =
            IntStream.range(0, TRIAL_COUNT / LISTENER_COUNT)
                .mapToDouble(
                    group ->
                        Arrays.stream(costs, group * LISTENER_COUNT, (group + 1) * LISTENER_COUNT)
                            .max()
                            .orElseThrow())
                .average()
                .orElseThrow();
        System.out.printf(
            " %.2f / %.2f |", Arrays.stream(costs).average().orElseThrow(), worstCost);
      }
      System.out.println();
    }
  }

  private int countTransmissions(int symbolCount, Loss loss) {
    Decoder decoder = createDecoder(symbolCount);
    boolean lost = random.nextDouble() < loss.share();
    int count = 0;
    for (; decoder.getHeldCount() < symbolCount || decoder.computeRank() < symbolCount; count++) {
      lost = loss.drawLoss(lost, random);
      if (!lost) {
        addImplicitSymbol(decoder, count);
      }
    }
    return count;
  }

  /** Both schemes send the same frames, except that expanding parity also covers the key layer. */
  private void printProtection(double keyRedundancy, double totalRedundancy, double lossShare) {
    int keyFrameCount = (int) (keyRedundancy * KEY_SYMBOL_COUNT);
    int dependentFrameCount = (int) (totalRedundancy * WINDOW_SYMBOL_COUNT) - keyFrameCount;
    int[] successCounts = new int[4];
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      Decoder key = createDecoder(KEY_SYMBOL_COUNT);
      Decoder dependent = createDecoder(DEPENDENT_SYMBOL_COUNT);
      Decoder window = createDecoder(WINDOW_SYMBOL_COUNT);
      for (int index : drawReceivedIndices(keyFrameCount, lossShare)) {
        addImplicitSymbol(key, index);
        addKeyWindowSymbol(window, index);
      }
      for (int index : drawReceivedIndices(dependentFrameCount, lossShare)) {
        addImplicitSymbol(dependent, index);
        addImplicitSymbol(window, KEY_SYMBOL_COUNT + index);
      }
      boolean keyDecoded = key.computeRank() == KEY_SYMBOL_COUNT;
      boolean windowDecoded = window.computeRank() == WINDOW_SYMBOL_COUNT;
      successCounts[0] += keyDecoded ? 1 : 0;
      successCounts[1] += keyDecoded || windowDecoded ? 1 : 0;
      successCounts[2] += keyDecoded && dependent.computeRank() == DEPENDENT_SYMBOL_COUNT ? 1 : 0;
      successCounts[3] += windowDecoded ? 1 : 0;
    }
    System.out.printf("| %.1f | %.2f |", keyRedundancy, lossShare);
    Arrays.stream(successCounts)
        .forEach(count -> System.out.printf(" %.4f |", count / (double) TRIAL_COUNT));
    System.out.println();
  }

  private int[] drawReceivedIndices(int frameCount, double lossShare) {
    return IntStream.range(0, frameCount)
        .filter(index -> random.nextDouble() >= lossShare)
        .toArray();
  }

  private void addKeyWindowSymbol(Decoder window, int index) {
    if (index < KEY_SYMBOL_COUNT) {
      addImplicitSymbol(window, index);
      return;
    }
    byte[] coefficients = new byte[KEY_SYMBOL_COUNT];
    random.nextBytes(coefficients);
    byte[] symbol = new byte[SymbolFormat.ID_BYTES + WINDOW_SYMBOL_COUNT + Long.BYTES];
    ByteBuffer.wrap(symbol).putInt(SymbolFormat.RECODED_SYMBOL_ID).put(coefficients);
    window.addSymbol(symbol, 0, symbol.length);
  }

  private static Decoder createDecoder(int symbolCount) {
    return new Decoder(new SymbolFormat(symbolCount, Long.BYTES));
  }

  private static void addImplicitSymbol(Decoder decoder, int symbolId) {
    byte[] symbol =
        ByteBuffer.allocate(SymbolFormat.ID_BYTES + Long.BYTES).putInt(symbolId).array();
    decoder.addSymbol(symbol, 0, symbol.length);
  }
}
