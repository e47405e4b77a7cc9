package org.gareplay.protocol.phone.acquire;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.Need;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * The escalation for a polluted generation: surplus symbols first, then checksums from the edge.
 */
final class ChecksumRequests {
  private static final class Request {
    final GenerationBuffer buffer;
    Need need = new Need();

    /** Once set, a further hash mismatch means that the polluter knows the group's seed. */
    boolean answered;

    Request(GenerationBuffer buffer) {
      this.buffer = buffer;
    }
  }

  private final LocalTimer timer;
  private final Locality locality;
  private final RepairEscalation escalation;
  private final Map<GenerationState, Request> requests = new LinkedHashMap<>();

  /** While local recovery is known to fail, it gets no time. */
  private long immediateUntilUs = Times.NEVER_US;

  ChecksumRequests(LocalTimer timer, Locality locality, RepairEscalation escalation) {
    this.timer = timer;
    this.locality = locality;
    this.escalation = escalation;
  }

  /** Called for each symbol that leaves {@code buffer} recovering from a hash mismatch. */
  void onRecoveryPending(GenerationState generation, GenerationBuffer buffer) {
    Request request = requests.get(generation);
    if (request == null) {
      request = new Request(buffer);
      long roundUs = locality.getSymbolGapUs() + locality.getRepairTimeoutUs();
      request.need.towerDueUs =
          timer.getNowUs()
              + (timer.getNowUs() < immediateUntilUs
                  ? 0
                  : Math.min(
                      escalation.getMaxWaitUs(),
                      RepairEscalation.ESCALATION_STALL_COUNT * roundUs));
      requests.put(generation, request);
    }
    timer.scheduleTimer(Math.max(timer.getNowUs(), request.need.towerDueUs));
  }

  void onChecksums(GenerationState generation) {
    Request request = requests.get(generation);
    if (request != null && !request.answered) {
      request.answered = true;
      request.need = new Need();
    }
  }

  void onTimer(Consumer<UplinkMessage> uplink) {
    requests.entrySet().removeIf(entry -> !entry.getValue().buffer.equals(entry.getKey().buffer));
    requests.forEach(
        (generation, request) -> {
          if (request.buffer.isRecovering()
              && escalation.pollTowerRequest(request.need, Times.NEVER_US, Times.FOREVER_US, 0)) {
            immediateUntilUs =
                timer.getNowUs() < immediateUntilUs
                    ? immediateUntilUs
                    : timer.getNowUs() + 2 * SymbolReceiver.OFFENCE_TIMEOUT_US;
            uplink.accept(
                new UplinkMessage.ChecksumRequest(
                    generation.segment.id, generation.info.id(), request.answered));
          }
        });
  }
}
