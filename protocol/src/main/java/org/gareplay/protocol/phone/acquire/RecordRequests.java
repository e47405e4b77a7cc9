package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.tower.UplinkMessage;

/** The records that a phone lacks. Each is asked of neighbours first, and of the edge later. */
public final class RecordRequests {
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

  private final LocalTimer timer;
  private final Locality locality;
  private final FeedbackBackoff backoff;
  private final Map<RecordKey, Request> requests = new LinkedHashMap<>();

  public RecordRequests(LocalTimer timer, Locality locality, FeedbackBackoff backoff) {
    this.timer = timer;
    this.locality = locality;
    this.backoff = backoff;
  }

  /** Starts a request with the given delays, unless one for {@code key} is pending. */
  public void requestRecord(RecordKey key, long radioDelayUs, long towerDelayUs, long lifetimeUs) {
    if (requests.containsKey(key)
        || requests.keySet().stream().filter(other -> other.kind() == key.kind()).count()
            >= MAX_REQUESTS_PER_KIND) {
      return;
    }
    Request request = new Request();
    request.radioDueUs = timer.getNowUs() + radioDelayUs + drawBackoffUs();
    request.towerDueUs = timer.getNowUs() + towerDelayUs;
    request.expiresAtUs = timer.getNowUs() + lifetimeUs;
    requests.put(key, request);
    timer.scheduleTimer(Math.min(request.radioDueUs, request.towerDueUs));
  }

  private long drawBackoffUs() {
    return backoff.drawDelayUs(timer.getNowUs(), 2 * locality.getSymbolGapUs(), 10);
  }

  boolean isPending(RecordKey key) {
    return requests.containsKey(key);
  }

  public void cancelRequest(RecordKey key) {
    requests.remove(key);
  }

  void cancelRequests(Predicate<RecordKey> isSatisfied) {
    requests.keySet().removeIf(isSatisfied);
  }

  /** Postpones the radio request for {@code key}, which this phone or a neighbour has just sent. */
  void onRequestBroadcast(RecordKey key) {
    Request request = requests.get(key);
    long retryUs = 2 * locality.getSymbolGapUs();
    if (request != null && request.radioDueUs < timer.getNowUs() + retryUs) {
      request.radioDueUs =
          timer.getNowUs()
              + Math.min(MAX_RETRY_US, retryUs << Math.min(8, request.radioAttemptCount / 2))
              + drawBackoffUs();
      request.radioAttemptCount++;
      timer.scheduleTimer(request.radioDueUs);
    }
  }

  /** Returns the keys to ask for on the radio now. */
  List<RecordKey> listDueKeys() {
    List<RecordKey> keys = new ArrayList<>();
    requests.forEach(
        (key, request) -> {
          if (timer.pollDeadline(request.radioDueUs)
              && keys.size() < FrameBody.Feedback.MAX_ENTRY_COUNT) {
            keys.add(key);
          }
        });
    return keys;
  }

  /** Expires requests, and passes those that are due at the edge to {@code uplink}. */
  public void onTimer(Consumer<UplinkMessage> uplink) {
    requests.values().removeIf(request -> request.expiresAtUs <= timer.getNowUs());
    requests.forEach(
        (key, request) -> {
          if (timer.pollDeadline(request.towerDueUs)) {
            uplink.accept(new UplinkMessage.RecordRequest(key));
            request.towerAttemptCount++;
            request.towerDueUs =
                timer.getNowUs()
                    + Math.min(MAX_RETRY_US, TOWER_RETRY_US * request.towerAttemptCount);
            timer.scheduleTimer(request.towerDueUs);
          }
        });
  }
}
