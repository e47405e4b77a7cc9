package org.gareplay.server.ingest;

import java.io.ByteArrayOutputStream;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.Segment;

/**
 * A transcoded file.
 *
 * @param segments the non-empty chunks of each segment
 */
public record Recording(List<List<LayerChunk>> segments) {
  public int getDurationMs() {
    return segments.stream().flatMap(List::stream).mapToInt(LayerChunk::durationMs).sum();
  }

  /** Returns one chunk per segment. */
  public List<LayerChunk> getWholeSegments() {
    return segments.stream().map(Layers::mergeChunks).toList();
  }

  /** Returns all segments as one fragmented MP4 file. */
  public byte[] toMp4() {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (LayerChunk chunk : getWholeSegments()) {
      byte[] bytes = Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes());
      file.writeBytes(file.size() == 0 ? bytes : Segment.parse(bytes).getMediaBytes());
    }
    return file.toByteArray();
  }
}
