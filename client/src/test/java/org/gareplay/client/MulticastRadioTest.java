package org.gareplay.client;

import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@EnabledIfEnvironmentVariable(
    named = "GAREPLAY_TEST_RADIO",
    matches = "multicast:.*",
    disabledReason = "scripts/test-multicast runs it in a private network namespace")
class MulticastRadioTest extends RadioContractTest {
  @Override
  protected Radio openRadio(int index) throws IOException {
    return MulticastRadio.openRadio(URI.create(System.getenv("GAREPLAY_TEST_RADIO")));
  }
}
