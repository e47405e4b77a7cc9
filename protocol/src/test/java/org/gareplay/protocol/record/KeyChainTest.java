package org.gareplay.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.testing.TestOrigin;
import org.junit.jupiter.api.Test;

class KeyChainTest {
  private static final long ROTATED_AT_MS = 1_000_000;

  private final KeyChain keys =
      new KeyChain(Hex.decode(TestOrigin.getPublicKeyHex(0)), 0, SignedRecord::isSignedBy);

  @Test
  void shouldAcceptSuccessorOnlyAfterRotation() {
    SignedRecord record = signDirectory(1, ROTATED_AT_MS);

    assertThat(keys.acceptRecord(record)).isFalse();
    assertThat(keys.acceptRecord(signRotation(0, 1))).isTrue();
    assertThat(keys.acceptRecord(record)).isTrue();
  }

  @Test
  void shouldAcceptReplacedKeyOnlyForRecordsDatedWithinOverlap() {
    keys.acceptRecord(signRotation(0, 1));
    long overlapEndMs = ROTATED_AT_MS + KeyChain.ROTATION_OVERLAP_MS;

    assertThat(keys.acceptRecord(signDirectory(0, 0))).isTrue();
    assertThat(keys.acceptRecord(signDirectory(0, overlapEndMs))).isTrue();
    assertThat(keys.acceptRecord(signDirectory(0, overlapEndMs + 1))).isFalse();
  }

  @Test
  void shouldLearnRotationsOnceAndInOrder() {
    SignedRecord first = signRotation(0, 1);
    SignedRecord second = signRotation(1, 2);
    List.of(second, first, first, second, first).forEach(keys::acceptRecord);

    assertThat(keys.getRotations()).containsExactly(first, second);
    assertThat(keys.acceptRecord(signDirectory(2, ROTATED_AT_MS))).isTrue();
  }

  @Test
  void shouldNotLetReplacedKeyIntroduceAnotherSuccessor() {
    SignedRecord rotation = signRotation(0, 1);
    keys.acceptRecord(rotation);
    keys.acceptRecord(signRotation(0, 9));

    assertThat(keys.getRotations()).containsExactly(rotation);
    assertThat(List.of(0, 1, 2))
        .noneMatch(
            keyIndex ->
                keys.acceptRecord(
                    SignedRecord.signRecord(
                        Directory.EMPTY, 0, keyIndex, TestOrigin.getPrivateKey(9))));
  }

  @Test
  void shouldRejectSelfSignedRotation() {
    KeyRotation rotation = new KeyRotation(TestOrigin.getPublicKeyHex(9));

    assertThat(
            keys.acceptRecord(SignedRecord.signRecord(rotation, 0, 0, TestOrigin.getPrivateKey(9))))
        .isFalse();
    assertThat(keys.getRotations()).isEmpty();
  }

  private static SignedRecord signRotation(int keyIndex, int successorIndex) {
    return SignedRecord.signRecord(
        new KeyRotation(TestOrigin.getPublicKeyHex(successorIndex)),
        ROTATED_AT_MS,
        keyIndex,
        TestOrigin.getPrivateKey(keyIndex));
  }

  private static SignedRecord signDirectory(int keyIndex, long signedAtMs) {
    return SignedRecord.signRecord(
        Directory.EMPTY, signedAtMs, keyIndex, TestOrigin.getPrivateKey(keyIndex));
  }
}
