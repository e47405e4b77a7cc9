package org.gareplay.emulator.baseline;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.KeyRing;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/**
 * The unexpired generations of one phone, and symbols whose generation is not authenticated yet.
 */
final class GenerationTable {
  private static final int MAX_EARLY_FRAME_COUNT = 512;

  private record EarlySymbol(FrameBody.Data data, int senderId) {}

  private final ContentEngine engine;
  private final KeyRing keys;
  private final Map<Long, Generation> generationsById = new LinkedHashMap<>();
  private final Deque<EarlySymbol> earlySymbols = new ArrayDeque<>();

  GenerationTable(ContentEngine engine, KeyRing keys) {
    this.keys = keys;
    this.engine = engine;
  }

  /** Returns the generations in order of authentication. */
  Collection<Generation> getGenerations() {
    return generationsById.values();
  }

  @Nullable Generation findGeneration(long generationId) {
    return generationsById.get(generationId);
  }

  /** Adds a generation that the verified {@code record} describes, or advances its expiry. */
  void addGeneration(GenerationInfo info, SignedRecord record, long expiresAtUs) {
    Generation known = generationsById.get(info.id());
    if (known != null) {
      known.expiresAtUs = Math.min(known.expiresAtUs, expiresAtUs);
      return;
    }
    generationsById.put(
        info.id(), new Generation(info, record, engine.createBuffer(info), expiresAtUs));
    for (int remaining = earlySymbols.size(); remaining > 0; remaining--) {
      EarlySymbol symbol = earlySymbols.remove();
      addSymbol(symbol.data(), symbol.senderId());
    }
  }

  void addSymbol(FrameBody.Data data, int senderId) {
    Generation generation = generationsById.get(data.generationId());
    if (generation != null) {
      generation.addSymbol(data.bytes(), data.offset(), data.length(), senderId);
      return;
    }
    if (earlySymbols.size() == MAX_EARLY_FRAME_COUNT) {
      earlySymbols.remove();
    }
    earlySymbols.add(new EarlySymbol(data, senderId));
  }

  void expireGenerations(long nowUs) {
    generationsById.values().removeIf(generation -> generation.expiresAtUs < nowUs);
  }

  /** Returns the verified segment or key layer, or null if its key or a generation is missing. */
  byte @Nullable [] assembleSegment(Manifest manifest, boolean keyOnly) {
    ContentKey key = keys.deriveKey(manifest.encryption().keyEpoch());
    if (key == null) {
      return null;
    }
    List<byte[]> contents = new ArrayList<>();
    for (GenerationInfo info : manifest.generations()) {
      if (info.keyLayer() || !keyOnly) {
        Generation generation = generationsById.get(info.id());
        if (generation == null || generation.content == null) {
          return null;
        }
        contents.add(generation.content);
      }
    }
    return keyOnly
        ? engine.assembleKeyLayer(manifest, key, contents)
        : engine.assembleSegment(manifest, key, contents);
  }
}
