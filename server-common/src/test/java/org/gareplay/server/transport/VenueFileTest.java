package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VenueFileTest {
  private static final String VALID =
      """
      {"version": 1,
       "radio": {"width_mhz": 40, "max_rate_mbps": 54, "max_power_dbm": 15},
       "tower": {"edges_per_sector": 1, "sector_mbps": 100, "sector_downloader_limit": 25},
       "origins": [{"host": "origin.example", "port": 7100, "http_port": 8100}],
       "edges": [{"host": "::1", "port": 7200, "http_port": 8200}],
       "blocks": [{"x_m": 1.5, "y_m": -2, "sector": 0}]}
      """;

  @TempDir Path directory;

  @Test
  void passesTheOptionalRadioCapabilitiesToTheEdges() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("venue.json"),
            VALID.replace("\"width_mhz\"", "\"rssi\": false, \"width_mhz\""));
    RadioProfile radio = VenueFile.readFile(file).toCapacity().radio();
    assertThat(radio.rssi()).isFalse();
    assertThat(radio.powerControl()).isTrue();
    assertThat(radio.getAggregation()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"aggregation, 2", "rate_control, 1"})
  void plansSingleFramesForARadioWithout(String key, int expectedWidthFactor) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("venue.json"),
            VALID.replace("\"width_mhz\"", "\"" + key + "\": false, \"width_mhz\""));
    RadioProfile radio = VenueFile.readFile(file).toCapacity().radio();
    assertThat(radio.getAggregation()).isEqualTo(1);
    assertThat(radio.getWidthFactor()).isEqualTo(expectedWidthFactor);
  }

  @Test
  void passesABlocksHeightToTheMapAndWritesItOnlyIfItIsNotZero() throws IOException {
    Path file = Files.writeString(directory.resolve("venue.json"), VALID);
    VenueFile.readFile(file).writeFile(file);
    assertThat(file).content().doesNotContain("z_m");

    Files.writeString(file, VALID.replace("\"y_m\": -2", "\"y_m\": -2, \"z_m\": 14"));
    VenueFile.readFile(file).writeFile(file);
    VenueMap.Block block = VenueFile.readFile(file).toVenueMap().blocks().get(0);
    assertThat(block.getDistanceM(new VenueMap.Block(1.5, -2, 0))).isEqualTo(14);
  }

  @Test
  void sendsFansToTheFanPortOnlyIfThereIsOne() throws IOException {
    Path file = Files.writeString(directory.resolve("venue.json"), VALID);
    VenueFile.readFile(file).writeFile(file);
    assertThat(file).content().doesNotContain("fan_port");
    assertThat(VenueFile.readFile(file).listOriginApis().get(0)).hasPort(8100);

    Files.writeString(file, VALID.replace("8100", "8100, \"fan_port\": 8443"));
    VenueFile.readFile(file).writeFile(file);
    assertThat(VenueFile.readFile(file).listOriginApis().get(0)).hasPort(8443);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void readsAFileWithAByteOrderMarkAndWritesItBack(String encoding) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("venue.json"),
            "\uFEFF" + VALID.replace("\n", "\r\n"),
            Charset.forName(encoding));
    VenueFile venue = VenueFile.readFile(file);
    assertThat(venue.toVenueMap().blocks()).containsExactly(new VenueMap.Block(1.5, -2, 0));
    assertThat(venue.origins().get(0).getHttpAddress().toHttpUri())
        .hasToString("https://origin.example:8100");
    assertThat(venue.edges().get(0).getHttpAddress().toHttpUri()).hasToString("http://[::1]:8200");

    venue.writeFile(file);
    assertThat(VenueFile.readFile(file)).isEqualTo(venue);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "width_mhz": 40 | "width_mhz": 30 | radio: width_mhz must be 20, 40 or 80, got 30
      "width_mhz": 40 | "width_mhz": 40, "colour": 1 | radio.colour: unknown key
      "port": 7200 | "port": "x" | edges.0.port: missing, or of the wrong type
      "port": 7200 | "port": 70000 | edges.0: port must be in [0, 65535]
      "port": 7200 | "port": null | edges.0.port: missing
      "port": 7100 | "port": 7100, "fan_port": 8100 | origins.0: fan_port must be in [1, 65535] and differ
      "port": 7200 | "port": 7200, "fan_port": 8443 | edges must have no fan_port
      "y_m": -2, | "y_m": -2, "z_m": 1e6, | blocks.0: z_m must be in [-100000, 100000]
      "y_m": -2, | '' | blocks.0.y_m: missing
      "blocks": [ | "blocks": [null, | blocks.0: missing
      origin.example | ../origin | origins.0: host must be an IP address or a DNS name
      "sector": 0 | "sector": 1 | for each of 2 sectors, got 1
      "version": 1 | "version": 2 | version must be 1, got 2
      "tower": | tower: | (line 3)
      """)
  void errorNamesTheField(String original, String replacement, String expectedMessage)
      throws IOException {
    Path file =
        Files.writeString(directory.resolve("venue.json"), VALID.replace(original, replacement));
    assertThatThrownBy(() -> VenueFile.readFile(file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}
