package org.gareplay.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

@PropertyDefaults(tries = 60)
class CodecTest {
  @Provide
  Arbitrary<SymbolFormat> formats() {
    return Combinators.combine(
            Arbitraries.integers().between(1, SymbolFormat.MAX_SYMBOL_COUNT),
            Arbitraries.integers().between(1, SymbolFormat.MAX_SYMBOL_BYTES / 8))
        .as((symbolCount, wordCount) -> new SymbolFormat(symbolCount, 8 * wordCount));
  }

  @Test
  void fieldArithmeticMatchesPolynomialMultiplication() {
    for (int left = 0; left < 256; left++) {
      for (int right = 0; right < 256; right++) {
        assertThat(Gf256.multiplyElements(left, right)).isEqualTo(multiplyPolynomials(left, right));
      }
      assertThat(Gf256.doubleWord(left * 0x0100010100000101L))
          .isEqualTo(multiplyPolynomials(left, 2) * 0x0100010100000101L);
    }
    for (int element = 1; element < 256; element++) {
      assertThat(multiplyPolynomials(element, Gf256.invertElement(element))).isEqualTo(1);
    }
  }

  @Property(seed = "1")
  void densePayloadsMatchTheBytewiseDefinition(
      @ForAll("formats") SymbolFormat format,
      @ForAll @IntRange(min = SymbolFormat.MAX_SYMBOL_COUNT, max = 1 << 30) int firstSymbolId,
      @ForAll @IntRange(min = 1, max = 8) int batchSize) {
    byte[] content = createContent(format, new SplittableRandom(firstSymbolId));
    Encoder encoder = new Encoder(format, content);
    byte[][] symbols = new byte[batchSize][format.getEncodedLength(firstSymbolId)];
    encoder.encodeSymbols(firstSymbolId, symbols);
    for (int row = 0; row < batchSize; row++) {
      byte[] vector = new byte[format.symbolCount()];
      new SplittableRandom(firstSymbolId + row).nextBytes(vector); // The JDK's SplitMix64.
      byte[] expected = new byte[symbols[row].length];
      SymbolFormat.writeSymbolId(firstSymbolId + row, expected);
      for (int index = 0; index < content.length; index++) {
        int coefficient = Math.max(1, vector[index / format.symbolBytes()] & 0xff);
        expected[SymbolFormat.ID_BYTES + index % format.symbolBytes()] ^=
            (byte) Gf256.multiplyElements(coefficient, content[index] & 0xff);
      }
      assertThat(symbols[row]).isEqualTo(expected);
      assertThat(encoder.encodeSymbol(firstSymbolId + row)).isEqualTo(expected);
    }
  }

