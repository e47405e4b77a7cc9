package org.gareplay.protocol.edge.catalogue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.gareplay.codec.Projection;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** An edge's cache of what the origin has sent: signed records and recently used generations. */
public final class ContentCatalogue {
  private static final long MAX_CONTENT_BYTES = 96 << 20;
  private static final long CONTENT_IDLE_TIMEOUT_US = 6_000_000;
  private static final int MAX_MANIFEST_COUNT = 1024;
  private static final int MAX_PENDING_FETCH_COUNT = 16;
  private static final long FETCH_RETRY_US = 300_000;

  /** A generation with its content, and the record that authenticates it. */
  public final class Entry {
    public final GenerationInfo info;
    public final SignedRecord record;
    public final Map<Long, byte[]> checksumsBySeed = new HashMap<>();
    private final byte[] content;
    private @Nullable SymbolEncoder encoder;
    private long usedAtUs;

    private Entry(GenerationInfo info, SignedRecord record, byte[] content, long nowUs) {
      this.info = info;
      this.record = record;
      this.content = content;
      usedAtUs = nowUs;
    }

    public byte[] computeChecksums(long seed) {
      return new Projection(RlncContentEngine.createFormat(info), seed).computeChecksums(content);
    }

    /** Returns an encoded symbol, which other callers may share and none may modify. */
    public byte[] encodeSymbol(int symbolId) {
      if (encoder == null) {
        encoder = engine.createEncoder(info, content);
      }
      if (symbolId >= info.getSymbolCount()) {
        return encoder.encodeSymbol(symbolId);
      }
      if (sourceSymbolOwners[symbolId] != this) {
        sourceSymbols[symbolId] = encoder.encodeSymbol(symbolId);
        sourceSymbolOwners[symbolId] = this;
      }
      return sourceSymbols[symbolId];
    }
  }

  private final EdgeHost host;
  private final ContentEngine engine;
  private final Map<Long, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<SegmentId, SignedRecord> manifests = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Integer, SignedRecord> latestManifests = new HashMap<>();
  private final Map<Integer, StreamLoad> loads = new HashMap<>();
  private final Map<SegmentId, Long> fetchTimesUs = new HashMap<>();
  private final NavigableMap<Integer, SignedRecord> clipsBySequence = new TreeMap<>();
  private final Map<RecordKey, SignedRecord> clipsByName = new HashMap<>();
  private final Set<Integer> withdrawnStreamIds = new HashSet<>();
  private final List<SignedRecord> rotations = new ArrayList<>();

  /** Per index, the latest encoded source symbol: all clusters need a live generation at once. */
  private final byte[][] sourceSymbols = new byte[GenerationInfo.MAX_SYMBOL_COUNT][];

  private final Entry[] sourceSymbolOwners = new Entry[GenerationInfo.MAX_SYMBOL_COUNT];
  private @Nullable SignedRecord directoryRecord;
  private Directory directory = Directory.EMPTY;
  private long contentBytes;

  public ContentCatalogue(EdgeHost host, ContentEngine engine) {
    this.host = host;
    this.engine = engine;
  }

  public Directory getDirectory() {
    return directory;
  }

  public StreamLoad getLoad(int streamId) {
    return loads.getOrDefault(streamId, StreamLoad.UNKNOWN);
  }

  /** Returns false for a stopped live stream and for a withdrawn upload. */
  public boolean isDistributable(int streamId) {
    return directory.getRank(streamId) >= 0
        ? !directory.isStopped(streamId)
        : !withdrawnStreamIds.contains(streamId);
  }

