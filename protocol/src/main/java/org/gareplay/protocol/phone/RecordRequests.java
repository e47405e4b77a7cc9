package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.tower.UplinkMessage;

/** The records that a phone lacks. Each is asked of neighbours first, and of the edge later. */
final class RecordRequests {
  /** Each kind has its own limit, so that forged frames cannot displace requests for manifests. */
  private static final int MAX_REQUESTS_PER_KIND = 24;

  private static final long TOWER_RETRY_US = 300_000;
  private static final long MAX_RETRY_US = 1_000_000;

  private static final class Request {
    long radioDueUs;
    long towerDueUs;
    long expiresAtUs;
    int radioAttemptCount;
    int towerAttemptCount;
  }

  private final PhoneContext context;
  private final Map<RecordKey, Request> requests = new LinkedHashMap<>();

  RecordRequests(PhoneContext context) {
    this.context = context;
  }

  /** Starts a request with the given delays, unless one for {@code key} is pending. */
  void requestRecord(RecordKey key, long radioDelayUs, long towerDelayUs, long lifetimeUs) {
    if (requests.containsKey(key)
        || requests.keySet().stream().filter(other -> other.kind() == key.kind()).count()
            >= MAX_REQUESTS_PER_KIND) {
      return;
    }
    Request request = new Request();
    request.radioDueUs = context.nowUs + radioDelayUs + drawBackoffUs();
    request.towerDueUs = context.nowUs + towerDelayUs;
    request.expiresAtUs = context.nowUs + lifetimeUs;
    requests.put(key, request);
    context.scheduleTimer(Math.min(request.radioDueUs, request.towerDueUs));
  }

  private long drawBackoffUs() {
    return context.backoff.drawDelayUs(context.nowUs, 2 * context.getSymbolGapUs(), 10);
  }

  boolean isPending(RecordKey key) {
    return requests.containsKey(key);
  }

  void cancelRequest(RecordKey key) {
    requests.remove(key);
  }

  void cancelRequests(Predicate<RecordKey> isSatisfied) {
    requests.keySet().removeIf(isSatisfied);
  }

  /** Postpones the radio request for {@code key}, which this phone or a neighbour has just sent. */
  void onRequestBroadcast(RecordKey key) {
    Request request = requests.get(key);
    long retryUs = 2 * context.getSymbolGapUs();
    if (request != null && request.radioDueUs < context.nowUs + retryUs) {
      request.radioDueUs =
          context.nowUs
              + Math.min(MAX_RETRY_US, retryUs << Math.min(8, request.radioAttemptCount / 2))
              + drawBackoffUs();
      request.radioAttemptCount++;
      context.scheduleTimer(request.radioDueUs);
    }
  }

  /** Returns the keys to ask for on the radio now. */
  List<RecordKey> listDueKeys() {
    List<RecordKey> keys = new ArrayList<>();
    requests.forEach(
        (key, request) -> {
          if (context.isDue(request.radioDueUs)
              && keys.size() < FrameBody.Feedback.MAX_ENTRY_COUNT) {
            keys.add(key);
          }
        });
    return keys;
  }

  /** Expires requests, and passes those that are due at the edge to {@code sender}. */
  void onTimer(Consumer<UplinkMessage> sender) {
    requests.values().removeIf(request -> request.expiresAtUs <= context.nowUs);
    requests.forEach(
        (key, request) -> {
          if (context.isDue(request.towerDueUs)) {
            sender.accept(new UplinkMessage.RecordRequest(key));
            request.towerAttemptCount++;
            request.towerDueUs =
                context.nowUs + Math.min(MAX_RETRY_US, TOWER_RETRY_US * request.towerAttemptCount);
            context.scheduleTimer(request.towerDueUs);
          }
        });
  }
}
