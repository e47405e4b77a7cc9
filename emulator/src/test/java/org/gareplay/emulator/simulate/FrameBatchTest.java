package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.FrameCoalescing;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.junit.jupiter.api.Test;

/** Observes when the simulator calls one phone. */
class FrameBatchTest extends SimulationFixture {
  private static final int DURATION_S = 10;

  /** The phone's clock may run fast by 100 ppm, and its readings are rounded. */
  private static final long CLOCK_ERROR_US = 2;

  private final Set<Long> wakeupTimesUs = new HashSet<>();
  private final List<Long> delaysUs = new ArrayList<>();
  private long latestInputUs = Long.MIN_VALUE;
  private long maxReorderingUs;

  @Test
  void phone_getsFramesInOrderWithinOneIntervalAndFewWakeups() throws IOException {
    runScenario(
        createSmallScenario(
            "streams.0.mbps=8", "streams.0.segment_ms=200", "duration_s=" + DURATION_S),
        new InterceptingPlugin() {
          @Override
          PhoneNode createVictim(
              PhoneConfig config,
              PhoneHost host,
              PhoneListener listener,
              ContentStore store,
              ContentEngine engine) {
            PhoneNode phone = super.createVictim(config, host, listener, store, engine);
            phone.setDutyLimits(0, new DutyLimits(false, 0, Long.MAX_VALUE));
            return observeCalls(
                PhoneNode.class, phone, (method, arguments) -> onCall(method.getName(), arguments));
          }
        });
    assertThat(delaysUs).hasSizeGreaterThan(400 * DURATION_S);
    assertThat(delaysUs)
        .allMatch(delayUs -> delayUs >= 0 && delayUs <= FrameCoalescing.INTERVAL_US);
    assertThat(wakeupTimesUs).hasSizeLessThanOrEqualTo(200 * DURATION_S);
    assertThat(maxReorderingUs).isLessThanOrEqualTo(CLOCK_ERROR_US);
  }

  private void onCall(String methodName, Object[] arguments) {
    if (methodName.startsWith("on")) {
      long nowUs = (long) arguments[0];
      long inputUs = methodName.equals("onRadioFrame") ? (long) arguments[1] : nowUs;
      wakeupTimesUs.add(nowUs);
      if (methodName.equals("onRadioFrame")) {
        delaysUs.add(nowUs - inputUs);
      }
      maxReorderingUs = Math.max(maxReorderingUs, Math.max(latestInputUs, inputUs) - inputUs);
      latestInputUs = Math.max(latestInputUs, inputUs);
    }
  }
}
