package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.store.ClipCatalogue;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Verifies signed records, applies them, and finds them again for neighbours. */
public final class RecordStore {
  /** Radio records are ignored for the rest of a second after this many bad signatures in it. */
  private static final int MAX_FAILURES_PER_SECOND = 200;

  /** Lookups of unconfirmed clips use at most a fifth of a session's message allowance. */
  private static final int LOOKUP_BATCH_SIZE = 4;

  private static final long LOOKUP_INTERVAL_US = 100_000;

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final Counters counters;

  private final SegmentCache cache;
  private final RecordRequests requests;
  private final SymbolReceiver receiver;
  private final KeyChain keys;
  private final ClipCatalogue catalogue = new ClipCatalogue();
  private final Map<Integer, SignedRecord> latestManifests = new HashMap<>();
  private @Nullable SignedRecord directoryRecord;
  private Directory directory = Directory.EMPTY;
  private @Nullable SignedRecord timelineRecord;
  private long lookupDueUs = Times.NEVER_US;
  private long failureSecond;
  private int failureCount;
  private boolean wrongKeyReported;

  public RecordStore(
      PhoneConfig config,
      PhoneListener listener,
      ContentEngine engine,
      LocalTimer timer,
      ProtocolClock clock,
      Counters counters,
      SegmentCache cache,
      RecordRequests requests,
      SymbolReceiver receiver) {
    this.listener = listener;
    this.timer = timer;
    this.clock = clock;
    this.counters = counters;

    this.cache = cache;
    this.requests = requests;
    this.receiver = receiver;
    keys = new KeyChain(Hex.decode(config.originPublicKeyHex()), engine);
  }

  public Directory getDirectory() {
    return directory;
  }

  public Timeline getTimeline() {
    return timelineRecord == null ? Timeline.EMPTY : (Timeline) timelineRecord.getBody();
  }

  /** Returns false if the newest records show that the live {@code segment} is still to come. */
  public boolean mayBePublished(SegmentId segment) {
    Timeline.Stream stream = getTimeline().findStream(segment.streamId());
    Manifest latest = findLatestManifest(segment.streamId());
    return timelineRecord == null
        || (stream != null && segment.number() <= stream.latestNumber())
        || (latest != null && segment.number() <= latest.segment().number());
  }

  public ClipCatalogue getCatalogue() {
    return catalogue;
  }

  public @Nullable Manifest findLatestManifest(int streamId) {
    SignedRecord record = latestManifests.get(streamId);
    return record == null ? null : (Manifest) record.getBody();
  }

  public UplinkMessage.RecordVersions getVersions(int streamId) {
    Manifest latest = findLatestManifest(streamId);
    return new UplinkMessage.RecordVersions(
        keys.getRotations().size(),
        directory.version(),
        catalogue.getSequence(),
        latest == null ? -1 : latest.segment().number(),
        getTimeline().timeMs());
  }

  public FrameBody.Beacon createBeacon(boolean idle) {
    return new FrameBody.Beacon(idle, directory.version(), catalogue.getSequence());
  }

