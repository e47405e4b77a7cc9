package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.emulator.scenario.Encoding;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.server.ingest.VideoFormat;

/** One group of pictures of random bytes, in every rendition. */
final class SyntheticVideo {
  private static final int CHUNK_MS = 200;
  private static final double CLIP_KEY_SHARE = 0.15;

  /**
   * The key layer of a segment without a key frame holds only its audio and framing: this share of
   * its bytes, but at least the encoder's audio bitrate, which is the same in every rendition.
   */
  private static final double LATER_KEY_SHARE = 0.02;

  private final List<Double> renditionMbps;
  private final int durationMs;
  private final int segmentMs;
  private final double keyShare;
  private final SplittableRandom random;
  private int elapsedMs;

  private SyntheticVideo(
      List<Double> renditionMbps,
      int durationMs,
      int segmentMs,
      double keyShare,
      SplittableRandom random) {
    this.renditionMbps = renditionMbps;
    this.durationMs = durationMs;
    this.segmentMs = segmentMs;
    this.keyShare = keyShare;
    this.random = random;
  }

  static SyntheticVideo createLiveGroup(StreamSettings stream, SplittableRandom random) {
    double sizeFactor = stream.sizeFactor().drawValue(random);
    Encoding encoding = stream.encoding();
    return new SyntheticVideo(
        encoding.listMbps(stream.mbps()).stream().map(mbps -> mbps * sizeFactor).toList(),
        encoding.gopMs(),
        encoding.segmentMs(),
        stream.keyShare().drawValue(random),
        random);
  }

  /** Returns one chunk per segment. */
  static List<CaptureChunk> createClip(ClipSettings clip, SplittableRandom random) {
    Encoding encoding = clip.encoding();
    int clipMs = (int) Math.ceil(1000 * clip.durationS());
    List<CaptureChunk> segments = new ArrayList<>();
    for (int startMs = 0; startMs < clipMs; startMs += encoding.gopMs()) {
      SyntheticVideo group =
          new SyntheticVideo(
              encoding.listMbps(ClipSettings.MBPS),
              Math.min(encoding.gopMs(), clipMs - startMs),
              encoding.segmentMs(),
              CLIP_KEY_SHARE,
              random);
      while (group.elapsedMs < group.durationMs) {
        segments.addAll(group.createSegment(1));
      }
    }
    return segments;
  }

  /** Returns the next segment in chunks of at most 200 ms. The first holds the key layer. */
  List<CaptureChunk> readSegment() {
    return createSegment((segmentMs + CHUNK_MS - 1) / CHUNK_MS);
  }

  private List<CaptureChunk> createSegment(int chunkCount) {
    int lengthMs = Math.min(segmentMs, durationMs - elapsedMs);
    List<List<LayerChunk>> renditions =
        renditionMbps.stream().map(mbps -> createChunks(mbps, lengthMs, chunkCount)).toList();
    boolean keyFrame = elapsedMs == 0;
    elapsedMs += lengthMs;
    return IntStream.range(0, chunkCount)
        .mapToObj(
            index ->
                new CaptureChunk(
                    renditions.stream().map(chunks -> chunks.get(index)).toList(), keyFrame))
        .toList();
  }

  private List<LayerChunk> createChunks(double mbps, int lengthMs, int chunkCount) {
    int groupBytes = (int) Math.max(1, Math.round(mbps * durationMs * 1000 / 8));
    int keyFrameBytes = (int) Math.round(groupBytes * keyShare);
    int otherBytes = (int) ((long) (groupBytes - keyFrameBytes) * lengthMs / durationMs);
    int keyBytes =
        elapsedMs == 0
            ? keyFrameBytes
            : (int)
                Math.max(
                    VideoFormat.AUDIO_KBPS * lengthMs / 8,
                    Math.round(otherBytes * LATER_KEY_SHARE));
    int dependentBytes = elapsedMs == 0 ? otherBytes : Math.max(0, otherBytes - keyBytes);
    List<LayerChunk> chunks = new ArrayList<>();
    for (int index = 0; index < chunkCount; index++) {
      int keyLength = index == 0 ? keyBytes : 0;
      byte[] bytes = new byte[keyLength + (dependentBytes + index) / chunkCount];
      random.nextBytes(bytes);
      chunks.add(
          Layers.createChunk(
              bytes, keyLength, (lengthMs + index) / chunkCount, index == chunkCount - 1));
    }
    return chunks;
  }
}
