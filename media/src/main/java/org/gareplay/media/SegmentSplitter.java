package org.gareplay.media;

import static org.gareplay.media.ByteArrays.concatenateBytes;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a fragmented MP4 stream into layer chunks, one per fragment.
 *
 * <p>Each segment is the stream's init segment followed by the fragments of one group of pictures.
 * Its dependent layer is every video frame after the first. The frame count of a group is known, so
 * the last fragment closes its segment without a read past it.
 */
public final class SegmentSplitter {
  private final DataInputStream input;
  private final int framesPerSegment;
  private @Nullable InitSegment init;
  private int segmentFrameCount;
  private int segmentBytes;

  /**
   * Reads a stream that starts a fragment with a key frame every {@code framesPerSegment} frames.
   */
  public SegmentSplitter(InputStream input, int framesPerSegment) {
    this.input = new DataInputStream(input);
    this.framesPerSegment = framesPerSegment;
  }

  /**
   * Blocks until the next fragment is complete. If the stream ends within a segment, an empty chunk
   * closes that segment after its last complete fragment.
   *
   * @return null at the end of the stream
   * @throws MalformedMediaException if the stream is not fragmented MP4 of the expected structure
   */
  public @Nullable LayerChunk readChunk() throws IOException {
    try {
      if (init == null) {
        init = InitSegment.parse(concatenateBytes(readBox("ftyp"), readBox("moov")));
      }
      while (true) {
        byte[] prefix = segmentFrameCount == 0 ? init.bytes : new byte[0];
        byte[] bytes = concatenateBytes(concatenateBytes(prefix, readBox("moof")), readBox("mdat"));
        Samples samples = FragmentParser.parseSamples(init, bytes);
        // A fragment without video is audio that outlasts the last frame.
        if (!samples.video().isEmpty()) {
          return splitFragment(init.video, bytes, samples);
        }
      }
    } catch (EOFException endOfStream) {
      if (segmentFrameCount == 0) {
        return null;
      }
      segmentFrameCount = 0;
      return new LayerChunk(new byte[0], new byte[0], 0, true);
    }
  }

  private LayerChunk splitFragment(Track track, byte[] bytes, Samples samples) {
    List<Sample> dependentFrames = samples.video();
    if (segmentFrameCount == 0) {
      if (!dependentFrames.get(0).isKeyFrame()) {
        throw new MalformedMediaException(
            "expected a key frame every " + framesPerSegment + " frames");
      }
      dependentFrames = dependentFrames.subList(1, dependentFrames.size());
      segmentBytes = 0;
    }
    segmentFrameCount += samples.video().size();
    segmentBytes += bytes.length;
    if (segmentBytes > Layers.MAX_SEGMENT_BYTES) {
      throw new MalformedMediaException("segment exceeds " + Layers.MAX_SEGMENT_BYTES + " bytes");
    }
    boolean endOfSegment = segmentFrameCount >= framesPerSegment;
    if (endOfSegment) {
      segmentFrameCount = 0;
    }
    int durationMs = (int) track.convertToMs(samples.getVideoDuration());
    return Layers.createChunk(bytes, mergeRanges(dependentFrames), durationMs, endOfSegment);
  }

  private static List<ByteRange> mergeRanges(List<Sample> samples) {
    List<ByteRange> ranges = new ArrayList<>();
    for (Sample sample : samples) {
      int offset = sample.range().offset();
      if (!ranges.isEmpty() && ranges.get(ranges.size() - 1).getEnd() == offset) {
        offset = ranges.remove(ranges.size() - 1).offset();
      }
      ranges.add(new ByteRange(offset, sample.range().getEnd() - offset));
    }
    return ranges;
  }

  private byte[] readBox(String expectedType) throws IOException {
    int size = input.readInt();
    if (size < Box.HEADER_BYTES || size > Layers.MAX_SEGMENT_BYTES) {
      throw new MalformedMediaException(
          "invalid size " + size + " of the " + expectedType + " box");
    }
    byte[] box = ByteBuffer.allocate(size).putInt(size).array();
    input.readFully(box, 4, size - 4);
    if (!Box.readType(box, 0).equals(expectedType)) {
      throw new MalformedMediaException(
          "found a " + Box.readType(box, 0) + " box, expected " + expectedType);
    }
    return box;
  }
}
