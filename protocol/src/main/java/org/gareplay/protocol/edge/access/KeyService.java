package org.gareplay.protocol.edge.access;

import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.jspecify.annotations.Nullable;

/** An edge's view of who may watch. It keeps no state per phone. */
public final class KeyService {
  private final byte[] ticketSecret;
  private final Supplier<KeyChain.Fingerprint> signingKeys;
  private TicketRegistry tickets = new TicketRegistry(0);
  private ContentKey key = ContentKey.NONE;
  private long keyMatchId;

  public KeyService(byte[] ticketSecret, Supplier<KeyChain.Fingerprint> signingKeys) {
    this.ticketSecret = ticketSecret;
    this.signingKeys = signingKeys;
  }

  /** Returns a test for the phone identifiers whose tickets may have become invalid. */
  public IntPredicate applyUpdate(AccessUpdate update) {
    boolean otherMatch = update.matchId() != keyMatchId;
    if (otherMatch || update.key().epoch() > key.epoch()) {
      key = update.key();
      keyMatchId = update.matchId();
    }
    tickets = tickets.applyUpdate(update);
    Set<Integer> revokedIds =
        update.revocations().stream().map(Revocation::phoneId).collect(Collectors.toSet());
    return phoneId -> otherMatch || revokedIds.contains(phoneId);
  }

  /** Returns false for a match ticket until the origin has said which match this is. */
  public boolean canCheckTicket(Ticket ticket) {
    return tickets.canCheckTicket(ticket);
  }

  public TicketRegistry.Validity checkTicket(Ticket ticket) {
    return tickets.checkTicket(ticketSecret, ticket);
  }

  /** Returns the newest key for a phone that holds {@code keyEpoch}, or null if it has that key. */
  public DownlinkMessage.@Nullable KeyDelivery createDelivery(
      int phoneId, int ticketBlock, long matchId, int keyEpoch) {
    if (key.epoch() <= (matchId == keyMatchId ? keyEpoch : 0)) {
      return null;
    }
    Ticket ticket = tickets.issueTicket(ticketSecret, phoneId, ticketBlock);
    return new DownlinkMessage.KeyDelivery(
        createGrant().sealGrant(ticket, DownlinkMessage.KeyDelivery.NONCE));
  }

  /**
   * Answers a request that a neighbour has forwarded. The request is not authenticated, but only
   * the holder of the valid ticket can use the answer.
   */
  public FrameBody.TimeProof createProof(
      long nowUs, UplinkMessage.TimeProofRequest request, boolean stale) {
    Ticket ticket = tickets.issueTicket(ticketSecret, request.phoneId(), request.ticketBlock());
    return new FrameBody.TimeProof(
        request.nonce(),
        nowUs,
        ticket.computeTimeMac(request.nonce(), nowUs, stale),
        key.epoch() == 0 ? null : createGrant().sealGrant(ticket, request.nonce()));
  }

  private KeyGrant createGrant() {
    return new KeyGrant(keyMatchId, key, signingKeys.get());
  }
}
