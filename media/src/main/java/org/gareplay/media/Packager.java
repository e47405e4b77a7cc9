package org.gareplay.media;

import static org.gareplay.media.Silence.AAC_FRAME_TICKS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packages encoded frames as fMP4 segments, in chunks of one fragment per rendition.
 *
 * <p>A segment that starts a group of pictures begins with the init segment. The dependent layer is
 * every video frame but that key frame. All renditions carry the same sound, perhaps at other
 * bitrates. Frame counts give the boundaries, so a chunk is complete without a read past it.
 */
public final class Packager {
  /** Sample rate of the audio, which is stereo AAC-LC. */
  public static final int SAMPLE_RATE = 48_000;

  /** Duration of a chunk, unless its segment or its source ends sooner. */
  public static final int MAX_CHUNK_MS = 200;

  private final List<VideoSource> renditions;
  private final List<InitSegment> inits = new ArrayList<>();
  private final List<FrameSource> audioByRendition;
  private final int frameTicks;
  private final int framesPerChunk;
  private final int framesPerSegment;
  private final int framesPerGop;
  private long frameCount;
  private long audioFrameCount;
  private boolean ended;

  /** The last returned chunk, unless it closed its segment. */
  private @Nullable CaptureChunk openChunk;

  /** All renditions get the frames of {@code audio}. */
  public Packager(
      StreamFormat format, int framesPerSecond, List<VideoSource> renditions, FrameSource audio) {
    this(format, framesPerSecond, renditions, Collections.nCopies(renditions.size(), audio));
  }

  /**
   * Each rendition must have an IDR frame at every multiple of the format's {@code gopMs}.
   * Renditions may share a source of audio, and all those sources must be equally long.
   */
  public Packager(
      StreamFormat format,
      int framesPerSecond,
      List<VideoSource> renditions,
      List<FrameSource> audioByRendition) {
    if (!hasWholeFrames(format, framesPerSecond)
        || renditions.size() != format.getRenditionCount()) {
      throw new IllegalArgumentException(
          renditions.size() + " renditions at " + framesPerSecond + " fps do not fit " + format);
    }
    this.renditions = renditions;
    this.audioByRendition = audioByRendition;
    for (VideoSource rendition : renditions) {
      inits.add(InitSegment.parse(InitSegmentWriter.writeInitSegment(rendition.decoderConfig())));
    }
    frameTicks = inits.get(0).video.timescale() / framesPerSecond;
    framesPerChunk = MAX_CHUNK_MS * framesPerSecond / 1000;
    framesPerSegment = format.segmentMs() * framesPerSecond / 1000;
    framesPerGop = format.gopMs() * framesPerSecond / 1000;
  }

  /** Returns whether a segment of {@code format} lasts a whole number of frames. */
  public static boolean hasWholeFrames(StreamFormat format, int framesPerSecond) {
    return format.segmentMs() * framesPerSecond % 1000 == 0;
  }

  /**
   * Blocks until the next chunk is complete. If a source ends within a segment, an empty chunk
   * closes that segment.
   *
   * @return null after the end of any source
   * @throws MalformedMediaException if a group of pictures does not start with an IDR frame
   */
  public @Nullable CaptureChunk readChunk() throws IOException {
    int segmentFrameIndex = (int) (frameCount % framesPerSegment);
    List<List<Sample>> video =
        readVideo(Math.min(framesPerChunk, framesPerSegment - segmentFrameIndex));
    int chunkFrameCount = video.get(0).size();
    if (chunkFrameCount == 0) {
      return closeSegment();
    }
    boolean keySegment = frameCount % framesPerGop < framesPerSegment;
    frameCount += chunkFrameCount;
    IdentityHashMap<FrameSource, List<Sample>> audioBySource = new IdentityHashMap<>();
    long firstAudioIndex = audioFrameCount;
    List<LayerChunk> chunks = new ArrayList<>();
    for (int index = 0; index < inits.size(); index++) {
      List<Sample> audioSamples = audioBySource.get(audioByRendition.get(index));
      if (audioSamples == null) {
        audioSamples = readAudio(audioByRendition.get(index), firstAudioIndex);
        audioBySource.put(audioByRendition.get(index), audioSamples);
      }
      chunks.add(writeChunk(inits.get(index), new Samples(video.get(index), audioSamples)));
    }
    CaptureChunk chunk = new CaptureChunk(chunks, keySegment);
    openChunk = chunk.isEndOfSegment() ? null : chunk;
    return chunk;
  }

