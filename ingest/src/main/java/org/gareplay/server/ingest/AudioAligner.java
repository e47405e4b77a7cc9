package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLong;
import org.gareplay.media.Packager;
import org.gareplay.server.ingest.VideoTimeline.Span;
import org.jspecify.annotations.Nullable;

/**
 * Writes gapless PCM in step with a {@link VideoTimeline}. Each block goes where its timestamp
 * belongs among the pictures, and silence fills the rest. All waits are measured in video time.
 */
final class AudioAligner {
  /** The most that audio may lead or trail its pictures in a source's multiplex. */
  static final long MAX_SKEW_US = 3_000_000;

  /** The sound that leads or trails the pictures as an encoder's padding. */
  static final long MAX_PADDING_US = 250_000;

  /** Audio is written or dropped in blocks of at most 10 ms. */
  private static final int MAX_BLOCK_BYTES = Packager.SAMPLE_RATE / 100 * Decoder.BYTES_PER_SAMPLE;

  /** Timestamp error with which audio starts or resumes. */
  private static final long MAX_START_ERROR_US = 5000;

  /** The AAC encoder needs up to three frames (64 ms) of input beyond the video's end. */
  private static final long LOOKAHEAD_US = 100_000;

  /** Timestamp error within which consecutive blocks stay consecutive. */
  private static final long MAX_JITTER_US = 80_000;

  /** More than the sound of a still picture that fills an upload. */
  private static final int MAX_PENDING_COUNT = 12_000;

  private static final long MAX_THREAD_LAG_US = 1_000_000;

  /** A longer interval between two arrivals means that a packet holds several short frames. */
  private static final long MAX_SINGLE_FRAME_INTERVAL_US = 70_000;

  private static final byte[] SILENCE = new byte[MAX_BLOCK_BYTES];

  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  private record Block(long timestampUs, long arrivalUs, byte[] samples) {}

  private boolean live;
  private final long minTimeoutUs;
  private final long baseTimeoutUs;
  private @Nullable FragmentTracker fragments;

  /** How far silence trails the video at least, once audio is absent. */
  private long minSilenceLagUs;

  /** The same, once the source has sent several frames in a packet. */
  private long minAggregatedLagUs;

  private final Deque<Block> pending = new ArrayDeque<>();
  private int maxPendingCount = MAX_PENDING_COUNT;
  private long lookaheadUs = LOOKAHEAD_US;
  private long nextTimestampUs;

  /** The direction in which the latest frame's timestamp has jumped: -1, 0 or 1. */
  private int latestJump;

  private int latestBlockCount;

  private long latestArrivalUs;
  private long longestIntervalUs;
  private long frameUs;
  private long extraTimeoutUs;
  private long writtenBytes;
  private boolean started;

  /**
   * Whether no block has been written of a track that was announced while silence led the video by
   * {@link #LOOKAHEAD_US}. If the track overlaps that silence, it is delayed like spliced audio.
   */
  private boolean announcedLate;

  private long discardedBytes;
  private long longestDiscardBytes;
  private final AtomicLong lostBytes = new AtomicLong();

  /** Output time at which the source's last written block ended. */
  private long soundEndUs;

  /** Output time minus timestamp of the last written block; null after silence. */
  private @Nullable Long currentOffsetUs;

  /** The offset of audio whose timestamps have jumped apart from the video's. */
  private @Nullable Long detachedOffsetUs;

  /**
   * Video waits for absent audio for twice the longest interval between two arrivals, within these
   * limits, before silence replaces it. In a {@code live} source, silence then trails the video by
   * no more than returning audio may.
   */
  AudioAligner(boolean live, long minTimeoutUs, long maxTimeoutUs) {
    this.live = live;
    this.minTimeoutUs = minTimeoutUs;
    baseTimeoutUs = maxTimeoutUs;
  }

  /** Declares that a wait for audio delays nobody, so that only the largest skew ends it. */
  void expectRecording() {
    live = false;
  }

  /** Declares an audio track, whose packets are {@code batched} or else one frame each. */
  void expectAudio(boolean batched, @Nullable FragmentTracker tracker) {
    announcedLate |= minSilenceLagUs == 0 && writtenBytes > 0;
    minSilenceLagUs = batched ? baseTimeoutUs : minTimeoutUs;
    fragments = tracker;
  }

