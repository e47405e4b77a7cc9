package org.gareplay.protocol.record;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The origin's public keys in one match: the pinned key 0, and each successor that a rotation
 * introduced. A replaced key is revoked after an overlap, whatever date its records claim.
 */
public final class KeyChain {
  /** A replaced key remains valid for this long after the rotation. */
  public static final long ROTATION_OVERLAP_MS = 10_000;

  /** Checks one Ed25519 signature. */
  public interface SignatureVerifier {
    boolean isSignedBy(SignedRecord record, long matchId, byte[] publicKey);
  }

  /** Identifies the first {@code rotationCount} rotations of a match. */
  public record Fingerprint(int rotationCount, String hashHex) {
    private static final int HASH_BYTES = 13;

    public static final Fingerprint EMPTY = hashRotations(Collections.emptyList());

    public static Fingerprint hashRotations(List<SignedRecord> rotations) {
      MessageDigest digest = Sha256.createDigest();
      rotations.forEach(rotation -> digest.update(rotation.getBytes()));
      return new Fingerprint(rotations.size(), Hex.toHexString(digest.digest(), 0, HASH_BYTES));
    }

    public static Fingerprint readFrom(WireReader reader) {
      return new Fingerprint(reader.readUint8(), Hex.toHexString(reader.readBytes(HASH_BYTES)));
    }

    public WireWriter writeTo(WireWriter writer) {
      return writer.writeInt8(rotationCount).writeBytes(Hex.decode(hashHex));
    }
  }

  private final byte[] pinnedPublicKey;
  private final long matchId;
  private final SignatureVerifier verifier;
  private final List<SignedRecord> rotations = new ArrayList<>();
  private Fingerprint confirmed = Fingerprint.EMPTY;
  private int oldestValidIndex;
  private int replacementCount;

  public KeyChain(byte[] pinnedPublicKey, long matchId, SignatureVerifier verifier) {
    this.pinnedPublicKey = pinnedPublicKey;
    this.matchId = matchId;
    this.verifier = verifier;
  }

  /** Returns a chain of another match, which knows only the pinned key. */
  public KeyChain createChainFor(long otherMatchId) {
    return new KeyChain(pinnedPublicKey, otherMatchId, verifier);
  }

  public long getMatchId() {
    return matchId;
  }

  /**
   * Returns whether the origin signed {@code record} for this match. Learns the key of a valid
   * rotation, and that earlier keys are revoked.
   */
  public boolean acceptRecord(SignedRecord record) {
    int keyIndex = record.getKeyIndex();
    if (keyIndex > rotations.size() || record.namesOtherMatch(matchId)) {
      return false;
    }
    if (record.getBody() instanceof KeyRotation) {
      return acceptRotation(record);
    }
    if (isIncomplete() || isRevoked(record) || isAfterOverlap(record, keyIndex)) {
      return false;
    }
    if (!verifier.isSignedBy(record, matchId, getPublicKey(keyIndex))) {
      return false;
    }
    while (oldestValidIndex < keyIndex && isAfterOverlap(record, oldestValidIndex)) {
      oldestValidIndex++;
    }
    return true;
  }

  /** The first successor of a key holds, unless the confirmed rotations are still incomplete. */
  private boolean acceptRotation(SignedRecord rotation) {
    int keyIndex = rotation.getKeyIndex();
    if (keyIndex < rotations.size()
        && rotations.get(keyIndex).getBody().equals(rotation.getBody())
        && rotations.get(keyIndex).getSignedAtMs() == rotation.getSignedAtMs()) {
      return true;
    }
    if (keyIndex < getSettledCount()
        || !verifier.isSignedBy(rotation, matchId, getPublicKey(keyIndex))) {
      return false;
    }
    replacementCount += keyIndex < rotations.size() ? 1 : 0;
    rotations.subList(keyIndex, rotations.size()).clear();
    rotations.add(rotation);
    oldestValidIndex =
        rotation.getSignedAtMs() == KeyRotation.BEFORE_MATCH_MS
            ? keyIndex + 1
            : Math.min(oldestValidIndex, keyIndex);
    return !discardForgedRotations();
  }

  /**
   * Takes an edge's word for the true rotations. Returns whether this chain held others, which a
   * leaked key must have signed.
   */
  public boolean confirmRotations(Fingerprint fingerprint) {
    if (fingerprint.rotationCount <= confirmed.rotationCount) {
      return false;
    }
    confirmed = fingerprint;
    return discardForgedRotations();
  }

  private boolean discardForgedRotations() {
    if (isIncomplete()
        || Fingerprint.hashRotations(rotations.subList(0, confirmed.rotationCount))
            .equals(confirmed)) {
      return false;
    }
    rotations.clear();
    oldestValidIndex = 0;
    replacementCount++;
    return true;
  }

  /** Returns whether a record that was accepted earlier would now be refused for its key. */
  public boolean isRevoked(SignedRecord record) {
    return record.getKeyIndex() < oldestValidIndex && !(record.getBody() instanceof KeyRotation);
  }

  public int getRevokedKeyCount() {
    return oldestValidIndex;
  }

  /**
   * Returns how often accepted rotations proved forged, which makes all earlier records suspect.
   */
  public int getReplacementCount() {
    return replacementCount;
  }

  /** Returns whether an edge has confirmed rotations that this chain lacks. */
  public boolean isIncomplete() {
    return rotations.size() < confirmed.rotationCount;
  }

  /** Returns how many of the rotations no other can replace. */
  public int getSettledCount() {
    return isIncomplete() ? 0 : rotations.size();
  }

  private boolean isAfterOverlap(SignedRecord record, int keyIndex) {
    return keyIndex < rotations.size()
        && record.getSignedAtMs() > rotations.get(keyIndex).getSignedAtMs() + ROTATION_OVERLAP_MS;
  }

  private byte[] getPublicKey(int keyIndex) {
    return keyIndex == 0
        ? pinnedPublicKey
        : Hex.decode(((KeyRotation) rotations.get(keyIndex - 1).getBody()).publicKeyHex());
  }

  /** Returns the accepted rotations; element {@code i} is signed by key {@code i}. */
  public List<SignedRecord> getRotations() {
    return Collections.unmodifiableList(rotations);
  }
}
