package org.gareplay.benchmarks.window;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.gareplay.codec.Encoder;
import org.gareplay.codec.Projection;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;

/** The product's code: the trace's generations, decoded by the production buffer. */
final class BlockCode implements Code {
  private static final class Generation {
    final GenerationInfo info;
    final SymbolFormat format;
    final Encoder encoder;
    final byte[] checksums;
    final Map<Integer, byte[]> symbols = new ConcurrentHashMap<>();

    Generation(int segment, int index, byte[] content) {
      info = GenerationInfo.describeContent(new SegmentId(1, segment), index, index == 0, content);
      format = RlncContentEngine.createFormat(info);
      encoder = new Encoder(format, content);
      checksums = new Projection(format, CHECKSUM_SEED).computeChecksums(content);
    }
  }

  private final List<List<Generation>> segments = new ArrayList<>();

  BlockCode(Trace trace) {
    SplittableRandom random = new SplittableRandom(1);
    for (List<Integer> lengths : trace.generationLengths()) {
      List<Generation> generations = new ArrayList<>();
      for (int length : lengths) {
        byte[] content = new byte[length];
        random.nextBytes(content);
        generations.add(new Generation(segments.size(), generations.size(), content));
      }
      segments.add(generations);
    }
  }

  @Override
  public List<Arrival> encodeReceptions(List<Trace.Reception> receptions, SplittableRandom random) {
    List<Arrival> arrivals = new ArrayList<>();
    Map<Generation, Integer> codedCounts = new HashMap<>();
    for (Trace.Reception reception : receptions) {
      if (!reception.dependent()) {
        Generation generation = segments.get(reception.segment()).get(reception.generation());
        SymbolFormat format = generation.format;
        int symbolId =
            format.isSourceSymbol(reception.symbolId())
                ? reception.symbolId()
                : format.symbolCount() + codedCounts.merge(generation, 1, Integer::sum);
        byte[] symbol =
            generation.symbols.computeIfAbsent(symbolId, generation.encoder::encodeSymbol);
        arrivals.add(
            new Arrival(
                reception,
                reception.wrong()
                    ? Code.polluteSymbol(symbol, format.symbolBytes(), random)
                    : symbol,
                format.getPayloadOffset(reception.symbolId())));
      }
    }
    return arrivals;
  }

  @Override
  public Receiver createReceiver() {
    return new BlockReceiver();
  }

  private final class BlockReceiver implements Receiver {
    private final RlncContentEngine engine = new RlncContentEngine();
    private final Map<Integer, List<GenerationBuffer>> buffers = new TreeMap<>();
    private final int[] heldBytes = new int[segments.size()];
    private int retainedBytes;
    private int nextSegment;

    private List<GenerationBuffer> openBuffers(int segment) {
      return buffers.computeIfAbsent(
          segment,
          unused ->
              segments.get(segment).stream()
                  .map(generation -> engine.createBuffer(generation.info))
                  .toList());
    }

    @Override
    public void addSymbol(Arrival arrival) {
      Trace.Reception reception = arrival.reception();
      if (reception.segment() >= nextSegment
          && openBuffers(reception.segment())
                  .get(reception.generation())
                  .addSymbol(arrival.bytes(), 0, arrival.bytes().length, reception.senderId())
              == GenerationBuffer.AddResult.ACCEPTED) {
        heldBytes[reception.segment()] += arrival.bytes().length;
        retainedBytes += arrival.bytes().length;
      }
    }

    @Override
    public boolean tryDecode(int segment) {
      boolean decoded = true;
      for (GenerationBuffer buffer : openBuffers(segment)) {
        decoded &= buffer.tryDecode() != null;
      }
      return decoded;
    }

    @Override
    public void finishSegment(int segment) {
      buffers.remove(segment);
      retainedBytes -= heldBytes[segment];
      nextSegment = segment + 1;
    }

    @Override
    public boolean isRecovering() {
      for (GenerationBuffer buffer : buffers.getOrDefault(nextSegment, List.of())) {
        if (buffer.isRecovering()) {
          return true;
        }
      }
      return false;
    }

    @Override
    public void applyChecksums(int lastSegment) {
      for (int segment = nextSegment; segment <= lastSegment; segment++) {
        for (Generation generation : segments.get(segment)) {
          openBuffers(segment)
              .get(generation.info.index())
              .applyChecksums(CHECKSUM_SEED, generation.checksums);
        }
      }
    }

    @Override
    public int getRetainedBytes() {
      return retainedBytes;
    }
  }
}
