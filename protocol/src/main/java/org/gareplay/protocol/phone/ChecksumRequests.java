package org.gareplay.protocol.phone;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.protocol.content.GenerationBuffer;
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

  private final PhoneContext context;
  private final Map<GenerationState, Request> requests = new LinkedHashMap<>();
  private long immediateUntilUs = PhoneContext.NEVER_US;

  ChecksumRequests(PhoneContext context) {
    this.context = context;
  }

  /** Called for each symbol that leaves {@code buffer} recovering from a hash mismatch. */
  void onRecoveryPending(GenerationState generation, GenerationBuffer buffer) {
    long delayUs = context.nowUs < immediateUntilUs ? 0 : LOCAL_RECOVERY_TIMEOUT_US;
    Request request =
        requests.computeIfAbsent(generation, key -> new Request(buffer, context.nowUs + delayUs));
    context.scheduleTimer(Math.max(context.nowUs, request.dueAtUs));
  }

  void onChecksums(GenerationState generation) {
    Request request = requests.get(generation);
    if (request != null && !request.answered) {
      request.answered = true;
      request.dueAtUs = context.nowUs;
    }
  }

  void onTimer(Consumer<UplinkMessage> sender) {
    requests.entrySet().removeIf(entry -> !entry.getValue().buffer.equals(entry.getKey().buffer));
    requests.forEach(
        (generation, request) -> {
          if (!request.buffer.isRecovering()) {
            return;
          }
          if (context.nowUs >= request.dueAtUs) {
            if (context.nowUs >= immediateUntilUs) {
              immediateUntilUs = context.nowUs + IMMEDIATE_PERIOD_US;
            }
            request.dueAtUs = context.nowUs + RETRY_INTERVAL_US;
            sender.accept(
                new UplinkMessage.ChecksumRequest(
                    generation.segment.id, generation.info.id(), request.answered));
          }
          context.scheduleTimer(request.dueAtUs);
        });
  }
}
