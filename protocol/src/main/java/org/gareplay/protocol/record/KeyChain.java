package org.gareplay.protocol.record;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.bouncycastle.util.encoders.Hex;

/** The origin's public keys: the pinned key 0, and each successor that a rotation introduced. */
public final class KeyChain {
  /** A replaced key remains valid for records dated up to this long after the rotation. */
  public static final long ROTATION_OVERLAP_MS = 10_000;

  /** Checks one Ed25519 signature. */
  public interface SignatureVerifier {
    boolean isSignedBy(SignedRecord record, byte[] publicKey);
  }

  private final SignatureVerifier verifier;
  private final List<byte[]> publicKeys = new ArrayList<>();
  private final List<SignedRecord> rotations = new ArrayList<>();

  public KeyChain(byte[] pinnedPublicKey, SignatureVerifier verifier) {
    this.verifier = verifier;
    publicKeys.add(pinnedPublicKey);
  }

  /** Returns whether the origin signed {@code record}, and learns the key of a valid rotation. */
  public boolean acceptRecord(SignedRecord record) {
    int keyIndex = record.getKeyIndex();
    if (keyIndex >= publicKeys.size()) {
      return false;
    }
    boolean replaced = keyIndex < rotations.size();
    if (replaced
        && record.getSignedAtMs() > rotations.get(keyIndex).getSignedAtMs() + ROTATION_OVERLAP_MS) {
      return false;
    }
    if (!verifier.isSignedBy(record, publicKeys.get(keyIndex))) {
      return false;
    }
    if (!replaced && record.getBody() instanceof KeyRotation rotation) {
      publicKeys.add(Hex.decode(rotation.publicKeyHex()));
      rotations.add(record);
    }
    return true;
  }

  /** Returns the accepted rotations; element {@code i} is signed by key {@code i}. */
  public List<SignedRecord> getRotations() {
    return Collections.unmodifiableList(rotations);
  }
}
