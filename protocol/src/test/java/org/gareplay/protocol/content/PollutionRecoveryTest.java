package org.gareplay.protocol.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.content.GenerationBuffer.TRUSTED_SENDER;
import static org.gareplay.protocol.content.TestGeneration.addSymbol;

import java.util.Arrays;
import java.util.function.IntConsumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.constraints.IntRange;
import org.gareplay.protocol.content.GenerationBuffer.AddResult;
import org.junit.jupiter.api.Test;

@PropertyDefaults(tries = 40)
class PollutionRecoveryTest {
  private static final int LENGTH = 88_000;
  private static final int SYMBOL_COUNT = 64;
  private static final int POLLUTER = 666;

  @Property(seed = "1")
  void locatesIndependentErrorsUnderSpoofedAddresses(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 30) int wrongCount) {
    TestGeneration generation = new TestGeneration(LENGTH, seed);
    GenerationBuffer buffer = generation.createBuffer();
    int count =
        feedUntilDecoded(
            generation,
            buffer,
            index -> {
              byte[] symbol = generation.receiveSymbol();
              boolean wrong = index % 2 == 0 && index < 2 * wrongCount;
              addSymbol(buffer, wrong ? generation.randomizePayload(symbol) : symbol, 1);
            });
    assertThat(count).isLessThanOrEqualTo(SYMBOL_COUNT + (wrongCount + 5) * 7 / 6);
    assertThat(buffer.isPolluted()).isTrue();
    assertThat(buffer.getPollutingSenders()).hasSize(wrongCount);
  }

  @Property(seed = "1")
  void excludesSendersThatFlipTheSameBit(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 2) int polluterCount) {
    TestGeneration generation = new TestGeneration(LENGTH, seed);
    GenerationBuffer buffer = generation.createBuffer();
    feedUntilDecoded(
        generation,
        buffer,
        index -> {
          byte[] symbol = generation.receiveSymbol();
          addSymbol(
              buffer, index % 5 < polluterCount ? generation.flipBit(symbol) : symbol, index % 5);
        });
    assertThat(buffer.getPollutingSenders()).containsOnly(0, polluterCount - 1);
  }

  @Property(seed = "1")
  void recoversWhenManyHonestRecodersMixOneWrongSymbol(@ForAll long seed) {
    TestGeneration generation = new TestGeneration(LENGTH, seed);
    GenerationBuffer relay = generation.createBuffer();
    GenerationBuffer buffer = generation.createBuffer();
    byte[] wrong = generation.flipBit(generation.receiveSymbol());
    addSymbol(relay, wrong, 1);
    addSymbol(buffer, wrong, 1);
    int count =
        feedUntilDecoded(
            generation,
            buffer,
            index -> {
              if (index % 5 == 0) {
                addSymbol(relay, generation.receiveSymbol(), 1);
                addSymbol(buffer, relay.recodeSymbol(generation.random, false), 100 + index);
              } else {
                addSymbol(buffer, generation.receiveSymbol(), 1);
              }
            });
    assertThat(count).isLessThan(SYMBOL_COUNT * 3 / 2);
  }

  @Test
  void wrongSymbolDoesNotBlockTheCorrectOneWithItsIdentifier() {
    TestGeneration generation = new TestGeneration(LENGTH, 1);
    GenerationBuffer buffer = generation.createBuffer();
    addSymbol(buffer, generation.flipBit(generation.encoder.encodeSymbol(3)), POLLUTER);
    for (int symbolId = 0; symbolId < SYMBOL_COUNT; symbolId++) {
      assertThat(addSymbol(buffer, generation.encoder.encodeSymbol(symbolId), 1))
          .isEqualTo(AddResult.ACCEPTED);
    }
    assertThat(buffer.tryDecode()).isEqualTo(generation.content);
    assertThat(buffer.getPollutingSenders()).containsExactly(POLLUTER);
  }

  @Property(tries = 10, seed = "1")
  void floodFromOneSenderDisplacesOnlyItself(@ForAll long seed, @ForAll boolean sourceSymbols) {
    TestGeneration generation = new TestGeneration(LENGTH, seed);
    GenerationBuffer buffer = generation.createBuffer();
    int count =
        feedUntilDecoded(
            generation,
            buffer,
            index -> {
              for (int repeat = 0; repeat < 10; repeat++) {
                int symbolId =
                    generation.random.nextInt(sourceSymbols ? SYMBOL_COUNT / 2 : 1 << 30);
                addSymbol(
                    buffer,
                    generation.randomizePayload(generation.encoder.encodeSymbol(symbolId)),
                    POLLUTER);
              }
              addSymbol(buffer, generation.receiveSymbol(), 1);
            });
    assertThat(count).isLessThan(SYMBOL_COUNT + 8);
  }

  @Property(tries = 10, seed = "1")
  void recoversOnceSpoofedDependentErrorsStop(@ForAll long seed) {
    TestGeneration generation = new TestGeneration(LENGTH, seed);
    GenerationBuffer buffer = generation.createBuffer();
    int count =
        feedUntilDecoded(
            generation,
            buffer,
            index -> {
              byte[] symbol = generation.receiveSymbol();
              addSymbol(
                  buffer, index < 200 && index % 3 == 0 ? generation.flipBit(symbol) : symbol, 1);
            });
    assertThat(count).isLessThan(200 + SYMBOL_COUNT + 20);
  }

  @Property(tries = 10, seed = "1")
  void trustedSymbolsDecodeUnderAnyPollution(@ForAll long seed) {
    TestGeneration generation = new TestGeneration(LENGTH, seed);
    GenerationBuffer buffer = generation.createBuffer();
    int count =
        feedUntilDecoded(
            generation,
            buffer,
            index -> {
              for (int repeat = 0; repeat < 5; repeat++) {
                addSymbol(
                    buffer, generation.flipBit(generation.receiveSymbol()), 5 * index + repeat);
              }
              addSymbol(buffer, generation.encoder.encodeSymbol(index), TRUSTED_SENDER);
            });
    assertThat(count).isEqualTo(SYMBOL_COUNT);
  }

  /** Returns the number of calls of {@code step} after which the content was decoded. */
  private static int feedUntilDecoded(
      TestGeneration generation, GenerationBuffer buffer, IntConsumer step) {
    int count = 0;
    while (buffer.tryDecode() == null) {
      assertThat(count).isLessThan(500);
      assertThat(buffer.getDeficit()).isPositive();
      step.accept(count++);
    }
    assertThat(Arrays.mismatch(buffer.tryDecode(), generation.content)).isEqualTo(-1);
    return count;
  }
}
