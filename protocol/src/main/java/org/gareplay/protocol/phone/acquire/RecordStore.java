package org.gareplay.protocol.phone.acquire;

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
import org.gareplay.protocol.phone.store.SegmentCache;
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
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Applies new, verified records, and follows changes of the match and of its signing keys. */
public final class RecordStore {
  private final PhoneListener listener;
  private final ContentEngine engine;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SegmentCache cache;
  private final RecordRequests requests;
  private final SymbolReceiver receiver;
  private final Ticket ticket;
  private final ContentKeys contentKeys;
  private final ClipCatalogue catalogue = new ClipCatalogue();
  private final Map<Integer, SignedRecord> latestManifests = new HashMap<>();
  private final RecordVerifier verifier;
  private final ClipEntries clips;
  private final RecordFinder finder;

  /** Whether a grant has named the match. From then on, only an edge can name another. */
  private boolean matchConfirmed;

  /** -1 if the directory must be replaced, whatever the version of its successor. */
  private long directoryVersion = -1;

  private boolean edgeStale;
  private long timelineMs;
  private int revokedKeyCount;
  private int replacementCount;
  private int revocationCount;
  private @Nullable SignedRecord directoryRecord;
  private Directory directory = Directory.EMPTY;
  private @Nullable SignedRecord timelineRecord;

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
    this.engine = engine;
    this.timer = timer;
    this.clock = clock;
    this.cache = cache;
    this.requests = requests;
    this.receiver = receiver;
    this.contentKeys = contentKeys;
    ticket = config.ticket();
    KeyChain keys = new KeyChain(Hex.decode(config.originPublicKeyHex()), 0, engine);
    verifier = new RecordVerifier(keys, listener, timer, counters, requests, contentKeys);
    clips = new ClipEntries(catalogue, listener, timer, cache, requests, this::getDirectory);
    finder = new RecordFinder(this, verifier, cache, requests);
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

  public ClipEntries getClipEntries() {
    return clips;
  }

  @Nullable SignedRecord findTimelineAfter(long timeMs) {
    return getTimeline().timeMs() > timeMs ? timelineRecord : null;
  }

  @Nullable SignedRecord findDirectoryAfter(long version) {
    return directoryVersion > version ? directoryRecord : null;
  }

  @Nullable SignedRecord findLatestManifestRecord(int streamId) {
    return latestManifests.get(streamId);
  }

  public @Nullable Manifest findLatestManifest(int streamId) {
    SignedRecord record = findLatestManifestRecord(streamId);
    return record == null ? null : (Manifest) record.getBody();
  }

  public UplinkMessage.RecordVersions getVersions(int streamId) {
    Manifest latest = findLatestManifest(streamId);
    return new UplinkMessage.RecordVersions(
        verifier.getKeys().getSettledCount(),
        directoryVersion,
        hasCurrentMatch() ? catalogue.getSequence() : 0,
        latest == null ? -1 : latest.segment().number(),
        timelineMs,
        verifier.getKeys().getMatchId(),
        contentKeys.getEpoch(verifier.getKeys().getMatchId()));
  }

  private boolean hasCurrentMatch() {
    return directory.matchId() == verifier.getKeys().getMatchId();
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
    KeyChain keys = verifier.getKeys();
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
    clips.revokeEntries(isRevoked);
  }

  /** Returns the bad signatures of the current second. */
  public int getFailureCount() {
    return verifier.getFailureCount();
  }

  /** Returns how often the records of a signing key have become void. */
  public int getRevocationCount() {
    return revocationCount;
  }

  /** Returns false for a missing record, and for one under a revoked key. */
  boolean isValid(@Nullable SignedRecord record) {
    return record != null && !(revokedKeyCount > 0 && verifier.getKeys().isRevoked(record));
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
    if (grant.matchId() != verifier.getKeys().getMatchId()) {
      if (!mayReplaceMatch(stale)) {
        return false;
      }
      replaceKeyChain(grant.matchId());
    }
    matchConfirmed = true;
    contentKeys.addGrant(grant);
    verifier.getKeys().confirmRotations(grant.signingKeys());
    updateVersions();
    return true;
  }

  /** Moves to the match of {@code record}, unless the radio alone contradicts what is known. */
  private void selectMatch(SignedRecord record, boolean fromEdge) {
    boolean newer =
        record.getBody() instanceof Directory update
            ? update.version() > directory.version()
            : directoryRecord == null;
    if (((fromEdge && mayReplaceMatch(edgeStale)) || (newer && !matchConfirmed))
        && verifier.isSignedByPinnedKey(record, fromEdge)) {
      replaceKeyChain(record.getMatchId());
      contentKeys.selectMatch(record.getMatchId());
      updateVersions();
    }
  }

  private void replaceKeyChain(long matchId) {
    if (directory.matchId() != 0) {
      clock.reset();
    }
    verifier.selectMatch(matchId);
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
    } else {
      clips.requestEntriesUpTo(beacon.clipSequence());
    }
  }

  /**
   * Applies {@code record} if it is new and the origin signed it. Returns the instance that the
   * phone keeps, or else null.
   */
  public @Nullable SignedRecord acceptRecord(SignedRecord record, boolean fromEdge) {
    if (isForeign(record)) {
      selectMatch(record, fromEdge);
    }
    if (directoryVersion < 0 && !fromEdge) {
      requests.requestRecord(RecordRequests.FIRST_DIRECTORY, RecordRequests.Route.RADIO_ONLY);
    }
    if (!(isForeign(record) || isNew(record, fromEdge))) {
      return null;
    }
    boolean verified = verifier.verifyRecord(record, fromEdge);
    updateVersions();
    if (!verified) {
      return null;
    }
    SignedRecord interned = engine.internRecord(record);
    applyRecord(interned, fromEdge);
    return interned;
  }

  private void applyRecord(SignedRecord record, boolean fromEdge) {
    RecordBody body = record.getBody();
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
      clips.addEntry(record, clip, fromEdge);
    } else if (!fromEdge) {
      verifier.requestClaimedRotations();
    }
    updateVersions();
    requests.cancelRequests(
        key -> finder.findRecord(key) != null && key.kind() != RecordKey.Kind.LATEST_MANIFEST);
  }

  private boolean isForeign(SignedRecord record) {
    return record.namesMatch() && record.getMatchId() != verifier.getKeys().getMatchId();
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
      return clip.matchId() == directory.matchId() && clips.isNew(record, clip, fromEdge);
    }
    return record.getKeyIndex() >= verifier.getKeys().getSettledCount();
  }

  /** Returns those of the requested records that this phone holds. */
  public List<SignedRecord> findRecords(List<RecordKey> requestedKeys) {
    return finder.findRecords(requestedKeys);
  }

  /** Fetches the requested manifests and clip entries that this head lacks. */
  public void forwardRequests(List<RecordKey> requestedKeys) {
    finder.forwardRequests(requestedKeys);
  }

  /** Asks the edge for the current entries of clips that a missed entry may have withdrawn. */
  public void lookUpUnconfirmedClips() {
    clips.lookUpUnconfirmedClips();
  }
}
