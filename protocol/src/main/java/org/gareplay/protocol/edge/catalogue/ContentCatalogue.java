package org.gareplay.protocol.edge.catalogue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gareplay.codec.Projection;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** An edge's cache of what the origin has sent: signed records and recently used generations. */
public final class ContentCatalogue {
  /** Six seconds of 16 streams of 8 Mbit/s. Content that is coded has a packed copy besides. */
  private static final long MAX_CONTENT_BYTES = 96 << 20;

  /** Content stays this long after its last use: the playout delay and two retries of a replay. */
  private static final long CONTENT_IDLE_TIMEOUT_US = 6_000_000;

  /** Bounds the load that phones can put on the origin. */
  private static final int MAX_PENDING_FETCH_COUNT = 16;

  /** The origin's feed takes this long to move to another replica. */
  private static final long FETCH_RETRY_US = 1000L * TimelineMonitor.STALE_AFTER_MS;

  /** A generation with its content, and the record that authenticates it. */
  public final class Entry implements SymbolEncoder {
    public final GenerationInfo info;
    public final SignedRecord record;
    public final Map<Long, byte[]> checksumsBySeed = new HashMap<>();
    private final byte[] content;
    private final List<Supplier<byte[]>> sourceSuppliers = new ArrayList<>();
    private @Nullable SymbolEncoder encoder;
    private long usedAtUs;

    /** The {@linkplain ClipEntry#getAngleId clip} that pushes this copy, or 0. */
    private int clipId;

    private Entry(GenerationInfo info, SignedRecord record, byte[] content, long nowUs) {
      this.info = info;
      this.record = record;
      this.content = content;
      usedAtUs = nowUs;
    }

    /** Returns a copy that is striped from {@code nowUs} on, like a live generation. */
    public Entry createPushedCopy(long nowUs, SignedRecord manifest, int pushedClipId) {
      Entry copy = new Entry(info, manifest, content, nowUs);
      copy.clipId = pushedClipId;
      return copy;
    }

    public boolean isPushed() {
      return clipId != 0;
    }

    /** Returns what the generations of one window have in common: a camera, or a pushed clip. */
    public long getFlowId() {
      return ((long) clipId << Integer.SIZE) + info.segment().streamId();
    }

    /** Returns when the origin announced it live, or when its push released it. */
    public long getReleasedAtMs() {
      return isPushed() ? usedAtUs / 1000 : record.getSignedAtMs();
    }

    public byte[] computeChecksums(long seed) {
      return new Projection(RlncContentEngine.createFormat(info), seed).computeChecksums(content);
    }

    /** Returns the supplier of a source symbol. The stripe histories of all clusters share it. */
    public Supplier<byte[]> getSourceSupplier(int index) {
      while (sourceSuppliers.size() <= index) {
        int symbolId = sourceSuppliers.size();
        sourceSuppliers.add(() -> encodeSymbol(symbolId));
      }
      return sourceSuppliers.get(index);
    }

    /** Returns an encoder that any thread may use, unlike this entry. */
    public SymbolEncoder getEncoder() {
      if (encoder == null) {
        encoder = engine.createBulkEncoder(info, content);
      }
      return encoder;
    }

    /** Returns an encoded symbol, which other callers may share and none may modify. */
    @Override
    public byte[] encodeSymbol(int symbolId) {
      if (symbolId >= info.getSymbolCount()) {
        return getEncoder().encodeSymbol(symbolId);
      }
      if (sourceSymbolOwners[symbolId] != this) {
        sourceSymbols[symbolId] = getEncoder().encodeSymbol(symbolId);
        sourceSymbolOwners[symbolId] = this;
      }
      return sourceSymbols[symbolId];
    }
  }

