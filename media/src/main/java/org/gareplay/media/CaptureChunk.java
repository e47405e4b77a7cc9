package org.gareplay.media;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The same piece of a segment in every rendition: about 200 ms, or one whole shorter segment.
 *
 * @param renditions one chunk per rendition of the {@link StreamFormat}, in its order
 * @param keyFrame whether the segment that this chunk belongs to starts with a key frame
 */
public record CaptureChunk(List<LayerChunk> renditions, boolean keyFrame) {
  public CaptureChunk {
    if (renditions.isEmpty() || renditions.size() > StreamFormat.MAX_RENDITION_COUNT) {
      throw new IllegalArgumentException(
          "chunk has "
              + renditions.size()
              + " renditions, expected 1 to "
              + StreamFormat.MAX_RENDITION_COUNT);
    }
    for (LayerChunk rendition : renditions) {
      if (rendition.endOfSegment() != renditions.get(0).endOfSegment()) {
        throw new IllegalArgumentException(
            "endOfSegment differs between the renditions of a chunk");
      }
    }
    renditions = Collections.unmodifiableList(new ArrayList<>(renditions));
  }

  /** Wraps a chunk of a stream that has one rendition and a key frame in every segment. */
  public CaptureChunk(LayerChunk chunk) {
    this(Collections.singletonList(chunk), true);
  }

  /** Returns the duration of the top rendition. */
  public int getDurationMs() {
    return renditions.get(0).durationMs();
  }

  /** Returns the size of both layers of all renditions. */
  public int getByteCount() {
    return renditions.stream()
        .mapToInt(chunk -> chunk.keyBytes().length + chunk.dependentBytes().length)
        .sum();
  }

  public boolean isEndOfSegment() {
    return renditions.get(0).endOfSegment();
  }
}
