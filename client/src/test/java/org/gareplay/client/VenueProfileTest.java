package org.gareplay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.InetSocketAddress;
import java.util.List;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VenueProfileTest {
  private static final VenueProfile PROFILE =
      new VenueProfile(
          new VenueMap(List.of(new VenueMap.Block(-3.5, 1e-15, 0), new VenueMap.Block(4, 2, 1)), 1),
          List.of(
              InetSocketAddress.createUnresolved("edge0.example", 7100),
              InetSocketAddress.createUnresolved("::1", 7101)),
          "ab".repeat(32),
          "AAA=");

  @Test
  void profileSurvivesByteOrderMarkAndCrLf() {
    String text = "\uFEFF" + PROFILE.formatProfile().replace("\n", " \r\n");

    assertThat(VenueProfile.parseProfile(text)).isEqualTo(PROFILE);
  }

  @ParameterizedTest
  @CsvSource({
    "version=2, version is 2",
    "block.1=4 2, block.1 is 4 2",
    "edges_per_sector=2, edge.2 is missing",
    "origin_public_key=ab, origin_public_key is ab"
  })
  void errorNamesTheKey(String override, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> VenueProfile.parseProfile(PROFILE.formatProfile() + override))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void invalidCertificateIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(PROFILE::createTlsFactory)
        .withMessageContaining("ca_certificate");
  }
}