  /**
   * Asks neighbours for what a beacon claims. The claim is not authentic, so the tower is not
   * asked.
   */
  public void onBeacon(FrameBody.Beacon beacon) {

    if (beacon.directoryVersion() > directory.version()) {
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.DIRECTORY, directory.version()),
          RecordRequests.Route.RADIO_ONLY);
    } else if (beacon.clipSequence() > catalogue.getSequence()) {
      int sequence =
          Math.max(catalogue.getSequence(), beacon.clipSequence() - ClipEntry.SYNCHRONISED_COUNT)
              + 1;
      int missing = catalogue.findRecord(sequence) == null ? sequence : beacon.clipSequence();
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.CLIP, missing), RecordRequests.Route.RADIO_ONLY);
    }
  }

  /** Asks the edge for the current entries of clips that a missed entry may have withdrawn. */
  public void lookUpUnconfirmedClips() {
    if (catalogue.getUnconfirmedNames().isEmpty() || !timer.pollDeadline(lookupDueUs)) {
      return;
    }
    catalogue.getUnconfirmedNames().stream().limit(LOOKUP_BATCH_SIZE).forEach(this::lookUpClip);
    lookupDueUs = timer.getNowUs() + LOOKUP_INTERVAL_US;
    timer.scheduleTimer(lookupDueUs);
  }

  /** Asks the edge for the current entry of a clip. A neighbour's copy could be outdated. */
  public void lookUpClip(String name) {
    requests.requestRecord(RecordKey.forClipName(name), RecordRequests.Route.TOWER_ONLY);
  }

  /** Applies {@code record} and returns true if it is new and the origin signed it. */
  public boolean acceptRecord(SignedRecord record, boolean fromEdge) {
    RecordBody body = record.getBody();
    if (directoryRecord == null && !fromEdge) {
      // Version 0 keeps this request apart from the slow, periodic one for any version.
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.DIRECTORY, 0), RecordRequests.Route.RADIO_ONLY);
    }
    if (!isNew(record, fromEdge) || !verifyRecord(record, fromEdge)) {
      return false;
    }
    if (body instanceof Directory
        && directoryRecord != null
        && record.getMatchId() != directory.matchId()) {
      clock.reset();
    }
    if (body instanceof Directory || record.getMatchId() == directory.matchId()) {
      clock.addSignedTime(timer.getNowUs(), record.getSignedAtMs(), body instanceof Timeline);
    }
    if (body instanceof GenerationAnnouncement announcement) {
      receiver.onGenerationAuthenticated(cache.addGeneration(announcement.generation(), record));
    } else if (body instanceof Manifest manifest) {
      Manifest latest = findLatestManifest(manifest.segment().streamId());
      if (manifest.deadlineMs() != 0
          && (latest == null || latest.segment().number() < manifest.segment().number())) {
        latestManifests.put(manifest.segment().streamId(), record);
      }
      cache.addManifest(manifest, record).generations.forEach(receiver::onGenerationAuthenticated);
    } else if (body instanceof Timeline) {
      timelineRecord = record;
    } else if (body instanceof Directory update) {
      if (update.matchId() != directory.matchId()) {
        timelineRecord = null;
        catalogue.clear();
      }
      directory = update;
      clock.setPlayoutDelayMs(update.playoutDelayMs());
      directoryRecord = record;
      listener.onDirectoryChanged(update);
    } else if (body instanceof ClipEntry clip) {
      boolean changed = catalogue.addEntry(clip, record);
      if (catalogue.findClip(clip.name()) != null) {
        requests.cancelRequest(RecordKey.forClipName(clip.name()));
      }
      if (changed) {
        removeWithdrawnUpload(clip);
        listener.onCatalogueChanged(clip);
      }
    }
    requests.cancelRequests(
        key -> findRecord(key) != null && key.kind() != RecordKey.Kind.LATEST_MANIFEST);
    return true;
  }

  private void removeWithdrawnUpload(ClipEntry clip) {
    if (clip.withdrawn() && directory.getRank(clip.streamId()) < 0) {
      new ArrayList<>(cache.listSegmentsFrom(clip.firstSegment())).forEach(cache::removeSegment);
    }
  }

  private boolean isNew(SignedRecord record, boolean fromEdge) {
    RecordBody body = record.getBody();
    if (body instanceof GenerationAnnouncement announcement) {
      return cache.findGeneration(announcement.generation().id()) == null
          && findManifest(announcement.generation().segment()) == null;
    }
    if (body instanceof Manifest manifest) {
      return findManifest(manifest.segment()) == null;
    }
    if (body instanceof Timeline timeline) {
      return record.getMatchId() == directory.matchId()
          && timeline.timeMs() > getTimeline().timeMs();
    }
    if (body instanceof Directory update) {
      return update.version() > directory.version();
    }
    if (body instanceof ClipEntry clip) {
      return clip.matchId() == directory.matchId()
          && catalogue.isNew(
              clip, fromEdge && requests.isPending(RecordKey.forClipName(clip.name())));
    }
    return record.getKeyIndex() >= keys.getRotations().size();
  }

  private boolean verifyRecord(SignedRecord record, boolean fromEdge) {
    int rotationCount = keys.getRotations().size();
    if (record.getKeyIndex() > rotationCount) {
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.ROTATION, rotationCount),
          fromEdge ? RecordRequests.Route.TOWER_FIRST : RecordRequests.Route.RADIO_FIRST);
      return false;
    }
    if (timer.getNowUs() / 1_000_000 != failureSecond) {
      failureSecond = timer.getNowUs() / 1_000_000;
      failureCount = 0;
    }
    if ((fromEdge || failureCount < MAX_FAILURES_PER_SECOND) && keys.acceptRecord(record)) {
      return true;
    }
    failureCount++;
    counters.increment("records_rejected");
    if (fromEdge && directoryRecord == null && !wrongKeyReported) {
      wrongKeyReported = true;
      listener.onFailure(PhoneListener.Failure.WRONG_ORIGIN_KEY);
    }
    return false;
  }

  private @Nullable SignedRecord findManifest(SegmentId id) {
    SegmentState segment = cache.findSegment(id);
    return segment == null ? null : segment.manifestRecord;
  }

  /** An unused number is answered with the manifest after the gap, which proves the gap. */
  private @Nullable SignedRecord findCoveringManifest(RecordKey key) {
    Manifest covering = cache.findManifestFor(key.getSegment());
    if (covering == null) {
      return null;
    }
    if (key.kind() == RecordKey.Kind.MANIFEST && !key.getSegment().precedes(covering.segment())) {
      return findManifest(key.getSegment());
    }
    SegmentState best = cache.findBestRendition(covering.segment());
    return best == null || best.manifestRecord == null
        ? findManifest(covering.segment())
        : best.manifestRecord;
  }

  /** Fetches the requested manifests that this head lacks: the requester may reach no edge. */
  public void forwardRequests(List<RecordKey> requestedKeys) {
    for (RecordKey key : requestedKeys) {
      if (key.kind() == RecordKey.Kind.MANIFEST && findRecord(key) == null) {
        requests.requestRecord(key, RecordRequests.Route.FORWARDED);
      }
    }
  }

  /** Returns those of the requested records that this phone holds. */
  public List<SignedRecord> findRecords(List<RecordKey> requestedKeys) {
    List<SignedRecord> found = new ArrayList<>();
    for (RecordKey key : requestedKeys) {
      SignedRecord record = findRecord(key);
      if (record != null) {
        found.add(record);
      }
    }
    return found;
  }

  private @Nullable SignedRecord findRecord(RecordKey key) {
    long value = key.value();
    return switch (key.kind()) {
      case GENERATION -> {
        GenerationState generation = cache.findGeneration(value);
        yield generation == null ? null : generation.record;
      }
      case MANIFEST, RELAYED_MANIFEST -> findCoveringManifest(key);
      case TIMELINE -> getTimeline().timeMs() > value ? timelineRecord : null;
      case LATEST_MANIFEST -> latestManifests.get((int) value);
      case DIRECTORY -> directory.version() > value ? directoryRecord : null;
      case CLIP -> catalogue.findRecord((int) value);
      case CLIP_NAME -> null;
      case ROTATION ->
          value >= 0 && value < keys.getRotations().size()
              ? keys.getRotations().get((int) value)
              : null;
    };
  }
}
