package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Fetched;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.Requested;
import org.gareplay.emulator.history.SegmentKey;

/**
 * Checks that a published hash never changes, and that a phone recovers the top rendition of each
 * saved segment that it requests after an absence of at most 60 s, or within 60 s of the
 * publication.
 */
final class DurabilityChecker implements HistoryAnalyser {
  private static final long MAX_ABSENCE_US = 60_000_000;

  /** A request is judged only if the phone then stayed connected for this long before the end. */
  private static final long RECOVERY_TIMEOUT_US = 30_000_000;

  private record PendingRequest(long timeUs, boolean afterShortAbsence) {}

  private static final class PhoneState {
    final Map<SegmentKey, PendingRequest> requests = new LinkedHashMap<>();
    long onlineAtUs;
    long offlineAtUs = -MAX_ABSENCE_US - 1;
    boolean offline;
  }

  private final Consumer<Violation> sink;
  private final Map<SegmentKey, Published> publications = new HashMap<>();
  private final Map<Integer, PhoneState> phones = new TreeMap<>();

  DurabilityChecker(Consumer<Violation> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof Published published) {
      checkHashIsStable(published);
    } else if (event instanceof Requested requested && !requested.source().isClip()) {
      PhoneState phone = getPhone(requested.phone());
      phone.requests.putIfAbsent(
          new SegmentKey(requested.source(), requested.segment()),
          new PendingRequest(
              requested.timeUs(), requested.timeUs() - phone.offlineAtUs <= MAX_ABSENCE_US));
    } else if (event instanceof Fetched fetched && fetched.rendition() == 0) {
      getPhone(fetched.phone())
          .requests
          .remove(new SegmentKey(fetched.source(), fetched.segment()));
    } else if (event instanceof Online online) {
      PhoneState phone = getPhone(online.phone());
      phone.offline = false;
      phone.onlineAtUs = online.timeUs();
    } else if (event instanceof Offline offline) {
      PhoneState phone = getPhone(offline.phone());
      phone.offline = true;
      phone.offlineAtUs = offline.timeUs();
    } else if (event instanceof Fault fault && fault.action().equals("crash") && !fault.undo()) {
      fault.phones().forEach(phone -> getPhone(phone).requests.clear());
    }
  }

  @Override
  public void finishHistory(long endUs) {
    phones.forEach(
        (phoneId, phone) ->
            phone.requests.forEach(
                (key, request) -> {
                  Published published = publications.get(key);
                  if (published != null
                      && !phone.offline
                      && isOverdue(phone, request, published, endUs)) {
                    sink.accept(
                        Violation.ofPhone(
                            Promise.DURABILITY,
                            request.timeUs,
                            phoneId,
                            "requested the saved " + key + " and never received it"));
                  }
                }));
  }

  private static boolean isOverdue(
      PhoneState phone, PendingRequest request, Published published, long endUs) {
    boolean promised =
        request.afterShortAbsence || request.timeUs - published.timeUs() <= MAX_ABSENCE_US;
    long recoverableAtUs = Math.max(phone.onlineAtUs, Math.max(request.timeUs, published.timeUs()));
    return promised && endUs - recoverableAtUs >= RECOVERY_TIMEOUT_US;
  }

  private void checkHashIsStable(Published published) {
    SegmentKey key = SegmentKey.ofStream(published.stream(), published.segment());
    Published first = publications.putIfAbsent(key, published);
    if (first != null
        && !(first.sha256().equals(published.sha256())
            && first.keySha256().equals(published.keySha256()))) {
      sink.accept(
          new Violation(
              Promise.DURABILITY,
              published.timeUs(),
              key
                  + " was published again with other hashes than at "
                  + Violation.formatMs(first.timeUs())));
    }
  }

  private PhoneState getPhone(int phone) {
    return phones.computeIfAbsent(phone, key -> new PhoneState());
  }
}
