package org.gareplay.emulator.realtime.radio;

import java.io.IOException;
import java.net.URI;
import org.gareplay.client.MulticastRadio;
import org.gareplay.client.Radio;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@EnabledIfEnvironmentVariable(
    named = "GAREPLAY_TEST_RADIO",
    matches = "multicast:.*",
    disabledReason = "scripts/test-multicast runs it in a private network namespace")
class MulticastRadioTest extends RadioContractTest {
  @Override
  Radio openRadio(int index) throws IOException {
    return MulticastRadio.openRadio(URI.create(System.getenv("GAREPLAY_TEST_RADIO")));
  }
}
