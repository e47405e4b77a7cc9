package org.gareplay.protocol.phone.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.protocol.collection.LongMap;
import org.gareplay.protocol.record.GenerationInfo;
import org.jspecify.annotations.Nullable;

/**
 * Finds generations by identifier. Those of an idle segment are {@linkplain GenerationPacker
 * packed}, and become objects again when they are looked up; see journal/packed-segments.md.
 */
final class GenerationIndex {
  private static final int RECENT_LOOKUP_COUNT = 64;

  private final SegmentIndex segments;
  private final ContentIndex contents;
  private final LongMap<GenerationState> unpacked = new LongMap<>();

  /** The packed generations that {@link ContentIndex#findWritten} does not return. */
  private final LongMap<GenerationInfo> packedWithoutContent = new LongMap<>(GenerationInfo::id);

  private final List<SegmentState> unpackedSegments = new ArrayList<>();
  private final List<SegmentCache.ReferenceSource> referenceSources = new ArrayList<>();

  /** Indexed by the low bits of the identifier, which is a hash. */
  private final @Nullable GenerationState[] recent = new GenerationState[RECENT_LOOKUP_COUNT];

  GenerationIndex(SegmentIndex segments, ContentIndex contents) {
    this.segments = segments;
    this.contents = contents;
  }

  void addReferenceSource(SegmentCache.ReferenceSource source) {
    referenceSources.add(source);
  }

  @Nullable GenerationState findGeneration(long generationId) {
    // Consecutive frames mostly belong to the same few generations.
    GenerationState generation = recent[getRecentIndex(generationId)];
    return generation != null && generation.id == generationId
        ? generation
        : lookUpGeneration(generationId);
  }

  private @Nullable GenerationState lookUpGeneration(long generationId) {
    GenerationState generation = unpacked.get(generationId);
    if (generation == null) {
      GenerationInfo info = contents.findWritten(generationId);
      info = info == null ? packedWithoutContent.get(generationId) : info;
      SegmentState segment = info == null ? null : segments.findSegment(info.segment());
      if (segment == null) {
        return null;
      }
      unpackSegment(segment);
      generation = unpacked.get(generationId);
    }
    recent[getRecentIndex(generationId)] = generation;
    return generation;
  }

  private static int getRecentIndex(long generationId) {
    return (int) generationId & (RECENT_LOOKUP_COUNT - 1);
  }

  void forEachUnpacked(Consumer<GenerationState> action) {
    unpacked.forEachValue(action);
  }

  /** Makes a new segment a candidate for {@link #packSegments}. */
  void addSegment(SegmentState segment) {
    unpackedSegments.add(segment);
  }

  void addGeneration(GenerationState generation) {
    unpacked.put(generation.id, generation);
  }

  void removeGeneration(GenerationState generation) {
    unpacked.remove(generation.id);
    recent[getRecentIndex(generation.id)] = null;
  }

  /** Returns {@code segment} with valid {@link SegmentState#generations}. */
  SegmentState unpackSegment(SegmentState segment) {
    if (segment.packed && segment.manifestRecord != null) {
      GenerationPacker.unpackSegment(segment, segment.manifestRecord, contents);
      for (GenerationState generation : segment.generations) {
        packedWithoutContent.remove(generation.id);
        addGeneration(generation);
      }
      addSegment(segment);
    }
    return segment;
  }

  /** Packs the unreferenced segments that have been idle since {@code idleSinceUs}. */
  void packSegments(long idleSinceUs) {
    Set<SegmentState> referenced = Collections.newSetFromMap(new IdentityHashMap<>());
    for (SegmentCache.ReferenceSource source : referenceSources) {
      source.forEachGeneration(generation -> referenced.add(generation.segment));
    }
    unpackedSegments.removeIf(
        segment ->
            segment.quotaId == SegmentQuota.NO_QUOTA_ID // It has been evicted.
                || (GenerationPacker.isPackable(segment, idleSinceUs)
                    && !referenced.contains(segment)
                    && tryPack(segment)));
  }

  private boolean tryPack(SegmentState segment) {
    for (GenerationState generation : segment.generations) {
      if (unpacked.get(generation.id) != generation) {
        return false;
      }
    }
    for (GenerationState generation : segment.generations) {
      removeGeneration(generation);
      if (contents.findWritten(generation.id) == null) {
        packedWithoutContent.put(generation.id, generation.info);
      }
    }
    GenerationPacker.packSegment(segment);
    return true;
  }
}
