package org.gareplay.server.ingest;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.Mp4Writer;
import org.gareplay.media.StreamFormat;

/**
 * A transcoded file.
 *
 * @param segments the non-empty chunks of each segment
 */
public record Recording(StreamFormat format, List<List<CaptureChunk>> segments) {
  /** Receives the non-empty chunks of each segment. */
  interface SegmentSink {
    void addSegment(List<CaptureChunk> chunks) throws IOException;
  }

  static Recording readSegments(
      StreamFormat format, Channel.Producer<CaptureChunk> source, int maxSegmentCount)
      throws IOException {
    List<List<CaptureChunk>> segments = new ArrayList<>();
    copySegments(source, maxSegmentCount, segments::add);
    return new Recording(format, segments);
  }

  static void copySegments(
      Channel.Producer<CaptureChunk> source, int maxSegmentCount, SegmentSink sink)
      throws IOException {
    int segmentCount = 0;
    List<CaptureChunk> chunks = new ArrayList<>();
    CaptureChunk chunk;
    while (segmentCount < maxSegmentCount && (chunk = source.readItem()) != null) {
      chunks.add(
          chunk.getDurationMs() > 0
              ? chunk
              : mergeChunks(List.of(chunks.remove(chunks.size() - 1), chunk)));
      if (chunk.isEndOfSegment()) {
        sink.addSegment(List.copyOf(chunks));
        segmentCount++;
        chunks.clear();
      }
    }
  }

  public int getDurationMs() {
    return segments.stream().flatMap(List::stream).mapToInt(CaptureChunk::getDurationMs).sum();
  }

  /** Returns one chunk per segment. */
  public List<CaptureChunk> getWholeSegments() {
    return segments.stream().map(Recording::mergeChunks).toList();
  }

  /** Returns one chunk per segment of one rendition. */
  public List<LayerChunk> getWholeSegments(int rendition) {
    return segments.stream().map(chunks -> mergeRendition(chunks, rendition)).toList();
  }

  /** Returns the top rendition as one fragmented MP4 file. */
  public byte[] toMp4() {
    return toMp4(0);
  }

  public byte[] toMp4(int rendition) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Mp4Writer writer = new Mp4Writer(file);
    try {
      for (LayerChunk chunk : getWholeSegments(rendition)) {
        writer.writeSegment(Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file.toByteArray();
  }

  static CaptureChunk mergeChunks(List<CaptureChunk> chunks) {
    CaptureChunk first = chunks.get(0);
    return new CaptureChunk(
        IntStream.range(0, first.renditions().size())
            .mapToObj(rendition -> mergeRendition(chunks, rendition))
            .toList(),
        first.keyFrame());
  }

  private static LayerChunk mergeRendition(List<CaptureChunk> chunks, int rendition) {
    return Layers.mergeChunks(
        chunks.stream().map(chunk -> chunk.renditions().get(rendition)).toList());
  }
}
