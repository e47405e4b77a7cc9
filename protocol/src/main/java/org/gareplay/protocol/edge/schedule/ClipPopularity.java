package org.gareplay.protocol.edge.schedule;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * Detects the uploaded clips that several phones ask for. Cuts of live video are cached already.
 */
public final class ClipPopularity {
  private static final int POPULAR_PHONE_COUNT = 3;
  private static final int MAX_CLIP_COUNT = 16;

  private record Upload(ClipEntry clip, Set<Integer> phoneIds) {}

  private final Map<SegmentId, Upload> uploadsByFirstManifest = new LinkedHashMap<>();

  public void addUpload(ClipEntry clip) {
    uploadsByFirstManifest.put(clip.firstSegment(), new Upload(clip, new HashSet<>()));
    if (uploadsByFirstManifest.size() > MAX_CLIP_COUNT) {
      uploadsByFirstManifest.remove(uploadsByFirstManifest.keySet().iterator().next());
    }
  }

  /** Counts a phone's record request, and returns the clip that it makes popular, if any. */
  public @Nullable ClipEntry countRequest(int phoneId, RecordKey key) {
    SegmentId first =
        key.kind() == RecordKey.Kind.MANIFEST ? key.getSegment().withRendition(0) : null;
    Upload upload = uploadsByFirstManifest.get(first);
    if (upload == null
        || !upload.phoneIds.add(phoneId)
        || upload.phoneIds.size() < POPULAR_PHONE_COUNT) {
      return null;
    }
    uploadsByFirstManifest.remove(first);
    return upload.clip;
  }
}
