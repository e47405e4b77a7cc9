package org.gareplay.protocol.venue;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A fan's credential: a phone identifier and a seat block, authenticated with the venue's ticket
 * secret. Edges verify it without shared state.
 */
public record Ticket(int phoneId, int block, String authenticator) {
  private static final int AUTHENTICATOR_BYTES = 16;

  public static Ticket issueTicket(byte[] secret, int phoneId, int block) {
    WireWriter message =
        new WireWriter().writeString("ticket").writeInt32(phoneId).writeInt32(block);
    return new Ticket(
        phoneId, block, Hex.toHexString(computeHmac(secret, message), 0, AUTHENTICATOR_BYTES));
  }

  /** Returns the MAC of an edge's time, which only edges and this ticket's holder can compute. */
  public long computeTimeMac(long nonce, long edgeTimeUs) {
    WireWriter message =
        new WireWriter().writeString("time").writeInt64(nonce).writeInt64(edgeTimeUs);
    return ByteBuffer.wrap(computeHmac(authenticator.getBytes(StandardCharsets.UTF_8), message))
        .getLong();
  }

  private static byte[] computeHmac(byte[] key, WireWriter message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac.doFinal(message.toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HmacSHA256 is unavailable", e);
    }
  }

  /** Parses the output of {@link #toToken}. */
  public static Ticket parseToken(String token) {
    if (!token.matches("\\d{1,9}\\.\\d{1,4}\\.[0-9a-f]{32}")) {
      throw new IllegalArgumentException("ticket token must have the form PHONE.BLOCK.HEX32");
    }
    String[] fields = token.split("\\.", -1);
    return new Ticket(Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), fields[2]);
  }

  public boolean isAuthentic(byte[] secret) {
    return MessageDigest.isEqual(
        authenticator.getBytes(StandardCharsets.UTF_8),
        issueTicket(secret, phoneId, block).authenticator.getBytes(StandardCharsets.UTF_8));
  }

  public String toToken() {
    return phoneId + "." + block + "." + authenticator;
  }

  /** Omits the authenticator, so that logs do not leak it. */
  @Override
  public String toString() {
    return "Ticket[phoneId=" + phoneId + ", block=" + block + "]";
  }
}
