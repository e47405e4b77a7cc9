package org.gareplay.protocol.content;

import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/**
 * All computation on video bytes and signatures that a phone or an edge performs. One instance
 * serves one node.
 *
 * <p>An encoded symbol is an int32 symbol identifier, then an explicit coefficient vector if the
 * identifier is {@link #RECODED_SYMBOL_ID}, then the payload. An identifier below the symbol count
 * selects that source symbol; a larger one seeds a dense coefficient vector.
 */
public interface ContentEngine extends KeyChain.SignatureVerifier {
  int RECODED_SYMBOL_ID = -1;

  /** Returns a random identifier that seeds a dense coefficient vector in any generation. */
  static int drawCodedSymbolId(SplittableRandom random) {
    return random.nextInt(GenerationInfo.MAX_SYMBOL_COUNT, Integer.MAX_VALUE);
  }

  /**
   * Returns a record with the bytes of the verified {@code record}, for the node to keep. Nodes in
   * one process may get the same instance.
   */
  default SignedRecord internRecord(SignedRecord record) {
    return record;
  }

  GenerationBuffer createBuffer(GenerationInfo generation);

  /** Decodes the generations of {@code system} together, and checks their hashes. */
  WindowSystem.Solution solveSystem(WindowSystem system);

  /** Creates an encoder for a complete, verified generation. */
  SymbolEncoder createEncoder(GenerationInfo generation, byte[] content);

  /** Creates an encoder that may use more memory to make many {@link WindowSymbol}s cheaper. */
  default SymbolEncoder createBulkEncoder(GenerationInfo generation, byte[] content) {
    return createEncoder(generation, content);
  }

  /**
   * Decrypts the source's segment with {@code key}. Returns null if it does not hash to {@code
   * manifest.sha256()}.
   *
   * @param contents the content of each of the manifest's generations, in index order
   */
  byte @Nullable [] assembleSegment(Manifest manifest, ContentKey key, List<byte[]> contents);

  /**
   * Decrypts the key layer with {@code key}. Returns null if it does not hash to {@code
   * manifest.keySha256()}.
   *
   * @param contents the content of each key-layer generation, in index order
   */
  byte @Nullable [] assembleKeyLayer(Manifest manifest, ContentKey key, List<byte[]> contents);
}
