package org.gareplay.protocol.edge.catalogue;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** The recently used manifests, by segment. */
final class ManifestIndex {
  /** The longest clip of every stream, in four renditions. */
  private static final long CAPACITY_MS =
      4L * Directory.MAX_STREAM_COUNT * ClipEntry.MAX_DURATION_MS;

  private final Map<SegmentId, SignedRecord> records = new LinkedHashMap<>(16, 0.75f, true);
  private final NavigableMap<SegmentId, Manifest> manifests = new TreeMap<>();
  private long durationMs;

  /** Adds a manifest, and returns whether it is new. */
  boolean addManifest(Manifest manifest, SignedRecord record) {
    if (records.putIfAbsent(manifest.segment(), record) != null) {
      return false;
    }
    manifests.put(manifest.segment(), manifest);
    durationMs += manifest.durationMs();
    while (durationMs > CAPACITY_MS) {
      removeManifest(records.values().iterator().next());
    }
    return true;
  }

  /** Removes what phones will refuse after a rotation. The origin signs it again on request. */
  void removeSignedBefore(int keyIndex) {
    records.values().stream()
        .filter(record -> record.getKeyIndex() < keyIndex)
        .collect(Collectors.toList())
        .forEach(this::removeManifest);
  }

  private void removeManifest(SignedRecord record) {
    Manifest manifest = (Manifest) record.getBody();
    records.remove(manifest.segment());
    manifests.remove(manifest.segment());
    durationMs -= manifest.durationMs();
  }

  @Nullable SignedRecord findRecord(SegmentId segment) {
    return records.get(segment);
  }

  /** Returns any rendition's manifest that {@linkplain Manifest#covers covers} the number. */
  @Nullable Manifest findManifestFor(SegmentId segment) {
    Map.Entry<SegmentId, Manifest> next = manifests.ceilingEntry(segment.withRendition(0));
    return next != null && next.getValue().covers(segment) ? next.getValue() : null;
  }
}
