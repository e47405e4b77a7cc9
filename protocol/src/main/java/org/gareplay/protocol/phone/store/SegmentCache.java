package org.gareplay.protocol.phone.store;

import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.access.ContentKeys;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Indexes every authenticated segment and generation, and bounds the content kept for them. */
public final class SegmentCache {
  /** The video whose records are kept; the default 200 MB of content hold 400 s at 4 Mbit/s. */
  private static final long MAX_INDEXED_MS = 512_000;

  /**
   * Records without content have their own limit, so that they and video never evict each other.
   */
  private static final long MAX_EMPTY_MS = MAX_INDEXED_MS / 4;

  /** How far {@link #listRecentGenerations} can look back. Older generations may be packed. */
  public static final long MAX_RECENT_AGE_US = 4_000_000;

  private static final long PACK_INTERVAL_US = 1_000_000;

  /** Inactive generations keep this much, 4 s at 4 Mbit/s, so that a request needs only repair. */
  private static final int MAX_RETAINED_BYTES = 2_000_000;

  /** A generation that is not needed becomes inactive this long after its last progress. */
  private static final long ACTIVE_TIMEOUT_US = 6_000_000;

  /** Lists the generations that a class references between calls. */
  public interface ReferenceSource {
    void forEachGeneration(Consumer<GenerationState> action);
  }

  private final ContentEngine engine;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final Counters counters;
  private final Locality locality;
  private final ContentKeys keys;
  private final Predicate<SegmentId> isNeeded;
  private final SegmentIndex segments = new SegmentIndex();
  private final ContentIndex contents;
  private final GenerationIndex generations;
  private final SegmentQuota heldSegments = new SegmentQuota(1, MAX_INDEXED_MS);
  private final SegmentQuota emptySegments = new SegmentQuota(2, MAX_EMPTY_MS);
  private final List<GenerationState> activeGenerations = new ArrayList<>();
  private final Deque<GenerationState> retainedGenerations = new ArrayDeque<>();
  private int retainedBytes;

  /**
   * What was stored at {@link #storedAtUs}. It outlasts that event, because a decoder would solve
   * an evicted generation again at once, without end.
   */
  private final Set<Long> newContentIds = new HashSet<>();

  private long storedAtUs = Times.NEVER_US;
  private long packDueUs = Times.NEVER_US;

  /** Creates a cache that never evicts a segment for which {@code isNeeded} holds. */
  public SegmentCache(
      PhoneConfig config,
      ContentEngine engine,
      LocalTimer timer,
      ProtocolClock clock,
      Counters counters,
      Locality locality,
      ContentStore store,
      ContentKeys keys,
      Predicate<SegmentId> isNeeded) {
    this.engine = engine;
    this.timer = timer;
    this.clock = clock;
    this.counters = counters;
    this.locality = locality;
    this.keys = keys;
    this.isNeeded = isNeeded;
    contents = new ContentIndex(store, config.cacheBytes());
    generations = new GenerationIndex(segments, contents);
    generations.addReferenceSource(retainedGenerations::forEach);
  }

  /** Keeps the generations of {@code source} from being packed, and so replaced by copies. */
  public void addReferenceSource(ReferenceSource source) {
    generations.addReferenceSource(source);
  }

  public @Nullable SegmentState findSegment(SegmentId id) {
    SegmentState segment = segments.findSegment(id);
    return segment == null ? null : generations.unpackSegment(segment);
  }

  public @Nullable SignedRecord findManifestRecord(SegmentId id) {
    SegmentState segment = segments.findSegment(id);
    return segment == null ? null : segment.manifestRecord;
  }

  /** Returns the known segments of the stream from the number of {@code id} on, in order. */
  public Iterable<SegmentState> listSegmentsFrom(SegmentId id) {
    List<SegmentState> indexed = segments.listSegments(id, Integer.MAX_VALUE);
    return new AbstractList<SegmentState>() {
      @Override
      public SegmentState get(int index) {
        return generations.unpackSegment(indexed.get(index));
      }

      @Override
      public int size() {
        return indexed.size();
      }
    };
  }

  /** Returns the known renditions of the number of {@code id}, best first. */
  public List<SegmentState> listRenditions(SegmentId id) {
    List<SegmentState> renditions = segments.listSegments(id, id.number());
    for (int index = 0; index < renditions.size(); index++) {
      generations.unpackSegment(renditions.get(index));
    }
    return renditions;
  }

  /**
   * Returns the best rendition that is mostly held, or else the one with the largest share. That of
   * the own block's heads precedes a neighbouring zone's, whose next segments nobody would repair.
   * If nothing is held, one that a member offers precedes a lower one.
   */
  public @Nullable SegmentState findBestRendition(SegmentId id) {
    SegmentState best = null;
    for (SegmentState segment : listRenditions(id)) {
      if (best == null
          || (!best.isMostlyHeld()
              && segment.getHeldShare() >= best.getHeldShare()
              && (segment.getHeldShare() > 0 || !best.isOffered()))
          || (segment.local && !best.local && 2 * segment.getHeldShare() >= best.getHeldShare())) {
        best = segment;
      }
    }
    return best;
  }

