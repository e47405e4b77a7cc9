package org.gareplay.server.origin;

import java.util.List;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** Derives the leader's changes of content keys and revocations. */
final class AccessPlanner {
  private final OriginHost host;
  private final MatchState state;
  private final AccessState access;
  private final MatchTimeService time;

  AccessPlanner(Replica replica, MatchTimeService time) {
    host = replica.host();
    state = replica.state();
    access = state.getAccess();
    this.time = time;
  }

  /**
   * Returns whether a new directory must bring the first content key, or retire the signing key
   * that a rotation has replaced.
   */
  boolean needsDirectory() {
    SignedRecord directory = state.getDirectoryRecord();
    return !access.hasKeys()
        || directory == null
        || directory.getKeyIndex() < state.getSigner().getKeyIndex(time.getNowMs());
  }

  /** Returns null if the match has its keys. */
  @Nullable AccessChange planFirstKey() {
    return access.hasKeys() ? null : new AccessChange(host.drawSecret(), 1, List.of());
  }

  /** Replaces all content keys: phones may hold later ones than a restored log has released. */
  AccessChange planNewKeys() {
    return new AccessChange(host.drawSecret(), Math.max(1, access.getReleasedEpoch()), List.of());
  }

  boolean isReleaseDue() {
    return access.isReleaseDue(time.getNowMs());
  }

  AccessChange planRelease() {
    return new AccessChange(access.getReleasedEpoch() + 1, List.of());
  }

  /** Leaves out the revocations that are in force already. */
  AccessChange planRevocations(Command.RevokeTickets command) {
    List<Revocation> revocations =
        command.revocations().stream()
            .filter(next -> next.serial() > access.getTickets().getSerial(next.phoneId()))
            .distinct()
            .toList();
    if (access.getReleasedEpoch() == ContentKey.MAX_EPOCH
        || access.getRevocationCount() + revocations.size() > AccessUpdate.MAX_REVOCATION_COUNT) {
      throw new CommandException(
          CommandResult.Status.CONFLICT,
          "a match allows at most %d revocations and %d content keys"
              .formatted(AccessUpdate.MAX_REVOCATION_COUNT, ContentKey.MAX_EPOCH));
    }
    return new AccessChange(access.getReleasedEpoch(), revocations);
  }
}
