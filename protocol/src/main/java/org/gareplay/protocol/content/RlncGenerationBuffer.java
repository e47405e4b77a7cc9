package org.gareplay.protocol.content;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.codec.CoefficientSource;
import org.gareplay.codec.Decoder;
import org.gareplay.codec.Encoder;
import org.gareplay.codec.ErrorLocator;
import org.gareplay.codec.Projection;
import org.gareplay.codec.Recoder;
import org.gareplay.codec.SymbolFormat;
import org.jspecify.annotations.Nullable;

/** Decodes one generation from untrusted symbols. See journal/pollution-recovery.md. */
final class RlncGenerationBuffer implements GenerationBuffer {
  /** Checks decoded bytes against their signed hash. */
  interface Verifier {
    /**
     * Returns an immutable array with the bytes of {@code candidate}, or null if they are wrong.
     */
    byte @Nullable [] verifyContent(byte[] candidate);
  }

  private static final int MAX_DECODES_PER_ATTEMPT = 3;
  private static final int FILTER_BITS = 1024;

  private final Supplier<byte[]> allocator;
  private final Verifier verifier;
  private final SymbolFormat format;
  private final Decoder decoder;
  private final int[] senderIds;
  private final List<Integer> rejectedSenderIds = new ArrayList<>();

  /** The low bits of the fingerprint of each accepted symbol. */
  private final BitSet filter = new BitSet(FILTER_BITS);

  /** Symbols to accept before the next attempt. Without pollution, a lower bound of the deficit. */
  private int pendingCount;

  private int trustedCount;
  private boolean holdsRecodedSymbols;
  private boolean rankIsCurrent;
  private boolean rankWasComputed;
  private boolean polluted;

  /** Whether a hash mismatch has occurred since checksums were last applied. */
  private boolean holdsWrongSymbols;

  private @Nullable Predicate<byte[]> checksumFilter;
  private byte @Nullable [] content;

  RlncGenerationBuffer(SymbolFormat format, Supplier<byte[]> allocator, Verifier verifier) {
    this.format = format;
    this.allocator = allocator;
    this.verifier = verifier;
    decoder = new Decoder(format);
    senderIds = new int[decoder.getCapacity()];
    pendingCount = format.symbolCount();
  }

  @Override
  public AddResult addSymbol(byte[] bytes, int offset, int length, int senderId) {
    if (!format.isWellFormed(bytes, offset, length)) {
      return AddResult.MALFORMED;
    }
    if (content != null) {
      return AddResult.REDUNDANT;
    }
    int symbolId = SymbolFormat.readSymbolId(bytes, offset);
    int filterBit = SymbolFormat.computeFingerprint(bytes, offset, length) & (FILTER_BITS - 1);
    int duplicateIndex = filter.get(filterBit) ? findDuplicate(symbolId, bytes, offset) : -1;
    if (duplicateIndex >= 0) {
      if (senderId == TRUSTED_SENDER && !isTrusted(duplicateIndex)) {
        setSender(duplicateIndex, senderId);
      }
      return AddResult.REDUNDANT;
    }
    if (checksumFilter != null
        && senderId != TRUSTED_SENDER
        && !checksumFilter.test(Arrays.copyOfRange(bytes, offset, offset + length))) {
      recordRejection(senderId);
      return AddResult.POLLUTED;
    }
    if (decoder.getHeldCount() == decoder.getCapacity()) {
      evictSymbols();
    }
    decoder.addSymbol(bytes, offset, length);
    pendingCount--;
    setSender(decoder.getHeldCount() - 1, senderId);
    filter.set(filterBit);
    holdsRecodedSymbols |= symbolId == ContentEngine.RECODED_SYMBOL_ID;
    rankIsCurrent = false;
    return AddResult.ACCEPTED;
  }

