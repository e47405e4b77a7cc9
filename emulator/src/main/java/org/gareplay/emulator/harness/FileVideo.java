package org.gareplay.emulator.harness;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.ingest.Transcoder;
import org.gareplay.server.ingest.VideoFormat;

/** A video file, transcoded to a stream's format and repeated for as long as the feed lasts. */
final class FileVideo {
  private static final int FREE_BOX_BYTES = 12;

  private final List<List<CaptureChunk>> segments;

  /** Transcodes whole groups of pictures, so that a repetition starts with a key frame. */
  FileVideo(int streamIndex, Path file, StreamFormat format, int segmentCount) throws IOException {
    int groupLength = format.getSegmentsPerGop();
    try {
      VideoFormat limits =
          new VideoFormat(VideoFormat.DEFAULT.width(), VideoFormat.DEFAULT.height(), format);
      List<List<CaptureChunk>> transcoded =
          Transcoder.transcodeFile(file, limits, segmentCount + groupLength).segments();
      if (transcoded.size() < groupLength) {
        throw new IOException("the video is shorter than gop_ms " + format.gopMs());
      }
      segments = transcoded.subList(0, transcoded.size() / groupLength * groupLength);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException("streams." + streamIndex + ".file: " + e.getMessage(), e);
    }
  }

  /** Returns the successive segments from {@code firstSegment} on. */
  Supplier<List<CaptureChunk>> openGroup(int firstSegment) {
    return IntStream.iterate(firstSegment, number -> number + 1)
            .mapToObj(this::getSegment)
            .iterator()
        ::next;
  }

  /** A repetition ends in a numbered MP4 free box, so that its hash is new. */
  private List<CaptureChunk> getSegment(int number) {
    List<CaptureChunk> chunks = new ArrayList<>(segments.get(number % segments.size()));
    if (number >= segments.size()) {
      ByteBuffer box = ByteBuffer.allocate(FREE_BOX_BYTES).putInt(FREE_BOX_BYTES);
      box.put("free".getBytes(StandardCharsets.US_ASCII)).putInt(number);
      LayerChunk suffix = Layers.createChunk(box.array(), FREE_BOX_BYTES, 0, true);
      CaptureChunk last = chunks.remove(chunks.size() - 1);
      chunks.add(
          new CaptureChunk(
              last.renditions().stream()
                  .map(chunk -> Layers.mergeChunks(List.of(chunk, suffix)))
                  .toList(),
              last.keyFrame()));
    }
    return chunks;
  }
}
