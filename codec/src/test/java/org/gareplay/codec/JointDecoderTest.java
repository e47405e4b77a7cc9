package org.gareplay.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** The protocol retries a wrong result on a slower path, so only this test would notice one. */
class JointDecoderTest {
  @Property(tries = 80, seed = "1")
  void decodesExactlyWhenTheDeficitIsZero(
      @ForAll @IntRange(min = 1, max = 3) int partCount,
      @ForAll @IntRange(min = 0, max = 12) int completeCount,
      @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Encoder> encoders = new ArrayList<>();
    List<Decoder> parts = new ArrayList<>();
    List<byte[]> expected = new ArrayList<>();
    for (int part = 0; part < partCount + completeCount; part++) {
      SymbolFormat format = new SymbolFormat(random.nextInt(1, 90), 8 * random.nextInt(1, 181));
      byte[] content = new byte[format.symbolCount() * format.symbolBytes() - random.nextInt(8)];
      random.nextBytes(content);
      encoders.add(new Encoder(format, content));
      if (part < partCount) {
        parts.add(receiveSymbols(encoders.get(part), random));
        expected.add(content);
      }
    }
    List<Encoder> completeParts = encoders.subList(partCount, encoders.size());
    List<byte[]> actual = expected.stream().map(content -> new byte[content.length]).toList();
    List<SymbolSum> sums = new ArrayList<>();

    int deficit = JointVectors.computeDeficit(parts, sums);
    assertThat(deficit)
        .isEqualTo(
            parts.stream().mapToInt(part -> part.format.symbolCount() - part.computeRank()).sum());
    while (deficit > 0) {
      assertThat(JointDecoder.decodeContents(parts, completeParts, sums, actual)).isFalse();
      for (int count = 0; count < deficit; count++) {
        sums.add(encodeSum(encoders, random));
      }
      deficit = JointVectors.computeDeficit(parts, sums);
    }

    assertThat(JointDecoder.decodeContents(parts, completeParts, sums, actual)).isTrue();
    for (int part = 0; part < partCount; part++) {
      assertThat(Arrays.mismatch(actual.get(part), expected.get(part))).isEqualTo(-1);
    }
  }

  /** Returns source and dense symbols, some of them twice. */
  private static Decoder receiveSymbols(Encoder encoder, SplittableRandom random) {
    Decoder decoder = new Decoder(encoder.format);
    int symbolCount = encoder.format.symbolCount();
    for (int count = random.nextInt(2 * symbolCount); count > 0; count--) {
      byte[] symbol = encoder.encodeSymbol(random.nextInt(2 * symbolCount));
      decoder.addSymbol(symbol, 0, symbol.length);
    }
    return decoder;
  }

  private static SymbolSum encodeSum(List<Encoder> encoders, SplittableRandom random) {
    int[] termIds = new int[encoders.size()];
    byte[] bytes = new byte[SymbolFormat.ID_BYTES + SymbolFormat.MAX_SYMBOL_BYTES];
    int length = SymbolFormat.ID_BYTES;
    for (int part = 0; part < termIds.length; part++) {
      termIds[part] = random.nextInt(3) == 0 ? SymbolSum.NO_TERM : random.nextInt(256, 1 << 30);
      if (termIds[part] != SymbolSum.NO_TERM) {
        byte[] term = encoders.get(part).encodeSymbol(termIds[part]);
        length = Math.max(length, term.length);
        for (int index = 0; index < term.length; index++) {
          bytes[index] ^= term[index];
        }
      }
    }
    return new SymbolSum(
        termIds,
        Arrays.copyOf(bytes, length),
        SymbolFormat.ID_BYTES,
        length - SymbolFormat.ID_BYTES);
  }
}
