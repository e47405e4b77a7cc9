package org.gareplay.protocol.venue;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.regex.Pattern;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A fan's credential: a phone identifier and a seat block, authenticated with the venue's ticket
 * secret. A season ticket is valid in every match, and a match ticket in one.
 */
public record Ticket(int phoneId, int block, String authenticator) {
  /** A seat's match ticket has the identifier of its season ticket plus this. */
  public static final int FIRST_MATCH_TICKET_ID = 1_000_000_000;

  private static final int AUTHENTICATOR_BYTES = 16;
  private static final Pattern TOKEN = Pattern.compile("1?\\d{1,9}\\.\\d{1,4}\\.[0-9a-f]{32}");

  /** Issues a season ticket. */
  public static Ticket issueTicket(byte[] secret, int phoneId, int block) {
    return issueTicket(secret, phoneId, block, 0, 0);
  }

  /**
   * Issues the ticket that is valid in match {@code matchId} after {@code serial} revocations of
   * {@code phoneId}.
   */
  public static Ticket issueTicket(
      byte[] secret, int phoneId, int block, long matchId, int serial) {
    WireWriter message =
        new WireWriter().writeString("ticket").writeInt32(phoneId).writeInt32(block);
    if (phoneId >= FIRST_MATCH_TICKET_ID || serial > 0) {
      message.writeInt64(matchId).writeInt8(serial);
    }
    return new Ticket(
        phoneId, block, Hex.toHexString(Hmac.computeHmac(secret, message), 0, AUTHENTICATOR_BYTES));
  }

  /** Returns the MAC of an edge's time, which only edges and this ticket's holder can compute. */
  public long computeTimeMac(long nonce, long edgeTimeUs, boolean edgeStale) {
    WireWriter message =
        new WireWriter()
            .writeString(edgeStale ? "stale time" : "time")
            .writeInt64(nonce)
            .writeInt64(edgeTimeUs);
    return computeMac(message);
  }

  /** Returns the MAC of a period of the turn clock, with which a head marks its frames. */
  public long computeFrameMac(long period) {
    return computeMac(new WireWriter().writeString("frame").writeInt64(period));
  }

  private long computeMac(WireWriter message) {
    return ByteBuffer.wrap(Hmac.computeHmac(getAuthenticatorBytes(), message)).getLong();
  }

  /** Returns a nonce that only this ticket's holder can predict, even if {@code seed} is known. */
  public long deriveNonce(long seed) {
    return computeMac(new WireWriter().writeString("nonce").writeInt64(seed));
  }

  /** Returns the AES key of the grant that answers the request with {@code nonce}. */
  public byte[] deriveWrappingKey(long nonce) {
    return Hmac.computeHmac(
        getAuthenticatorBytes(), new WireWriter().writeString("grant").writeInt64(nonce));
  }

  /** Parses the output of {@link #toToken}. */
  public static Ticket parseToken(String token) {
    if (!TOKEN.matcher(token).matches()) {
      throw new IllegalArgumentException("ticket token must have the form PHONE.BLOCK.HEX32");
    }
    String[] fields = token.split("\\.", -1);
    return new Ticket(Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), fields[2]);
  }

  /** Compares the authenticators in a time that does not depend on their content. */
  public boolean matchesTicket(Ticket expected) {
    return MessageDigest.isEqual(getAuthenticatorBytes(), expected.getAuthenticatorBytes());
  }

  private byte[] getAuthenticatorBytes() {
    return authenticator.getBytes(StandardCharsets.UTF_8);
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
