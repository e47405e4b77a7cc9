package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** Answers requests for records from what the phone holds. */
final class RecordFinder {
  private final RecordStore store;
  private final RecordVerifier verifier;
  private final SegmentCache cache;
  private final RecordRequests requests;

  RecordFinder(
      RecordStore store, RecordVerifier verifier, SegmentCache cache, RecordRequests requests) {
    this.store = store;
    this.verifier = verifier;
    this.cache = cache;
    this.requests = requests;
  }

  /** An unused number is answered with the manifest after the gap, which proves the gap. */
  private @Nullable SignedRecord findCoveringManifest(RecordKey key) {
    Manifest covering = cache.findManifestFor(key.getSegment());
    if (covering == null) {
      return null;
    }
    if (key.kind() == RecordKey.Kind.MANIFEST && !key.getSegment().precedes(covering.segment())) {
      return cache.findManifestRecord(key.getSegment());
    }
    SegmentState best = cache.findBestRendition(covering.segment());
    if (best != null && best.manifestRecord != null) {
      return best.manifestRecord;
    }
    // After a rotation, the edge renews only one rendition's manifest.
    for (SegmentState segment : cache.listRenditions(covering.segment())) {
      if (segment.manifestRecord != null) {
        return segment.manifestRecord;
      }
    }
    return null;
  }

  /** Fetches the requested manifests that this head lacks: the requester may reach no edge. */
  void forwardRequests(List<RecordKey> requestedKeys) {
    for (RecordKey key : requestedKeys) {
      if (findRecord(key) == null
          && (key.kind() == RecordKey.Kind.MANIFEST || isEarlierEntry(key))) {
        requests.requestRecord(key, RecordRequests.Route.FORWARDED);
      }
    }
  }

  private boolean isEarlierEntry(RecordKey key) {
    return key.kind() == RecordKey.Kind.CLIP
        && key.value() > 0
        && key.value() <= store.getCatalogue().getSequence();
  }

  /** Returns those of the requested records that this phone holds. */
  List<SignedRecord> findRecords(List<RecordKey> requestedKeys) {
    List<SignedRecord> found = new ArrayList<>();
    for (RecordKey key : requestedKeys) {
      SignedRecord record = findRecord(key);
      if (record != null) {
        found.add(record);
      }
    }
    return found;
  }

  /** A record under a revoked key counts as missing, so that a head fetches its replacement. */
  @Nullable SignedRecord findRecord(RecordKey key) {
    SignedRecord record = findHeldRecord(key);
    return store.isValid(record) ? record : null;
  }

  private @Nullable SignedRecord findHeldRecord(RecordKey key) {
    long value = key.value();
    return switch (key.kind()) {
      case GENERATION -> {
        GenerationState generation = cache.findGeneration(value);
        yield generation == null ? null : generation.record;
      }
      case MANIFEST, RELAYED_MANIFEST -> findCoveringManifest(key);
      case TIMELINE -> store.findTimelineAfter(value);
      case LATEST_MANIFEST -> store.findLatestManifestRecord((int) value);
      case DIRECTORY -> store.findDirectoryAfter(value);
      case CLIP -> store.getCatalogue().findRecord((int) value);
      case CLIP_NAME -> null;
      case ROTATION ->
          value >= 0 && value < verifier.getKeys().getRotations().size()
              ? verifier.getKeys().getRotations().get((int) value)
              : null;
    };
  }
}