  /** Returns the empty chunk that ends the segment of {@code chunk} early. */
  public static CaptureChunk createClosingChunk(CaptureChunk chunk) {
    LayerChunk empty = new LayerChunk(new byte[0], new byte[0], 0, true);
    return new CaptureChunk(
        Collections.nCopies(chunk.renditions().size(), empty), chunk.keyFrame());
  }

  /** Returns equally many frames of each rendition. */
  private List<List<Sample>> readVideo(int maxFrameCount) throws IOException {
    List<List<Sample>> video = new ArrayList<>();
    int count = ended ? 0 : maxFrameCount;
    for (VideoSource rendition : renditions) {
      List<Sample> frames = new ArrayList<>();
      byte[] frame;
      while (frames.size() < count && (frame = rendition.frames().readFrame()) != null) {
        frames.add(createVideoSample(frame, frameCount + frames.size()));
      }
      count = frames.size();
      video.add(frames);
    }
    for (List<Sample> frames : video) {
      frames.subList(count, frames.size()).clear();
    }
    ended = count < maxFrameCount;
    return video;
  }

  private Sample createVideoSample(byte[] frame, long frameIndex) {
    boolean keyFrame = frameIndex % framesPerGop == 0;
    Sample sample =
        new Sample(
            frame,
            frameIndex * frameTicks,
            frameTicks,
            keyFrame ? Sample.INDEPENDENT_FLAGS : Sample.DEPENDENT_FLAGS);
    if (keyFrame
        && NalUnits.getType(frame, NalUnits.findFirstSlice(frame, sample.range()))
            != NalUnits.IDR_SLICE) {
      throw new MalformedMediaException("expected a key frame every " + framesPerGop + " frames");
    }
    return sample;
  }

  /** Returns the audio frames that start before the end of the video so far. */
  private List<Sample> readAudio(FrameSource audio, long firstIndex) throws IOException {
    audioFrameCount = firstIndex;
    long endTime = inits.get(0).convertToAudioTicks(frameCount * frameTicks);
    List<Sample> frames = new ArrayList<>();
    while (audioFrameCount * AAC_FRAME_TICKS < endTime) {
      byte[] frame = audio.readFrame();
      if (frame == null) {
        ended = true;
        break;
      }
      long decodeTime = audioFrameCount++ * AAC_FRAME_TICKS;
      frames.add(new Sample(frame, decodeTime, AAC_FRAME_TICKS, Sample.INDEPENDENT_FLAGS));
    }
    return frames;
  }

  private LayerChunk writeChunk(InitSegment init, Samples samples) {
    boolean keyFrame = samples.video().get(0).isKeyFrame();
    byte[] fragment = FragmentWriter.writeFragment(init, samples);
    byte[] bytes = keyFrame ? ByteArrays.concatenateBytes(init.bytes, fragment) : fragment;
    // A fragment ends with its video frames followed by its audio frames.
    int dependentEnd = bytes.length - FragmentWriter.countPayloadBytes(samples.audio());
    int dependentLength =
        FragmentWriter.countPayloadBytes(
            samples.video().subList(keyFrame ? 1 : 0, samples.video().size()));
    return Layers.createChunk(
        bytes,
        Collections.singletonList(new ByteRange(dependentEnd - dependentLength, dependentLength)),
        (int) init.video.convertToMs(samples.getVideoDuration()),
        frameCount % framesPerSegment == 0);
  }

  private @Nullable CaptureChunk closeSegment() {
    CaptureChunk closingChunk = openChunk == null ? null : createClosingChunk(openChunk);
    openChunk = null;
    return closingChunk;
  }
}
