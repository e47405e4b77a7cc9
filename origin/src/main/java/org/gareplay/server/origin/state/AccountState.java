package org.gareplay.server.origin.state;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.origin.entry.Account;
import org.jspecify.annotations.Nullable;

/** The operators' committed accounts, the removed ones included. */
public final class AccountState {
  private final Map<Sha256, Account> accountsByTokenHash = new ConcurrentHashMap<>();

  /** What this replica carries from earlier matches or a restore, and the log does not hold yet. */
  private final Map<Sha256, Account> carriedByTokenHash = new LinkedHashMap<>();

  AccountState() {}

  /** Must precede the first entry. */
  void setCarriedAccounts(List<Account> accounts) {
    accounts.forEach(account -> carriedByTokenHash.put(account.tokenHash(), account));
  }

  void applyAccount(Account account) {
    if (isNew(account)) {
      accountsByTokenHash.put(account.tokenHash(), account);
    }
    carriedByTokenHash.computeIfPresent(
        account.tokenHash(), (hash, carried) -> isNew(carried) ? carried : null);
  }

  /** A backup lacks the later removals, and no other directory can prove that it has them all. */
  void suspendAccounts() {
    accountsByTokenHash.forEach(carriedByTokenHash::putIfAbsent);
    carriedByTokenHash.replaceAll((hash, account) -> account.asSuspended());
    carriedByTokenHash.values().removeIf(account -> !isNew(account));
  }

  /** Returns whether committing {@code account} would change the state. */
  public boolean isNew(Account account) {
    return account.supersedes(findAccount(account.tokenHash()));
  }

  /** Any thread may call this. */
  public @Nullable Account findAccount(Sha256 tokenHash) {
    return accountsByTokenHash.get(tokenHash);
  }

  /** Returns the accounts that have not been removed, by name. */
  public List<Account> listAccounts() {
    return accountsByTokenHash.values().stream()
        .filter(account -> !account.removed())
        .sorted(Comparator.comparing(Account::name).thenComparingLong(Account::createdAtMs))
        .toList();
  }

  public int getTotalCount() {
    return accountsByTokenHash.size();
  }

  /** Returns whether the log holds all that this replica carries. */
  public boolean isSettled() {
    return carriedByTokenHash.isEmpty();
  }

  public Collection<Account> getCarriedAccounts() {
    return carriedByTokenHash.values();
  }
}
