package org.gareplay.emulator.content;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.content.WindowSystem;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/**
 * The content engines of all nodes in one process. They share verified bytes, verified records and
 * signature results. Thread-safe; no result depends on the order of calls from different nodes.
 */
public final class SharedContent {
  private static final int SIGNATURE_CACHE_SIZE = 8192;

  /** A manifest and its shared content arrays, which are compared by identity. */
  private record SegmentParts(Manifest manifest, ContentKey key, List<byte[]> contents) {}

  private final ContentRegistry registry = new ContentRegistry();
  private final RlncContentEngine productionEngine = new RlncContentEngine(registry);
  private final Cache<SegmentParts, byte[]> joinedSegments =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();
  private final SymbolVerifier symbolVerifier = new SymbolVerifier();
  private final Cache<ByteBuffer, SignedRecord> verifiedRecords =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();
  private final Cache<List<Object>, Boolean> signatureResults =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(SIGNATURE_CACHE_SIZE).build();

  /**
   * Returns whether {@code bytes} is the coefficient engine's substitute for a segment or layer.
   */
  public static boolean isUnhashed(byte[] bytes) {
    return bytes.length == 0;
  }

  /** Returns the engine for edges and for phones that decode and hash real bytes themselves. */
  public ContentEngine getPayloadEngine() {
    return new PayloadEngine();
  }

  /**
   * Returns the engine for phones that track only coefficient vectors. Each edge of the run must
   * use {@link #getPayloadEngine}, which registers the content that these phones transmit.
   */
  public ContentEngine getCoefficientEngine() {
    return getCoefficientEngine(true);
  }

  /**
   * Returns the engine of {@link #getCoefficientEngine()}.
   *
   * @param verifySymbols whether to compare received symbols with the true content; false saves one
   *     encoding per frame and is valid only if no phone pollutes
   */
  public ContentEngine getCoefficientEngine(boolean verifySymbols) {
    registry.enableRetention();
    return new CoefficientEngine(verifySymbols ? symbolVerifier : null, true);
  }

  /**
   * Returns a coefficient engine that treats distinct non-recoded symbols as independent. It saves
   * about 0.2 ms per phone and arena generation, but 1 generation in 255 decodes a symbol too
   * early, so it is for parameter searches, not reported figures. See journal/coefficient-only.md.
   */
  public ContentEngine getCountingEngine(boolean verifySymbols) {
    registry.enableRetention();
    return new CoefficientEngine(verifySymbols ? symbolVerifier : null, false);
  }

  private class PayloadEngine implements ContentEngine {
    @Override
    public GenerationBuffer createBuffer(GenerationInfo generation) {
      return productionEngine.createBuffer(generation);
    }

    @Override
    public WindowSystem.Solution solveSystem(WindowSystem system) {
      return productionEngine.solveSystem(system);
    }

    @Override
    public SymbolEncoder createEncoder(GenerationInfo generation, byte[] content) {
      return productionEngine.createEncoder(
          generation, registry.internContent(generation, content));
    }

    @Override
    public byte @Nullable [] assembleSegment(
        Manifest manifest, ContentKey key, List<byte[]> contents) {
      // Phones with the same key share the plaintext of shared contents, but each hashes it.
      byte[] segment =
          joinedSegments.get(
              new SegmentParts(manifest, key, List.copyOf(contents)),
              parts -> RlncContentEngine.joinContents(manifest, key, contents));
      return Sha256.hashBytes(segment).equals(manifest.sha256()) ? segment : null;
    }

    @Override
    public byte @Nullable [] assembleKeyLayer(
        Manifest manifest, ContentKey key, List<byte[]> contents) {
      return productionEngine.assembleKeyLayer(manifest, key, contents);
    }

    @Override
    public SignedRecord internRecord(SignedRecord record) {
      return verifiedRecords.get(ByteBuffer.wrap(record.getBytes()), bytes -> record);
    }

    @Override
    public boolean isSignedBy(SignedRecord record, long matchId, byte[] publicKey) {
      return signatureResults.get(
          List.of(ByteBuffer.wrap(record.getBytes()), matchId, ByteBuffer.wrap(publicKey)),
          key -> productionEngine.isSignedBy(record, matchId, publicKey));
    }
  }

  private final class CoefficientEngine extends PayloadEngine {
    private final @Nullable SymbolVerifier verifier;
    private final boolean exactRank;

    CoefficientEngine(@Nullable SymbolVerifier verifier, boolean exactRank) {
      this.exactRank = exactRank;
      this.verifier = verifier;
    }

    @Override
    public GenerationBuffer createBuffer(GenerationInfo generation) {
      return new CoefficientBuffer(generation, registry, verifier, exactRank);
    }

    /** While each symbol is correct, full rank implies the registered contents. */
    @Override
    public WindowSystem.Solution solveSystem(WindowSystem system) {
      if (system.exceedsCapacity() || (verifier != null && !isCorrect(system, verifier))) {
        return super.solveSystem(system);
      }
      int deficit = system.computeDeficit();
      List<byte[]> contents = new ArrayList<>();
      if (deficit == 0) {
        system.buffers().keySet().forEach(info -> contents.add(registry.getContent(info)));
      }
      return new WindowSystem.Solution(contents, deficit, false, new int[0]);
    }

    private boolean isCorrect(WindowSystem system, SymbolVerifier verifier) {
      return system.buffers().values().stream()
              .allMatch(buffer -> ((CoefficientBuffer) buffer).isClean())
          && system.windows().stream().allMatch(window -> isCorrect(window, verifier));
    }

    private boolean isCorrect(WindowSystem.Window window, SymbolVerifier verifier) {
      return window.symbols().stream()
          .allMatch(
              symbol ->
                  verifier.verifySymbol(
                      symbol.bytes(),
                      symbol.payloadOffset(),
                      symbol.payloadBytes(),
                      payload -> matchesPayload(window.generations(), symbol.seed(), payload)));
    }

    private boolean matchesPayload(List<GenerationInfo> window, int seed, byte[] payload) {
      byte[] expected =
          WindowSymbol.encodeSymbol(
              window,
              window.stream()
                  .map(generation -> createEncoder(generation, registry.getContent(generation)))
                  .toList(),
              seed);
      return Arrays.equals(
          expected, expected.length - payload.length, expected.length, payload, 0, payload.length);
    }

    @Override
    public byte[] assembleSegment(Manifest manifest, ContentKey key, List<byte[]> contents) {
      return new byte[0];
    }

    @Override
    public byte[] assembleKeyLayer(Manifest manifest, ContentKey key, List<byte[]> contents) {
      return new byte[0];
    }
  }
}
