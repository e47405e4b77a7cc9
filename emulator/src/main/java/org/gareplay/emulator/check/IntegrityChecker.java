package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryAnalyser;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.ClipPublished;
import org.gareplay.emulator.history.HistoryEvent.Fetched;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.gareplay.emulator.history.SegmentKey;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** Checks that phones deliver only published segments whose hash equals the source's. */
final class IntegrityChecker implements HistoryAnalyser {
  /** Only larger runs may have phones that carry no payload, and hence no hash. */
  private static final int MAX_FULLY_HASHED_PHONE_COUNT = 1000;

  /** Allows for rounding when a phone's clock is converted to true time. */
  private static final long VERIFICATION_TOLERANCE_US = 1000;

  private final Consumer<Violation> sink;
  private final Map<SegmentKey, String> sourceHashes = new HashMap<>();
  private final Map<SegmentKey, String> sourceKeyHashes = new HashMap<>();
  private final Set<SegmentKey> publishedSegments = new HashSet<>();
  private final Set<Integer> phones = new HashSet<>();
  private @Nullable RunStarted run;
  private @Nullable Violation firstMissingHash;

  IntegrityChecker(Consumer<Violation> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof Played played && played.outcome() != Outcome.SKIPPED) {
      SegmentKey key = SegmentKey.ofStream(played.stream(), played.segment());
      checkDelivery(
          played.timeUs(),
          played.phone(),
          key,
          played.sha256(),
          played.outcome() == Outcome.FULL ? sourceHashes : sourceKeyHashes);
      if (played.verifiedUs() > played.timeUs() + VERIFICATION_TOLERANCE_US) {
        sink.accept(
            Violation.ofPhone(
                Promise.INTEGRITY,
                played.timeUs(),
                played.phone(),
                "played "
                    + key
                    + " before verifying it at "
                    + Violation.formatMs(played.verifiedUs())));
      }
    } else if (event instanceof Fetched fetched) {
      checkFetch(fetched);
    } else if (event instanceof Captured captured) {
      SegmentKey key = SegmentKey.ofStream(captured.stream(), captured.segment());
      sourceHashes.putIfAbsent(key, captured.sha256());
      sourceKeyHashes.putIfAbsent(key, captured.keySha256());
    } else if (event instanceof Published published) {
      SegmentKey key = SegmentKey.ofStream(published.stream(), published.segment());
      publishedSegments.add(key);
      if (!published.sha256().equals(sourceHashes.get(key))
          || !published.keySha256().equals(sourceKeyHashes.get(key))) {
        sink.accept(
            new Violation(
                Promise.INTEGRITY,
                published.timeUs(),
                key + " was published with hashes that the source did not capture"));
      }
    } else if (event instanceof ClipPublished clip) {
      for (int index = 0; index < clip.sha256s().size(); index++) {
        addClipSegment(
            new SegmentKey(HistoryEvent.Source.ofClip(clip.clip()), index),
            clip.sha256s().get(index));
      }
    } else if (event instanceof Online online) {
      phones.add(online.phone());
    } else if (event instanceof RunStarted started) {
      run = started;
    }
  }

  @Override
  public void finishHistory(long endUs) {
    int phoneCount = run == null ? phones.size() : run.phoneCount();
    if (firstMissingHash != null && phoneCount <= MAX_FULLY_HASHED_PHONE_COUNT) {
      sink.accept(firstMissingHash);
    }
  }

  private void checkFetch(Fetched fetched) {
    SegmentKey key = new SegmentKey(fetched.source(), fetched.segment());
    if (run == null && fetched.source().isClip() && fetched.sha256() != null) {
      // A history with only the required events has no clip hashes: phones must at least agree.
      addClipSegment(key, fetched.sha256());
    }
    checkDelivery(fetched.timeUs(), fetched.phone(), key, fetched.sha256(), sourceHashes);
  }

  private void addClipSegment(SegmentKey key, String sha256) {
    sourceHashes.putIfAbsent(key, sha256);
    publishedSegments.add(key);
  }

  private void checkDelivery(
      long timeUs,
      int phone,
      SegmentKey key,
      @Nullable String sha256,
      Map<SegmentKey, String> expectedHashes) {
    if (!publishedSegments.contains(key)) {
      sink.accept(
          Violation.ofPhone(
              Promise.INTEGRITY, timeUs, phone, "delivered " + key + ", which was not published"));
    } else if (sha256 != null && !sha256.equals(expectedHashes.get(key))) {
      sink.accept(
          Violation.ofPhone(
              Promise.INTEGRITY,
              timeUs,
              phone,
              "delivered "
                  + key
                  + " with sha256 "
                  + sha256
                  + ", expected "
                  + expectedHashes.get(key)));
    } else if (sha256 == null && firstMissingHash == null) {
      firstMissingHash =
          Violation.ofPhone(
              Promise.INTEGRITY,
              timeUs,
              phone,
              "delivered "
                  + key
                  + " without sha256 in a run of at most "
                  + MAX_FULLY_HASHED_PHONE_COUNT
                  + " phones");
    }
  }
}
