package org.gareplay.radiolinux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitorInterfaceTest {
  /** Newer versions of iw print a decimal place. */
  private static final String PHY_INFO =
      """
      Frequencies:
        * 2467 MHz [12] (20.0 dBm) (no IR)
        * 5220 MHz [44] (23.0 dBm)
        * 5240 MHz [48] (23.0 dBm)
        * 5260 MHz [52] (20.0 dBm) (no IR, radar detection)
        * 5500.0 MHz [100] (26.0 dBm) (radar detection)
        * 5745 MHz [149] (14.0 dBm)
        * 5765 MHz [153] (14.0 dBm)
        * 5785 MHz [157] (14.0 dBm)
        * 5805 MHz [161] (14.0 dBm)
        * 5825 MHz [165] (14.0 dBm)
        * 5845 MHz [169] (disabled)
      """;

  @TempDir Path interfaceDirectory;
  private int mtuBytes = 6000;
  private boolean aggregates = true;

  @ParameterizedTest
  @CsvSource({"20, 5240, 1", "40, 5230, 2", "80, 5775, 4"})
  void acceptsUnrestrictedChannel(int widthMhz, int centreMhz, int expectedAggregation)
      throws IOException {
    assertThat(readProfile(widthMhz, centreMhz).getAggregation()).isEqualTo(expectedAggregation);
  }

  @ParameterizedTest
  @CsvSource({
    "20, 5500, 5500 MHz (radar detection)",
    "20, 2467, 2467 MHz (no IR)",
    "40, 5250, 5260 MHz (radar detection)",
    "80, 5815, 5845 MHz (disabled)"
  })
  void refusesChannelWithARestrictedPart(int widthMhz, int centreMhz, String expectedMessage) {
    assertThatIOException()
        .isThrownBy(() -> readProfile(widthMhz, centreMhz))
        .withMessageContaining(expectedMessage)
        .withMessageEndingWith("set channel 149 HT40+");
  }

  @Test
  void onlyAggregatesNeedALargerMtu() throws IOException {
    mtuBytes = 3000;
    assertThatIOException()
        .isThrownBy(() -> readProfile(80, 5775))
        .withMessageContaining("ip link set wlan0 mtu 6000");

    mtuBytes = 1500;
    aggregates = false;
    assertThat(readProfile(80, 5775).getAggregation()).isEqualTo(1);
  }

  private RadioProfile readProfile(int widthMhz, int centreMhz) throws IOException {
    Path directory = interfaceDirectory.resolve("wlan0");
    Files.writeString(
        Files.createDirectories(directory.resolve("phy80211")).resolve("name"), "phy0\n");
    Files.writeString(directory.resolve("type"), "803\n");
    Files.writeString(directory.resolve("flags"), "0x1003\n");
    Files.writeString(directory.resolve("ifindex"), "3\n");
    Files.writeString(directory.resolve("mtu"), mtuBytes + "\n");
    String deviceInfo =
        "width: %d MHz, center1: %d MHz\ntxpower 14.00 dBm".formatted(widthMhz, centreMhz);
    return MonitorInterface.readInterface(
            interfaceDirectory,
            "wlan0",
            new RadioProfile(40, Rate.MBPS_54, 15, false, true, true, aggregates),
            (type, name) -> type.equals("phy") ? PHY_INFO : deviceInfo)
        .profile();
  }
}
