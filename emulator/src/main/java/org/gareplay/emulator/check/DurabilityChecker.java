package org.gareplay.emulator.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.ClipPublished;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Fetched;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.Requested;
import org.gareplay.emulator.history.PhoneFaults;
import org.gareplay.emulator.history.SegmentKey;

/**
 * Checks that a published hash never changes, and that a phone receives each saved segment that it
 * requests after an absence of at most 60 s, or within 60 s of the publication. A live segment
 * needs the top rendition; any serves a clip.
 */
final class DurabilityChecker implements HistoryAnalyser {
  private static final long MAX_ABSENCE_US = 60_000_000;

  /** Counts only while the segment is published and the phone is connected. */
  private static final long RECOVERY_TIMEOUT_US = 30_000_000;

  /**
   * The first publication of a segment.
   *
   * @param offsetUs its position in its clip, which extends the timeout
   */
  private record Publication(long timeUs, long offsetUs) {}

  private static final class PendingRequest {
    final long timeUs;
    final boolean afterShortAbsence;

    /** The phone's connected time at the request, or at the publication if that is later. */
    long startConnectedUs;

    PendingRequest(long timeUs, PhoneState phone) {
      this.timeUs = timeUs;
      afterShortAbsence = timeUs - phone.offlineAtUs <= MAX_ABSENCE_US;
      startConnectedUs = phone.getConnectedUs(timeUs);
    }
  }

  private static final class PhoneState {
    final Map<SegmentKey, PendingRequest> requests = new LinkedHashMap<>();
    long offlineAtUs = -MAX_ABSENCE_US - 1;
    long totalAbsenceUs;
    boolean offline;

    void setOffline(long nowUs, boolean isOffline) {
      if (offline && !isOffline) {
        totalAbsenceUs += nowUs - offlineAtUs;
      } else if (!offline && isOffline) {
        offlineAtUs = nowUs;
      }
      offline = isOffline;
    }

    long getConnectedUs(long nowUs) {
      return (offline ? offlineAtUs : nowUs) - totalAbsenceUs;
    }
  }

  private final Consumer<Violation> sink;
  private final Map<SegmentKey, Publication> publications = new HashMap<>();

  /** By the description of a live segment or of a whole clip. */
  private final Map<String, List<?>> publishedHashes = new HashMap<>();

  private final Map<SegmentKey, List<PhoneState>> earlyRequesters = new HashMap<>();
  private final Map<Integer, PhoneState> phones = new TreeMap<>();
  private final PhoneFaults faults = new PhoneFaults();
  private final Set<Integer> viewers = new HashSet<>();

  DurabilityChecker(Consumer<Violation> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    faults.accept(event);
    if (event instanceof Published published) {
      SegmentKey key = SegmentKey.ofStream(published.stream(), published.segment());
      checkHashIsStable(
          event.timeUs(), key.toString(), List.of(published.sha256(), published.keySha256()));
      addPublication(key, new Publication(event.timeUs(), 0));
    } else if (event instanceof ClipPublished clip) {
      addClip(clip);
    } else if (event instanceof Requested requested) {
      PhoneState phone = getPhone(requested.phone());
      SegmentKey key = new SegmentKey(requested.source(), requested.segment());
      phone.requests.putIfAbsent(key, new PendingRequest(requested.timeUs(), phone));
      if (!publications.containsKey(key)) {
        earlyRequesters.computeIfAbsent(key, unused -> new ArrayList<>()).add(phone);
      }
    } else if (event instanceof Fetched fetched
        && (fetched.rendition() == 0 || fetched.source().isClip())) {
      endRequest(
          event.timeUs(),
          fetched.phone(),
          new SegmentKey(fetched.source(), fetched.segment()),
          true);
    } else if (event instanceof Online online) {
      viewers.add(online.phone());
      getPhone(online.phone()).setOffline(event.timeUs(), false);
    } else if (event instanceof Offline offline) {
      getPhone(offline.phone()).setOffline(event.timeUs(), true);
    } else if (event instanceof Fault fault) {
      // A phone that only requests clips has no online and offline events.
      for (int phone : fault.phones()) {
        if (!viewers.contains(phone)) {
          getPhone(phone)
              .setOffline(event.timeUs(), faults.isStopped(phone) || faults.isIsolated(phone));
        }
      }
    }
  }

  @Override
  public void finishHistory(long endUs) {
    phones.forEach(
        (phoneId, phone) ->
            List.copyOf(phone.requests.keySet())
                .forEach(key -> endRequest(endUs, phoneId, key, false)));
  }

  private void addClip(ClipPublished clip) {
    checkHashIsStable(
        clip.timeUs(),
        "clip " + clip.clip(),
        clip.renditions().stream().map(HistoryEvent.ClipRendition::sha256s).toList());
    long offsetUs = 0;
    for (int index = 0; index < clip.durationsMs().size(); index++) {
      addPublication(
          new SegmentKey(HistoryEvent.Source.ofClip(clip.clip()), index),
          new Publication(clip.timeUs(), offsetUs));
      offsetUs += 1000L * clip.durationsMs().get(index);
    }
  }

  private void addPublication(SegmentKey key, Publication publication) {
    publications.putIfAbsent(key, publication);
    for (PhoneState phone : earlyRequesters.getOrDefault(key, List.of())) {
      PendingRequest request = phone.requests.get(key);
      if (request != null) {
        request.startConnectedUs = phone.getConnectedUs(publication.timeUs());
      }
    }
    earlyRequesters.remove(key);
  }

  private void endRequest(long nowUs, int phoneId, SegmentKey key, boolean isServed) {
    PhoneState phone = getPhone(phoneId);
    PendingRequest request = phone.requests.remove(key);
    Publication publication = publications.get(key);
    if (request == null || publication == null) {
      return;
    }
    boolean promised =
        request.afterShortAbsence || request.timeUs - publication.timeUs() <= MAX_ABSENCE_US;
    long waitUs = phone.getConnectedUs(nowUs) - request.startConnectedUs;
    long excessUs = waitUs - RECOVERY_TIMEOUT_US - publication.offsetUs();
    if (promised && (isServed ? excessUs > 0 : excessUs >= 0)) {
      String result =
          isServed ? "received it after " + Violation.formatMs(waitUs) : "never received it";
      sink.accept(
          Violation.ofPhone(
              Promise.DURABILITY,
              request.timeUs,
              phoneId,
              "requested the saved " + key + " and " + result));
    }
  }

  private void checkHashIsStable(long timeUs, String description, List<?> hashes) {
    List<?> first = publishedHashes.putIfAbsent(description, hashes);
    if (first != null && !first.equals(hashes)) {
      sink.accept(
          new Violation(
              Promise.DURABILITY, timeUs, description + " was published again with other hashes"));
    }
  }

  private PhoneState getPhone(int phone) {
    return phones.computeIfAbsent(phone, key -> new PhoneState());
  }
}
