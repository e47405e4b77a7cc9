package org.gareplay.protocol.access;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What the origin tells an edge, and no phone: the newest content key, together with every
 * revocation before it that the edge lacks.
 *
 * @param matchId the match id of signed records and of {@code key}, which each restore replaces
 * @param ticketMatchId the match id of tickets, which a restore keeps
 */
public record AccessUpdate(
    long matchId, long ticketMatchId, ContentKey key, List<Revocation> revocations) {
  /** Keeps the first update of an edge at 5 MB. */
  public static final int MAX_REVOCATION_COUNT = 1_000_000;

  public static AccessUpdate readFrom(WireReader reader) {
    long matchId = reader.readInt64();
    long ticketMatchId = reader.readInt64();
    ContentKey key = ContentKey.readFrom(reader);
    List<Revocation> revocations = new ArrayList<>();
    int count = reader.readInt32("revocation count", 0, MAX_REVOCATION_COUNT);
    while (revocations.size() < count) {
      revocations.add(Revocation.readFrom(reader));
    }
    return new AccessUpdate(matchId, ticketMatchId, key, revocations);
  }

  public void writeTo(WireWriter writer) {
    writer
        .writeInt64(matchId)
        .writeInt64(ticketMatchId)
        .writeBytes(key.toBytes())
        .writeInt32(revocations.size());
    revocations.forEach(revocation -> Revocation.writeRevocation(writer, revocation));
  }
}
