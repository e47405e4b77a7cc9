package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.FrameSource;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.Packager;
import org.gareplay.media.VideoSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes raw pictures once per rendition, and raw audio once per bitrate. One thread writes, one
 * reads.
 */
final class EncoderLadder implements AutoCloseable {
  /** Decides once per second of pictures. */
  interface LevelChooser {
    /**
     * Takes the {@code load} of that second at {@code level}, and returns the level to use next.
     */
    int chooseLevel(int level, double load);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(EncoderLadder.class);
  private static final byte[] NO_CAPTIONS = {};

  private final EncodingPlan plan;
  private final @Nullable LevelChooser chooser;
  private final CaptionQueue captions;
  private final List<RenditionEncoder> videoEncoders = new ArrayList<>();
  private final Map<Integer, Encoder> audioEncodersByKbps = new HashMap<>();
  private final List<FrameSource> audioByRendition = new ArrayList<>();
  private long pictureCount;
  private final AtomicLong unreadCount = new AtomicLong();
  private int level;
  private int nextLevel;

  /** Whether the current second includes the start of a process. */
  private boolean starting = true;

  private @Nullable Packager packager;

  /** Without a {@code chooser}, the plan's fixed level applies. */
  EncoderLadder(
      EncodingPlan plan, @Nullable LevelChooser chooser, CaptionQueue captions, boolean fragmented)
      throws IOException {
    this.plan = plan;
    this.chooser = chooser;
    this.captions = captions;
    level = plan.getFixedLevel();
    nextLevel = level;
    try {
      for (int index = 0; index < plan.format().stream().getRenditionCount(); index++) {
        int audioKbps = plan.format().getAudioKbps(index);
        Encoder audio = audioEncodersByKbps.get(audioKbps);
        if (audio == null) {
          audio = Encoder.startAudio(audioKbps, fragmented);
          audioEncodersByKbps.put(audioKbps, audio);
        }
        audioByRendition.add(audio);
        videoEncoders.add(new RenditionEncoder(plan, index, level, fragmented));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
    if (chooser != null) {
      LOGGER.atInfo().addKeyValue("renditions", plan.describeLevel(level)).log("encoding");
    }
  }

  OutputStream getAudioInput() {
    return new AudioInput();
  }

  /** Blocks while an encoder is far behind. {@code picture} is retained and must not change. */
  void writePicture(byte[] picture) throws IOException {
    boolean keyFrame = isKeyFrame(pictureCount);
    if (keyFrame && nextLevel != level) {
      level = nextLevel;
      starting = true;
      videoEncoders.forEach(RenditionEncoder::switchLevel);
    }
    // Substitutes for lost segments repeat a key frame, and would repeat its characters.
    byte[] triplets = keyFrame ? NO_CAPTIONS : captions.takeTriplets();
    videoEncoders.forEach(encoder -> encoder.writePicture(picture, triplets));
    // The next processes then have half a second to start.
    if (chooser != null && pictureCount % plan.framesPerSecond() == plan.framesPerSecond() / 2) {
      adaptLevel(chooser);
    }
    pictureCount++;
    unreadCount.incrementAndGet();
  }

  /** Returns how many further pictures can carry the captions that are queued. */
  int countCaptionPictures() {
    int count = 0;
    for (int remainingCount = captions.countFrames(); remainingCount > 0; count++) {
      remainingCount -= isKeyFrame(pictureCount + count) ? 0 : 1;
    }
    return count;
  }

  /** Makes the encoders return their remaining frames. */
  void endInput() {
    videoEncoders.forEach(RenditionEncoder::endInput);
    audioEncodersByKbps.values().forEach(Encoder::endInput);
  }

  /** Returns null after the last chunk, which closes its segment. */
  @Nullable CaptureChunk readChunk() throws IOException {
    CaptureChunk chunk;
    try {
      if (packager == null) {
        packager = createPackager();
      }
      chunk = packager == null ? null : packager.readChunk();
    } catch (MalformedMediaException e) {
      throw new FfmpegMissingException("ffmpeg's output is unsupported (" + e.getMessage() + ")");
    }
    if (chunk == null) {
      for (Encoder encoder : audioEncodersByKbps.values()) {
        encoder.checkFailure(/* worked= */ packager != null);
      }
      for (RenditionEncoder encoder : videoEncoders) {
        encoder.checkFailure();
      }
    } else {
      unreadCount.addAndGet(-Math.round(chunk.getDurationMs() * plan.framesPerSecond() / 1000.0));
    }
    return chunk;
  }

  /** Returns the written pictures that no chunk has returned. Any thread may call this. */
  DiscardedVideo getUnreadVideo() {
    long count = Math.max(0, unreadCount.get());
    return new DiscardedVideo(count, count * 1_000_000 / plan.framesPerSecond());
  }

  @Override
  public void close() {
    videoEncoders.forEach(RenditionEncoder::close);
    audioEncodersByKbps.values().forEach(Encoder::close);
  }

  private boolean isKeyFrame(long pictureIndex) {
    return pictureIndex % plan.getFramesPerGop() == 0;
  }

  private void adaptLevel(LevelChooser levels) throws IOException {
    double load = videoEncoders.stream().mapToDouble(RenditionEncoder::takeLoad).max().orElse(0);
    int chosen = starting || nextLevel < level ? level : levels.chooseLevel(level, load);
    starting = false;
    if (chosen == level) {
      return;
    }
    nextLevel = chosen;
    for (RenditionEncoder encoder : videoEncoders) {
      encoder.prepareLevel(chosen);
    }
    boolean overloaded = chosen < EncodingPlan.BASE_LEVEL;
    (overloaded ? LOGGER.atWarn() : LOGGER.atInfo())
        .addKeyValue("renditions", plan.describeLevel(chosen))
        .addKeyValue("load_percent", Math.round(100 * load))
        .log(overloaded ? "this host is too slow; reducing the quality" : "changing the presets");
  }

  private @Nullable Packager createPackager() throws IOException {
    List<VideoSource> renditions = new ArrayList<>();
    for (RenditionEncoder encoder : videoEncoders) {
      byte[] decoderConfig = encoder.readFrame();
      if (decoderConfig == null) {
        return null;
      }
      renditions.add(new VideoSource(decoderConfig, encoder));
    }
    for (Encoder audio : audioEncodersByKbps.values()) {
      byte[] fixedConfig = audio.readFrame();
      byte[] primingFrame = fixedConfig == null ? null : audio.readFrame();
      if (primingFrame == null) {
        return null;
      }
    }
    return new Packager(
        plan.format().stream(), plan.framesPerSecond(), renditions, audioByRendition);
  }

  /** Copies PCM to each audio encoder. */
  private final class AudioInput extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] samples, int offset, int length) throws IOException {
      for (Encoder encoder : audioEncodersByKbps.values()) {
        encoder.getInput().write(samples, offset, length);
      }
    }

    @Override
    public void flush() throws IOException {
      for (Encoder encoder : audioEncodersByKbps.values()) {
        encoder.getInput().flush();
      }
    }
  }
}
