package org.gareplay.media;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.List;

/**
 * Repeats a fragmented H.264 file as an endless stream with continuous timestamps, without
 * transcoding. Frames are padded to a bitrate with filler data, as a constant-bitrate encoder does.
 */
public final class VideoLoop {
  private static final int FRAGMENT_MS = 200;
  private static final int FILLER_NAL_TYPE = 12;

  /** Length prefix, NAL unit header and trailing bits. */
  private static final int MIN_FILLER_BYTES = 6;

  private final InitSegment init;
  private final Samples samples;
  private final long videoPeriod;
  private final long audioPeriod;
  private final int fillerBytes;
  private long videoIndex;
  private long audioIndex;
  private int fragmentCount;

  private VideoLoop(byte[] file, double mbps) {
    init = InitSegment.parse(file);
    samples = FragmentParser.parseSamples(init, file);
    videoPeriod = samples.getVideoDuration();
    audioPeriod = videoPeriod * init.audio.timescale() / init.video.timescale();
    samples.audio().removeIf(sample -> sample.decodeTime() >= audioPeriod);
    double targetBytes = mbps * 1e6 / 8 * videoPeriod / init.video.timescale();
    fillerBytes = (int) ((targetBytes - file.length) / samples.video().size());
  }

  /**
   * Returns the stream, in fragments of 200 ms.
   *
   * @param file starts at time 0 and lasts a whole number of video and audio frames
   * @param mbps the stream's bitrate; has no effect below the bitrate of {@code file}
   */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream requires an Enumeration.
  public static InputStream openStream(byte[] file, double mbps) {
    VideoLoop loop = new VideoLoop(file, mbps);
    Enumeration<InputStream> fragments =
        new Enumeration<>() {
          @Override
          public boolean hasMoreElements() {
            return true;
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(loop.createFragment());
          }
        };
    return new SequenceInputStream(
        new ByteArrayInputStream(loop.init.bytes), new SequenceInputStream(fragments)) {
      @Override
      public void close() {
        // The inherited method would iterate over the endless enumeration.
      }
    };
  }

  private byte[] createFragment() {
    fragmentCount++;
    Samples fragment = new Samples(new ArrayList<>(), new ArrayList<>());
    long videoEndTime = fragmentCount * init.video.convertToTicks(FRAGMENT_MS);
    for (Sample sample : repeatSamples(samples.video(), videoPeriod, videoIndex, videoEndTime)) {
      fragment.video().add(appendFiller(sample));
    }
    long audioEndTime = fragmentCount * init.audio.convertToTicks(FRAGMENT_MS);
    fragment.audio().addAll(repeatSamples(samples.audio(), audioPeriod, audioIndex, audioEndTime));
    videoIndex += fragment.video().size();
    audioIndex += fragment.audio().size();
    return FragmentWriter.writeFragment(init, fragment);
  }

  /**
   * Returns the endless track's samples from {@code startIndex} that start before {@code endTime}.
   */
  private static List<Sample> repeatSamples(
      List<Sample> track, long period, long startIndex, long endTime) {
    List<Sample> result = new ArrayList<>();
    for (long index = startIndex; ; index++) {
      Sample sample = track.get((int) (index % track.size()));
      long decodeTime = sample.decodeTime() + index / track.size() * period;
      if (decodeTime >= endTime) {
        return result;
      }
      result.add(sample.withTiming(decodeTime, sample.duration()));
    }
  }

  private Sample appendFiller(Sample frame) {
    if (fillerBytes < MIN_FILLER_BYTES) {
      return frame;
    }
    byte[] payload = new byte[frame.range().length() + fillerBytes];
    Arrays.fill(payload, (byte) 0xff);
    ByteBuffer.wrap(payload)
        .put(frame.buffer(), frame.range().offset(), frame.range().length())
        .putInt(fillerBytes - 4)
        .put((byte) FILLER_NAL_TYPE)
        .put(payload.length - 1, (byte) 0x80);
    return frame.withPayload(payload);
  }
}