  private final EdgeHost host;
  private final ContentEngine engine;
  private final Map<Long, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final ManifestIndex manifests = new ManifestIndex();
  private final Map<Integer, Integer> latestNumbers = new HashMap<>();
  private final Map<Integer, Integer> lastClipNumbersByStreamId = new HashMap<>();
  private final Map<SegmentId, Long> fetchTimesUs = new HashMap<>();
  private final NavigableMap<Integer, SignedRecord> clipsBySequence = new TreeMap<>();
  private final Map<RecordKey, SignedRecord> clipsByName = new HashMap<>();
  private final Map<Integer, Set<String>> publishedNamesByStreamId = new HashMap<>();
  private final List<SignedRecord> rotations = new ArrayList<>();
  private final Deque<SignedRecord> renewedEntries = new ArrayDeque<>();

  /** Per index, the latest encoded source symbol: all clusters need a live generation at once. */
  private final byte[][] sourceSymbols = new byte[GenerationInfo.MAX_SYMBOL_COUNT][];

  private final Entry[] sourceSymbolOwners = new Entry[GenerationInfo.MAX_SYMBOL_COUNT];
  private @Nullable SignedRecord directoryRecord;
  private Directory directory = Directory.EMPTY;
  private final TimelineMonitor timelines = new TimelineMonitor();
  private long contentBytes;
  private int takenRotationCount;

  public ContentCatalogue(EdgeHost host, ContentEngine engine) {
    this.host = host;
    this.engine = engine;
  }

  public Directory getDirectory() {
    return directory;
  }

  /** Returns the sequence of the newest clip entry, or 0. */
  public int getClipSequence() {
    return clipsBySequence.isEmpty() ? 0 : clipsBySequence.lastKey();
  }

  public TimelineMonitor getTimelines() {
    return timelines;
  }

  private void indexClipVideo(ClipEntry clip) {
    lastClipNumbersByStreamId.merge(
        clip.streamId(), clip.getSegment(clip.getSegmentCount() - 1).number(), Math::max);
    Set<String> publishedNames =
        publishedNamesByStreamId.computeIfAbsent(clip.streamId(), id -> new HashSet<>());
    if (clip.withdrawn()) {
      publishedNames.remove(clip.name());
    } else {
      publishedNames.add(clip.name());
    }
  }

  /** Returns false for a stopped live stream, and for other video whose clips are all withdrawn. */
  public boolean isDistributable(int streamId) {
    Set<String> publishedNames = publishedNamesByStreamId.get(streamId);
    return !directory.isStopped(streamId)
        && (directory.getRank(streamId) >= 0
            || publishedNames == null
            || !publishedNames.isEmpty());
  }

  /** Returns the clip of an {@linkplain ClipEntry#getAngleId angle id} if phones may play it. */
  public @Nullable ClipEntry findPlayableAngle(int angleId) {
    SignedRecord record = clipsBySequence.get(ClipEntry.getSequence(angleId));
    if (record == null) {
      return null;
    }
    ClipEntry entry = (ClipEntry) record.getBody();
    SignedRecord newest = clipsByName.getOrDefault(RecordKey.forClipName(entry.name()), record);
    return entry.withdrawn() || ((ClipEntry) newest.getBody()).withdrawn()
        ? null
        : entry.listAngles().stream()
            .filter(angle -> angle.getAngleId() == angleId && isDistributable(angle.streamId()))
            .findAny()
            .orElse(null);
  }

  /** Returns whether {@code record} comes from a replica that has missed a key rotation. */
  private boolean hasRetiredKey(SignedRecord record) {
    return directoryRecord != null && record.getKeyIndex() < directoryRecord.getKeyIndex();
  }

