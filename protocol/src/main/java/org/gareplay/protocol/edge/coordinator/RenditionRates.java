package org.gareplay.protocol.edge.coordinator;

import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/** The bitrates of the live renditions: nominal, unless the published segments show otherwise. */
public final class RenditionRates {
  /** Encoders vary by this share around their target, which must not cause a switch. */
  private static final double NOMINAL_TOLERANCE = 0.15;

  private static final double SMOOTHING = 0.3;

  /** Measures one rendition over whole groups of pictures. */
  private static final class Meter {
    @Nullable Bitrates rates;
    int latestNumber = -1;

    /** The bits of the current group, and its duration so far. */
    Bitrates bits = Bitrates.ZERO;

    int durationMs;

    void addSegment(Manifest manifest, int gopMs) {
      latestNumber = manifest.segment().number();
      durationMs += manifest.durationMs();
      for (GenerationInfo generation : manifest.generations()) {
        int length = generation.length();
        // The end of a segment closes one generation of each layer.
        boolean closing = generation.index() >= manifest.generations().size() - 2;
        bits =
            bits.addWeighted(
                new Bitrates(
                    length,
                    generation.keyLayer() ? length : 0,
                    Protection.getMarginSymbolCount(generation.getSymbolCount())
                        * generation.getSymbolBytes(),
                    closing ? length : 0),
                Byte.SIZE);
      }
      if (durationMs + manifest.durationMs() / 2 > gopMs) {
        Bitrates sample = Bitrates.ZERO.addWeighted(bits, 1.0 / durationMs);
        rates =
            rates == null || Math.abs(sample.kbps() / rates.kbps() - 1) > 2 * NOMINAL_TOLERANCE
                ? sample
                : rates.addWeighted(sample.addWeighted(rates, -1), SMOOTHING);
        bits = Bitrates.ZERO;
        durationMs = 0;
      }
    }
  }

  /** Keyed by the first segment of the rendition. */
  private final Map<SegmentId, Meter> meters = new HashMap<>();

  public void addManifest(Manifest manifest, Directory directory) {
    Directory.Entry stream = directory.findStream(manifest.segment().streamId());
    meters.keySet().removeIf(key -> directory.getRank(key.streamId()) < 0);
    if (stream != null) {
      Meter meter = meters.computeIfAbsent(manifest.segment().withNumber(0), unused -> new Meter());
      if (manifest.segment().number() > meter.latestNumber) {
        meter.addSegment(manifest, stream.format().gopMs());
      }
    }
  }

  /** Returns the bitrate of a rendition, or 0 if the directory lacks it. */
  public double getMbps(Directory directory, int streamId, int rendition) {
    Directory.Entry stream = directory.findStream(streamId);
    return stream == null || rendition >= stream.format().getRenditionCount()
        ? 0
        : getRates(stream, rendition).kbps() / 1000;
  }

  Bitrates getRates(Directory.Entry stream, int rendition) {
    int nominalKbps = stream.format().renditionKbps().get(rendition);
    Meter meter = meters.get(new SegmentId(stream.streamId(), 0, rendition));
    Bitrates measured = meter == null ? null : meter.rates;
    if (measured == null) {
      // Until it is measured, a stream must not be given protection that builds a queue.
      return new Bitrates(nominalKbps, 0, nominalKbps / 2.0, nominalKbps);
    }
    return Math.abs(measured.kbps() / nominalKbps - 1) > NOMINAL_TOLERANCE
        ? measured
        : Bitrates.ZERO.addWeighted(measured, nominalKbps / measured.kbps());
  }
}