  @Override
  public int getDeficit() {
    if (content != null) {
      return 0;
    }
    if (holdsWrongSymbols) {
      int deficit = RecoverySchedule.computeDeficit(format.symbolCount(), getSurplusCount());
      return Math.max(1, Math.min(deficit, format.symbolCount() - trustedCount));
    }
    if (holdsRecodedSymbols) {
      updateRank();
    }
    return Math.max(1, pendingCount);
  }

  @Override
  public byte @Nullable [] tryDecode() {
    if (content != null || pendingCount > 0) {
      return content;
    }
    if (!holdsWrongSymbols) {
      // A first attempt mostly succeeds. For later ones, the rank costs less than a failed decode.
      if (holdsRecodedSymbols && rankWasComputed) {
        updateRank();
        if (pendingCount > 0) {
          return null;
        }
      }
      byte[] candidate = allocator.get();
      if (!decoder.decodeContent(candidate)) {
        updateRank();
        return null;
      }
      content = verifier.verifyContent(candidate);
      if (content != null) {
        return content;
      }
      polluted = true;
      holdsWrongSymbols = true;
    }
    pendingCount = RecoverySchedule.computeRetryInterval(getSurplusCount());
    content = getSurplusCount() > 0 ? recoverContent() : null;
    return content;
  }

  @Override
  public byte @Nullable [] recodeSymbol(SplittableRandom random, boolean trustedOnly) {
    if ((trustedOnly ? trustedCount : decoder.getHeldCount()) == 0) {
      return null;
    }
    byte[] symbol = new byte[format.getEncodedLength(ContentEngine.RECODED_SYMBOL_ID)];
    BitSet excluded = selectSymbols(index -> trustedOnly && !isTrusted(index));
    Recoder.recodeSymbol(decoder, excluded, random, symbol);
    return symbol;
  }

  @Override
  public boolean isPolluted() {
    return polluted;
  }

  @Override
  public boolean isRecovering() {
    return holdsWrongSymbols && content == null;
  }

  @Override
  public boolean applyChecksums(long seed, byte[] checksums) {
    if (checksums.length != Projection.CHECKSUM_BYTES * format.symbolCount()) {
      return false;
    }
    Projection projection = new Projection(format, seed);
    checksumFilter = symbol -> projection.verifySymbol(symbol, checksums);
    for (int index = decoder.getHeldCount() - 1; index >= 0; index--) {
      if (!isTrusted(index) && !checksumFilter.test(decoder.copySymbol(index))) {
        recordRejection(senderIds[index]);
        removeSymbol(index);
      }
    }
    holdsWrongSymbols = false;
    rankIsCurrent = false;
    updateRank();
    return true;
  }

  @Override
  public int[] getPollutingSenders() {
    if (content == null) {
      return new int[0];
    }
    IntStream rejected = rejectedSenderIds.stream().mapToInt(Integer::intValue);
    if (getSurplusCount() == 0 || (checksumFilter != null && !holdsWrongSymbols)) {
      return rejected.toArray();
    }
    Encoder encoder = new Encoder(format, content);
    BitSet wrong = selectSymbols(index -> !encoder.verifySymbol(decoder.copySymbol(index)));
    return IntStream.concat(rejected, wrong.stream().map(index -> senderIds[index])).toArray();
  }

  @Override
  public int getHeldCount() {
    return decoder.getHeldCount();
  }

  @Override
  public int getSenderId(int index) {
    return senderIds[index];
  }

  @Override
  public CoefficientSource getVectors() {
    return decoder;
  }

  @Override
  public Decoder getSymbols() {
    return decoder;
  }

  private void recordRejection(int senderId) {
    if (rejectedSenderIds.size() < decoder.getCapacity()) {
      rejectedSenderIds.add(senderId);
    }
  }

  /** Returns the index of an equal symbol or of a trusted one with the same vector, or -1. */
  private int findDuplicate(int symbolId, byte[] bytes, int offset) {

    boolean implicitVector = symbolId != ContentEngine.RECODED_SYMBOL_ID;
    for (int index = 0; index < decoder.getHeldCount(); index++) {
      if (decoder.getSymbolId(index) == symbolId
          && ((implicitVector && isTrusted(index))
              || decoder.matchesSymbol(index, bytes, offset))) {
        return index;
      }
    }
    return -1;
  }

