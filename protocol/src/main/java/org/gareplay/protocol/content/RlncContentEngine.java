package org.gareplay.protocol.content;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.codec.Encoder;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.SegmentCipher;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** The production engine, which codes and hashes real bytes. Thread-safe if its pool is. */
public final class RlncContentEngine implements ContentEngine {
  private final ContentPool pool;

  public RlncContentEngine() {
    this(new ContentPool() {});
  }

  public RlncContentEngine(ContentPool pool) {
    this.pool = pool;
  }

  /**
   * Returns the segment that {@code contents} form, without checking its hash.
   *
   * @throws MalformedMediaException if {@code key} is wrong, usually
   */
  public static byte[] joinContents(Manifest manifest, ContentKey key, List<byte[]> contents) {
    LayerChunk layers =
        decryptLayers(
            manifest,
            key,
            selectLayer(manifest, contents, true),
            selectLayer(manifest, contents, false));
    return Layers.joinLayers(layers.keyBytes(), layers.dependentBytes());
  }

  private static LayerChunk decryptLayers(
      Manifest manifest, ContentKey key, List<byte[]> keyContents, List<byte[]> dependentContents) {
    return SegmentCipher.decryptLayers(
        manifest,
        key,
        new LayerChunk(
            concatenateContents(keyContents),
            concatenateContents(dependentContents),
            manifest.durationMs(),
            true));
  }

  /** Returns the codec dimensions of {@code generation}. */
  public static SymbolFormat createFormat(GenerationInfo generation) {
    return new SymbolFormat(generation.getSymbolCount(), generation.getSymbolBytes());
  }

  @Override
  public GenerationBuffer createBuffer(GenerationInfo generation) {
    return new RlncGenerationBuffer(
        createFormat(generation),
        () -> pool.allocateContent(generation.length()),
        content ->
            generation.matchesContent(content) ? pool.exchangeContent(generation, content) : null);
  }

  @Override
  public WindowSystem.Solution solveSystem(WindowSystem system) {
    WindowSystem.Solution solution = system.exceedsCapacity() ? null : system.solveInPlace(pool);
    return solution != null ? solution : solveAsBlock(system);
  }

  /** Copies the symbols into one buffer, which evicts dependent ones and locates wrong ones. */
  private WindowSystem.Solution solveAsBlock(WindowSystem system) {
    SymbolFormat format = system.createFormat();
    List<byte[]> contents = new ArrayList<>();
    GenerationBuffer buffer =
        new RlncGenerationBuffer(
            format,
            () -> new byte[format.symbolCount() * format.symbolBytes()],
            block -> contents.addAll(system.splitBlock(block, pool)) ? block : null);
    system.forEachSymbol(
        (symbol, senderId) -> buffer.addSymbol(symbol, 0, symbol.length, senderId));
    buffer.tryDecode();
    return new WindowSystem.Solution(
        contents,
        buffer.getDeficit(),
        buffer.isPolluted(),
        buffer.isPolluted() ? buffer.getPollutingSenders() : new int[0]);
  }

  @Override
  public SymbolEncoder createEncoder(GenerationInfo generation, byte[] content) {
    return new Encoder(createFormat(generation), content)::encodeSymbol;
  }

  @Override
  public SymbolEncoder createBulkEncoder(GenerationInfo generation, byte[] content) {
    return new BulkEncoder(new Encoder(createFormat(generation), content));
  }

  @Override
  public byte @Nullable [] assembleSegment(
      Manifest manifest, ContentKey key, List<byte[]> contents) {
    byte[] segment;
    try {
      segment = joinContents(manifest, key, contents);
    } catch (MalformedMediaException e) {
      return null;
    }
    return Sha256.hashBytes(segment).equals(manifest.sha256()) ? segment : null;
  }

  @Override
  public byte @Nullable [] assembleKeyLayer(
      Manifest manifest, ContentKey key, List<byte[]> contents) {
    byte[] keyLayer = decryptLayers(manifest, key, contents, Collections.emptyList()).keyBytes();
    return Sha256.hashBytes(keyLayer).equals(manifest.keySha256()) ? keyLayer : null;
  }

  @Override
  public boolean isSignedBy(SignedRecord record, long matchId, byte[] publicKey) {
    return record.isSignedBy(matchId, publicKey);
  }

  private static List<byte[]> selectLayer(
      Manifest manifest, List<byte[]> contents, boolean keyLayer) {
    List<byte[]> selected = new ArrayList<>();
    for (int index = 0; index < contents.size(); index++) {
      if (manifest.generations().get(index).keyLayer() == keyLayer) {
        selected.add(contents.get(index));
      }
    }
    return selected;
  }

  private static byte[] concatenateContents(List<byte[]> contents) {
    ByteBuffer layer =
        ByteBuffer.allocate(contents.stream().mapToInt(content -> content.length).sum());
    contents.forEach(layer::put);
    return layer.array();
  }
}
