package org.gareplay.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.state.AuditLog;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** Adds, lists, confirms and removes operators' accounts, and serves the audit log. */
public final class OperatorRoutes {
  private static final int SECRET_BYTES = 32;

  record AddRequest(@Nullable String name, @Nullable String role) {}

  /** {@code token} is only in the answer that creates the account. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record OperatorView(
      String name,
      String role,
      @Nullable String createdAt,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean suspended,
      @Nullable String token) {}

  record OperatorList(List<OperatorView> operators) {}

  record AuditView(
      int sequence, String at, String operator, String action, String target, String detail) {}

  record AuditPage(List<AuditView> entries, @Nullable Integer nextBefore) {}

  private final OriginReplica replica;
  private final SecureRandom random = new SecureRandom();

  public OperatorRoutes(OriginReplica replica) {
    this.replica = replica;
  }

  public void addRoutes(ApiRouter router) {
    router.addOperatorRoute("GET session", OperatorRoutes::sendSession);
    router.addOperatorRoute("GET operators", this::listOperators);
    router.addOperatorRoute("POST operators", this::addOperator);
    router.addOperatorRoute("DELETE operators/{name}", this::removeOperator);
    router.addOperatorRoute("POST operators/{name}/confirm", this::confirmOperator);
    router.addOperatorRoute("GET audit", this::listAuditEntries);
  }

  private static void sendSession(Context context) {
    Caller caller = ApiRouter.getCaller(context);
    context.json(new OperatorView(caller.getName(), caller.getRoleLabel(), null, false, null));
  }

  private void listOperators(Context context) {
    context.json(
        new OperatorList(
            replica.queryMatch(match -> match.getAccess().getAccounts().listAccounts()).stream()
                .map(account -> describeAccount(account, null))
                .toList()));
  }

  private void addOperator(Context context) throws IOException {
    AddRequest request = Requests.readJson(context, AddRequest.class);
    byte[] secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    String token = Account.createToken(secret);
    Command.AddAccount command =
        new Command.AddAccount(
            Requests.requireField(request.name(), "name"),
            Account.Role.parseRole(Requests.requireField(request.role(), "role")),
            Account.hashToken(token));
    replica.executeCommand(command);
    Account account = Objects.requireNonNull(replica.findAccount(command.tokenHash()));
    context
        .status(HttpStatus.CREATED)
        .header("Cache-Control", "no-store")
        .json(describeAccount(account, token));
  }

  private void removeOperator(Context context) {
    replica.executeCommand(new Command.RemoveAccount(context.pathParam("name")));
    listOperators(context);
  }

  private void confirmOperator(Context context) {
    replica.executeCommand(new Command.ConfirmAccount(context.pathParam("name")));
    listOperators(context);
  }

  private static OperatorView describeAccount(Account account, @Nullable String token) {
    return new OperatorView(
        account.name(),
        account.role().getLabel(),
        Timestamps.formatTime(account.createdAtMs()),
        account.isSuspended(),
        token);
  }

  private void listAuditEntries(Context context) {
    int limit = Requests.readQueryInteger(context, "limit", 1, 500, 50);
    int before =
        Requests.readQueryInteger(context, "before", 0, Integer.MAX_VALUE, Integer.MAX_VALUE);
    List<AuditLog.Entry> entries =
        replica.queryMatch(match -> match.getAuditLog().listEntries(before, limit));
    int lastSequence = entries.isEmpty() ? 1 : entries.get(entries.size() - 1).sequence();
    context.json(
        new AuditPage(
            entries.stream().map(OperatorRoutes::describeEntry).toList(),
            lastSequence > 1 ? Integer.valueOf(lastSequence) : null));
  }

  private static AuditView describeEntry(AuditLog.Entry entry) {
    return new AuditView(
        entry.sequence(),
        Timestamps.formatTime(entry.timeMs()),
        entry.note().operator(),
        entry.note().action(),
        entry.note().target(),
        entry.note().detail());
  }
}
