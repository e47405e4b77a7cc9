package org.gareplay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VenueProfileTest {
  private static final VenueProfile PROFILE =
      new VenueProfile(
          new VenueMap(
              List.of(new VenueMap.Block(-3.5, 1e-15, 0), new VenueMap.Block(4, 2, 14.5, 1)), 1),
          List.of(
              InetSocketAddress.createUnresolved("edge0.example", 7100),
              InetSocketAddress.createUnresolved("::1", 7101)),
          "ab".repeat(32),
          "AAA=",
          new RadioProfile(40, Rate.MBPS_24, -3, false, true, true),
          List.of(URI.create("https://origin-0.example:8443"), URI.create("http://[::1]:8100")));

  @Test
  void profileSurvivesByteOrderMarkAndCrLf() {
    String text = "\uFEFF" + PROFILE.formatProfile().replace("\n", " \r\n");

    assertThat(VenueProfile.parseProfile(text)).isEqualTo(PROFILE);
  }

  @ParameterizedTest
  @CsvSource({
    "version=2, version is 2",
    "radio=30 54 15 true true true, radio is 30 54",
    "origin.1=file:///etc, origin.1 is file",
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
  void profileKeepsARadioWithoutAggregation() {
    VenueProfile profile =
        VenueProfile.parseProfile(PROFILE.formatProfile() + "radio_aggregation=false");

    assertThat(profile.radio().getAggregation()).isEqualTo(1);
    assertThat(VenueProfile.parseProfile(profile.formatProfile())).isEqualTo(profile);
    assertThat(PROFILE.listRadioContradictions(profile.radio()))
        .containsExactly("radio.aggregation is true in the venue file, but false on this radio");
    assertThat(profile.listRadioContradictions(PROFILE.radio())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"20", "40", "80"})
  void multicastRadioSendsAtTheDeclaredRateAtEveryWidth(int widthMhz) {
    RadioProfile radio = MulticastRadio.createProfile(new RadioProfile(widthMhz, Rate.MBPS_6, 15));

    assertThat(radio.getAggregation()).isEqualTo(1);
    assertThat(radio.getAirtimeUs(Rate.MBPS_6, 1536)).isEqualTo(2072);
  }

  @Test
  void profileOfThePreviousReleaseHasTheDefaultRadioAndNoOrigins() {
    VenueProfile profile =
        VenueProfile.parseProfile(
            PROFILE.formatProfile().replaceAll("(?m)^(radio|origin\\.\\d)=.*\n", ""));

    assertThat(profile.radio()).isEqualTo(new RadioProfile(20, Rate.MBPS_54, 15));
    assertThat(profile.originApis()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "40, MBPS_54, -3, true, true, true, ''",
    "20, MBPS_24, -3, false, true, true, width_mhz",
    "40, MBPS_18, -3, false, true, true, max_rate_mbps",
    "40, MBPS_24, 20, false, false, true, max_power_dbm rssi",
    "40, MBPS_24, -3, false, true, false, rate_control",
    "40, MBPS_54, -3, false, true, false, max_rate_mbps rate_control"
  })
  void reportsEachKeyThatTheRadioContradicts(
      int widthMhz,
      Rate maxRate,
      int maxPowerDbm,
      boolean powerControl,
      boolean rssi,
      boolean rateControl,
      String expectedKeys) {
    List<String> messages =
        PROFILE.listRadioContradictions(
            new RadioProfile(widthMhz, maxRate, maxPowerDbm, powerControl, rssi, rateControl));

    assertThat(
            String.join(
                " ",
                messages.stream()
                    .map(message -> message.replaceAll("radio\\.(\\w+) .*", "$1"))
                    .toList()))
        .isEqualTo(expectedKeys);
  }

  @Test
  void invalidCertificateIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(PROFILE::createTlsContext)
        .withMessageContaining("ca_certificate");
  }
}
