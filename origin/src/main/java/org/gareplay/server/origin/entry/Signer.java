package org.gareplay.server.origin.entry;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.storage.StorageFormatException;

/** The origin's private keys. */
public final class Signer {
  /** A new key is first used this long after its rotation, which the phones have heard by then. */
  static final long ACTIVATION_DELAY_MS = KeyChain.ROTATION_OVERLAP_MS / 2;

  private static final int MAX_KEY_INDEX = 255;

  private final List<Ed25519PrivateKeyParameters> privateKeys = new ArrayList<>();
  private final List<SignedRecord> rotations = new ArrayList<>();

  /** 0 until the first directory is applied. */
  private long matchId;

  private int oldestIndex;

  public Signer(byte[] firstKey) {
    privateKeys.add(new Ed25519PrivateKeyParameters(firstKey));
  }

  /**
   * Signs with the key of {@code signedAtMs} unless that is retired. Every replica does the same.
   */
  public SignedRecord signRecord(RecordBody body, long signedAtMs) {
    return signWithKey(body, signedAtMs, getKeyIndex(signedAtMs));
  }

  public int getKeyIndex(long signedAtMs) {
    int keyIndex = oldestIndex;
    while (keyIndex < rotations.size()
        && rotations.get(keyIndex).getSignedAtMs() + ACTIVATION_DELAY_MS <= signedAtMs) {
      keyIndex++;
    }
    return keyIndex;
  }

  /** Returns whether phones still accept the key and the match id of a stored record. */
  public boolean isCurrent(SignedRecord record) {
    return record.getKeyIndex() >= oldestIndex && !record.namesOtherMatch(matchId);
  }

  /** Signs a stored record again, under the current key and match id. */
  public SignedRecord renewRecord(SignedRecord record) {
    RecordBody body = record.getBody();
    return signRecord(
        body instanceof ClipEntry clip ? clip.withMatchId(matchId) : body, record.getSignedAtMs());
  }

  /** Stops using the keys before {@code keyIndex}, also for records with an earlier date. */
  public void retireKeysBefore(int keyIndex) {
    oldestIndex = Math.max(oldestIndex, keyIndex);
  }

  SignedRecord signWithKey(RecordBody body, long signedAtMs, int keyIndex) {
    return SignedRecord.signRecord(
        body,
        SignedRecord.getNamedMatchId(body, matchId),
        signedAtMs,
        keyIndex,
        privateKeys.get(WireReader.checkRange("key index", keyIndex, 0, rotations.size())));
  }

  public SignedRecord signRotation(byte[] nextKey, long nowMs) {
    if (rotations.size() == MAX_KEY_INDEX) {
      throw new CommandException(
          CommandResult.Status.CONFLICT,
          "a match allows at most " + MAX_KEY_INDEX + " key rotations");
    }
    KeyRotation rotation =
        new KeyRotation(HexFormat.of().formatHex(SignedRecord.derivePublicKey(nextKey)));
    return signWithKey(rotation, nowMs, rotations.size());
  }

  public void addKey(SignedRecord rotation, byte[] privateKey) {
    rotations.add(rotation);
    privateKeys.add(new Ed25519PrivateKeyParameters(privateKey));
  }

  /** Signs for the match id of {@code firstDirectory} from now on, also the earlier rotations. */
  public void startMatch(SignedRecord firstDirectory) {
    checkFirstKey(key -> firstDirectory.isSignedBy(firstDirectory.getMatchId(), key));
    matchId = firstDirectory.getMatchId();
    rotations.replaceAll(
        rotation ->
            signWithKey(rotation.getBody(), rotation.getSignedAtMs(), rotation.getKeyIndex()));
  }

  /** Checks the signature of the log's first record. Does nothing for later records. */
  void checkFirstKey(Predicate<byte[]> isSignedBy) {
    if (matchId == 0 && !isSignedBy.test(privateKeys.get(0).generatePublicKey().getEncoded())) {
      throw new StorageFormatException(
          "the match was signed with a different key; use its keys or a new data directory");
    }
  }

  public List<SignedRecord> getRotations() {
    return rotations;
  }
}
