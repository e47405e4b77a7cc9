package org.gareplay.emulator.harness;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.server.ingest.Transcoder;
import org.gareplay.server.ingest.VideoFormat;

/** A video file, transcoded to a stream's bitrate and repeated for as long as the feed lasts. */
final class FileVideo {
  private static final int FREE_BOX_BYTES = 12;

  private final List<List<LayerChunk>> segments;
  private int nextSegment;

  FileVideo(int streamIndex, Path file, double mbps, int segmentCount) throws IOException {
    try {
      VideoFormat format =
          new VideoFormat(VideoFormat.DEFAULT.width(), VideoFormat.DEFAULT.height(), mbps);
      segments = Transcoder.transcodeFile(file, format, Math.max(1, segmentCount)).segments();
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException("streams." + streamIndex + ".file: " + e.getMessage(), e);
    }
  }

  /** Returns the next segment. A repetition ends in a numbered MP4 free box, so its hash is new. */
  List<LayerChunk> readSegment() {
    List<LayerChunk> chunks = new ArrayList<>(segments.get(nextSegment % segments.size()));
    if (nextSegment >= segments.size()) {
      ByteBuffer box = ByteBuffer.allocate(FREE_BOX_BYTES).putInt(FREE_BOX_BYTES);
      box.put("free".getBytes(StandardCharsets.US_ASCII)).putInt(nextSegment);
      LayerChunk last = chunks.remove(chunks.size() - 1);
      chunks.add(
          Layers.mergeChunks(
              List.of(last, Layers.createChunk(box.array(), FREE_BOX_BYTES, 0, true))));
    }
    nextSegment++;
    return chunks;
  }
}
