package org.gareplay.protocol.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;

/** Encodes window symbols over consecutive generations of test segments. */
public final class TestWindows {
  private TestWindows() {}

  /** Returns {@code symbolCount} different frames that span all generations of {@code segments}. */
  public static List<FrameBody.Data> encodeSymbols(
      List<TestSegment> segments, int symbolCount, SplittableRandom random) {
    List<GenerationInfo> window = new ArrayList<>();
    List<SymbolEncoder> encoders = new ArrayList<>();
    for (TestSegment segment : segments) {
      for (GenerationInfo generation : segment.getManifest().generations()) {
        window.add(generation);
        encoders.add(
            new RlncContentEngine()
                .createEncoder(generation, segment.contents().get(generation.index())));
      }
    }
    return random
        .ints(symbolCount)
        .mapToObj(seed -> WindowSymbol.encodeSymbol(window, encoders, seed))
        .map(
            symbol ->
                new FrameBody.Data(window.get(window.size() - 1).id(), symbol, 0, symbol.length))
        .toList();
  }
}
