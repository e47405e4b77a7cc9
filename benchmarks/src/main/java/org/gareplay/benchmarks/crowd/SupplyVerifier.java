package org.gareplay.benchmarks.crowd;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage.Stripe;
import org.jspecify.annotations.Nullable;

/**
 * Checks every record against the origin's key, and every symbol against the signed hash of its
 * generation. One head gets only a part of a generation, so all heads of a process pool their
 * symbols. Not thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class SupplyVerifier {
  /** Longer than an edge holds back or repeats a live share. */
  private static final long RETENTION_US = 6_000_000;

  /** Covers the longest window of every rendition of four streams. */
  private static final int MAX_ENCODER_COUNT = 1000;

  private static final class Supply {
    final long startUs;

    /** How many heads received each distinct symbol. */
    final Map<ByteBuffer, Integer> countsBySymbol = new HashMap<>();

    Supply(long startUs) {
      this.startUs = startUs;
    }
  }

  private final ContentEngine engine = new RlncContentEngine();
  private final byte[] publicKey;
  private final Consumer<Event> history;
  private final Set<ByteBuffer> checkedRecords = new HashSet<>();
  private final Map<Long, GenerationInfo> generationsById = new HashMap<>();
  private final Map<Long, Supply> suppliesById = new LinkedHashMap<>();
  private final Map<GenerationInfo, SymbolEncoder> encoders = new LinkedHashMap<>();
  private final NavigableSet<GenerationInfo> generations =
      new TreeSet<>(
          Comparator.comparingInt((GenerationInfo info) -> info.segment().streamId())
              .thenComparingInt(info -> info.segment().rendition())
              .thenComparingInt(info -> info.segment().number())
              .thenComparingInt(GenerationInfo::index));

  SupplyVerifier(byte[] publicKey, Consumer<Event> history) {
    this.publicKey = publicKey;
    this.history = history;
  }

  void addRecord(SignedRecord record, long matchId) {
    if (!checkedRecords.add(ByteBuffer.wrap(record.getBytes()))) {
      return;
    }
    if (!record.isSignedBy(matchId, publicKey)) {
      history.accept(Event.createEvent(Kind.FORGED_RECORD, 0, 0, 0));
    } else if (record.getBody() instanceof GenerationAnnouncement announcement) {
      addGeneration(announcement.generation());
    } else if (record.getBody() instanceof Manifest manifest) {
      manifest.generations().forEach(this::addGeneration);
      history.accept(
          Event.createEvent(
              Kind.MANIFEST,
              manifest.segment().streamId(),
              manifest.segment().number(),
              manifest.sha256().word0()));
    }
  }

  private void addGeneration(GenerationInfo generation) {
    generationsById.put(generation.id(), generation);
    // After a change of leader, another generation can have the same position.
    generations.remove(generation);
    generations.add(generation);
  }

  void addStripe(long nowUs, Stripe stripe) {
    Supply supply = suppliesById.computeIfAbsent(stripe.generationId(), id -> new Supply(nowUs));
    for (byte[] symbol : stripe.symbols()) {
      supply.countsBySymbol.merge(ByteBuffer.wrap(symbol), 1, Integer::sum);
    }
  }

  /** Reports and discards the generations that will get no further symbols at {@code nowUs}. */
  void verifySupplies(long nowUs) {
    for (Map.Entry<Long, Supply> entry : new ArrayList<>(suppliesById.entrySet())) {
      if (nowUs - entry.getValue().startUs >= RETENTION_US) {
        verifySupply(entry.getKey(), entry.getValue().countsBySymbol);
        suppliesById.remove(entry.getKey());
      }
    }
  }

  private void verifySupply(long generationId, Map<ByteBuffer, Integer> countsBySymbol) {
    GenerationInfo generation = generationsById.get(generationId);
    boolean polluted = generation != null && !decodeGeneration(generation, countsBySymbol.keySet());
    Map<Kind, Integer> counts = new EnumMap<>(Kind.class);
    countsBySymbol.forEach(
        (symbol, count) ->
            counts.merge(
                polluted ? Kind.WRONG_SYMBOLS : classifySymbol(generation, symbol),
                count,
                Integer::sum));
    counts.forEach(
        (kind, count) -> history.accept(Event.createEvent(kind, 0, count, generationId)));
  }

  /** Stores an encoder if the symbols suffice. Returns false if they contradict the hash. */
  private boolean decodeGeneration(GenerationInfo generation, Set<ByteBuffer> symbols) {
    GenerationBuffer buffer = engine.createBuffer(generation);
    // Source symbols have the lowest identifiers, and are the cheapest to decode.
    for (ByteBuffer symbol : new TreeSet<>(symbols)) {
      buffer.addSymbol(symbol.array(), 0, symbol.capacity(), GenerationBuffer.TRUSTED_SENDER);
      byte[] content = buffer.tryDecode();
      if (content != null) {
        encoders.put(generation, engine.createBulkEncoder(generation, content));
        if (encoders.size() > MAX_ENCODER_COUNT) {
          encoders.remove(encoders.keySet().iterator().next());
        }
        return true;
      }
    }
    return !buffer.isPolluted();
  }

  private Kind classifySymbol(@Nullable GenerationInfo generation, ByteBuffer symbol) {
    SymbolEncoder encoder = encoders.get(generation);
    if (generation == null || encoder == null) {
      return Kind.UNVERIFIED_SYMBOLS;
    }
    WindowSymbol spanning =
        WindowSymbol.parseSymbol(
            symbol.array(), 0, symbol.capacity(), GenerationBuffer.TRUSTED_SENDER);
    byte[] expected;
    if (spanning == null) {
      expected = encoder.encodeSymbol(Math.max(0, symbol.getInt(0)));
    } else {
      List<GenerationInfo> window = findWindow(generation, spanning.span());
      if (!encoders.keySet().containsAll(window)
          || WindowSymbol.computeChecksum(window) != spanning.checksum()) {
        return Kind.UNVERIFIED_SYMBOLS;
      }
      expected =
          WindowSymbol.encodeSymbol(
              window, window.stream().map(encoders::get).toList(), spanning.seed());
    }
    return Arrays.equals(expected, symbol.array()) ? Kind.CORRECT_SYMBOLS : Kind.WRONG_SYMBOLS;
  }

  /** Returns the newest {@code span} known generations of a rendition, up to {@code last}. */
  private List<GenerationInfo> findWindow(GenerationInfo last, int span) {
    List<GenerationInfo> window =
        new ArrayList<>(
            generations.headSet(last, true).descendingSet().stream().limit(span).toList());
    Collections.reverse(window);
    return window;
  }
}
