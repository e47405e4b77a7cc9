package org.gareplay.radiolinux;

import java.io.IOException;
import java.net.URI;
import org.gareplay.client.Radio;
import org.gareplay.client.RadioContractTest;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@EnabledIfEnvironmentVariable(
    named = "GAREPLAY_TEST_RADIO",
    matches = "wifi:.*",
    disabledReason = "scripts/test-hwsim runs it in a virtual machine")
class InjectionRadioTest extends RadioContractTest {
  @Override
  protected Radio openRadio(int index) throws IOException {
    return InjectionRadio.openRadio(
        URI.create(System.getenv("GAREPLAY_TEST_RADIO") + index),
        new RadioProfile(20, Rate.MBPS_54, 15));
  }

  /** mac80211_hwsim delivers a frame at once, without airtime. */
  @Override
  protected boolean hasAirtime() {
    return false;
  }
}
