package org.gareplay.protocol.testing;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;

/**
 * A segment of random bytes. Generation 0 is the key layer; the others form the dependent layer.
 *
 * @param record the signed manifest
 */
public record TestSegment(SignedRecord record, LayerChunk layers, List<byte[]> contents) {
  public Manifest getManifest() {
    return (Manifest) record.getBody();
  }

  public GenerationInfo getGeneration(int index) {
    return getManifest().generations().get(index);
  }

  public byte[] getSourceBytes() {
    return Layers.joinLayers(layers.keyBytes(), layers.dependentBytes());
  }

  /**
   * Returns the source symbols of generation {@code index}, without the last {@code omittedCount}.
   */
  public List<FrameBody.Data> encodeSymbols(int index, int omittedCount) {
    GenerationInfo generation = getGeneration(index);
    SymbolEncoder encoder = new RlncContentEngine().createEncoder(generation, contents.get(index));
    return IntStream.range(0, generation.getSymbolCount() - omittedCount)
        .mapToObj(encoder::encodeSymbol)
        .map(symbol -> new FrameBody.Data(generation.id(), symbol, 0, symbol.length))
        .toList();
  }

  /** Returns feedback that asks {@code relayId} for symbols of generation 1. */
  public FrameBody.Feedback createFeedback(int relayId, int symbolCount) {
    return new FrameBody.Feedback(
        relayId, List.of(new Deficit(getGeneration(1).id(), symbolCount)), List.of());
  }
}
