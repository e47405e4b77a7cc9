package org.gareplay.server.origin.service;

import java.util.List;
import java.util.stream.Stream;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.LaterRestrictions;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.AccessState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits this replica's {@link CarriedAccess} and {@link LaterRestrictions}. Each replica does,
 * since any may have lagged.
 */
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
    // Only this replica has them, and no replica serves before the log records the restore.
    replica.log().deferOwnRestore(() -> !access.getLaterRestrictions().isEmpty());
  }

  public void submitDueCommand() {
    if (!access.hasCarriedAccess() || !access.hasKeys() || replica.context().getNowUs() < dueUs) {
      return;
    }
    dueUs = Long.MAX_VALUE;
    LaterRestrictions later = access.getLaterRestrictions();
    if (!access.getCarriedPhoneIds().isEmpty()) {
      List<Revocation> revocations =
          limitBatch(access.getCarriedPhoneIds().stream().map(id -> new Revocation(id, 1)));
      submitCommand(
          new Command.RevokeTickets(revocations),
          () -> revocations.forEach(next -> access.getCarriedPhoneIds().remove(next.phoneId())));
    } else if (!later.serialsByPhoneId().isEmpty()) {
      List<Revocation> revocations =
          limitBatch(
              later.serialsByPhoneId().entrySet().stream()
                  .map(entry -> new Revocation(entry.getKey(), entry.getValue())));
      submitCommand(
          new Command.RepeatRevocations(revocations),
          () -> revocations.forEach(next -> later.serialsByPhoneId().remove(next.phoneId())));
    } else if (!later.deletedUploadNames().isEmpty()) {
      String name = later.deletedUploadNames().iterator().next();
      submitCommand(
          new Command.DeleteUpload(name, Clip.OPERATOR),
          () -> later.deletedUploadNames().remove(name));
    } else if (!later.clipNames().isEmpty()) {
      String name = later.clipNames().iterator().next();
      submitCommand(new Command.ModerateClip(name, false), () -> later.clipNames().remove(name));
    } else {
      submitCommand(createOtherCommand(), () -> {});
    }
  }

  private static List<Revocation> limitBatch(Stream<Revocation> revocations) {
    return revocations.limit(Command.RevokeTickets.MAX_COUNT).toList();
  }

  /** Runs {@code onEnd} once the command is in force, or a repetition cannot succeed. */
  private void submitCommand(Command command, Runnable onEnd) {
    commands.submitCarriedCommand(
        command,
        result -> {
          dueUs = replica.context().getNowUs() + (result.isOk() ? 0 : RETRY_DELAY_US);
          boolean refused =
              result.status() == CommandResult.Status.CONFLICT
                  || result.status() == CommandResult.Status.NOT_FOUND;
          if (refused) {
            logger.error(
                "Cannot repeat an earlier {}: {}",
                command.getClass().getSimpleName(),
                result.message());
          }
          if (result.isOk() || refused) {
            onEnd.run();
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
