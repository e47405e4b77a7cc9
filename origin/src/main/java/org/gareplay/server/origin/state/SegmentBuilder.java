package org.gareplay.server.origin.state;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Discontinuity;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.SegmentCipher;
import org.gareplay.protocol.record.GenerationCutter;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.origin.entry.CaptureInterval;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.replication.BlobId;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Turns the chunks of one segment into encrypted generations and hashes of the plaintext. */
public final class SegmentBuilder {
  /** Limit on all renditions of a segment together, which share one blob. */
  static final int MAX_TOTAL_BYTES = 16 << 20;

  private static final int MAX_DURATION_MS = 60_000;
  private static final int MAX_CHUNK_COUNT = 10_000;

  private static final class RenditionBuilder {
    final SegmentId id;
    final GenerationCutter cutter;
    final SegmentCipher cipher;
    final List<GenerationInfo> generations = new ArrayList<>();
    final List<byte[]> contents = new ArrayList<>();
    final MessageDigest sourceDigest = Sha256.createDigest();
    final MessageDigest keyDigest = Sha256.createDigest();

    RenditionBuilder(SegmentId id, int generationTargetBytes, SegmentCipher cipher) {
      this.cipher = cipher;
      this.id = id;
      cutter = new GenerationCutter(generationTargetBytes, id.rendition());
    }

    void addChunk(LayerChunk chunk, BiConsumer<GenerationInfo, byte[]> listener) {
      byte[] source = Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes());
      for (GenerationCutter.Generation generation : cutter.addChunk(cipher.encryptChunk(chunk))) {
        GenerationInfo info =
            GenerationInfo.describeContent(
                id, generations.size(), generation.keyLayer(), generation.content());
        generations.add(info);
        contents.add(generation.content());
        listener.accept(info, generation.content());
      }
      if (chunk.endOfSegment() && generations.isEmpty()) {
        throw new IllegalArgumentException(
            "rendition " + id.rendition() + " of the segment is empty");
      }
      sourceDigest.update(source);
      keyDigest.update(chunk.keyBytes());
    }
  }

  /**
   * A complete segment that is not durable yet.
   *
   * @param contents the generations of all renditions, in order
   */
  public record Result(SavedSegment segment, List<byte[]> contents, int byteCount) {
    /**
     * Stores the contents as one blob, named after the generation ids; then calls {@code proposer}.
     */
    public void replicateContents(ReplicatedLog log, Consumer<BlobId> proposer) {
      log.replicateBlob(computeHash(), contents, proposer);
    }

    public long computeHash() {
      return segment.renditions().stream()
          .flatMap(rendition -> rendition.generations().stream())
          .mapToLong(GenerationInfo::id)
          .sum();
    }
  }

  private final int streamId;
  private final CaptureInterval interval;
  private final StreamFormat format;
  private final Manifest.Encryption encryption;
  private final List<RenditionBuilder> renditions = new ArrayList<>();
  private boolean keyFrame;
  private int chunkCount;
  private int byteCount;
  private int durationMs;
  private long pictureEndMs = MatchClock.UNKNOWN;
  private @Nullable Discontinuity discontinuity;

  public SegmentBuilder(
      int streamId,
      CaptureInterval interval,
      StreamFormat format,
      int generationTargetBytes,
      ContentKey key,
      RandomGenerator random) {
    encryption = new Manifest.Encryption(key.epoch(), random.nextLong() >> 16);
    this.streamId = streamId;
    this.interval = interval;
    this.format = format;
    for (int index = 0; index < format.getRenditionCount(); index++) {
      SegmentId id = new SegmentId(streamId, interval.number(), index);
      renditions.add(
          new RenditionBuilder(
              id, generationTargetBytes, new SegmentCipher(key, id, encryption.nonce())));
    }
  }

  /**
   * Passes each generation that {@code chunk} closes to {@code listener}. Hashing is incremental,
   * so little work is left when the segment ends.
   *
   * @throws IllegalArgumentException if the segment is malformed, empty or too large
   */
  public void addChunk(CaptureChunk chunk, BiConsumer<GenerationInfo, byte[]> listener) {
    if (chunk.renditions().size() != renditions.size()) {
      throw new IllegalArgumentException(
          "chunk has " + chunk.renditions().size() + " renditions, expected " + renditions.size());
    }
    keyFrame = chunkCount == 0 ? chunk.keyFrame() : keyFrame;
    durationMs += chunk.getDurationMs();
    byteCount += chunk.getByteCount();
    if (durationMs > MAX_DURATION_MS
        || ++chunkCount > MAX_CHUNK_COUNT
        || byteCount > MAX_TOTAL_BYTES) {
      throw new IllegalArgumentException(
          "segment exceeds %d ms, %d chunks or %d bytes in all renditions"
              .formatted(MAX_DURATION_MS, MAX_CHUNK_COUNT, MAX_TOTAL_BYTES));
    }
    for (int index = 0; index < renditions.size(); index++) {
      renditions.get(index).addChunk(chunk.renditions().get(index), listener);
    }
  }

  /** Adds what the publisher has stated about the next chunk. Must precede {@link #addChunk}. */
  public void addTiming(CaptureChunk chunk, CaptureTime captured, PictureTiming timing) {
    if (!captured.isKnown()) {
      addDiscontinuity(new Discontinuity(0, chunk.getDurationMs()));
    } else if (chunk.getDurationMs() > 0) {
      pictureEndMs = captured.endMs() - timing.delayMs();
    }
    if (timing.discontinuity() != null) {
      addDiscontinuity(timing.discontinuity());
    }
  }

  /** The positions of {@code added} count from the start of the next chunk. */
  public void addDiscontinuity(Discontinuity added) {
    discontinuity = added.shiftBy(durationMs).mergeWith(discontinuity);
  }

  /** Finishes the hashes, so it may be called only once. */
  public Result finishSegment(
      long nowMs, CaptureTime captured, boolean live, boolean last, long publisherId) {
    List<SavedSegment.Rendition> descriptions = new ArrayList<>();
    List<byte[]> contents = new ArrayList<>();
    for (RenditionBuilder rendition : renditions) {
      descriptions.add(
          new SavedSegment.Rendition(
              Sha256.fromDigest(rendition.sourceDigest.digest()),
              Sha256.fromDigest(rendition.keyDigest.digest()),
              rendition.generations));
      contents.addAll(rendition.contents);
    }
    long capturedAtMs =
        Math.min(nowMs, captured.isKnown() ? captured.endMs() : interval.getEndMs());
    long delayMs =
        pictureEndMs == MatchClock.UNKNOWN ? 0 : Math.max(0, capturedAtMs - pictureEndMs);
    return new Result(
        new SavedSegment(
            streamId,
            interval.alignToCompletion(nowMs, durationMs),
            format,
            live,
            keyFrame,
            last,
            durationMs,
            capturedAtMs,
            encryption,
            descriptions,
            publisherId,
            !captured.exact(),
            new PictureTiming(PictureTiming.limitMs(delayMs), discontinuity)),
        contents,
        byteCount);
  }
}
