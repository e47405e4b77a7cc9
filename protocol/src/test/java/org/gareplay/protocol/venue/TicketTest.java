package org.gareplay.protocol.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.gareplay.protocol.access.TicketRegistry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TicketTest {
  private static final byte[] SECRET = new byte[32];
  private static final String AUTHENTICATOR = "15f04c2c2e52d1287e89567ed4de0d5d";
  private static final Ticket TICKET = Ticket.issueTicket(SECRET, 1234, 56);

  @Test
  void shouldMatchGoldenToken() {
    assertThat(TICKET.toToken()).isEqualTo("1234.56." + AUTHENTICATOR);
    assertThat(Ticket.parseToken(TICKET.toToken())).isEqualTo(TICKET);
    assertThat(isValid(TICKET)).isTrue();
  }

  @Test
  void shouldRejectChangedFieldOrOtherSecret() {
    assertThat(
            List.of(
                new Ticket(1235, 56, AUTHENTICATOR),
                new Ticket(1234, 57, AUTHENTICATOR),
                new Ticket(1234, 56, AUTHENTICATOR.substring(0, 30)),
                new Ticket(1234, 56, ""),
                Ticket.issueTicket(new byte[] {1}, 1234, 56)))
        .noneMatch(TicketTest::isValid);
  }

  private static boolean isValid(Ticket ticket) {
    return new TicketRegistry(1).checkTicket(SECRET, ticket) == TicketRegistry.Validity.VALID;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "1.2", "1.2.abc", "-1.2." + AUTHENTICATOR, "9999999999.2." + AUTHENTICATOR})
  void shouldNameExpectedFormOfInvalidToken(String token) {
    assertThatThrownBy(() -> Ticket.parseToken(token))
        .isExactlyInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("PHONE.BLOCK.HEX32");
  }

  @Test
  void shouldNotPrintAuthenticator() {
    assertThat(TICKET.toString()).contains("1234").doesNotContain(AUTHENTICATOR);
  }
}
