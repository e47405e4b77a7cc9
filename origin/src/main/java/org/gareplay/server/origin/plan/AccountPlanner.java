package org.gareplay.server.origin.plan;

import java.util.List;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.state.AccountState;

/** Validates the commands that change operators' accounts. */
public final class AccountPlanner {
  private final AccountState accounts;
  private final MatchTimeService time;

  public AccountPlanner(AccountState accounts, MatchTimeService time) {
    this.accounts = accounts;
    this.time = time;
  }

  /** Refuses a command whose account was removed after its request had been authenticated. */
  public void checkActor(Actor actor) {
    Sha256 tokenHash = actor.tokenHash();
    Account account = tokenHash == null ? null : accounts.findAccount(tokenHash);
    if (tokenHash != null && (account == null || account.removed())) {
      throw new CommandException(
          Status.FORBIDDEN, "operator \"" + actor.name() + "\" has been removed");
    }
    if (account != null && account.isSuspended()) {
      throw new CommandException(Status.FORBIDDEN, account.describeSuspension());
    }
  }

  /** Returns the accounts that {@code command} adds or changes. */
  List<Account> planAccounts(Command.AccountCommand command) {
    if (command instanceof Command.AddAccount add) {
      return List.of(addAccount(add));
    } else if (command instanceof Command.RemoveAccount remove) {
      return requireNamed(remove.name()).stream().map(Account::asRemoved).toList();
    } else if (command instanceof Command.ConfirmAccount confirm) {
      return confirmAccount(confirm.name());
    }
    return ((Command.MergeAccounts) command).accounts().stream().filter(accounts::isNew).toList();
  }

  private Account addAccount(Command.AddAccount command) {
    if (!listNamed(command.name()).isEmpty()) {
      throw new CommandException(
          Status.CONFLICT,
          "operator \""
              + command.name()
              + "\" already exists; remove it to replace its token or role");
    }
    if (accounts.getTotalCount() >= Account.MAX_COUNT) {
      throw new CommandException(
          Status.CONFLICT,
          "the limit of " + Account.MAX_COUNT + " accounts, removed ones included, is reached");
    }
    return new Account(
        command.tokenHash(), command.name(), command.role(), time.getWallClockMs(), 0, false);
  }

  private List<Account> confirmAccount(String name) {
    List<Account> named = requireNamed(name);
    if (named.size() > 1) {
      throw new CommandException(
          Status.CONFLICT,
          "operator \"%s\" has %d tokens; remove it and add it again"
              .formatted(name, named.size()));
    }
    return named.stream().filter(Account::isSuspended).map(Account::asConfirmed).toList();
  }

  private List<Account> requireNamed(String name) {
    List<Account> named = listNamed(name);
    if (named.isEmpty()) {
      throw new CommandException(Status.NOT_FOUND, "operator \"" + name + "\" does not exist");
    }
    return named;
  }

  /** A merge of different logs can yield several accounts of one name. */
  private List<Account> listNamed(String name) {
    return accounts.listAccounts().stream().filter(account -> account.name().equals(name)).toList();
  }
}
