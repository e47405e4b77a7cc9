package org.gareplay.protocol.edge.coordinator;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;

/**
 * The bitrates that the live renditions can reach. A quiet scene can end with any frame, so no
 * rendition counts as less than its nominal bitrate.
 */
public final class RenditionRates {
  /** Encoders vary by this share around their target, which must not cause a switch. */
  private static final double NOMINAL_TOLERANCE = 1.15;

  /** A manifest that is this late ends an outage of the camera or the servers. */
  private static final long MAX_JITTER_US = 700_000;

  /** After an outage, its backlog and the reports of the misses take this long. */
  private static final long RESUMING_US = 6_000_000;

  /** Measures one rendition over whole groups of pictures. */
  private static final class Meter {
    int latestNumber = -1;
    long dueUs = Times.FOREVER_US;
    long resumedAtUs = Times.NEVER_US;
    long byteCount;
    long keyByteCount;
    int durationMs;
    double kbps;
    double keyKbps;

    void addSegment(long nowUs, Manifest manifest, int gopMs) {
      resumedAtUs = nowUs > dueUs ? nowUs : resumedAtUs;
      dueUs = nowUs + 1000L * manifest.durationMs() + MAX_JITTER_US;
      latestNumber = manifest.segment().number();
      durationMs += manifest.durationMs();
      for (GenerationInfo generation : manifest.generations()) {
        byteCount += generation.length();
        keyByteCount += generation.keyLayer() ? generation.length() : 0;
      }
      if (durationMs + manifest.durationMs() / 2 > gopMs) {
        kbps = (double) Byte.SIZE * byteCount / durationMs;
        keyKbps = (double) Byte.SIZE * keyByteCount / durationMs;
        byteCount = 0;
        keyByteCount = 0;
        durationMs = 0;
      }
    }
  }

  /** Keyed by the first segment of the rendition. */
  private final Map<SegmentId, Meter> meters = new HashMap<>();

  public void addManifest(long nowUs, Manifest manifest, Directory directory) {
    Directory.Entry stream = directory.findStream(manifest.segment().streamId());
    meters.keySet().removeIf(key -> directory.getRank(key.streamId()) < 0);
    if (stream != null) {
      Meter meter = meters.computeIfAbsent(manifest.segment().withNumber(0), unused -> new Meter());
      if (manifest.segment().number() > meter.latestNumber) {
        meter.addSegment(nowUs, manifest, stream.format().gopMs());
      }
    }
  }

  /** Returns the bitrate of a rendition, or 0 if the directory lacks it. */
  public double getMbps(Directory directory, int streamId, int rendition) {
    Directory.Entry stream = directory.findStream(streamId);
    return stream == null || rendition >= stream.format().getRenditionCount()
        ? 0
        : getKbps(stream, rendition) / 1000.0;
  }

  int getKbps(Directory.Entry stream, int rendition) {
    int nominalKbps = stream.format().renditionKbps().get(rendition);
    double measuredKbps = findMeter(stream, rendition).kbps;
    return measuredKbps > NOMINAL_TOLERANCE * nominalKbps
        ? (int) Math.ceil(measuredKbps)
        : nominalKbps;
  }

  /** Returns whether the scene is so quiet that the stream takes under a quarter of its bitrate. */
  boolean isQuiet(Directory.Entry stream) {
    double measuredKbps = findMeter(stream, 0).kbps;
    return measuredKbps > 0 && 4 * measuredKbps < stream.format().renditionKbps().get(0);
  }

  /** Returns whether the stream is interrupted, or phones may still report on an interruption. */
  boolean isResuming(long nowUs, Directory.Entry stream) {
    Meter meter = findMeter(stream, 0);
    return nowUs > meter.dueUs || nowUs - meter.resumedAtUs < RESUMING_US;
  }

  double getKeyKbps(Directory.Entry stream, int rendition) {
    return findMeter(stream, rendition).keyKbps;
  }

  private Meter findMeter(Directory.Entry stream, int rendition) {
    return meters.getOrDefault(new SegmentId(stream.streamId(), 0, rendition), new Meter());
  }
}
