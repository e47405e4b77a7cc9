package org.gareplay.server.origin;

import java.util.List;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A log entry's change to who may watch.
 *
 * @param secret the source of all content keys if the match starts or has been restored, otherwise
 *     empty
 * @param releasedEpoch the newest content key that edges may hand out
 */
@SuppressWarnings("ArrayRecordComponent") // The array keeps the secret out of toString.
record AccessChange(byte[] secret, int releasedEpoch, List<Revocation> revocations) {
  AccessChange(int releasedEpoch, List<Revocation> revocations) {
    this(new byte[0], releasedEpoch, revocations);
  }

  static AccessChange readFrom(WireReader in) {
    return new AccessChange(
        in.readBlob(),
        in.readUint16(),
        in.readList(Command.RevokeTickets.MAX_COUNT, Revocation::readFrom));
  }

  void writeTo(WireWriter out) {
    out.writeBlob(secret)
        .writeInt16(releasedEpoch)
        .writeList(revocations, Revocation::writeRevocation);
  }
}