  /** Returns any rendition's manifest that {@linkplain Manifest#covers covers} the number. */
  public @Nullable Manifest findManifestFor(SegmentId id) {
    return segments.findManifestFor(id);
  }

  public @Nullable GenerationState findGeneration(long generationId) {
    return generations.findGeneration(generationId);
  }

  /**
   * Returns up to {@code span} consecutive generations that end with {@code newest}, oldest first.
   * The run ends early at one that is unknown.
   */
  public List<GenerationState> listWindow(GenerationState newest, int span) {
    List<GenerationState> window = new ArrayList<>(span);
    for (GenerationState next = newest;
        next != null;
        next = window.size() < span ? findPrevious(next) : null) {
      window.add(next);
    }
    Collections.reverse(window);
    return window;
  }

  private @Nullable GenerationState findPrevious(GenerationState generation) {
    int index = generation.info.index();
    SegmentId id = generation.segment.id;
    SegmentState segment =
        index > 0 ? generation.segment : findSegment(id.withNumber(id.number() - 1));
    if (segment == null || (index == 0 && segment.manifestRecord == null)) {
      return null;
    }
    int previousIndex = (index > 0 ? index : segment.generations.size()) - 1;
    for (GenerationState candidate : segment.generations) {
      if (candidate.info.index() == previousIndex) {
        return candidate;
      }
    }
    return null;
  }

  /** Returns the generations with recent activity, oldest first. */
  public List<GenerationState> getActiveGenerations() {
    return activeGenerations;
  }

  /**
   * Returns the generations that became active or progressed after {@code sinceUs}, newest first.
   *
   * @param sinceUs at most {@link #MAX_RECENT_AGE_US} ago
   */
  public List<GenerationState> listRecentGenerations(long sinceUs) {
    if (timer.getNowUs() - sinceUs > MAX_RECENT_AGE_US) {
      throw new IllegalArgumentException("sinceUs " + sinceUs + " exceeds MAX_RECENT_AGE_US");
    }
    List<GenerationState> recent = new ArrayList<>();
    generations.forEachUnpacked(
        generation -> {
          if (generation.progressAtUs > sinceUs) {
            recent.add(generation);
          }
        });
    recent.sort(
        Comparator.comparingLong((GenerationState generation) -> -generation.activatedAtUs)
            .thenComparingLong(generation -> generation.info.id()));
    return recent;
  }

  /** Registers a generation from a verified record. */
  public GenerationState addGeneration(GenerationInfo info, SignedRecord record) {
    GenerationState generation = findGeneration(info.id());
    if (generation == null) {
      generation = new GenerationState(info, getOrAddSegment(info.segment()), record);
      generation.complete = contents.containsContent(info.id());
      generation.segment.generations.add(generation);
      generations.addGeneration(generation);
      activateGeneration(generation);
      accountSegment(generation.segment, generation.complete);
    }
    return generation;
  }

  /** Registers a verified manifest, and drops announced generations that it does not list. */
  public SegmentState addManifest(Manifest manifest, SignedRecord record) {
    SegmentState segment = getOrAddSegment(manifest.segment());
    List<GenerationState> listed = new ArrayList<>();
    manifest.generations().forEach(info -> listed.add(addGeneration(info, record)));
    listed.forEach(generation -> generation.record = record);
    segment.generations.removeAll(listed);
    segment.generations.forEach(this::removeGeneration);
    segment.generations.clear();
    segment.generations.addAll(listed);
    segment.manifestRecord = record;
    accountSegment(segment, false);
    segment.liveUntilUs =
        manifest.deadlineMs() == 0
            ? Times.NEVER_US
            : clock.getEarliestLocalUs(manifest.deadlineMs());
    return segment;
  }

  private SegmentState getOrAddSegment(SegmentId id) {
    SegmentState segment = findSegment(id);
    if (segment == null) {
      segment = new SegmentState(id);
      emptySegments.listExcess(isNeeded).forEach(this::removeSegment);
      heldSegments.listExcess(isNeeded).forEach(this::removeSegment);
      segments.addSegment(segment);
      generations.addSegment(segment);
    }
    return segment;
  }

  private void accountSegment(SegmentState segment, boolean gainedContent) {
    emptySegments.removeSegment(segment);
    (gainedContent || heldSegments.containsSegment(segment) ? heldSegments : emptySegments)
        .putSegment(segment);
  }

  /** Removes all known segments with their content. */
  public void clear() {
    segments.copySegments().forEach(this::removeSegment);
  }

  /** Removes the segments of the stream from the number of {@code first} on, with their content. */
  public void removeSegmentsFrom(SegmentId first) {
    new ArrayList<>(segments.listSegments(first, Integer.MAX_VALUE)).forEach(this::removeSegment);
  }

