package org.gareplay.protocol.content;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.record.GenerationInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkEncoderTest {
  @ParameterizedTest
  @ValueSource(strings = {"1", "60000", "9 100001 1400", "300000 77 25013 8", "500 500"})
  void shouldEncodeTheSameWindowSymbolsAsPlainEncoders(String contentLengths) {
    List<TestGeneration> generations =
        Arrays.stream(contentLengths.split(" ", -1))
            .map(Integer::parseInt)
            .map(length -> new TestGeneration(length, length))
            .toList();
    List<GenerationInfo> window = generations.stream().map(generation -> generation.info).toList();
    List<SymbolEncoder> plainEncoders =
        generations.stream().map(generation -> generation.encoder).toList();
    ContentEngine engine = new RlncContentEngine();
    List<SymbolEncoder> bulkEncoders =
        generations.stream()
            .map(generation -> engine.createBulkEncoder(generation.info, generation.content))
            .toList();

    for (int seed = -3; seed < 3; seed++) {
      assertThat(WindowSymbol.encodeSymbol(window, bulkEncoders, seed))
          .isEqualTo(WindowSymbol.encodeSymbol(window, plainEncoders, seed));
    }
  }
}
