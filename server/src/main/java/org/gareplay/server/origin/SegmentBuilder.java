package org.gareplay.server.origin;

import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.record.GenerationCutter;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.replication.BlobId;
import org.gareplay.server.replication.ReplicatedLog;

/** Turns the chunks of one segment into generations and a manifest. */
final class SegmentBuilder {
  private static final int MAX_DURATION_MS = 60_000;
  private static final int MAX_CHUNK_COUNT = 10_000;

  private final SegmentId segment;
  private final GenerationCutter cutter;
  private final List<GenerationInfo> generations = new ArrayList<>();
  private final List<byte[]> contents = new ArrayList<>();
  private final MessageDigest sourceDigest = Sha256.createDigest();
  private final MessageDigest keyDigest = Sha256.createDigest();
  private int chunkCount;
  private int durationMs;

  SegmentBuilder(SegmentId segment, int generationTargetBytes) {
    this.segment = segment;
    cutter = new GenerationCutter(generationTargetBytes);
  }

  /**
   * Passes each generation that {@code chunk} closes to {@code listener}. Hashing is incremental,
   * so little work is left when the segment ends.
   *
   * @throws IllegalArgumentException if the segment is malformed, empty or too large
   */
  void addChunk(LayerChunk chunk, BiConsumer<GenerationInfo, byte[]> listener) {
    durationMs += chunk.durationMs();
    if (durationMs > MAX_DURATION_MS || ++chunkCount > MAX_CHUNK_COUNT) {
      throw new IllegalArgumentException(
          "segment exceeds " + MAX_DURATION_MS + " ms or " + MAX_CHUNK_COUNT + " chunks");
    }
    byte[] source = Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes());
    for (GenerationCutter.Generation generation : cutter.addChunk(chunk)) {
      GenerationInfo info =
          GenerationInfo.describeContent(
              segment, generations.size(), generation.keyLayer(), generation.content());
      generations.add(info);
      contents.add(generation.content());
      listener.accept(info, generation.content());
    }
    if (chunk.endOfSegment() && generations.isEmpty()) {
      throw new IllegalArgumentException("segment is empty");
    }
    sourceDigest.update(source);
    keyDigest.update(chunk.keyBytes());
  }

  SegmentId getSegment() {
    return segment;
  }

  int getChunkCount() {
    return chunkCount;
  }

  /** Stores the generations as one blob, named after their ids, and then calls {@code proposer}. */
  void replicateContent(ReplicatedLog log, Consumer<BlobId> proposer) {
    log.replicateBlob(generations.stream().mapToLong(GenerationInfo::id).sum(), contents, proposer);
  }

  /** Finishes the hashes, so it may be called only once. */
  Manifest createManifest(long capturedAtMs, long deadlineMs, boolean last) {
    return new Manifest(
        segment,
        durationMs,
        capturedAtMs,
        deadlineMs,
        last,
        Sha256.fromDigest(sourceDigest.digest()),
        Sha256.fromDigest(keyDigest.digest()),
        generations);
  }

  static byte[] concatenateLayer(
      List<GenerationInfo> generations, List<byte[]> contents, boolean keyLayer) {
    ByteArrayOutputStream layer = new ByteArrayOutputStream();
    for (GenerationInfo generation : generations) {
      if (generation.keyLayer() == keyLayer) {
        layer.writeBytes(contents.get(generation.index()));
      }
    }
    return layer.toByteArray();
  }
}
