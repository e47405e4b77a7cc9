package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.access.ContentKeys;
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
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Verifies signed records, applies them, and finds them again for neighbours. */
public final class RecordStore {
  /** Radio records are ignored for the rest of a second after this many bad signatures in it. */
  private static final int MAX_FAILURES_PER_SECOND = 200;

  /** Lookups of unconfirmed clips use at most a fifth of a session's message allowance. */
  private static final int LOOKUP_BATCH_SIZE = 4;

  private static final long LOOKUP_INTERVAL_US = 100_000;

  /** Leaves a third of a feedback frame for other records. */
  private static final int ROTATION_BATCH_SIZE = 8;

  /** The answers that a head queues at once. */
  private static final int SCAN_BATCH_SIZE = 8;

  /** Rejected records suggest another match once two timelines of this one have been missed. */
  private static final long MATCH_SILENCE_US = 2_000_000;

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final Counters counters;

  private final SegmentCache cache;
  private final RecordRequests requests;
  private final SymbolReceiver receiver;
  private final Ticket ticket;
  private final ContentKeys contentKeys;
  private final ClipCatalogue catalogue = new ClipCatalogue();
  private final Map<Integer, SignedRecord> latestManifests = new HashMap<>();
  private KeyChain keys;

  /** Whether a grant has named the match. From then on, only an edge can name another. */
  private boolean matchConfirmed;

  /** -1 if the directory must be replaced, whatever the version of its successor. */
  private long directoryVersion = -1;

  private boolean edgeStale;
  private long timelineMs;
  private int revokedKeyCount;
  private int replacementCount;
  private int revocationCount;
  private long acceptedAtUs = Times.NEVER_US;
  private @Nullable SignedRecord directoryRecord;
  private Directory directory = Directory.EMPTY;
  private @Nullable SignedRecord timelineRecord;
  private long lookupDueUs = Times.NEVER_US;
  private long failureSecond;
  private int failureCount;

