package org.gareplay.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.record.SegmentId;
import org.junit.jupiter.api.Test;

class SegmentCipherTest {
  private static final ContentKey KEY = new ContentKey(7, 1, 2);
  private static final SegmentId SEGMENT = new SegmentId(77, 5, 1);

  @Test
  void shouldMatchKeystreamsFromOpenSslAtAnyChunkBoundary() {
    SegmentCipher cipher = new SegmentCipher(KEY, SEGMENT, 9);

    LayerChunk layers =
        Layers.mergeChunks(
            Stream.of(3, 0, 17).map(length -> cipher.encryptChunk(createZeros(length))).toList());

    assertThat(Hex.toHexString(layers.keyBytes()))
        .isEqualTo("5a8617b41fea130ffee4a02c3435f1f146a32b5e");
    assertThat(Hex.toHexString(layers.dependentBytes()))
        .isEqualTo("7e9f1c1191bc9d7f3eac6d3af42dfbbc49435d9c");
  }

  @Test
  void shouldUseAnotherKeystreamForEachKeySegmentRenditionAndNonce() {
    List<SegmentCipher> ciphers =
        List.of(
            new SegmentCipher(KEY, SEGMENT, 9),
            new SegmentCipher(KEY, SEGMENT, 10),
            new SegmentCipher(KEY, SEGMENT.withRendition(0), 9),
            new SegmentCipher(KEY, SEGMENT.withNumber(6), 9),
            new SegmentCipher(KEY, new SegmentId(78, 5, 1), 9),
            new SegmentCipher(KEY.deriveKey(6), SEGMENT, 9));

    assertThat(ciphers)
        .map(cipher -> Hex.toHexString(cipher.encryptChunk(createZeros(16)).keyBytes()))
        .doesNotHaveDuplicates();
  }

  @Test
  void shouldDeriveEarlierKeysAndNoLaterKey() {
    KeyRing ring = new KeyRing();
    ring.addKey(KEY);

    assertThat(Hex.toHexString(ring.deriveKey(6).toBytes()))
        .isEqualTo("0006f0a50d96684af1625a3805811ad79315");
    assertThat(ring.deriveKey(8)).isNull();
  }

  @Test
  void shouldDeriveTheSameKeyFromAnyLaterKey() {
    KeyRing origin = new KeyRing();
    origin.addKey(ContentKey.createLastKey(new byte[32]));
    KeyRing phone = new KeyRing();
    phone.addKey(origin.deriveKey(600));

    assertThat(List.of(1, 513, 512, 256, 599))
        .allSatisfy(epoch -> assertThat(phone.deriveKey(epoch)).isEqualTo(origin.deriveKey(epoch)));
  }

  private static LayerChunk createZeros(int length) {
    return new LayerChunk(new byte[length], new byte[length], 0, false);
  }
}
