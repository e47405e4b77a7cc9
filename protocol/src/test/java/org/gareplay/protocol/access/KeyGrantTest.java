package org.gareplay.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.venue.Ticket;
import org.junit.jupiter.api.Test;

class KeyGrantTest {
  private static final byte[] SECRET = new byte[32];
  private static final Ticket TICKET = Ticket.issueTicket(SECRET, 7, 3);
  private static final KeyGrant GRANT =
      new KeyGrant(5, new ContentKey(6, 1, 2), KeyChain.Fingerprint.EMPTY);

  @Test
  void shouldOpenOnlyIntactAndWithItsTicketAndNonce() {
    KeyGrant.Sealed sealed = GRANT.sealGrant(TICKET, 9);
    String hex = sealed.ciphertextHex();
    KeyGrant.Sealed changed = new KeyGrant.Sealed(hex.substring(2) + hex.substring(0, 2));

    assertThat(sealed.openGrant(TICKET, 9)).isEqualTo(GRANT);
    assertThat(sealed.openGrant(TICKET, 10)).isNull();
    assertThat(sealed.openGrant(Ticket.issueTicket(SECRET, 8, 3), 9)).isNull();
    assertThat(sealed.openGrant(Ticket.issueTicket(SECRET, 7, 3, 5, 1), 9)).isNull();
    assertThat(changed.openGrant(TICKET, 9)).isNull();
  }
}
