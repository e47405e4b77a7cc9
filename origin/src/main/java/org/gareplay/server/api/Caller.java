package org.gareplay.server.api;

import java.util.Objects;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.Clip;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param phoneId a fan's ticket, or {@link Clip#OPERATOR}
 * @param role null for a fan
 * @param actor null for a fan and for another replica, whose changes are not audited
 */
record Caller(int phoneId, Account.@Nullable Role role, @Nullable Actor actor) {
  static final Caller ADMIN_TOKEN =
      new Caller(Clip.OPERATOR, Account.Role.ADMIN, Actor.ADMIN_TOKEN);
  static final Caller REPLICA = new Caller(Clip.OPERATOR, Account.Role.ADMIN, null);

  /** Stands for all tickets and accounts that this replica does not know to be valid yet. */
  static final Caller UNVERIFIED = forTicket(Integer.MIN_VALUE);

  static Caller forTicket(int phoneId) {
    return new Caller(phoneId, null, null);
  }

  static Caller forAccount(Account account) {
    return new Caller(
        Clip.OPERATOR, account.role(), new Actor(account.name(), account.tokenHash()));
  }

  String getName() {
    return Objects.requireNonNull(actor).name();
  }

  String getRoleLabel() {
    return Objects.requireNonNull(role).getLabel();
  }
}
