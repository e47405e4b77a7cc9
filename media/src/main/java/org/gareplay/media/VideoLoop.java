package org.gareplay.media;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Repeats the frames of a fragmented MP4 file without end and without transcoding. The file starts
 * at time 0 and lasts a whole number of video frames, audio frames and groups of pictures.
 */
public final class VideoLoop {
  /** Length prefix, NAL unit header and trailing bits. */
  private static final int MIN_FILLER_BYTES = 6;

  private final InitSegment init;
  private final Samples samples;

  public VideoLoop(byte[] file) {
    init = InitSegment.parse(file);
    samples = FragmentParser.parseSamples(init, file);
    long audioPeriod = init.convertToAudioTicks(samples.getVideoDuration());
    samples.audio().removeIf(sample -> sample.decodeTime() >= audioPeriod);
  }

  /**
   * Pads frames with filler data, as a constant-bitrate encoder does.
   *
   * @param kbps the video's bitrate; has no effect below that of the file
   */
  public VideoSource openVideo(int kbps) {
    long targetBytes = kbps * init.video.convertToMs(samples.getVideoDuration()) / 8;
    long missingBytes = targetBytes - FragmentWriter.countPayloadBytes(samples.video());
    int fillerBytes = (int) (missingBytes / samples.video().size());
    Repetition frames = new Repetition(samples.video());
    return new VideoSource(init.decoderConfig, () -> appendFiller(frames.readFrame(), fillerBytes));
  }

  public FrameSource openAudio() {
    return new Repetition(samples.audio());
  }

  /** Returns the bitrate of the file's audio. */
  public int getAudioKbps() {
    long durationMs = init.video.convertToMs(samples.getVideoDuration());
    return (int) (8L * FragmentWriter.countPayloadBytes(samples.audio()) / durationMs);
  }

  private static byte[] appendFiller(byte[] frame, int fillerBytes) {
    if (fillerBytes < MIN_FILLER_BYTES) {
      return frame;
    }
    byte[] padded = new byte[frame.length + fillerBytes];
    Arrays.fill(padded, (byte) 0xff);
    ByteBuffer.wrap(padded)
        .put(frame)
        .putInt(fillerBytes - NalUnits.LENGTH_BYTES)
        .put((byte) NalUnits.FILLER)
        .put(padded.length - 1, (byte) 0x80);
    return padded;
  }

  private static final class Repetition implements FrameSource {
    private final List<Sample> track;
    private Iterator<Sample> remaining;

    Repetition(List<Sample> track) {
      this.track = track;
      remaining = track.iterator();
    }

    @Override
    public byte[] readFrame() {
      if (!remaining.hasNext()) {
        remaining = track.iterator();
      }
      Sample frame = remaining.next();
      return Arrays.copyOfRange(frame.buffer(), frame.range().offset(), frame.range().getEnd());
    }
  }
}