  /** Forgets the manifests that match {@code filter}, but keeps their generations. */
  public void removeManifests(Predicate<SignedRecord> filter) {
    for (SegmentState segment : segments.copySegments()) {
      if (segment.manifestRecord != null && filter.test(segment.manifestRecord)) {
        generations.unpackSegment(segment).manifestRecord = null;
      }
    }
  }

  private void removeSegment(SegmentState segment) {
    generations.unpackSegment(segment).generations.forEach(this::removeGeneration);
    segments.removeSegment(segment);
    heldSegments.removeSegment(segment);
    emptySegments.removeSegment(segment);
  }

  private void removeGeneration(GenerationState generation) {
    removeContent(generation.info.id());
    generation.buffer = null;
    generations.removeGeneration(generation);
    activeGenerations.remove(generation);
    removeRetained(generation);
  }

  public void activateGeneration(GenerationState generation) {
    if (!generation.active) {
      generation.active = true;
      generation.activatedAtUs = timer.getNowUs();
      generation.progressAtUs = timer.getNowUs();
      activeGenerations.add(generation);
      removeRetained(generation);
      timer.scheduleTimer(timer.getNowUs() + locality.getSymbolGapUs());
    }
  }

  /** Deactivates the generations that are neither progressing nor needed, and packs idle ones. */
  public void expireGenerations() {
    activeGenerations.removeIf(
        generation -> {
          if (timer.getNowUs() - generation.progressAtUs > ACTIVE_TIMEOUT_US
              ? generation.complete || !isNeeded.test(generation.segment.id)
              : generation.complete && generation.assessed) {
            generation.active = false;
            generation.need.resetRequests();
            retainOrReleaseSymbols(generation);
          }
          return !generation.active;
        });
    if (timer.getNowUs() >= packDueUs) {
      packDueUs = timer.getNowUs() + PACK_INTERVAL_US;
      generations.packSegments(timer.getNowUs() - MAX_RECENT_AGE_US);
    }
  }

  private void retainOrReleaseSymbols(GenerationState generation) {
    if (generation.buffer == null || generation.buffer.isPolluted() || !generation.isRepairable()) {
      generation.buffer = null;
      return;
    }
    retainedGenerations.addLast(generation);
    retainedBytes += generation.info.length();
    while (retainedBytes > MAX_RETAINED_BYTES) {
      retainedGenerations.getFirst().buffer = null;
      removeRetained(retainedGenerations.getFirst());
    }
  }

  private void removeRetained(GenerationState generation) {
    retainedBytes -= retainedGenerations.remove(generation) ? generation.info.length() : 0;
  }

  public void storeContent(GenerationState generation, byte[] content) {
    generation.buffer = null;
    generation.complete = true;
    generation.verified = true;
    accountSegment(generation.segment, true);
    if (storedAtUs != timer.getNowUs()) {
      storedAtUs = timer.getNowUs();
      newContentIds.clear();
    }
    newContentIds.add(generation.info.id());
    contents.putContent(generation.info, content);
    contents.listExcess(this::isContentNeeded).forEach(this::removeContent);
  }

  private boolean isContentNeeded(long generationId) {
    GenerationState generation = findGeneration(generationId);
    return newContentIds.contains(generationId)
        || (generation != null && isNeeded.test(generation.segment.id));
  }

  private void removeContent(long generationId) {
    // The lookup comes first, because it finds a packed generation through its content.
    GenerationState generation = findGeneration(generationId);
    contents.removeContent(generationId);
    if (generation != null) {
      generation.complete = false;
    }
  }

  /**
   * Returns verified content. If the store lost or damaged it, the generation is incomplete again.
   */
  public byte @Nullable [] loadContent(GenerationState generation) {
    byte[] content = contents.getContent(generation.info.id());
    if (content != null
        && content.length == generation.info.length()
        && (generation.verified || generation.info.matchesContent(content))) {
      generation.verified = true;
      return content;
    }
    counters.increment("cache_entries_damaged");
    removeContent(generation.info.id());
    activateGeneration(generation);
    return null;
  }

  /** Returns the segment, or its key layer, if it is complete and decrypts to the signed hash. */
  public byte @Nullable [] assembleSegment(SegmentState segment, boolean keyLayerOnly) {
    Manifest manifest = segment.getManifest();
    ContentKey key =
        manifest != null && segment.isComplete(keyLayerOnly) ? keys.findKey(manifest) : null;
    if (manifest == null || key == null) {
      return null;
    }
    List<byte[]> parts = new ArrayList<>();
    for (GenerationState generation : segment.generations) {
      if (!keyLayerOnly || generation.info.keyLayer()) {
        byte[] content = loadContent(generation);
        if (content == null) {
          return null;
        }
        parts.add(content);
      }
    }
    byte[] bytes =
        keyLayerOnly
            ? engine.assembleKeyLayer(manifest, key, parts)
            : engine.assembleSegment(manifest, key, parts);
    if (bytes == null) {
      counters.increment("segment_hash_mismatches");
      segment.generations.forEach(generation -> generation.verified = false);
    }
    return bytes;
  }
}
