package org.gareplay.emulator.realtime.node;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import org.gareplay.emulator.harness.PhoneSample;
import org.gareplay.emulator.realtime.control.HostHealth;
import org.gareplay.emulator.realtime.control.Message;

/** What a {@link NodeProcess} runs: phones, an edge or an origin replica. One thread calls it. */
interface NodeService extends Closeable {
  void onMessage(Message message) throws IOException;

  /** Runs periodically, from before time 0. */
  default void onTick() {}

  /** Returns the phone samples that changed since the previous call, or all of them. */
  default Map<Integer, PhoneSample> drainSamples(boolean all) {
    return Map.of();
  }

  /** Returns the cumulative counters by node index. */
  default Map<Integer, Map<String, Long>> getCounters() {
    return Map.of();
  }

  /** Returns the figures since the previous call. */
  default HostHealth drainHealth() {
    return HostHealth.ZERO;
  }
}
