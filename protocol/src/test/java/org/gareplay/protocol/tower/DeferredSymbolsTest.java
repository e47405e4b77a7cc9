package org.gareplay.protocol.tower;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeferredSymbolsTest {
  private final List<Integer> encodedLengths = new ArrayList<>();

  @Test
  void shouldEncodeEachSymbolOnceAndOnlyWhenItsStripeIsWritten() {
    List<byte[]> symbols =
        new DeferredSymbols(IntStream.of(1, 2, 3).mapToObj(this::createSymbol).toList());
    DownlinkMessage.Stripe stripe =
        new DownlinkMessage.Stripe(7, 8, true, 2, symbols.subList(1, 3));
    byte[] expected =
        new DownlinkMessage.Stripe(7, 8, true, 2, List.of(new byte[2], new byte[3])).toBytes();

    assertThat(stripe.getSizeBytes()).isEqualTo(expected.length);
    assertThat(encodedLengths).isEmpty();
    assertThat(stripe.toBytes()).isEqualTo(expected);
    assertThat(encodedLengths).containsExactly(2, 3);
  }

  private DeferredSymbols.Symbol createSymbol(int length) {
    return new DeferredSymbols.Symbol(
        length,
        () -> {
          encodedLengths.add(length);
          return new byte[length];
        });
  }
}
