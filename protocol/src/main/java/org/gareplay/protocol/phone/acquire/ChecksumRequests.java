package org.gareplay.protocol.phone.acquire;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** Asks the edge for the checksums of polluted generations that do not recover locally. */
final class ChecksumRequests {
  private static final long LOCAL_RECOVERY_TIMEOUT_US = 150_000;
  private static final long RETRY_INTERVAL_US = 300_000;

  /** After a local recovery has timed out, requests are sent without delay for this long. */
  private static final long IMMEDIATE_PERIOD_US = 10_000_000;

  private static final class Request {
    final GenerationBuffer buffer;
    long dueAtUs;

    /** Once set, a further hash mismatch means that the polluter knows the group's seed. */
    boolean answered;

    Request(GenerationBuffer buffer, long dueAtUs) {
      this.buffer = buffer;
      this.dueAtUs = dueAtUs;
    }
  }

  private final LocalTimer timer;
  private final Map<GenerationState, Request> requests = new LinkedHashMap<>();
  private long immediateUntilUs = Times.NEVER_US;

  ChecksumRequests(LocalTimer timer) {
    this.timer = timer;
  }

  /** Called for each symbol that leaves {@code buffer} recovering from a hash mismatch. */
  void onRecoveryPending(GenerationState generation, GenerationBuffer buffer) {
    long delayUs = timer.getNowUs() < immediateUntilUs ? 0 : LOCAL_RECOVERY_TIMEOUT_US;
    Request request =
        requests.computeIfAbsent(
            generation, key -> new Request(buffer, timer.getNowUs() + delayUs));
    timer.scheduleTimer(Math.max(timer.getNowUs(), request.dueAtUs));
  }

  void onChecksums(GenerationState generation) {
    Request request = requests.get(generation);
    if (request != null && !request.answered) {
      request.answered = true;
      request.dueAtUs = timer.getNowUs();
    }
  }

  void onTimer(Consumer<UplinkMessage> uplink) {
    requests.entrySet().removeIf(entry -> !entry.getValue().buffer.equals(entry.getKey().buffer));
    requests.forEach(
        (generation, request) -> {
          if (!request.buffer.isRecovering()) {
            return;
          }
          if (timer.getNowUs() >= request.dueAtUs) {
            if (timer.getNowUs() >= immediateUntilUs) {
              immediateUntilUs = timer.getNowUs() + IMMEDIATE_PERIOD_US;
            }
            request.dueAtUs = timer.getNowUs() + RETRY_INTERVAL_US;
            uplink.accept(
                new UplinkMessage.ChecksumRequest(
                    generation.segment.id, generation.info.id(), request.answered));
          }
          timer.scheduleTimer(request.dueAtUs);
        });
  }
}
