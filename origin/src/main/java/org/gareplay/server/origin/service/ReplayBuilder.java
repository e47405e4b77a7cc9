package org.gareplay.server.origin.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentIndex;
import org.jspecify.annotations.Nullable;

/** Collects what an edge has missed. No answer takes long, because live video waits meanwhile. */
final class ReplayBuilder {
  /** Signing this many clip entries delays the leader's other work by only milliseconds. */
  private static final int MAX_SIGNED_COUNT = ClipEntry.SYNCHRONISED_COUNT;

  private final MatchState state;
  private final MatchTimeService time;

  /** All edges ask for the same entries, so each is signed only once per key. */
  private final Map<Integer, SignedRecord> clipEntriesBySequence = new HashMap<>();

  /** All edges also ask for the same manifests, and each segment's would be a read of the log. */
  private final Map<SegmentId, List<SignedRecord>> manifestsBySegment = new LinkedHashMap<>();

  /** A new directory may have retired the key of the cached manifests, or restored a backup. */
  private @Nullable SignedRecord cachedDirectory;

  ReplayBuilder(MatchState state, MatchTimeService time) {
    this.state = state;
    this.time = time;
  }

  /** Returns the replay up to {@code position}, or a page of clip entries that must precede it. */
  OriginMessage createReplay(int knownPosition, int knownSequence, int position) {
    Directory directory = state.getDirectory();
    int lastSequence = state.getCatalogue().getLastSequence();
    List<SignedRecord> clipEntries =
        listClipEntries(IntStream.rangeClosed(knownSequence + 1, lastSequence));
    if (knownSequence + clipEntries.size() < lastSequence) {
      return new OriginMessage.ClipPage(directory.matchId(), clipEntries);
    }
    List<SignedRecord> records = new ArrayList<>(state.getSigner().getRotations());
    records.add(Objects.requireNonNull(state.getDirectoryRecord()));
    records.addAll(
        listManifests(
            knownPosition,
            time.getNowMs() - MatchState.REPLAY_WINDOW_MS + directory.playoutDelayMs()));
    records.addAll(clipEntries);
    return new OriginMessage.Records(
        directory.matchId(),
        0,
        position,
        records,
        state.getAccess().findUpdateAfter(knownPosition, directory.matchId()));
  }

  /** Returns the clip entries from {@code newestSequence} downwards, under the current key. */
  OriginMessage.ClipPage createRenewal(int newestSequence) {
    int firstSequence = Math.min(newestSequence, state.getCatalogue().getLastSequence());
    return new OriginMessage.ClipPage(
        state.getDirectory().matchId(),
        listClipEntries(
            IntStream.iterate(firstSequence, sequence -> sequence > 0, sequence -> sequence - 1)));
  }

  private List<SignedRecord> listClipEntries(IntStream sequences) {
    List<SignedRecord> entries = new ArrayList<>();
    PrimitiveIterator.OfInt iterator = sequences.limit(OriginMessage.ClipPage.MAX_COUNT).iterator();
    int signedCount = 0;
    while (iterator.hasNext() && signedCount < MAX_SIGNED_COUNT) {
      int sequence = iterator.nextInt();
      SignedRecord record =
          clipEntriesBySequence.computeIfAbsent(
              sequence, key -> state.readRecord(state.getCatalogue().getEntryLogIndex(key)));
      if (!state.getSigner().isCurrent(record)) {
        record = state.getSigner().renewRecord(record);
        clipEntriesBySequence.put(sequence, record);
        signedCount++;
      }
      entries.add(record);
    }
    return entries;
  }

  /**
   * Returns the manifests after {@code knownPosition} of each stream's latest segment, and of those
   * whose deadline is at least {@code oldestDeadlineMs}.
   */
  List<SignedRecord> listManifests(int knownPosition, long oldestDeadlineMs) {
    List<SignedRecord> records = new ArrayList<>();
    for (Directory.Entry stream : state.getDirectory().streams()) {
      SegmentIndex index = state.getIndex(stream.streamId());
      int count = index.getCount();
      for (int segmentIndex = Math.max(0, count - MatchState.MAX_REPLAY_SEGMENT_COUNT);
          segmentIndex < count;
          segmentIndex++) {
        SegmentId segment = new SegmentId(stream.streamId(), index.getNumber(segmentIndex));
        if (index.getLogIndex(segmentIndex) > knownPosition
            && state.hasKnownDeadline(segment)
            && (segmentIndex == count - 1 || state.getDeadlineMs(segment) >= oldestDeadlineMs)) {
          records.addAll(loadManifests(segment));
        }
      }
    }
    return records;
  }

  private List<SignedRecord> loadManifests(SegmentId segment) {
    if (cachedDirectory != state.getDirectoryRecord()) {
      cachedDirectory = state.getDirectoryRecord();
      manifestsBySegment.clear();
    }
    List<SignedRecord> manifests = manifestsBySegment.get(segment);
    if (manifests == null
        || ((Manifest) manifests.get(0).getBody()).deadlineMs() != state.getDeadlineMs(segment)) {
      manifests = state.signManifests(segment);
      manifestsBySegment.put(segment, manifests);
      if (manifestsBySegment.size()
          > Directory.MAX_STREAM_COUNT * MatchState.MAX_REPLAY_SEGMENT_COUNT) {
        manifestsBySegment.remove(manifestsBySegment.keySet().iterator().next());
      }
    }
    return manifests;
  }
}
