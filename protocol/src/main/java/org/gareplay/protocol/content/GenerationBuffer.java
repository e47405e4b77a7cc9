package org.gareplay.protocol.content;

import java.util.SplittableRandom;
import org.gareplay.codec.CoefficientSource;
import org.gareplay.codec.Decoder;
import org.jspecify.annotations.Nullable;

/** Collects the symbols of one generation until they decode to content with the signed hash. */
public interface GenerationBuffer {
  /** The sender identifier of symbols from the edge, which cannot be polluted. */
  int TRUSTED_SENDER = -1;

  /** What {@link #addSymbol} did with a symbol. */
  enum AddResult {
    ACCEPTED,
    /** A duplicate, a known linear dependency, or beyond the buffer's size limit. */
    REDUNDANT,
    /** The payload contradicts the checksums from the edge. */
    POLLUTED,
    MALFORMED
  }

  /**
   * Adds an encoded symbol. The buffer may retain {@code bytes}, which must never change.
   *
   * @param senderId the claimed, unauthenticated radio sender, or {@link #TRUSTED_SENDER}
   */
  AddResult addSymbol(byte[] bytes, int offset, int length, int senderId);

  /**
   * Returns the estimated number of further symbols needed: at least 1 until {@link #tryDecode} has
   * succeeded. After a hash mismatch it includes the surplus that locates polluted symbols.
   */
  int getDeficit();

  /** Returns the verified content, or null. Costs almost nothing while symbols are missing. */
  byte @Nullable [] tryDecode();

  /**
   * Returns an encoded symbol that combines the held symbols at random, or null if there are none.
   *
   * @param trustedOnly whether to combine only symbols from {@link #TRUSTED_SENDER}
   */
  byte @Nullable [] recodeSymbol(SplittableRandom random, boolean trustedOnly);

  /** Returns whether a full-rank decode has failed the hash check. */
  boolean isPolluted();

  /** Returns whether decoding is blocked by wrong symbols that have not been located yet. */
  boolean isRecovering();

  /**
   * Removes the held symbols that contradict {@code checksums}, and rejects such symbols from now
   * on. Returns false, with no effect, if the length of {@code checksums} is wrong.
   *
   * @param seed the seed of the {@link org.gareplay.codec.Projection} that the edge applied
   */
  boolean applyChecksums(long seed, byte[] checksums);

  /**
   * After a successful decode, returns the sender of each symbol whose payload was wrong, one
   * element per symbol. Honest recoders of polluted input are included.
   */
  int[] getPollutingSenders();

  /** Returns the number of held symbols, linearly dependent ones included. */
  int getHeldCount();

  int getSenderId(int index);

  /** Returns the coefficient vectors of the held symbols, which the caller must not modify. */
  CoefficientSource getVectors();

  /** Returns the held symbols with their payloads, which the caller must not modify. */
  Decoder getSymbols();
}
