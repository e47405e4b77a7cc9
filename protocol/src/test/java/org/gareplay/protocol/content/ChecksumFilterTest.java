package org.gareplay.protocol.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.content.TestGeneration.addSymbol;

import org.gareplay.codec.Projection;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.protocol.content.GenerationBuffer.AddResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChecksumFilterTest {
  private static final long SEED = 17;

  @ParameterizedTest
  @ValueSource(ints = {1, 1_500, 90_001, 250_000})
  void shouldRemoveOnlyWrongHeldSymbols(int length) {
    TestGeneration generation = new TestGeneration(length, 1);
    GenerationBuffer buffer = generation.createBuffer();
    for (int index = 0; index < generation.symbolCount; index++) {
      byte[] symbol = generation.receiveSymbol();
      addSymbol(buffer, index % 3 == 0 ? generation.flipBit(symbol) : symbol, index % 5);
    }
    assertThat(buffer.tryDecode()).isNull();
    assertThat(buffer.isRecovering()).isTrue();

    assertThat(buffer.applyChecksums(SEED, computeChecksums(generation))).isTrue();

    int wrongCount = (generation.symbolCount + 2) / 3;
    assertThat(buffer.isRecovering()).isFalse();
    assertThat(buffer.getDeficit()).isEqualTo(wrongCount);
    for (int count = 0; count < wrongCount; count++) {
      addSymbol(buffer, generation.receiveSymbol(), 0);
    }
    assertThat(buffer.tryDecode()).isEqualTo(generation.content);
    assertThat(buffer.getPollutingSenders()).hasSize(wrongCount);
  }

  @Test
  void shouldRejectRecodedSymbolsThatInheritAnError() {
    TestGeneration generation = new TestGeneration(50_000, 2);
    GenerationBuffer relay = generation.createBuffer();
    GenerationBuffer buffer = generation.createBuffer();
    buffer.applyChecksums(SEED, computeChecksums(generation));
    for (int count = 0; count < 10; count++) {
      addSymbol(relay, generation.receiveSymbol(), 1);
    }
    assertThat(addSymbol(buffer, relay.recodeSymbol(generation.random, false), 2))
        .isEqualTo(AddResult.ACCEPTED);

    addSymbol(relay, generation.flipBit(generation.receiveSymbol()), 1);

    assertThat(addSymbol(buffer, relay.recodeSymbol(generation.random, false), 2))
        .isEqualTo(AddResult.POLLUTED);
  }

  @Test
  void shouldIgnoreChecksumsOfWrongLength() {
    TestGeneration generation = new TestGeneration(50_000, 3);
    GenerationBuffer buffer = generation.createBuffer();

    assertThat(buffer.applyChecksums(SEED, new byte[3])).isFalse();
    assertThat(addSymbol(buffer, generation.receiveSymbol(), 1)).isEqualTo(AddResult.ACCEPTED);
  }

  @Test
  void shouldDeriveProjectionFromSplitMix64() {
    // Seed 0 yields 0xe220a8397b1dcdaf and 0x6e789e6aa1b965f4; the content selects byte 1 of each.
    assertThat(new Projection(new SymbolFormat(1, 8), 0).computeChecksums(new byte[] {0, 1}))
        .containsExactly(0xcd, 0x65);
  }

  private static byte[] computeChecksums(TestGeneration generation) {
    return new Projection(RlncContentEngine.createFormat(generation.info), SEED)
        .computeChecksums(generation.content);
  }
}