  /** Stores a generation and returns its entry, or null if it was present. */
  public @Nullable Entry addGeneration(
      long nowUs, GenerationInfo info, SignedRecord record, byte[] content) {
    if (entries.containsKey(info.id())
        || (record.getBody() instanceof Manifest && hasRetiredKey(record))) {
      return null;
    }
    Entry entry = new Entry(info, record, content, nowUs);
    entries.put(info.id(), entry);
    contentBytes += content.length;
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry oldest = iterator.next();
      if (contentBytes <= MAX_CONTENT_BYTES && nowUs - oldest.usedAtUs < CONTENT_IDLE_TIMEOUT_US) {
        break;
      }
      contentBytes -= oldest.content.length;
      iterator.remove();
    }
    return entry;
  }

  /** Returns a cached generation. On a miss it fetches the segment and returns null. */
  public @Nullable Entry loadGeneration(long nowUs, SegmentId segment, long generationId) {
    Entry entry = entries.get(generationId);
    if (entry == null) {
      fetchSegment(nowUs, segment);
    } else {
      entry.usedAtUs = nowUs;
    }
    return entry;
  }

  /** Fetches {@code segment} unless all of it is cached. */
  public void prefetchSegment(long nowUs, SegmentId segment) {
    SignedRecord record = loadManifest(nowUs, segment);
    if (record != null) {
      ((Manifest) record.getBody())
          .generations()
          .forEach(generation -> loadGeneration(nowUs, segment, generation.id()));
    }
  }

  /** Returns a cached manifest. On a miss it fetches the segment and returns null. */
  public @Nullable SignedRecord loadManifest(long nowUs, SegmentId segment) {
    SignedRecord record = manifests.findRecord(segment);
    if (record == null) {
      fetchSegment(nowUs, segment);
    }
    return record;
  }

  /**
   * Returns any rendition's cached manifest that {@linkplain Manifest#covers covers} the number.
   */
  public @Nullable Manifest findManifestFor(SegmentId segment) {
    return manifests.findManifestFor(segment);
  }

  /** Returns false once the segment is known to be past its deadline, or part of an upload. */
  public boolean isLive(long nowUs, SegmentId segment) {
    Manifest manifest = findManifestFor(segment);
    return manifest == null || 1000 * manifest.deadlineMs() > nowUs;
  }

  /** Returns whether {@code segment} is the top rendition of a past live segment. */
  public boolean isRecovery(long nowUs, SegmentId segment) {
    return segment.rendition() == 0
        && directory.getRank(segment.streamId()) >= 0
        && !isLive(nowUs, segment);
  }

  /** Returns the newest published number of a live stream, or -1. */
  public int getLatestNumber(int streamId) {
    return Math.max(latestNumbers.getOrDefault(streamId, -1), timelines.getLatestNumber(streamId));
  }

  /** Asks the origin for a segment, and returns false if it is a live one that is still to come. */
  public boolean fetchSegment(long nowUs, SegmentId segment) {
    if (directory.getRank(segment.streamId()) >= 0
        && segment.number() > getLatestNumber(segment.streamId())) {
      return false;
    }
    fetchTimesUs.values().removeIf(fetchedAtUs -> nowUs - fetchedAtUs > FETCH_RETRY_US);
    // A fetch that the origin leaves unanswered holds its permit until the timeout.
    if (fetchTimesUs.size() < MAX_PENDING_FETCH_COUNT / (isPublished(segment) ? 1 : 4)
        && fetchTimesUs.putIfAbsent(segment, nowUs) == null) {
      host.fetchSegment(segment);
    }
    return true;
  }

  private boolean isPublished(SegmentId segment) {
    return isDistributable(segment.streamId())
        && (directory.getRank(segment.streamId()) >= 0
            || segment.number() <= lastClipNumbersByStreamId.getOrDefault(segment.streamId(), -1));
  }

  /** Notes the answer to one fetch, which may have named an unused number or rendition. */
  public void onSegmentFetched(SegmentId segment) {
    Manifest manifest = manifests.findManifestFor(segment);
    if (manifest != null && fetchTimesUs.remove(segment) == null) {
      fetchTimesUs.keySet().stream()
          .filter(manifest::covers)
          .max(Comparator.naturalOrder())
          .ifPresent(fetchTimesUs::remove);
    }
  }

  /** Stores a record and returns whether it is new. */
  public boolean addRecord(SignedRecord record) {
    RecordBody body = record.getBody();
    if (body instanceof Manifest manifest) {
      return addManifest(manifest, record);
    }
    if (body instanceof Timeline) {
      return timelines.addTimeline(record);
    }
    rotations.removeIf(rotation -> record.namesOtherMatch(rotation.getMatchId()));
    if (body instanceof Directory update
        && (update.matchId() != directory.matchId() || update.version() > directory.version())) {
      if (update.matchId() != directory.matchId()) {
        timelines.startMatch();
        clipsBySequence.clear();
        clipsByName.clear();
        publishedNamesByStreamId.clear();
      }
      directory = update;
      directoryRecord = record;
      manifests.removeSignedBefore(record.getKeyIndex());
      return true;
    }
    if (body instanceof ClipEntry clip && clipsBySequence.containsKey(clip.sequence())) {
      // After a key rotation, the origin repeats the entries under the new key. A delayed message
      // can still bring the earlier copy.
      if (record.getKeyIndex()
          <= Objects.requireNonNull(clipsBySequence.get(clip.sequence())).getKeyIndex()) {
        return false;
      }
      clipsBySequence.put(clip.sequence(), record);
      if (clip.sequence() > clipsBySequence.lastKey() - ClipEntry.SYNCHRONISED_COUNT) {
        renewedEntries.add(record);
      }
      clipsByName.computeIfPresent(
          RecordKey.forClipName(clip.name()),
          (name, held) -> held.getBody().equals(clip) ? record : held);
      return false;
    }
    if (body instanceof ClipEntry clip) {
      clipsBySequence.put(clip.sequence(), record);
      clipsByName.put(RecordKey.forClipName(clip.name()), record);
      clip.listAngles().forEach(this::indexClipVideo);
      return true;
    }
    return body instanceof KeyRotation
        && record.getKeyIndex() == rotations.size()
        && rotations.add(record);
  }

  /**
   * Returns the next synchronised entry that the origin has signed again. Phones need these before
   * they revoke the old key; a burst would overflow the heads' queues.
   */
  public @Nullable SignedRecord pollRenewedEntry() {
    return renewedEntries.poll();
  }

  /** Returns the rotations in turn, or null if there are none. */
  public @Nullable SignedRecord takeNextRotation() {
    return rotations.isEmpty() ? null : rotations.get(takenRotationCount++ % rotations.size());
  }

  private boolean addManifest(Manifest manifest, SignedRecord record) {
    if (manifest.deadlineMs() != 0) {
      latestNumbers.merge(manifest.segment().streamId(), manifest.segment().number(), Math::max);
    }
    return !hasRetiredKey(record) && manifests.addManifest(manifest, record);
  }

  public KeyChain.Fingerprint getSigningKeys() {
    return KeyChain.Fingerprint.hashRotations(rotations);
  }

  /** Returns a cached record. */
  public @Nullable SignedRecord findRecord(RecordKey key) {
    long value = key.value();
    return switch (key.kind()) {
      case GENERATION -> {
        Entry entry = entries.get(value);
        if (entry == null) {
          yield null;
        }
        yield hasRetiredKey(entry.record)
            ? manifests.findRecord(entry.info.segment())
            : entry.record;
      }
      case MANIFEST -> manifests.findRecord(key.getSegment());
      case RELAYED_MANIFEST, LATEST_MANIFEST -> null; // These depend on the requester's block.
      case TIMELINE -> timelines.findTimelineAfter(value);
      case DIRECTORY -> directory.version() > value ? directoryRecord : null;
      case CLIP -> clipsBySequence.get((int) value);
      case CLIP_NAME -> clipsByName.get(key);
      case ROTATION -> value >= 0 && value < rotations.size() ? rotations.get((int) value) : null;
    };
  }

  /** Returns the rotations, directory and clip entries above {@code versions}, in that order. */
  public List<SignedRecord> listUpdates(UplinkMessage.RecordVersions versions) {
    List<SignedRecord> updates =
        new ArrayList<>(
            rotations.subList(
                Math.min(versions.rotationCount(), rotations.size()), rotations.size()));
    if (directoryRecord != null && directory.version() > versions.directoryVersion()) {
      updates.add(directoryRecord);
    }
    if (!clipsBySequence.isEmpty()) {
      int oldestExcluded =
          Math.max(
              versions.clipSequence(), clipsBySequence.lastKey() - ClipEntry.SYNCHRONISED_COUNT);
      updates.addAll(clipsBySequence.tailMap(oldestExcluded, false).values());
    }
    return updates;
  }
}
