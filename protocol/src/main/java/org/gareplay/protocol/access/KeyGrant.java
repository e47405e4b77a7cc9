package org.gareplay.protocol.access;

import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.Wrapper;
import org.bouncycastle.crypto.engines.AESWrapEngine;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What an edge tells the holder of a valid ticket: the current match, its newest content key, and
 * its signing keys. It does not depend on any signing key, so it still holds after one has leaked.
 */
public record KeyGrant(long matchId, ContentKey key, KeyChain.Fingerprint signingKeys) {
  /** A grant under AES key wrap (RFC 3394), which only one ticket's holder can open. */
  public record Sealed(String ciphertextHex) {
    private static final int BYTE_COUNT = 48;

    public static Sealed readFrom(WireReader reader) {
      return new Sealed(Hex.toHexString(reader.readBytes(BYTE_COUNT)));
    }

    public WireWriter writeTo(WireWriter writer) {
      return writer.writeBytes(Hex.decode(ciphertextHex));
    }

    /** Returns null unless this was sealed for {@code ticket} and {@code nonce}, and is intact. */
    public @Nullable KeyGrant openGrant(Ticket ticket, long nonce) {
      WireReader reader;
      try {
        reader =
            new WireReader(
                createWrapper(false, ticket, nonce)
                    .unwrap(Hex.decode(ciphertextHex), 0, BYTE_COUNT));
      } catch (InvalidCipherTextException e) {
        return null;
      }
      return new KeyGrant(
          reader.readInt64(), ContentKey.readFrom(reader), KeyChain.Fingerprint.readFrom(reader));
    }
  }

  /** {@code nonce} identifies the request, so that a neighbour cannot replay an older answer. */
  public Sealed sealGrant(Ticket ticket, long nonce) {
    byte[] plaintext =
        signingKeys
            .writeTo(new WireWriter().writeInt64(matchId).writeBytes(key.toBytes()))
            .toByteArray();
    return new Sealed(
        Hex.toHexString(createWrapper(true, ticket, nonce).wrap(plaintext, 0, plaintext.length)));
  }

  private static Wrapper createWrapper(boolean wrapping, Ticket ticket, long nonce) {
    Wrapper wrapper = new AESWrapEngine();
    wrapper.init(wrapping, new KeyParameter(ticket.deriveWrappingKey(nonce)));
    return wrapper;
  }
}
