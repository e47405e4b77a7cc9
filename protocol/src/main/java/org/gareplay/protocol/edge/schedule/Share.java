package org.gareplay.protocol.edge.schedule;

import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.lease.Head;

/**
 * Frames of one generation that a cluster is to transmit.
 *
 * @param symbols produce those that the tower supplies; heads recode {@code recodedCount} more
 * @param broadcastCount how often the generation's record goes on the air
 * @param holders the heads that can send it
 */
record Share(
    long createdAtUs,
    ContentCatalogue.Entry entry,
    Purpose purpose,
    List<Supplier<byte[]>> symbols,
    int recodedCount,
    int broadcastCount,
    Predicate<Head> holders) {
  enum Purpose {
    LIVE,
    REPLAY,
    OPTIONAL
  }

  boolean isLiveKeyLayer() {
    return purpose == Purpose.LIVE && entry.info.keyLayer();
  }

  int getSuppliedBytes() {
    return symbols.size() * entry.info.getSymbolBytes();
  }

  int getFrameCount() {
    return symbols.size() + recodedCount;
  }

  /**
   * Returns the first {@code frameCount} frames, supplied ones first, with the record's broadcasts.
   */
  Share takePrefix(int frameCount) {
    int symbolCount = Math.min(frameCount, symbols.size());
    return new Share(
        createdAtUs,
        entry,
        purpose,
        symbols.subList(0, symbolCount),
        frameCount - symbolCount,
        broadcastCount,
        holders);
  }

  /** Returns what {@link #takePrefix} leaves. */
  Share dropPrefix(int frameCount) {
    int symbolCount = Math.min(frameCount, symbols.size());
    return new Share(
        createdAtUs,
        entry,
        purpose,
        symbols.subList(symbolCount, symbols.size()),
        recodedCount - (frameCount - symbolCount),
        0,
        holders);
  }

  /** Returns the broadcasts of its record alone. */
  Share dropFrames() {
    return new Share(
        createdAtUs, entry, purpose, Collections.emptyList(), 0, broadcastCount, holders);
  }
}