  /** The key of the latest record that needed further rotations. */
  private int claimedKeyIndex;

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
      SymbolReceiver receiver,
      ContentKeys contentKeys) {
    this.listener = listener;
    this.timer = timer;
    this.clock = clock;
    this.counters = counters;

    this.cache = cache;
    this.requests = requests;
    this.receiver = receiver;
    this.contentKeys = contentKeys;
    ticket = config.ticket();
    keys = new KeyChain(Hex.decode(config.originPublicKeyHex()), 0, engine);
  }

  public Directory getDirectory() {
    return directory;
  }

  /** Returns the match time at which the directory was signed, or 0 without a valid one. */
  public long getDirectorySignedAtMs() {
    return directoryRecord == null ? 0 : directoryRecord.getSignedAtMs();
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
        keys.getSettledCount(),
        directoryVersion,
        hasCurrentMatch() ? catalogue.getSequence() : 0,
        latest == null ? -1 : latest.segment().number(),
        timelineMs,
        keys.getMatchId(),
        contentKeys.getEpoch(keys.getMatchId()));
  }

  private boolean hasCurrentMatch() {
    return directory.matchId() == keys.getMatchId();
  }

  /** Returns whether the phone has the keys of a new match, but the records of the previous one. */
  private boolean isChangingMatch() {
    return directory.matchId() != 0 && !hasCurrentMatch();
  }

  /** A restored match uses the same stream ids, numbers and sequences for other content. */
  private void clearMatch() {
    timelineRecord = null;
    catalogue.clear();
    latestManifests.clear();
    cache.clear();
  }

  /** Every overheard copy of a record is compared with these fields, and most need no more. */
  private void updateVersions() {
    if (keys.getReplacementCount() > replacementCount) {
      directoryRecord = null;
      timelineRecord = null;
      clock.reset();
      revokeRecords(record -> true);
    } else if (keys.getRevokedKeyCount() > revokedKeyCount) {
      revokeRecords(keys::isRevoked);
    }
    replacementCount = keys.getReplacementCount();
    revokedKeyCount = keys.getRevokedKeyCount();
    directoryVersion = hasCurrentMatch() && isValid(directoryRecord) ? directory.version() : -1;
    timelineMs = hasCurrentMatch() && isValid(timelineRecord) ? getTimeline().timeMs() : 0;
  }

  /** Discards what a leaked key may have signed. Content stays, for the renewed manifests. */
  private void revokeRecords(Predicate<SignedRecord> isRevoked) {
    revocationCount++;
    contentKeys.clearRequiredEpoch();
    latestManifests.values().removeIf(isRevoked);
    cache.removeManifests(isRevoked);
    catalogue.revokeEntries(isRevoked, this::reportUnconfirmed);
  }

  private void reportUnconfirmed(String clip) {
    listener.onClipConfirmationChanged(clip, false);
  }

  /** Returns how often the records of a signing key have become void. */
  public int getRevocationCount() {
    return revocationCount;
  }

  private boolean isValid(@Nullable SignedRecord record) {
    return record != null && !(revokedKeyCount > 0 && keys.isRevoked(record));
  }

  /** An edge that is cut from the origin may still serve an earlier match. */
  public void setEdgeStale(boolean stale) {
    edgeStale = stale;
  }

  public boolean isEdgeStale() {
    return edgeStale;
  }

  private boolean mayReplaceMatch(boolean stale) {
    return !stale || (!matchConfirmed && directoryRecord == null);
  }

  /**
   * Applies a grant, and returns false if it is outdated or not the answer to {@code nonce}.
   *
   * @param stale whether the edge that sealed it was cut from the origin
   */
  public boolean acceptGrant(KeyGrant.Sealed sealed, long nonce, boolean stale) {
    KeyGrant grant = sealed.openGrant(ticket, nonce);
    if (grant == null) {
      return false;
    }
    if (grant.matchId() != keys.getMatchId()) {
      if (!mayReplaceMatch(stale)) {
        return false;
      }
      replaceKeyChain(grant.matchId());
    }
    matchConfirmed = true;
    contentKeys.addGrant(grant);
    keys.confirmRotations(grant.signingKeys());
    updateVersions();
    return true;
  }

  /** Moves to the match of {@code record}, unless the radio alone contradicts what is known. */
  private void selectMatch(SignedRecord record, boolean fromEdge) {
    boolean newer =
        record.getBody() instanceof Directory update
            ? update.version() > directory.version()
            : directoryRecord == null;
    KeyChain candidate = keys.createChainFor(record.getMatchId());
    if (((fromEdge && mayReplaceMatch(edgeStale)) || (newer && !matchConfirmed))
        && record.getKeyIndex() == 0
        && canVerify(fromEdge)
        && candidate.acceptRecord(record)) {
      replaceKeyChain(record.getMatchId());
      contentKeys.selectMatch(record.getMatchId());
      updateVersions();
    }
  }

  private void replaceKeyChain(long matchId) {
    if (directory.matchId() != 0) {
      clock.reset();
    }
    keys = keys.createChainFor(matchId);
    replacementCount = 0;
    revokedKeyCount = 0;
  }

  public FrameBody.Beacon createBeacon(boolean idle) {
    return new FrameBody.Beacon(idle, directoryVersion, catalogue.getSequence());
  }

  /**
   * Asks neighbours for what a beacon claims. The claim is not authentic, so the tower is not
   * asked.
   */
  public void onBeacon(FrameBody.Beacon beacon) {

    if (beacon.directoryVersion() > directoryVersion) {
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.DIRECTORY, directoryVersion),
          RecordRequests.Route.RADIO_ONLY);
    } else if (beacon.clipSequence() > catalogue.getSequence()) {
      // The newest entry comes first, because it proves which others are missing.
      if (catalogue.findRecord(beacon.clipSequence()) == null) {
        requests.requestRecord(
            new RecordKey(RecordKey.Kind.CLIP, beacon.clipSequence()),
            RecordRequests.Route.RADIO_ONLY);
      }
      requestMissingEntries(0, RecordRequests.Route.RADIO_ONLY);
    }
  }

  /** Asks for the missing entries that may withdraw {@code clip}, and returns whether any exist. */
  public boolean requestEntriesAfter(ClipEntry clip) {
    return requestMissingEntries(clip.sequence(), RecordRequests.Route.TOWER_FIRST);
  }

  private boolean requestMissingEntries(int heldSequence, RecordRequests.Route route) {
    int[] sequences =
        catalogue.listMissingSequences(heldSequence).limit(LOOKUP_BATCH_SIZE).toArray();
    for (int sequence : sequences) {
      requests.requestRecord(new RecordKey(RecordKey.Kind.CLIP, sequence), route);
    }
    return sequences.length > 0;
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

  /**
   * Asks the edge for the current entry of a clip. A neighbour's copy could be outdated, so a phone
   * without a tower link confirms a revoked one by fetching all later entries through the heads.
   */
  public void lookUpClip(String name) {
    requests.requestRecord(RecordKey.forClipName(name), RecordRequests.Route.TOWER_ONLY);
    if (catalogue.isRevoked(name) && !requests.isEdgeConnected()) {
      for (SignedRecord record; (record = catalogue.pollScannedEntry()) != null; ) {
        applyClipEntry(record);
      }
      catalogue
          .listScanSequences(SCAN_BATCH_SIZE)
          .forEach(
              sequence ->
                  requests.requestRecord(
                      new RecordKey(RecordKey.Kind.CLIP, sequence),
                      RecordRequests.Route.RADIO_ONLY));
    }
  }

  /** Applies {@code record} and returns true if it is new and the origin signed it. */
  public boolean acceptRecord(SignedRecord record, boolean fromEdge) {
    RecordBody body = record.getBody();
    if (isForeign(record)) {
      selectMatch(record, fromEdge);
    }
    if (directoryVersion < 0 && !fromEdge) {
      requests.requestRecord(RecordRequests.FIRST_DIRECTORY, RecordRequests.Route.RADIO_ONLY);
    }
    if (!(isForeign(record) || isNew(record, fromEdge))) {
      return false;
    }
    boolean verified = verifyRecord(record, fromEdge);
    updateVersions();
    if (!verified) {
      return false;
    }
    acceptedAtUs = timer.getNowUs();
    contentKeys.onRecord(record);
    if (body instanceof Directory && isChangingMatch()) {
      clearMatch();
    }
    if (body instanceof Directory || hasCurrentMatch()) {
      clock.addSignedTime(timer.getNowUs(), record.getSignedAtMs(), body instanceof Timeline);
    }
    if (body instanceof GenerationAnnouncement announcement) {
      cache.addGeneration(announcement.generation(), record);
      receiver.onGenerationsAuthenticated();
    } else if (body instanceof Manifest manifest) {
      Manifest latest = findLatestManifest(manifest.segment().streamId());
      if (manifest.deadlineMs() != 0
          && (latest == null || latest.segment().number() < manifest.segment().number())) {
        latestManifests.put(manifest.segment().streamId(), record);
      }
      cache.addManifest(manifest, record);
      receiver.onGenerationsAuthenticated();
    } else if (body instanceof Timeline) {
      timelineRecord = record;
    } else if (body instanceof Directory update) {

      removeUnlistedStreams(update);
      directory = update;
      clock.setPlayoutDelayMs(update.playoutDelayMs());
      directoryRecord = record;
      listener.onDirectoryChanged(update);
    } else if (body instanceof ClipEntry clip) {
      if (isApplicable(record, clip, fromEdge)) {
        applyClipEntry(record);
      } else {
        catalogue.addOlderEntry(record);
      }
      if (!fromEdge && requests.isPending(new RecordKey(RecordKey.Kind.CLIP, clip.sequence()))) {
        requestMissingEntries(0, RecordRequests.Route.RADIO_ONLY);
      }
    } else if (!fromEdge && claimedKeyIndex > keys.getRotations().size()) {
      requestNextRotation(false);
    }
    updateVersions();
    requests.cancelRequests(
        key -> findRecord(key) != null && key.kind() != RecordKey.Kind.LATEST_MANIFEST);
    return true;
  }

  private void applyClipEntry(SignedRecord record) {
    ClipEntry clip = (ClipEntry) record.getBody();
    boolean wasUnconfirmed = catalogue.findClip(clip.name()) == null;
    boolean changed = catalogue.addEntry(record, this::reportUnconfirmed);
    if (catalogue.findClip(clip.name()) != null) {
      requests.cancelRequest(RecordKey.forClipName(clip.name()));
      if (wasUnconfirmed && !changed) {
        listener.onClipConfirmationChanged(clip.name(), true);
      }
    }
    if (changed) {
      clip.listAngles().forEach(this::removeWithdrawnUpload);
      listener.onCatalogueChanged(clip);
    }
  }

  private boolean isApplicable(SignedRecord record, ClipEntry clip, boolean fromEdge) {
    return catalogue.isNew(
        record, fromEdge && requests.isPending(RecordKey.forClipName(clip.name())));
  }

  private boolean isForeign(SignedRecord record) {
    return record.namesMatch() && record.getMatchId() != keys.getMatchId();
  }

  /** A stream may have left because it was withdrawn. Its remaining clips can be fetched again. */
  private void removeUnlistedStreams(Directory update) {
    for (Directory.Entry stream : directory.streams()) {
      if (update.getRank(stream.streamId()) < 0) {
        latestManifests.remove(stream.streamId());
        cache.removeSegmentsFrom(new SegmentId(stream.streamId(), 0));
      }
    }
  }

  private void removeWithdrawnUpload(ClipEntry clip) {
    if (clip.withdrawn() && directory.getRank(clip.streamId()) < 0) {
      cache.removeSegmentsFrom(clip.firstSegment());
    }
  }

  private boolean isNew(SignedRecord record, boolean fromEdge) {
    RecordBody body = record.getBody();
    if (isChangingMatch() && !record.namesMatch()) {
      return false;
    }
    if (body instanceof GenerationAnnouncement announcement) {
      return cache.findGeneration(announcement.generation().id()) == null
          && cache.findManifestRecord(announcement.generation().segment()) == null;
    }
    if (body instanceof Manifest manifest) {
      return cache.findManifestRecord(manifest.segment()) == null;
    }
    if (body instanceof Timeline timeline) {
      return timeline.timeMs() > timelineMs && hasCurrentMatch();
    }
    if (body instanceof Directory update) {
      return update.version() > directoryVersion;
    }
    if (body instanceof ClipEntry clip) {
      return clip.matchId() == directory.matchId()
          && (isApplicable(record, clip, fromEdge)
              || (requests.isPending(new RecordKey(RecordKey.Kind.CLIP, clip.sequence()))
                  && catalogue.findRecord(clip.sequence()) == null));
    }
    return record.getKeyIndex() >= keys.getSettledCount();
  }

  private boolean verifyRecord(SignedRecord record, boolean fromEdge) {
    int rotationCount = keys.getRotations().size();
    if (record.getKeyIndex() > rotationCount
        || (keys.isIncomplete() && !(record.getBody() instanceof KeyRotation))) {
      claimedKeyIndex =
          record.getBody() instanceof KeyRotation ? claimedKeyIndex : record.getKeyIndex();
      requestNextRotation(fromEdge);
    } else if ((keys.getMatchId() != 0 || record.namesMatch())
        && verifySignature(record, fromEdge)) {
      return true;
    }
    if (timer.getNowUs() - acceptedAtUs > MATCH_SILENCE_US) {
      contentKeys.requestGrant();
    }
    return false;
  }

  private void requestNextRotation(boolean fromEdge) {
    requests.requestRecord(
        new RecordKey(RecordKey.Kind.ROTATION, keys.getRotations().size()),
        fromEdge ? RecordRequests.Route.TOWER_FIRST : RecordRequests.Route.RADIO_FIRST);
    int endIndex = Math.min(claimedKeyIndex, keys.getRotations().size() + ROTATION_BATCH_SIZE);
    for (int index = keys.getRotations().size() + 1; !fromEdge && index < endIndex; index++) {
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.ROTATION, index), RecordRequests.Route.RADIO_ONLY);
    }
  }

  private boolean canVerify(boolean fromEdge) {
    return fromEdge || getFailureCount() < MAX_FAILURES_PER_SECOND;
  }

  private int getFailureCount() {
    return timer.getNowUs() / 1_000_000 == failureSecond ? failureCount : 0;
  }

  private boolean verifySignature(SignedRecord record, boolean fromEdge) {
    if (canVerify(fromEdge) && keys.acceptRecord(record)) {
      return true;
    }
    failureCount = getFailureCount() + 1;
    failureSecond = timer.getNowUs() / 1_000_000;
    counters.increment("records_rejected");
    if (fromEdge && acceptedAtUs == Times.NEVER_US && record.namesMatch() && !wrongKeyReported) {
      wrongKeyReported = true;
      listener.onFailure(PhoneListener.Failure.WRONG_ORIGIN_KEY);
    }
    return false;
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
  public void forwardRequests(List<RecordKey> requestedKeys) {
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
        && key.value() <= catalogue.getSequence();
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

  /** A record under a revoked key counts as missing, so that a head fetches its replacement. */
  private @Nullable SignedRecord findRecord(RecordKey key) {
    SignedRecord record = findHeldRecord(key);
    return isValid(record) ? record : null;
  }

  private @Nullable SignedRecord findHeldRecord(RecordKey key) {
    long value = key.value();
    return switch (key.kind()) {
      case GENERATION -> {
        GenerationState generation = cache.findGeneration(value);
        yield generation == null ? null : generation.record;
      }
      case MANIFEST, RELAYED_MANIFEST -> findCoveringManifest(key);
      case TIMELINE -> getTimeline().timeMs() > value ? timelineRecord : null;
      case LATEST_MANIFEST -> latestManifests.get((int) value);
      case DIRECTORY -> directoryVersion > value ? directoryRecord : null;
      case CLIP -> catalogue.findRecord((int) value);
      case CLIP_NAME -> null;
      case ROTATION ->
          value >= 0 && value < keys.getRotations().size()
              ? keys.getRotations().get((int) value)
              : null;
    };
  }
}
