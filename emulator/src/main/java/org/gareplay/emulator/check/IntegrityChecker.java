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
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.gareplay.emulator.history.SegmentKey;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** Checks that phones deliver only published segments whose hash equals the source's. */
final class IntegrityChecker implements HistoryAnalyser {
  /** Allows for rounding when a phone's clock is converted to true time. */
  private static final long VERIFICATION_TOLERANCE_US = 1000;

  private final Consumer<Violation> sink;
  private final Map<SegmentKey, Captured> captures = new HashMap<>();

  /** By segment of a stream or a clip, the hash of each rendition. */
  private final Map<SegmentKey, Map<Integer, String>> sourceHashes = new HashMap<>();

  private final Set<SegmentKey> publishedSegments = new HashSet<>();

  private @Nullable RunStarted run;

  IntegrityChecker(Consumer<Violation> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof Played played && played.outcome() != Outcome.SKIPPED) {
      SegmentKey key = SegmentKey.ofStream(played.stream(), played.segment());
      Captured source = captures.get(key);
      checkDelivery(
          played.timeUs(),
          played.phone(),
          key,
          played.sha256(),
          source == null ? null : source.findExpectedHash(played));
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
      captures.putIfAbsent(key, captured);
      for (int rendition = 0; rendition < captured.renditions().size(); rendition++) {
        addSourceHash(key, rendition, captured.renditions().get(rendition).sha256());
      }
    } else if (event instanceof Published published) {
      SegmentKey key = SegmentKey.ofStream(published.stream(), published.segment());
      publishedSegments.add(key);
      Captured source = captures.get(key);
      if (source == null
          || !published.sha256().equals(source.renditions().get(0).sha256())
          || !published.keySha256().equals(source.renditions().get(0).keySha256())) {
        sink.accept(
            new Violation(
                Promise.INTEGRITY,
                published.timeUs(),
                key + " was published with hashes that the source did not capture"));
      }
    } else if (event instanceof ClipPublished clip) {
      addClip(clip);
    } else if (event instanceof RunStarted started) {
      run = started;
    }
  }

  @Override
  public void finishHistory(long endUs) {}

  private void checkFetch(Fetched fetched) {
    SegmentKey key = new SegmentKey(fetched.source(), fetched.segment());
    if (run == null && fetched.source().isClip() && fetched.sha256() != null) {
      // A history with only the required events has no clip hashes: phones must at least agree.
      addSourceHash(key, fetched.rendition(), fetched.sha256());
      publishedSegments.add(key);
    }
    checkDelivery(
        fetched.timeUs(),
        fetched.phone(),
        key,
        fetched.sha256(),
        sourceHashes.getOrDefault(key, Map.of()).get(fetched.rendition()));
  }

  private void addClip(ClipPublished clip) {
    for (int index = 0; index < clip.durationsMs().size(); index++) {
      SegmentKey key = new SegmentKey(HistoryEvent.Source.ofClip(clip.clip()), index);
      publishedSegments.add(key);
      for (int rendition = 0; rendition < clip.renditions().size(); rendition++) {
        addSourceHash(key, rendition, clip.renditions().get(rendition).sha256s().get(index));
      }
    }
  }

  private void addSourceHash(SegmentKey key, int rendition, String sha256) {
    sourceHashes.computeIfAbsent(key, unused -> new HashMap<>(2)).putIfAbsent(rendition, sha256);
  }

  private void checkDelivery(
      long timeUs,
      int phone,
      SegmentKey key,
      @Nullable String sha256,
      @Nullable String expectedHash) {
    if (!publishedSegments.contains(key)) {
      sink.accept(
          Violation.ofPhone(
              Promise.INTEGRITY, timeUs, phone, "delivered " + key + ", which was not published"));
    } else if (expectedHash == null) {
      sink.accept(
          Violation.ofPhone(
              Promise.INTEGRITY,
              timeUs,
              phone,
              "delivered " + key + " in a rendition that the source did not capture"));
    } else if (sha256 != null && !sha256.equals(expectedHash)) {
      sink.accept(
          Violation.ofPhone(
              Promise.INTEGRITY,
              timeUs,
              phone,
              "delivered " + key + " with sha256 " + sha256 + ", expected " + expectedHash));
    }
  }
}