  /** Declares that a source which aggregates frames may hold them for {@code maxPacketUs}. */
  void expectLongPackets(long maxPacketUs) {
    minAggregatedLagUs = maxPacketUs + LOOKAHEAD_US;
  }

  /** While pictures outrun real time, their audio can trail them by a further second of video. */
  void setSoundRecent(boolean recent) {
    extraTimeoutUs = recent ? MAX_THREAD_LAG_US : 0;
  }

  /** {@code video} is null before the first picture. */
  void addAudio(long timestampUs, byte[] samples, @Nullable VideoTimeline video) {
    long videoEndUs = video == null ? 0 : video.getEndUs();
    long stepUs = timestampUs == DecoderLog.NO_TIMESTAMP ? 0 : timestampUs - nextTimestampUs;
    int jump = Math.abs(stepUs) > MAX_JITTER_US ? Long.signum(stepUs) : 0;
    boolean returned = jump * latestJump < 0;
    if (returned && latestBlockCount <= pending.size()) {
      shiftLatestBlocks(latestBlockCount, stepUs);
    }
    latestJump = started ? (returned ? 0 : jump) : 1;
    latestBlockCount = (samples.length + MAX_BLOCK_BYTES - 1) / MAX_BLOCK_BYTES;
    nextTimestampUs += stepUs;
    for (int start = 0; start < samples.length; start += MAX_BLOCK_BYTES) {
      int end = Math.min(samples.length, start + MAX_BLOCK_BYTES);
      pending.add(new Block(nextTimestampUs, videoEndUs, Arrays.copyOfRange(samples, start, end)));
      nextTimestampUs += convertToUs(end - start);
      if (pending.size() > maxPendingCount) {
        discardBlocks(1);
      }
    }
    if (started && videoEndUs - latestArrivalUs < baseTimeoutUs) {
      longestIntervalUs = Math.max(longestIntervalUs, videoEndUs - latestArrivalUs);
    }
    latestArrivalUs = videoEndUs;
    frameUs = convertToUs(samples.length);
    started = true;
  }

  /** Returns whether audio waits for the video to advance. */
  boolean hasPendingAudio() {
    return !pending.isEmpty();
  }

  /** A full queue discards its oldest audio. */
  boolean isHalfFull() {
    return pending.size() > maxPendingCount / 2;
  }

  /** Doubles the audio that can wait for a picture, up to half of the heap. */
  void growQueue() throws IOException {
    if ((long) maxPendingCount * MAX_BLOCK_BYTES > Runtime.getRuntime().maxMemory() / 2) {
      throw new IOException(
          "%d s of sound without a picture exceed the heap; convert the recording to a constant frame rate"
              .formatted(getPendingDurationUs(Long.MIN_VALUE, Long.MAX_VALUE) / 1_000_000));
    }
    maxPendingCount *= 2;
  }

  boolean hasStarted() {
    return started;
  }

  /** Returns the timestamp of the oldest unwritten block, or {@code defaultUs}. */
  long getPendingStartUs(long defaultUs) {
    return pending.isEmpty() ? defaultUs : pending.element().timestampUs();
  }

  /** Returns the timestamp at which the unwritten audio ends, or {@code defaultUs}. */
  long getPendingEndUs(long defaultUs) {
    return pending.isEmpty() ? defaultUs : nextTimestampUs;
  }

  /** Returns the duration of the unwritten audio between two source timestamps. */
  long getPendingDurationUs(long fromUs, long toUs) {
    return convertToUs(
        pending.stream()
            .filter(block -> block.timestampUs() >= fromUs && block.timestampUs() < toUs)
            .mapToLong(block -> block.samples().length)
            .sum());
  }

