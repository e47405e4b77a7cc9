package org.gareplay.protocol.edge.admission;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** One phone's request for live symbols, and the symbol counts that answer it. */
final class TopUp {
  /** The origin answers a fetch within this, unless the edge does not reach it. */
  private static final long FETCH_TIMEOUT_US = 100_000;

  final long receivedAtUs;
  final Session session;
  final UplinkMessage.SymbolRequest message;
  private final ContentCatalogue catalogue;
  private final List<Deficit> allDeficits;

  /** Whether the edge has each generation. Otherwise the phone's windows are of no use. */
  private boolean cached;

  TopUp(
      long nowUs,
      Session session,
      UplinkMessage.SymbolRequest message,
      ContentCatalogue catalogue) {
    receivedAtUs = nowUs;
    this.session = session;
    this.message = message;
    this.catalogue = catalogue;
    allDeficits = new ArrayList<>(message.ownDeficits());
    allDeficits.addAll(message.deficits());
  }

  /** Fetches the generations that the edge lacks, and returns whether it can answer now. */
  boolean loadGenerations(long nowUs) {
    long cachedCount =
        allDeficits.stream().filter(deficit -> loadEntry(nowUs, deficit) != null).count();
    cached = cachedCount == allDeficits.size();
    Directory directory = catalogue.getDirectory();
    SegmentId newest = message.segment();
    Directory.Entry stream = directory.findStream(newest.streamId());
    if (!cached && stream != null && nowUs == receivedAtUs) {
      // The request names only its newest segment.
      int earlierCount = directory.playoutDelayMs() / stream.format().segmentMs();
      for (int age = 1; age <= Math.min(earlierCount, newest.number()); age++) {
        catalogue.prefetchSegment(nowUs, newest.withNumber(newest.number() - age));
      }
    }
    return cached || (cachedCount > 0 && nowUs - receivedAtUs >= FETCH_TIMEOUT_US);
  }

  private ContentCatalogue.@Nullable Entry loadEntry(long nowUs, Deficit deficit) {
    return catalogue.loadGeneration(nowUs, message.segment(), deficit.generationId());
  }

  /** Returns the size of the whole answer, or more. */
  int getSymbolCount() {
    return (cached ? message.deficits() : allDeficits)
        .stream().mapToInt(Deficit::symbolCount).sum();
  }

  /** Returns whether this repeats a part of {@code earlier}. */
  boolean replaces(TopUp earlier) {
    return earlier.session == session
        && earlier.message.deficits().stream()
            .anyMatch(
                old ->
                    message.deficits().stream()
                        .anyMatch(deficit -> deficit.generationId() == old.generationId()));
  }

  /** Returns the symbols that complete all generations. */
  Map<ContentCatalogue.Entry, Integer> getWholeCounts(long nowUs) {
    return loadCounts(nowUs, cached ? message.deficits() : allDeficits);
  }

  /** Returns those that complete the key layers, which cannot rely on windows without the rest. */
  Map<ContentCatalogue.Entry, Integer> getKeyCounts(long nowUs) {
    Map<ContentCatalogue.Entry, Integer> counts = getWholeCounts(nowUs);
    if (!counts.keySet().stream().allMatch(entry -> entry.info.keyLayer())) {
      counts = loadCounts(nowUs, allDeficits);
      counts.keySet().removeIf(entry -> !entry.info.keyLayer());
    }
    return counts;
  }

  /** The first deficit of each generation counts. */
  private Map<ContentCatalogue.Entry, Integer> loadCounts(long nowUs, List<Deficit> deficits) {
    Map<ContentCatalogue.Entry, Integer> counts = new LinkedHashMap<>();
    for (Deficit deficit : deficits) {
      ContentCatalogue.Entry entry = loadEntry(nowUs, deficit);
      if (entry != null
          && catalogue.isDistributable(entry.info.segment().streamId())
          && deficit.symbolCount() > 0) {
        counts.putIfAbsent(entry, Math.min(deficit.symbolCount(), entry.info.getSymbolCount()));
      }
    }
    return counts;
  }
}
