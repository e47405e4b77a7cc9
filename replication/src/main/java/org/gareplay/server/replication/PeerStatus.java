package org.gareplay.server.replication;

import java.util.EnumSet;
import java.util.Set;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What a replica tells a peer ten times a second.
 *
 * @param restoreId the id in the sender's restored marker, or 0
 * @param echoedIncarnation the receiver's incarnation, as far as the sender knows it
 * @param durableBytes the size of the sender's durable log, or 0 while it does not vote
 * @param witnessedBytes the latest {@code durableBytes} that the sender heard from the receiver
 * @param excludedId the result of {@link Exclusions#findProvenId} on the sender
 * @param lostId the third replica if the sender considers it lost, or {@link Exclusions#NONE}
 * @param damage see {@link LogStore#getDamage}
 * @param runningId see {@link LogReader.State#getRunningId}
 * @param retiredId see {@link MatchRetirement#getLastRetiredId}
 * @param receivedBlobCount the number of blobs that the sender has got from the receiver
 * @param freeBytes the space on the sender's disk
 * @param flags the sender's {@link Flag}s
 */
record PeerStatus(
    long incarnation,
    long dataSetId,
    long restoreId,
    long echoedIncarnation,
    int term,
    LogPosition position,
    long durableBytes,
    long witnessedBytes,
    int excludedId,
    int lostId,
    LogDamage damage,
    long runningId,
    long retiredId,
    int receivedBlobCount,
    long freeBytes,
    Set<Flag> flags) {
  /** The wire code of a flag is its position in this list. */
  enum Flag {
    DISK_FULL,
    /** It could lead. */
    HEALTHY,
    /** No evidence shows that its disk lost data. */
    TRUSTED,
    /** Its log has all that it had before its restart, whatever its disk held. */
    CAUGHT_UP,
    /** It has not caught up, and its {@linkplain Declarations declaration} is in force. */
    DECLARED_CURRENT,
    /** Its data comes from a backup that the peers are meant to copy. */
    RESTORED,
    /** This incarnation has left Raft, so {@code position} is final. */
    STOPPED,
    /** It was started with {@link StartMode#CURRENT_DISK}, whether or not that has an effect. */
    STARTED_WITH_DECLARATION,
    /** It has seen the receiver use its declaration, and no start without one since. */
    RECEIVER_DECLARATION_USED,
    /** It takes part in Raft, and its disk can store a log entry now. */
    ACCEPTS_ENTRIES,
    /** It hears the third replica, which is {@link #HEALTHY}. */
    THIRD_HEALTHY,
    /** As the leader, it could commit a blob with the third replica. */
    THIRD_ACCEPTS_BLOBS,
    /** It ignores the receiver because of its match. */
    RECEIVER_FOREIGN,
    /** It waits for a new match, and the operator has retired that of the receiver. */
    RECEIVER_RETIRED,
    /** It has changes that the log must hold before it records the restore. */
    RESTORE_DEFERRED
  }

  static PeerStatus readFrom(WireReader in) {
    return new PeerStatus(
        in.readInt64(),
        in.readInt64(),
        in.readInt64(),
        in.readInt64(),
        RaftCodec.readTerm(in),
        LogPosition.readFrom(in),
        in.readInt64(),
        in.readInt64(),
        in.readInt8(),
        in.readInt8(),
        LogDamage.readFrom(in),
        in.readInt64(),
        in.readInt64(),
        in.readInt32(),
        in.readInt64(),
        readFlags(in));
  }

  private static Set<Flag> readFlags(WireReader in) {
    Set<Flag> flags = EnumSet.allOf(Flag.class);
    flags.removeIf(flag -> !in.readBoolean());
    return flags;
  }

  byte[] toMessage() {
    WireWriter out = PeerMessageType.STATUS.startMessage();
    out.writeInt64(incarnation)
        .writeInt64(dataSetId)
        .writeInt64(restoreId)
        .writeInt64(echoedIncarnation);
    position.writeTo(out.writeInt32(term)).writeInt64(durableBytes).writeInt64(witnessedBytes);
    damage
        .writeTo(out.writeInt8(excludedId).writeInt8(lostId))
        .writeInt64(runningId)
        .writeInt64(retiredId)
        .writeInt32(receivedBlobCount)
        .writeInt64(freeBytes);
    EnumSet.allOf(Flag.class).forEach(flag -> out.writeBoolean(flags.contains(flag)));
    return out.toByteArray();
  }
}