  /** Afterwards, the output trails the video by at most {@link Synchroniser#MAX_AUDIO_LAG_US}. */
  void writeAudio(VideoTimeline video, OutputStream output) throws IOException {
    writePendingBlocks(video, output);
    long endUs = video.getEndUs();
    long maxTimeoutUs = baseTimeoutUs + (fragments == null ? 0 : fragments.getLongestFragmentUs());
    while (!pending.isEmpty() && endUs - getWaitStartUs() > maxTimeoutUs) {
      Block block = pending.element();
      long blockUs = block.timestampUs() + getNearestOffsetUs(block, video);
      if (Math.abs(blockUs - endUs) > maxTimeoutUs + MAX_SKEW_US) {
        detachedOffsetUs = Math.max(soundEndUs, endUs - 2 * maxTimeoutUs) - block.timestampUs();
        writePendingBlocks(video, output);
      } else if (blockUs < getWrittenUs()) {
        discardBlocks(1);
      } else {
        break;
      }
    }
    long lagUs = maxTimeoutUs + MAX_SKEW_US;
    if (fragments != null) {
      long marginUs = live ? extraTimeoutUs : MAX_SKEW_US;
      lagUs = pending.isEmpty() ? fragments.getSoundDelayUs() + marginUs : lagUs;
    } else if (live && endUs - getWaitStartUs() > getSilenceTimeoutUs() + extraTimeoutUs) {
      boolean aggregated =
          longestIntervalUs > Math.max(MAX_SINGLE_FRAME_INTERVAL_US, frameUs * 3 / 2);
      long packetUs = aggregated ? minAggregatedLagUs : 0;
      lagUs = Math.max(Math.max(minSilenceLagUs, packetUs), getIntervalTimeoutUs()) - LOOKAHEAD_US;
    }
    writeSilence(endUs - Math.min(lagUs, Synchroniser.MAX_AUDIO_LAG_US), output);
  }

  /** Completes the audio of a video that has ended. */
  void finishAudio(VideoTimeline video, OutputStream output) throws IOException {
    writePendingBlocks(video, output);
    discardBlocks(pending.size());
    writeSilence(video.getEndUs() + LOOKAHEAD_US, output);
  }

  /** Returns the longest run of consecutive audio that has not been written and never will be. */
  long getLongestDiscardUs() {
    return convertToUs(longestDiscardBytes);
  }

  /**
   * Returns the sum of the discarded runs since the first written block that are longer than {@link
   * #MAX_PADDING_US}. Any thread may call this.
   */
  long getLostUs() {
    return convertToUs(lostBytes.get());
  }

  /** Completes the audio of a part. What outlasts its video would displace the next part's. */
  void endPart(VideoTimeline video, OutputStream output) throws IOException {
    lookaheadUs = 0;
    writePendingBlocks(video, output);
    lookaheadUs = LOOKAHEAD_US;
    discardBlocks(pending.size());
    discardedBytes = 0;
    detachedOffsetUs = null;
    writeSilence(video.getEndUs(), output);
  }

  /**
   * Moves a frame whose timestamp alone is wrong, and that would hold back the later ones. ffmpeg
   * scales the first timestamp after a change of the sample rate by the ratio of the rates.
   */
  private void shiftLatestBlocks(int count, long shiftUs) {
    Deque<Block> shifted = new ArrayDeque<>();
    while (shifted.size() < count) {
      Block block = pending.removeLast();
      shifted.addFirst(
          new Block(block.timestampUs() + shiftUs, block.arrivalUs(), block.samples()));
    }
    pending.addAll(shifted);
  }

  private void discardBlocks(int count) {
    long countedBytes = convertToUs(discardedBytes) > MAX_PADDING_US ? discardedBytes : 0;
    for (int index = 0; index < count; index++) {
      discardedBytes += pending.remove().samples().length;
    }
    if (soundEndUs > 0 && convertToUs(discardedBytes) > MAX_PADDING_US) {
      lostBytes.addAndGet(discardedBytes - countedBytes);
    }
    longestDiscardBytes = Math.max(longestDiscardBytes, discardedBytes);
  }

  /** Writes each block that belongs to the video so far, and drops the blocks before it. */
  private void writePendingBlocks(VideoTimeline video, OutputStream output) throws IOException {
    int skippedCount = 0;
    for (Block block : pending.toArray(Block[]::new)) {
      skippedCount++;
      Long offsetUs = findOffsetUs(block, video);
      if (offsetUs == null) {
        if (isCurrentOffset(video.getOffsetUs())) {
          // The audio is ahead: the video has yet to reach this block, or to jump likewise.
          return;
        }
        continue;
      }
      discardBlocks(skippedCount - 1);
      pending.remove();
      skippedCount = 0;
      discardedBytes = 0;
      long blockUs = block.timestampUs() + offsetUs;
      if (blockUs - getWrittenUs() > getToleranceUs(offsetUs)) {
        writeSilence(blockUs, output);
      }
      output.write(block.samples());
      writtenBytes += block.samples().length;
      currentOffsetUs = offsetUs;
      announcedLate = false;
      soundEndUs = getWrittenUs();
    }
  }