  @Property(seed = "1")
  void decodesThroughTwoLossyRecoders(@ForAll("formats") SymbolFormat format, @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] content = createContent(format, random);
    Encoder encoder = new Encoder(format, content);
    Decoder[] chain = {new Decoder(format), new Decoder(format), new Decoder(format)};
    for (int symbolId = 0; chain[0].getHeldCount() < format.symbolCount() + 6; symbolId++) {
      if (random.nextInt(10) >= 3) {
        addSymbol(chain[0], encoder.encodeSymbol(symbolId));
        addSymbol(chain[1], recodeSymbol(chain[0], random));
        addSymbol(chain[2], recodeSymbol(chain[1], random));
      }
    }
    for (Decoder decoder : chain) {
      byte[] decoded = new byte[content.length];
      assertThat(decoder.decodeContent(decoded)).isTrue();
      assertThat(Arrays.mismatch(decoded, content)).isEqualTo(-1);
    }
  }

  @Property(seed = "1")
  void rankOfSparseVectorsMatchesBytewiseElimination(
      @ForAll @IntRange(min = 1, max = 70) int symbolCount, @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SymbolFormat format = new SymbolFormat(symbolCount, 8);
    Decoder decoder = new Decoder(format);
    List<byte[]> basis = new ArrayList<>();
    int firstQueryCount = random.nextInt(2 * symbolCount);
    while (decoder.getHeldCount() < decoder.getCapacity()) {
      byte[] vector = new byte[symbolCount];
      int symbolId = random.nextBoolean() ? random.nextInt(symbolCount) : -1;
      byte[] symbol = new byte[format.getEncodedLength(symbolId)];
      SymbolFormat.writeSymbolId(symbolId, symbol);
      if (symbolId >= 0) {
        vector[symbolId] = 1;
      } else {
        random.ints(3, 0, symbolCount).forEach(index -> vector[index] = (byte) random.nextInt(4));
        System.arraycopy(vector, 0, symbol, SymbolFormat.ID_BYTES, symbolCount);
      }
      addSymbol(decoder, symbol);
      extendBasis(basis, vector);
      if (decoder.getHeldCount() >= firstQueryCount) {
        assertThat(decoder.computeRank()).isEqualTo(basis.size());
      }
      assertThat(decoder.decodeContent(new byte[8])).isEqualTo(basis.size() == symbolCount);
    }
  }

  @Test
  void allocatesNothingPerSymbol() {
    SymbolFormat format = new SymbolFormat(64, 1376);
    SplittableRandom random = new SplittableRandom(1);
    Encoder encoder = new Encoder(format, createContent(format, random));
    byte[] symbol = encoder.encodeSymbol(64);
    byte[] recoded = new byte[format.getEncodedLength(SymbolFormat.RECODED_SYMBOL_ID)];
    BitSet excluded = new BitSet();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long leastBytes = Long.MAX_VALUE;
    for (int pass = 0; pass < 4; pass++) { // The first pass grows the workspace.
      Decoder decoder = new Decoder(format);
      IntStream.range(0, 4).forEach(call -> decoder.computeRank()); // Allocates the null space.
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int count = 0; count < 64; count++) {
        encoder.writePayload(symbol);
        decoder.addSymbol(symbol, 0, symbol.length);
        decoder.computeRank();
        Recoder.recodeSymbol(decoder, excluded, random, recoded);
      }
      leastBytes = Math.min(leastBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
    }
    assertThat(leastBytes).isZero();
  }

  @Test
  void rejectsInvalidDimensions() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SymbolFormat(SymbolFormat.MAX_SYMBOL_COUNT + 1, 8));
    assertThatIllegalArgumentException().isThrownBy(() -> new SymbolFormat(1, 12));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Encoder(new SymbolFormat(1, 8), new byte[9]));
  }

  /** Returns content that is empty, partial or full, so that any number of symbols is padding. */
  private static byte[] createContent(SymbolFormat format, SplittableRandom random) {
    int capacity = format.symbolCount() * format.symbolBytes();
    byte[] content = new byte[random.nextBoolean() ? capacity : random.nextInt(capacity)];
    random.nextBytes(content);
    return content;
  }

  private static void addSymbol(Decoder decoder, byte[] symbol) {
    assertThat(decoder.addSymbol(symbol, 0, symbol.length)).isTrue();
  }

  private static byte[] recodeSymbol(Decoder decoder, SplittableRandom random) {
    byte[] symbol = new byte[decoder.format.getEncodedLength(SymbolFormat.RECODED_SYMBOL_ID)];
    Recoder.recodeSymbol(decoder, new BitSet(), random, symbol);
    return symbol;
  }

  private static void extendBasis(List<byte[]> basis, byte[] vector) {
    byte[] zero = new byte[vector.length];
    for (byte[] row : basis) {
      int pivot = Arrays.mismatch(row, zero);
      int factor = vector[pivot] & 0xff;
      for (int index = 0; index < vector.length; index++) {
        int scaled = multiplyPolynomials(vector[index] & 0xff, row[pivot] & 0xff);
        vector[index] = (byte) (scaled ^ multiplyPolynomials(row[index] & 0xff, factor));
      }
    }
    if (!Arrays.equals(vector, zero)) {
      basis.add(vector);
    }
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    for (int bit = 7; bit >= 0; bit--) {
      product = (product << 1) ^ ((product >> 7) * 0x11d) ^ (((right >> bit) & 1) * left);
    }
    return product;
  }
}
