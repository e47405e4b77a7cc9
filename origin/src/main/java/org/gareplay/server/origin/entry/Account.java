package org.gareplay.server.origin.entry;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * An operator's account. Its token identifies it, its revision only rises, and its removal is
 * final, so copies from different logs can be merged in any order.
 *
 * @param createdAtMs wall-clock time
 * @param revision odd while the account is suspended: from a restore until its confirmation
 */
public record Account(
    Sha256 tokenHash, String name, Role role, long createdAtMs, int revision, boolean removed) {
  /** Includes the removed accounts, which are kept so that no older copy revives them. */
  public static final int MAX_COUNT = 10_000;

  /** The size of the largest encoded account. */
  static final int MAX_BYTES = 104;

  private static final String TOKEN_PREFIX = "operator-";
  private static final Pattern TOKEN = Pattern.compile(TOKEN_PREFIX + "[0-9a-f]{64}");

  /** Each role includes the rights of those before it. */
  public enum Role {
    VIEWER,
    MODERATOR,
    EDITOR,
    ADMIN;

    public static Role parseRole(String text) {
      return Arrays.stream(values())
          .filter(role -> role.getLabel().equals(text))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException("role must be viewer, moderator, editor or admin"));
    }

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }

    public boolean includes(Role other) {
      return compareTo(other) >= 0;
    }
  }

  /** {@code secret} has 32 random bytes, so the token's hash needs neither salt nor stretching. */
  public static String createToken(byte[] secret) {
    return TOKEN_PREFIX + HexFormat.of().formatHex(secret);
  }

  public static boolean isToken(String text) {
    return TOKEN.matcher(text).matches();
  }

  public static Sha256 hashToken(String token) {
    return Sha256.hashBytes(token.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns whether this is a later state than {@code held}, another copy of the same account. */
  public boolean supersedes(@Nullable Account held) {
    return held == null || (!held.removed && (removed || revision > held.revision));
  }

  public Account asRemoved() {
    return new Account(tokenHash, name, role, createdAtMs, revision, true);
  }

  public boolean isSuspended() {
    return revision % 2 == 1;
  }

  public String describeSuspension() {
    return "operator \"%s\" is suspended since a restore, until an admin runs 'operator confirm'"
        .formatted(name);
  }

  public Account asSuspended() {
    return new Account(tokenHash, name, role, createdAtMs, revision | 1, removed);
  }

  public Account asConfirmed() {
    return new Account(tokenHash, name, role, createdAtMs, revision + revision % 2, removed);
  }

  static Account readFrom(WireReader in) {
    return new Account(
        Sha256.readFrom(in),
        in.readString(),
        Role.parseRole(in.readString()),
        in.readInt64(),
        in.readInt32(),
        in.readBoolean());
  }

  static void writeAccount(WireWriter out, Account account) {
    account.tokenHash.writeTo(out).writeString(account.name).writeString(account.role.getLabel());
    out.writeInt64(account.createdAtMs).writeInt32(account.revision).writeBoolean(account.removed);
  }
}