  private void setSender(int index, int senderId) {
    senderIds[index] = senderId;
    if (senderId == TRUSTED_SENDER) {
      trustedCount++;
      if (holdsWrongSymbols && trustedCount >= format.symbolCount()) {
        pendingCount = 0;
      }
    }
  }

  private void updateRank() {
    if (!rankIsCurrent) {
      pendingCount = format.symbolCount() - decoder.computeRank();
      rankIsCurrent = true;
      rankWasComputed = true;
    }
  }

  /**
   * Frees capacity at the expense of the sender with the most removable symbols, so that a flood
   * displaces only itself. Until pollution is known, only dependent symbols are removable.
   */
  private void evictSymbols() {
    BitSet untrusted = selectSymbols(index -> !isTrusted(index));
    if (holdsWrongSymbols && !untrusted.isEmpty()) {
      removeSymbol(ExclusionHypotheses.groupBySender(senderIds, untrusted).get(0).nextSetBit(0));
      return;
    }
    BitSet evicted =
        ExclusionHypotheses.groupBySender(senderIds, decoder.findDependentSymbols()).get(0);
    for (int index = evicted.length() - 1; index >= 0; index = evicted.previousSetBit(index - 1)) {
      removeSymbol(index);
    }
  }

  private void removeSymbol(int index) {
    if (isTrusted(index)) {
      trustedCount--;
    }
    decoder.removeSymbol(index);
    System.arraycopy(senderIds, index + 1, senderIds, index, decoder.getHeldCount() - index);
  }

  private byte @Nullable [] recoverContent() {
    List<BitSet> exclusions = new ArrayList<>();
    if (trustedCount >= format.symbolCount()) {
      exclusions.add(selectSymbols(index -> !isTrusted(index)));
    }
    exclusions.addAll(findConsistentExclusions());
    for (int index = 0; index < Math.min(exclusions.size(), MAX_DECODES_PER_ATTEMPT); index++) {
      byte[] candidate = allocator.get();
      byte[] verified =
          decoder.decodeContent(candidate, exclusions.get(index))
              ? verifier.verifyContent(candidate)
              : null;
      if (verified != null) {
        return verified;
      }
    }
    return null;
  }

  /** Returns sets of untrusted symbols without which all parity checks pass, the smallest first. */
  private List<BitSet> findConsistentExclusions() {
    List<BitSet> exclusions = new ArrayList<>();
    ErrorLocator locator = ErrorLocator.analyzeSymbols(decoder);
    if (locator == null) {
      return exclusions;
    }
    BitSet trusted = selectSymbols(this::isTrusted);
    BitSet untrusted = selectSymbols(index -> !isTrusted(index));
    BitSet recoded =
        selectSymbols(index -> decoder.getSymbolId(index) == ContentEngine.RECODED_SYMBOL_ID);
    recoded.and(untrusted);
    for (BitSet hypothesis :
        ExclusionHypotheses.listHypotheses(senderIds, untrusted, recoded, getSurplusCount())) {
      BitSet exclusion = locator.locateErrors(hypothesis);
      if (exclusion != null && !exclusion.intersects(trusted) && !exclusions.contains(exclusion)) {
        exclusions.add(exclusion);
      }
    }
    exclusions.sort(Comparator.comparingInt(BitSet::cardinality));
    return exclusions;
  }

  private BitSet selectSymbols(IntPredicate predicate) {
    BitSet selected = new BitSet();
    for (int index = 0; index < decoder.getHeldCount(); index++) {
      if (predicate.test(index)) {
        selected.set(index);
      }
    }
    return selected;
  }

  private boolean isTrusted(int index) {
    return senderIds[index] == TRUSTED_SENDER;
  }

  private int getSurplusCount() {
    return decoder.getHeldCount() - format.symbolCount();
  }
}
