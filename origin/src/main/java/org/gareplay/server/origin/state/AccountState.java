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

  /** What this replica carries from earlier matches, and the log does not hold yet. */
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

  /** Returns whether committing {@code account} would add or remove one. */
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

  public Collection<Account> getCarriedAccounts() {
    return carriedByTokenHash.values();
  }
}
