package org.gareplay.protocol.phone.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Comparison;

/**
 * Measures for the edge how strong each standby is.
 *
 * <p>A <em>level</em> is a signal strength relative to the mean over all senders, so the receiver's
 * bias drops out. The difference of a link's two levels also lacks its path loss, shadowing and
 * fading, and leaves how much better one end is heard in general. See journal/strong-heads.md.
 */
final class StrengthMeter {
  /** The mean covers about as many senders as a phone in a full bowl hears. */
  private static final int SENDER_COUNT = 256;

  /** The latest path loss of the senders with each remainder of their identifier, or 0. */
  private final byte[] pathLossesDb = new byte[SENDER_COUNT];

  private final List<Comparison> comparisons = new ArrayList<>();

  /** Returns the path loss that a frame shows, or 0 without a signal strength. */
  static int getPathLossDb(Frame frame, float rssiDbm) {
    return Float.isNaN(rssiDbm)
        ? 0
        : Math.max(1, Math.min(Byte.MAX_VALUE, Math.round(frame.powerDbm() - rssiDbm)));
  }

  /** Notes a frame of any cluster. Those at a reduced power are heard only nearby. */
  void onFrame(Frame frame, int pathLossDb) {
    if (frame.fromHead() || frame.body() instanceof FrameBody.Probe) {
      pathLossesDb[frame.senderId() % SENDER_COUNT] = (byte) pathLossDb;
    }
  }

  /** Averages squared distances, so the farthest senders count most and no near one decides. */
  private int getLevelDb(double pathLossDb) {
    double sum = 0;
    int count = 0;
    for (byte otherDb : pathLossesDb) {
      sum += otherDb > 0 ? StrictMath.pow(10, (otherDb - pathLossDb) / 15) : 0;
      count += otherDb > 0 ? 1 : 0;
    }
    return (int) Math.round(15 * StrictMath.log10(sum / count));
  }

  /** Creates a probe with the level of each head. */
  FrameBody.Probe createProbe(Map<Integer, Double> pathLossesDbByHeadId) {
    List<FrameBody.Probe.Level> levels = new ArrayList<>();
    pathLossesDbByHeadId.forEach(
        (phoneId, pathLossDb) ->
            levels.add(new FrameBody.Probe.Level(phoneId, getLevelDb(pathLossDb))));
    return new FrameBody.Probe(levels);
  }

  /** Compares the level of a standby's probe with the level at which it heard {@code ownId}. */
  void onProbe(int senderId, FrameBody.Probe probe, int pathLossDb, int ownId) {
    for (FrameBody.Probe.Level level : probe.levels()) {
      if (level.phoneId() == ownId
          && pathLossDb > 0
          && comparisons.size() < HeadAssignment.MAX_STANDBY_COUNT) {
        comparisons.add(new Comparison(senderId, getLevelDb(pathLossDb) - level.levelDb()));
      }
    }
  }

  List<Comparison> takeComparisons() {
    List<Comparison> taken = new ArrayList<>(comparisons);
    comparisons.clear();
    return taken;
  }
}
