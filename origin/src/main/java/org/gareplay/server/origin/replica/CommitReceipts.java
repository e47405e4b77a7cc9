package org.gareplay.server.origin.replica;

import java.nio.ByteBuffer;
import org.gareplay.protocol.venue.Hmac;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.OriginMessage.CommitReceipt;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Notices old disks that no replica can notice. The leader gives each client a receipt for its
 * committed log, and a later leader of the same incarnation must hold that log.
 */
public final class CommitReceipts {
  private final Replica replica;
  private final ReplicatedLog log;
  private final MatchTimeService time;
  private int requestedIndex;
  private CommitReceipt latest = CommitReceipt.NONE;

  /** A receipt from a later term, which shows a loss only if this replica still leads. */
  private @Nullable CommitReceipt unconfirmed;

  private long unconfirmedSinceMs;

  public CommitReceipts(Replica replica, MatchTimeService time) {
    this.replica = replica;
    this.time = time;
    log = replica.log();
  }

  public void onChangeApplied(int logIndex, Change change) {
    if (change.isRequested()) {
      requestedIndex = logIndex;
    }
  }

  /**
   * Covers only what clients have asked for. A leader's own entries on an old disk would otherwise
   * make the current disk look old too.
   */
  public CommitReceipt issueReceipt() {
    if (latest.index() != requestedIndex) {
      latest = signReceipt(log.getTerm(), requestedIndex, log.getPrefixChecksum(requestedIndex));
    }
    return latest;
  }

  private CommitReceipt signReceipt(int term, int index, int checksum) {
    long matchId = replica.state().getDirectory().matchId();
    WireWriter message = new WireWriter().writeString("commit receipt");
    new CommitReceipt(matchId, term, index, checksum, 0).writeTo(message);
    long mac = ByteBuffer.wrap(Hmac.computeHmac(replica.config().signingKey(), message)).getLong();
    return new CommitReceipt(matchId, term, index, checksum, mac);
  }

  /** Returns whether the serving leader may answer a client that shows {@code receipt}. */
  public boolean checkReceipt(CommitReceipt receipt) {
    if (!isMissing(receipt)) {
      return true;
    }
    if (unconfirmed == null || !isMissing(unconfirmed)) {
      unconfirmed = receipt;
      unconfirmedSinceMs = time.getNowMs();
    }
    if (receipt.term() <= log.getTerm() || time.getConfirmedTimeMs() > unconfirmedSinceMs) {
      log.markOutdated();
    }
    return false;
  }

  /** Returns whether {@code receipt} is authentic, and names entries that are not applied here. */
  private boolean isMissing(CommitReceipt receipt) {
    return (receipt.index() > log.getAppliedIndex()
            || log.getPrefixChecksum(receipt.index()) != receipt.checksum())
        && receipt.equals(signReceipt(receipt.term(), receipt.index(), receipt.checksum()));
  }
}