  /**
   * Returns the offset that puts {@code block} into its span and after the audio written so far. If
   * timestamps have restarted, several spans may fit: the one that continues the audio wins, and
   * otherwise the one nearest to the block's arrival.
   */
  private @Nullable Long findOffsetUs(Block block, VideoTimeline video) {
    long limitUs = video.getEndUs() + lookaheadUs;
    Long bestOffsetUs = null;
    long bestDistanceUs = Long.MAX_VALUE;
    long spanEndUs = limitUs;
    for (Iterator<Span> spans = video.iterateSpansBackwards(); spans.hasNext(); ) {
      Span span = spans.next();
      long blockUs = block.timestampUs() + span.offsetUs();
      boolean consecutive = Math.abs(blockUs - getWrittenUs()) <= MAX_JITTER_US;
      long distanceUs = consecutive ? 0 : Math.abs(blockUs - block.arrivalUs());
      if (isWritable(block, span.offsetUs(), span.startUs(), spanEndUs)
          && distanceUs < bestDistanceUs) {
        bestOffsetUs = span.offsetUs();
        bestDistanceUs = distanceUs;
      }
      spanEndUs = span.startUs();
    }
    Long detachedUs = detachedOffsetUs;
    return bestOffsetUs == null && detachedUs != null && isWritable(block, detachedUs, 0, limitUs)
        ? detachedUs
        : bestOffsetUs;
  }

  /** Returns the video time since which no audio has been written, nor could any be expected. */
  private long getWaitStartUs() {
    return Math.max(
        soundEndUs, pending.isEmpty() ? latestArrivalUs : pending.element().arrivalUs());
  }

  private long getSilenceTimeoutUs() {
    return pending.isEmpty() && longestIntervalUs > 0 ? getIntervalTimeoutUs() : baseTimeoutUs;
  }

  /** Returns 0 until audio has arrived twice. */
  private long getIntervalTimeoutUs() {
    return longestIntervalUs == 0
        ? 0
        : Math.max(minTimeoutUs, Math.min(baseTimeoutUs, 2 * longestIntervalUs));
  }

  private boolean isCurrentOffset(long offsetUs) {
    return currentOffsetUs != null && currentOffsetUs == offsetUs;
  }

  private boolean isWritable(Block block, long offsetUs, long startUs, long endUs) {
    long blockUs = block.timestampUs() + offsetUs;
    long maxDelayUs = announcedLate ? MAX_JITTER_US : getToleranceUs(offsetUs);
    return blockUs >= Math.max(startUs, getWrittenUs()) - maxDelayUs && blockUs < endUs;
  }

  private long getNearestOffsetUs(Block block, VideoTimeline video) {
    long idealUs = video.getEndUs() - block.timestampUs();
    Long detachedUs = detachedOffsetUs;
    return detachedUs != null
            && Math.abs(detachedUs - idealUs) < Math.abs(video.getOffsetUs() - idealUs)
        ? detachedUs
        : video.getOffsetUs();
  }

  private long getToleranceUs(long offsetUs) {
    return isCurrentOffset(offsetUs) ? MAX_JITTER_US : MAX_START_ERROR_US;
  }

  private void writeSilence(long untilUs, OutputStream output) throws IOException {
    long endBytes = untilUs * Packager.SAMPLE_RATE / 1_000_000 * Decoder.BYTES_PER_SAMPLE;
    while (writtenBytes < endBytes) {
      int count = (int) Math.min(SILENCE.length, endBytes - writtenBytes);
      output.write(SILENCE, 0, count);
      writtenBytes += count;
      currentOffsetUs = null;
    }
  }

  private long getWrittenUs() {
    return convertToUs(writtenBytes);
  }

  private static long convertToUs(long byteCount) {
    return byteCount / Decoder.BYTES_PER_SAMPLE * 1_000_000 / Packager.SAMPLE_RATE;
  }
}
