package org.gareplay.protocol.phone.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.Urgency;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Produces fresh combinations of what a relay holds. */
final class SymbolRecoder {
  /** A generation this near its deadline is left out: phones that miss it would lose the symbol. */
  private static final long MIN_REMAINING_US = 600_000;

  /**
   * The share of a complete generation's frames that span no earlier segment. Most phones have
   * decoded it when a head has, but one that has given up an earlier segment can use only these.
   */
  private static final double INNER_SHARE = 0.25;

  private final ContentEngine engine;
  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Counters counters;
  private final SegmentCache cache;
  private final SymbolReceiver receiver;

  /** Spares a store on disk from reading a window for each symbol. */
  private final Map<GenerationState, SymbolEncoder> encoders = new HashMap<>();

  SymbolRecoder(
      ContentEngine engine,
      LocalTimer timer,
      SplittableRandom random,
      Counters counters,
      SegmentCache cache,
      SymbolReceiver receiver) {
    this.engine = engine;
    this.timer = timer;
    this.random = random;
    this.counters = counters;
    this.cache = cache;
    this.receiver = receiver;
  }

  void releaseContents() {
    encoders.clear();
  }

  /**
   * Returns a symbol, or null if nothing of {@code generation} is held.
   *
   * @param spanning whether it may also cover the live generations before it
   */
  byte @Nullable [] recodeSymbol(GenerationState generation, boolean spanning) {
    if (!generation.complete) {
      counters.increment("partial_recodes");
      generation.recodedCount++;
      return generation.buffer == null
          ? null
          : generation.buffer.recodeSymbol(random, receiver.isQuarantined());
    }
    if (encoders.size() > Manifest.MAX_GENERATION_COUNT) {
      releaseContents();
    }
    // Checksums and blame work on single generations, so pollution ends the spanning.
    int span = spanning && !receiver.isQuarantined() ? WindowSymbol.MAX_SPAN : 1;
    List<GenerationState> run = cache.listWindow(generation, span);
    Collections.reverse(run);
    List<GenerationInfo> window = new ArrayList<>();
    List<SymbolEncoder> terms = new ArrayList<>();
    boolean inner = random.nextDouble() < INNER_SHARE;
    for (GenerationState earlier : run) {
      window.add(0, earlier.info);
      boolean fits =
          inner
              ? WindowSymbol.isInnerWindow(window)
              : WindowSymbol.fitsWindow(window)
                  && earlier.getUrgency(timer.getNowUs() + MIN_REMAINING_US) != Urgency.REPLAY;
      SymbolEncoder encoder =
          earlier.complete && (fits || terms.isEmpty())
              ? encoders.computeIfAbsent(earlier, this::createEncoder)
              : null;
      if (encoder == null) {
        window.remove(0);
        break;
      }
      terms.add(0, encoder);
    }
    return terms.isEmpty() ? null : WindowSymbol.encodeSymbol(window, terms, random.nextInt());
  }

  private @Nullable SymbolEncoder createEncoder(GenerationState generation) {
    byte[] content = cache.loadContent(generation);
    return content == null ? null : engine.createEncoder(generation.info, content);
  }
}
