package org.gareplay.protocol.access;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gareplay.protocol.venue.Ticket;

/**
 * Decides which tickets are valid in one match. It stores only revocations, so its size does not
 * depend on the number of seats. Thread-safe.
 */
public final class TicketRegistry {
  /** What a ticket is worth in this match. A ticket of another match is {@code INVALID}. */
  public enum Validity {
    VALID,
    REVOKED,
    INVALID
  }

  /**
   * From this serial on, a ticket is valid in only one incarnation of its match. A seat's
   * revocation after a restore jumps here, and so covers all tickets that the backup lacks.
   */
  public static final int FIRST_INCARNATION_SERIAL = 128;

  private final long matchId;
  private volatile long incarnationId;
  private final Map<Integer, Integer> serialsByPhoneId = new ConcurrentHashMap<>();

  /** With a {@code matchId} of 0, only season tickets are valid. */
  public TicketRegistry(long matchId) {
    this.matchId = matchId;
    incarnationId = matchId;
  }

  /** Sets the match id of signed records, which each restore replaces. */
  public void setIncarnationId(long incarnationId) {
    this.incarnationId = incarnationId;
  }

  public long getMatchId() {
    return matchId;
  }

  /** Returns this registry with the update added, or a new one if that is of another match. */
  public TicketRegistry applyUpdate(AccessUpdate update) {
    TicketRegistry registry =
        update.ticketMatchId() == matchId ? this : new TicketRegistry(update.ticketMatchId());
    registry.setIncarnationId(update.matchId());
    registry.addRevocations(update.revocations());
    return registry;
  }

  public void addRevocations(List<Revocation> revocations) {
    revocations.forEach(
        revocation -> serialsByPhoneId.merge(revocation.phoneId(), revocation.serial(), Math::max));
  }

  /** Returns how often the ticket of {@code phoneId} has been revoked. */
  public int getSerial(int phoneId) {
    return serialsByPhoneId.getOrDefault(phoneId, 0);
  }

  /** Returns the only valid ticket of {@code phoneId} and {@code block}. */
  public Ticket issueTicket(byte[] secret, int phoneId, int block) {
    return issueTicket(secret, phoneId, block, getSerial(phoneId));
  }

  /** Returns the ticket that is valid after {@code serial} revocations of {@code phoneId}. */
  public Ticket issueTicket(byte[] secret, int phoneId, int block, int serial) {
    return Ticket.issueTicket(
        secret,
        phoneId,
        block,
        serial < FIRST_INCARNATION_SERIAL ? matchId : incarnationId,
        serial);
  }

  /** Returns false for a match ticket while the match is unknown. */
  public boolean canCheckTicket(Ticket ticket) {
    return matchId != 0 || ticket.phoneId() < Ticket.FIRST_MATCH_TICKET_ID;
  }

  public Validity checkTicket(byte[] secret, Ticket ticket) {
    int validSerial = getSerial(ticket.phoneId());
    int serial = findSerial(secret, ticket, validSerial);
    if (serial < 0) {
      return Validity.INVALID;
    }
    return serial >= validSerial ? Validity.VALID : Validity.REVOKED;
  }

  /**
   * Returns the serial of a ticket of this match, or -1 for any other. That includes replacements
   * which this registry does not know, because a restore has undone their predecessors' revocation.
   */
  public int findSerial(byte[] secret, Ticket ticket) {
    return findSerial(secret, ticket, Revocation.MAX_SERIAL - 1);
  }

  private int findSerial(byte[] secret, Ticket ticket, int maxSerial) {
    for (int serial = 0; serial <= maxSerial; serial++) {
      if (ticket.matchesTicket(issueTicket(secret, ticket.phoneId(), ticket.block(), serial))) {
        return serial;
      }
    }
    return -1;
  }
}
