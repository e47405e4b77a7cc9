package org.gareplay.server.origin.service;

import java.util.List;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.AccessState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits this replica's {@link CarriedAccess}. Each replica does, since any may have lagged. */
public final class CarriedAccessService {
  private static final Logger logger = LoggerFactory.getLogger(CarriedAccessService.class);
  private static final long RETRY_DELAY_US = 1_000_000;

  private final Replica replica;
  private final AccessState access;
  private final CommandService commands;
  private long dueUs;

  public CarriedAccessService(Replica replica, CommandService commands) {
    this.replica = replica;
    this.commands = commands;
    access = replica.state().getAccess();
  }

  public void submitDueCommand() {
    if (!access.hasCarriedAccess() || !access.hasKeys() || replica.context().getNowUs() < dueUs) {
      return;
    }
    List<Revocation> revocations =
        access.getCarriedPhoneIds().stream()
            .limit(Command.RevokeTickets.MAX_COUNT)
            .map(phoneId -> new Revocation(phoneId, 1))
            .toList();
    dueUs = Long.MAX_VALUE;
    commands.submitCommand(
        revocations.isEmpty() ? createOtherCommand() : new Command.RevokeTickets(revocations),
        result -> {
          dueUs = replica.context().getNowUs() + (result.isOk() ? 0 : RETRY_DELAY_US);
          if (result.status() == CommandResult.Status.CONFLICT) {
            logger.error(
                "Cannot revoke {} season tickets of earlier matches: {}",
                revocations.size(),
                result.message());
            revocations.forEach(refused -> access.getCarriedPhoneIds().remove(refused.phoneId()));
          }
        });
  }

  private Command createOtherCommand() {
    return access.isRotationCarried()
        ? new Command.RetireFirstKey(replica.host().drawSecret())
        : new Command.MergeAccounts(
            access.getAccounts().getCarriedAccounts().stream()
                .limit(Command.MergeAccounts.MAX_COUNT)
                .toList());
  }
}
