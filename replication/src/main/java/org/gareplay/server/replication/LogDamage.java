package org.gareplay.server.replication;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What the valid records of a replica's damaged logs prove about the entries that it lost.
 *
 * @param committed a log with every committed entry ends at no lower term and at no lower index
 * @param end the last entry, which may have been committed although no record says so
 */
record LogDamage(LogPosition committed, LogPosition end) {
  static final LogDamage NONE = new LogDamage(LogPosition.START, LogPosition.START);

  /** A segment file without any log proves only that a match had begun. */
  static final LogDamage MISSING_LOG = new LogDamage(new LogPosition(1, 1), LogPosition.START);

  /** Returns whether a log that ends at {@code position} can hold the committed entries. */
  boolean isCommitCoveredBy(LogPosition position) {
    return position.term() >= committed.term() && position.index() >= committed.index();
  }

  LogDamage mergeWith(LogDamage other) {
    return new LogDamage(
        new LogPosition(
            Math.max(committed.term(), other.committed.term()),
            Math.max(committed.index(), other.committed.index())),
        end.isAtLeast(other.end) ? end : other.end);
  }

  static LogDamage readFrom(WireReader in) {
    return new LogDamage(LogPosition.readFrom(in), LogPosition.readFrom(in));
  }

  WireWriter writeTo(WireWriter out) {
    return end.writeTo(committed.writeTo(out));
  }
}
