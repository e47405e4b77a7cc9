package org.gareplay.protocol.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.content.GenerationBuffer.TRUSTED_SENDER;
import static org.gareplay.protocol.content.TestGeneration.addSymbol;

import java.util.Arrays;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.gareplay.protocol.content.GenerationBuffer.AddResult;
import org.gareplay.protocol.record.GenerationInfo;
import org.junit.jupiter.api.Test;

class GenerationBufferTest {
  @Property(tries = 100, seed = "1")
  void decodesAnyLengthUnderLoss(
      @ForAll @IntRange(min = 1, max = GenerationInfo.MAX_LENGTH) int length, @ForAll long seed) {
    assertRoundTrip(length, seed);
  }

  @Test
  void decodesEveryLengthUpToThreeSymbols() {
    IntStream.rangeClosed(1, 4400).forEach(length -> assertRoundTrip(length, length));
  }

  @Test
  void decodesLengthsAroundEachSymbolCountBoundary() {
    for (int count = 1; count <= GenerationInfo.MAX_SYMBOL_COUNT; count++) {
      int boundary = count * ((GenerationInfo.CODED_BYTES_PER_FRAME - count) & ~7);
      assertRoundTrip(boundary - 1, count);
      assertRoundTrip(boundary, count);
      assertRoundTrip(Math.min(boundary + 1, GenerationInfo.MAX_LENGTH), count);
    }
  }

  @Test
  void rejectsWrongLengthsWithoutChangingTheDeficit() {
    TestGeneration generation = new TestGeneration(20_000, 1);
    GenerationBuffer buffer = generation.createBuffer();
    byte[] source = generation.encoder.encodeSymbol(0);
    addSymbol(buffer, source, 1);
    byte[] recoded = buffer.recodeSymbol(generation.random, false);
    for (byte[] symbol : new byte[][] {source, generation.encoder.encodeSymbol(99), recoded}) {
      for (int length = 0; length < 1500; length++) {
        if (length != symbol.length) {
          assertThat(addSymbol(buffer, Arrays.copyOf(symbol, length), 1))
              .isEqualTo(AddResult.MALFORMED);
        }
      }
    }
    assertThat(buffer.getDeficit()).isEqualTo(generation.symbolCount - 1);
  }

  @Test
  void rejectsNegativeIdentifiersAndRangesOutsideTheArray() {
    TestGeneration generation = new TestGeneration(20_000, 1);
    GenerationBuffer buffer = generation.createBuffer();
    byte[] symbol = generation.encoder.encodeSymbol(0);
    assertThat(buffer.addSymbol(symbol, 1, symbol.length, 1)).isEqualTo(AddResult.MALFORMED);
    assertThat(buffer.addSymbol(symbol, -1, symbol.length, 1)).isEqualTo(AddResult.MALFORMED);
    symbol[0] = (byte) 0x80;
    assertThat(addSymbol(buffer, symbol, 1)).isEqualTo(AddResult.MALFORMED);
  }

  @Test
  void reportsDuplicatesAsRedundant() {
    TestGeneration generation = new TestGeneration(20_000, 2);
    GenerationBuffer relay = generation.createBuffer();
    addSymbol(relay, generation.encoder.encodeSymbol(5), 1);
    GenerationBuffer buffer = generation.createBuffer();
    byte[][] symbols = {
      generation.encoder.encodeSymbol(0),
      generation.encoder.encodeSymbol(1024),
      relay.recodeSymbol(generation.random, false)
    };
    for (byte[] symbol : symbols) {
      assertThat(addSymbol(buffer, symbol, 1)).isEqualTo(AddResult.ACCEPTED);
      assertThat(addSymbol(buffer, symbol, 2)).isEqualTo(AddResult.REDUNDANT);
    }
    assertThat(buffer.getDeficit()).isEqualTo(generation.symbolCount - symbols.length);
  }

  @Test
  void dependentRecodedSymbolsNeitherLowerTheDeficitNorFillTheBuffer() {
    TestGeneration generation = new TestGeneration(60_000, 3);
    GenerationBuffer relay = generation.createBuffer();
    for (int count = 0; count < 10; count++) {
      addSymbol(relay, generation.receiveSymbol(), 1);
    }
    GenerationBuffer buffer = generation.createBuffer();
    for (int count = 0; count < 500; count++) {
      addSymbol(buffer, relay.recodeSymbol(generation.random, false), 2);
      assertThat(buffer.tryDecode()).isNull();
    }
    assertThat(buffer.getDeficit()).isEqualTo(generation.symbolCount - 10);
    for (int count = 10; count < generation.symbolCount; count++) {
      addSymbol(buffer, generation.receiveSymbol(), 1);
    }
    assertThat(buffer.tryDecode()).isEqualTo(generation.content);
  }

  @Test
  void trustedOnlyRecodingIgnoresRadioSymbols() {
    TestGeneration generation = new TestGeneration(30_000, 4);
    GenerationBuffer head = generation.createBuffer();
    assertThat(head.recodeSymbol(generation.random, false)).isNull();
    addSymbol(head, generation.randomizePayload(generation.receiveSymbol()), 7);
    assertThat(head.recodeSymbol(generation.random, true)).isNull();
    for (int symbolId = 0; symbolId < generation.symbolCount; symbolId++) {
      addSymbol(head, generation.encoder.encodeSymbol(symbolId), 8);
      addSymbol(head, generation.encoder.encodeSymbol(symbolId), TRUSTED_SENDER);
    }
    GenerationBuffer member = generation.createBuffer();
    for (int count = 0; count < generation.symbolCount + 2; count++) {
      addSymbol(member, head.recodeSymbol(generation.random, true), 1);
    }
    assertThat(member.tryDecode()).isEqualTo(generation.content);
    assertThat(member.isPolluted()).isFalse();
  }

  private static void assertRoundTrip(int length, long seed) {
    TestGeneration generation = new TestGeneration(length, seed);
    GenerationBuffer buffer = generation.createBuffer();
    for (int count = 0; buffer.tryDecode() == null; count++) {
      assertThat(count).isLessThan(generation.symbolCount + 4);
      assertThat(buffer.getDeficit()).isPositive();
      addSymbol(buffer, generation.receiveSymbol(), 1);
    }
    assertThat(Arrays.mismatch(buffer.tryDecode(), generation.content)).isEqualTo(-1);
    assertThat(buffer.getDeficit()).isZero();
    assertThat(buffer.isPolluted()).isFalse();
    assertThat(buffer.getPollutingSenders()).isEmpty();
  }
}