  /** Stores a generation and returns its entry, or null if it was present. */
  public @Nullable Entry addGeneration(
      long nowUs, GenerationInfo info, SignedRecord record, byte[] content) {
    if (entries.containsKey(info.id())) {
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

  /** Returns a cached manifest. On a miss it fetches the segment and returns null. */
  public @Nullable SignedRecord loadManifest(long nowUs, SegmentId segment) {
    SignedRecord record = manifests.get(segment);
    if (record == null) {
      fetchSegment(nowUs, segment);
    }
    return record;
  }

  /** Returns whether {@code segment} lies beyond the newest published segment of a live stream. */
  public boolean isUnpublished(SegmentId segment) {
    return directory.getRank(segment.streamId()) >= 0
        && segment.number() > getLatestNumber(segment.streamId());
  }

  private int getLatestNumber(int streamId) {
    SignedRecord latest = latestManifests.get(streamId);
    return latest == null ? -1 : ((Manifest) latest.getBody()).segment().number();
  }

  private void fetchSegment(long nowUs, SegmentId segment) {
    fetchTimesUs.values().removeIf(fetchedAtUs -> nowUs - fetchedAtUs > FETCH_RETRY_US);
    if (!isUnpublished(segment)
        && fetchTimesUs.size() < MAX_PENDING_FETCH_COUNT
        && fetchTimesUs.putIfAbsent(segment, nowUs) == null) {
      host.fetchSegment(segment);
    }
  }

  /** Stores a record and returns whether it is new. */
  public boolean addRecord(SignedRecord record) {
    RecordBody body = record.getBody();
    if (body instanceof Manifest manifest) {
      return addManifest(manifest, record);
    }
    if (body instanceof Directory update && update.version() > directory.version()) {
      if (update.matchId() != directory.matchId()) {
        clipsBySequence.clear();
        clipsByName.clear();
        withdrawnStreamIds.clear();
      }
      directory = update;
      directoryRecord = record;
      return true;
    }
    if (body instanceof ClipEntry clip
        && clipsBySequence.putIfAbsent(clip.sequence(), record) == null) {
      clipsByName.put(RecordKey.forClipName(clip.name()), record);
      if (clip.withdrawn()) {
        withdrawnStreamIds.add(clip.firstSegment().streamId());
      } else {
        withdrawnStreamIds.remove(clip.firstSegment().streamId());
      }
      return true;
    }
    return body instanceof KeyRotation
        && record.getKeyIndex() == rotations.size()
        && rotations.add(record);
  }

  private boolean addManifest(Manifest manifest, SignedRecord record) {
    if (manifests.putIfAbsent(manifest.segment(), record) != null) {
      return false;
    }
    if (manifests.size() > MAX_MANIFEST_COUNT) {
      manifests.remove(manifests.keySet().iterator().next());
    }
    int streamId = manifest.segment().streamId();
    if (manifest.deadlineMs() != 0 && manifest.segment().number() > getLatestNumber(streamId)) {
      latestManifests.put(streamId, record);
      loads.put(streamId, getLoad(streamId).addSegment(manifest));
    }
    return true;
  }

  public @Nullable SignedRecord findRecord(long nowUs, RecordKey key) {
    long value = key.value();
    return switch (key.kind()) {
      case GENERATION -> {
        Entry entry = entries.get(value);
        yield entry == null ? null : entry.record;
      }
      case MANIFEST -> key.getSegment().number() < 0 ? null : loadManifest(nowUs, key.getSegment());
      case LATEST_MANIFEST -> latestManifests.get((int) value);
      case DIRECTORY -> directory.version() > value ? directoryRecord : null;
      case CLIP -> clipsBySequence.get((int) value);
      case CLIP_NAME -> clipsByName.get(key);
      case ROTATION -> value >= 0 && value < rotations.size() ? rotations.get((int) value) : null;
    };
  }

  /** Returns the records that a phone with {@code status} lacks, in the order to verify them. */
  public List<SignedRecord> listUpdates(UplinkMessage.Status status) {
    UplinkMessage.RecordVersions versions = status.versions();
    List<SignedRecord> updates =
        new ArrayList<>(
            rotations.subList(
                Math.min(versions.rotationCount(), rotations.size()), rotations.size()));
    if (directoryRecord != null && directory.version() > versions.directoryVersion()) {
      updates.add(directoryRecord);
    }
    int latestNumber = getLatestNumber(status.streamId());
    for (int number = latestNumber - 1; number <= latestNumber; number++) {
      SignedRecord manifest = manifests.get(new SegmentId(status.streamId(), number));
      if (manifest != null && number > versions.latestSegment()) {
        updates.add(manifest);
      }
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
