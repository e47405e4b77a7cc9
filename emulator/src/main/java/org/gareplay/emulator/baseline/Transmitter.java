package org.gareplay.emulator.baseline;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Sends video as a NORM sender does: source symbols, proactive parity, then flushes that request
 * feedback, and fresh parity for the largest reported deficit. Key layers go first, and a
 * generation is dropped at its deadline. A flooding member uses only the paced queue of coded
 * symbols.
 */
final class Transmitter {
  private static final long FIRST_RECORD_INTERVAL_US = 10_000;
  private static final int ANNOUNCEMENT_COPY_COUNT = 3;
  private static final int MANIFEST_COPY_COUNT = 10;
  private static final int MAX_QUEUED_TRANSMISSION_COUNT = 3;

  private record RecordCopy(long dueUs, SignedRecord record) {}

  private final BaselineRadio radio;
  private final GenerationTable table;
  private final ContentEngine engine;
  private final PriorityQueue<RecordCopy> recordCopies =
      new PriorityQueue<>(Comparator.comparingLong(RecordCopy::dueUs));
  private long symbolDueUs = Long.MIN_VALUE;
  private long flushDueUs = Long.MIN_VALUE;

  Transmitter(BaselineRadio radio, GenerationTable table, ContentEngine engine) {
    this.radio = radio;
    this.table = table;
    this.engine = engine;
  }

  void addManifest(long nowUs, SignedRecord manifest) {
    scheduleCopies(nowUs, manifest, MANIFEST_COPY_COUNT);
  }

  /** Queues source symbols, and the proactive parity once the generation is complete. */
  void addTowerSymbols(Generation generation, List<byte[]> symbols) {
    generation.towerSymbols.addAll(symbols);
    if (generation.content != null) {
      generation.pendingCount =
          (int) Math.ceil((radio.settings().redundancy() - 1) * generation.info.getSymbolCount());
      generation.remainingFlushCount = radio.settings().flushCount();
    }
  }

  /** Handles a reported deficit. A count of 0 requests the generation's announcement. */
  void addDeficit(long nowUs, Deficit deficit) {
    Generation generation = table.findGeneration(deficit.generationId());
    if (generation == null || generation.content == null) {
      return;
    }
    if (deficit.symbolCount() == 0
        && recordCopies.stream().noneMatch(copy -> copy.record().equals(generation.record))) {
      scheduleCopies(nowUs, generation.record, ANNOUNCEMENT_COPY_COUNT);
    }
    int repairCount = (int) Math.round(radio.settings().repairFactor() * deficit.symbolCount());
    generation.pendingCount = Math.max(generation.pendingCount, repairCount);
    generation.remainingFlushCount = radio.settings().flushCount();
  }

  /** Sends what is due and returns the time of the next call. */
  long sendFrames(long nowUs, boolean asSender) {
    long nextUs = Math.min(sendSymbols(nowUs, asSender), sendFlush(nowUs));
    while (!recordCopies.isEmpty() && recordCopies.element().dueUs() <= nowUs) {
      radio.sendFrame(new FrameBody.RecordCopy(recordCopies.remove().record()), true);
    }
    return recordCopies.isEmpty() ? nextUs : Math.min(nextUs, recordCopies.element().dueUs());
  }

  /** Spaces the copies at growing intervals, so that one burst of loss does not take them all. */
  private void scheduleCopies(long nowUs, SignedRecord record, int copyCount) {
    for (int index = 0; index < copyCount; index++) {
      recordCopies.add(new RecordCopy(nowUs + FIRST_RECORD_INTERVAL_US * index * index, record));
    }
  }

  private long sendSymbols(long nowUs, boolean asSender) {
    int aggregation = radio.host().getRadioProfile().getAggregation();
    long intervalUs = radio.getTransmissionIntervalUs();
    Generation generation = selectGeneration();
    if (generation == null) {
      return Long.MAX_VALUE;
    }
    if (nowUs < symbolDueUs) {
      return symbolDueUs;
    }
    if (radio.host().getQueuedFrameCount() >= MAX_QUEUED_TRANSMISSION_COUNT * aggregation) {
      return nowUs + intervalUs;
    }
    for (int count = 0; count < aggregation && generation != null; count++) {
      if (asSender && !generation.announced) {
        generation.announced = true;
        scheduleCopies(nowUs, generation.record, ANNOUNCEMENT_COPY_COUNT);
      }
      byte[] symbol = takeSymbol(generation);
      radio.sendFrame(new FrameBody.Data(generation.info.id(), symbol, 0, symbol.length), asSender);
      generation = selectGeneration();
    }
    // Jitter keeps paced senders that cannot hear each other from colliding periodically.
    double idleUs = intervalUs * (1 / radio.settings().airtimeShare() - 1);
    symbolDueUs =
        nowUs + intervalUs * 9 / 10 + (long) (idleUs * radio.random().nextDouble(0.5, 1.5));
    return symbolDueUs;
  }

  private @Nullable Generation selectGeneration() {
    Generation selected = null;
    for (Generation generation : table.getGenerations()) {
      if (generation.hasSymbolToSend()
          && (selected == null || (generation.info.keyLayer() && !selected.info.keyLayer()))) {
        selected = generation;
      }
    }
    return selected;
  }

  private byte[] takeSymbol(Generation generation) {
    if (!generation.towerSymbols.isEmpty()) {
      return generation.towerSymbols.remove();
    }
    generation.pendingCount--;
    if (generation.buffer != null) {
      return Objects.requireNonNull(generation.buffer.recodeSymbol(radio.random(), false));
    }
    int symbolId = radio.random().nextInt(GenerationInfo.MAX_SYMBOL_COUNT, Integer.MAX_VALUE);
    return engine
        .createEncoder(generation.info, Objects.requireNonNull(generation.content))
        .encodeSymbol(symbolId);
  }

  /**
   * A flush is a feedback frame from the sender that names generations with nothing left to send.
   */
  private long sendFlush(long nowUs) {
    if (nowUs < flushDueUs) {
      return flushDueUs;
    }
    List<Deficit> entries = new ArrayList<>();
    for (Generation generation : table.getGenerations()) {
      if (generation.remainingFlushCount > 0
          && !generation.hasSymbolToSend()
          && entries.size() < FrameBody.Feedback.MAX_ENTRY_COUNT) {
        generation.remainingFlushCount--;
        entries.add(new Deficit(generation.info.id(), 0));
      }
    }
    if (entries.isEmpty()) {
      return Long.MAX_VALUE;
    }
    radio.sendDeficits(entries, true);
    flushDueUs = nowUs + radio.settings().flushIntervalUs();
    return flushDueUs;
  }
}
