package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.protocol.phone.Outcome;

/**
 * Checks that a history has the hashes that integrity is judged by: of every phone, or in a large
 * run of one phone per cluster.
 */
final class HashCoverageChecker implements HistoryAnalyser {
  /** Only larger runs may have phones that carry no payload, and hence no hash. */
  private static final int MAX_FULLY_HASHED_PHONE_COUNT = 1000;

  private final Consumer<Violation> sink;
  private final Map<Integer, Set<Integer>> viewersByCluster = new HashMap<>();
  private final Set<Integer> hashingPhones = new HashSet<>();

  /** By phone, its first delivery without a hash; in time order. */
  private final Map<Integer, Long> missingHashTimesUs = new LinkedHashMap<>();

  private int declaredPhoneCount;

  HashCoverageChecker(Consumer<Violation> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof HistoryEvent.Played played && played.outcome() != Outcome.SKIPPED) {
      addDelivery(event.timeUs(), played.phone(), played.sha256() != null);
    } else if (event instanceof HistoryEvent.Fetched fetched) {
      addDelivery(event.timeUs(), fetched.phone(), fetched.sha256() != null);
    } else if (event instanceof HistoryEvent.Online online) {
      viewersByCluster
          .computeIfAbsent(online.cluster(), key -> new HashSet<>())
          .add(online.phone());
    } else if (event instanceof HistoryEvent.RunStarted run) {
      declaredPhoneCount = run.phoneCount();
    }
  }

  @Override
  public void finishHistory(long endUs) {
    if (missingHashTimesUs.isEmpty()) {
      return;
    }
    int firstPhone = missingHashTimesUs.keySet().iterator().next();
    long viewerCount = viewersByCluster.values().stream().flatMap(Set::stream).distinct().count();
    long phoneCount = declaredPhoneCount > 0 ? declaredPhoneCount : viewerCount;
    long unhashedClusterCount =
        viewersByCluster.values().stream().filter(missingHashTimesUs.keySet()::containsAll).count();
    if (phoneCount <= MAX_FULLY_HASHED_PHONE_COUNT) {
      reportMissingHash(
          firstPhone, "in a run of at most " + MAX_FULLY_HASHED_PHONE_COUNT + " phones");
    } else if (hashingPhones.isEmpty()) {
      reportMissingHash(firstPhone, "in a run in which no phone has a hash");
    } else if (unhashedClusterCount > phoneCount - viewerCount) {
      // Each phone that never watched may be the payload phone of one of these clusters.
      reportMissingHash(
          firstPhone,
          "in a run in which no phone of " + unhashedClusterCount + " clusters has a hash");
    } else {
      missingHashTimesUs.keySet().stream()
          .filter(hashingPhones::contains)
          .forEach(phone -> reportMissingHash(phone, "although it hashed others"));
    }
  }

  private void addDelivery(long timeUs, int phone, boolean hasHash) {
    if (hasHash) {
      hashingPhones.add(phone);
    } else {
      missingHashTimesUs.putIfAbsent(phone, timeUs);
    }
  }

  private void reportMissingHash(int phone, String circumstance) {
    sink.accept(
        Violation.ofPhone(
            Promise.INTEGRITY,
            missingHashTimesUs.getOrDefault(phone, 0L),
            phone,
            "delivered a segment without sha256 " + circumstance));
  }
}
