package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.storage.StorageFormatException;

/** The origin's private keys. */
final class Signer {
  /** A new key is first used this long after its rotation, which the phones have heard by then. */
  static final long ACTIVATION_DELAY_MS = KeyChain.ROTATION_OVERLAP_MS / 2;

  private static final int MAX_KEY_INDEX = 255;

  private final List<byte[]> privateKeys = new ArrayList<>();
  private final List<SignedRecord> rotations = new ArrayList<>();

  /** While a rotation is being committed: the last time at which the current key is valid. */
  private long maxSigningTimeMs = Long.MAX_VALUE;

  private long matchId;

  Signer(byte[] firstKey) {
    privateKeys.add(firstKey);
  }

  SignedRecord signRecord(RecordBody body, long nowMs) {
    int keyIndex = 0;
    while (keyIndex < rotations.size()
        && rotations.get(keyIndex).getSignedAtMs() + ACTIVATION_DELAY_MS <= nowMs) {
      keyIndex++;
    }
    return SignedRecord.signRecord(
        body,
        body instanceof Directory directory ? directory.matchId() : matchId,
        Math.min(nowMs, maxSigningTimeMs),
        keyIndex,
        privateKeys.get(keyIndex));
  }

  SignedRecord signRotation(byte[] nextKey, long nowMs) {
    int keyIndex = rotations.size();
    if (keyIndex == MAX_KEY_INDEX) {
      throw new CommandException(
          CommandResult.Status.CONFLICT,
          "a match allows at most " + MAX_KEY_INDEX + " key rotations");
    }
    maxSigningTimeMs = nowMs + KeyChain.ROTATION_OVERLAP_MS;
    KeyRotation rotation =
        new KeyRotation(HexFormat.of().formatHex(SignedRecord.derivePublicKey(nextKey)));
    return SignedRecord.signRecord(rotation, matchId, nowMs, keyIndex, privateKeys.get(keyIndex));
  }

  void clearPendingRotation() {
    maxSigningTimeMs = Long.MAX_VALUE;
  }

  void addKey(SignedRecord rotation, byte[] privateKey) {
    clearPendingRotation();
    rotations.add(rotation);
    privateKeys.add(privateKey);
  }

  /** Parses a record of the log, and signs it again if it has version 1. */
  SignedRecord loadRecord(byte[] bytes) {
    if (!LegacyRecord.isLegacy(bytes)) {
      return SignedRecord.parseRecord(bytes);
    }
    LegacyRecord legacy = LegacyRecord.parseRecord(bytes);
    if (matchId == 0) {
      checkFirstKey(legacy::isSignedBy);
    }
    int keyIndex = WireReader.checkRange("key index", legacy.keyIndex(), 0, rotations.size());
    return SignedRecord.signRecord(
        legacy.body(),
        legacy.body() instanceof Directory directory ? directory.matchId() : matchId,
        legacy.signedAtMs(),
        keyIndex,
        privateKeys.get(keyIndex));
  }

  void startMatch(SignedRecord firstDirectory) {
    checkFirstKey(firstDirectory::isSignedBy);
    matchId = firstDirectory.getMatchId();
  }

  private void checkFirstKey(Predicate<byte[]> isSignedBy) {
    if (!isSignedBy.test(SignedRecord.derivePublicKey(privateKeys.get(0)))) {
      throw new StorageFormatException(
          "the match was signed with a different key; use its keys or a new data directory");
    }
  }

  List<SignedRecord> getRotations() {
    return rotations;
  }
}
