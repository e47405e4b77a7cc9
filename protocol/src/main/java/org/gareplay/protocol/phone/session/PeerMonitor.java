package org.gareplay.protocol.phone.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.FrameTags;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Comparison;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;

/**
 * Measures the peers for the edge: when each head was heard, and how strong each standby is.
 *
 * <p>A <em>level</em> is a signal strength relative to the mean over all senders, so the receiver's
 * bias drops out. The difference of a link's two levels also lacks its path loss, shadowing and
 * fading, and leaves how much better one end is heard in general. See journal/strong-heads.md.
 */
public final class PeerMonitor {
  /** The mean covers about as many senders as a phone in a full bowl hears. */
  private static final int SENDER_COUNT = 256;

  private static final class Peer {
    long heardAtUs;
    int frameCount;
    double pathLossDb;

    /**
     * The tag of a random one of the frames since the previous report, so no forger can hide all.
     */
    int tagSample;

    int sampledCount;
  }

  private final SplittableRandom random;

  /** The latest path loss of the senders with each remainder of their identifier, or 0. */
  private final byte[] pathLossesDb = new byte[SENDER_COUNT];

  /** The least recently heard first. */
  private final Map<Integer, Peer> peersById = new LinkedHashMap<>(16, 0.75f, true);

  private final List<Comparison> comparisons = new ArrayList<>();
  private long reportedAtUs = Times.NEVER_US;

  /** Creates a monitor. A forger that knows {@code secretSeed} can predict the sampled frames. */
  public PeerMonitor(long secretSeed) {
    random = new SplittableRandom(secretSeed);
  }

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

  /** Notes a current frame of a phone that transmits as a head of the own cluster. */
  void onHeadFrame(Frame frame, long receivedAtUs, int pathLossDb) {
    Peer peer = peersById.computeIfAbsent(frame.senderId(), unused -> new Peer());
    // Without duty, no report restarts the count.
    peer.sampledCount =
        receivedAtUs - reportedAtUs > FailoverBudget.LIMIT_US ? 1 : peer.sampledCount + 1;
    if (random.nextInt(peer.sampledCount) == 0) {
      peer.tagSample = FrameTags.createSample(frame.clockUs(), frame.tag());
    }
    peer.heardAtUs = receivedAtUs;
    peer.frameCount += frame.body() instanceof FrameBody.Data ? 1 : 0;
    // The mean of the last few frames has less fading.
    peer.pathLossDb += (pathLossDb - peer.pathLossDb) / (peer.pathLossDb == 0 ? 1 : 4);
    // One entry of a heartbeat is left for the phone itself.
    if (peersById.size() >= Heartbeat.MAX_PEER_COUNT) {
      peersById.remove(peersById.keySet().iterator().next());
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
  FrameBody.Probe createProbe(List<Integer> headIds) {
    List<FrameBody.Probe.Level> levels = new ArrayList<>();
    peersById.forEach(
        (phoneId, peer) -> {
          if (headIds.contains(phoneId)) {
            levels.add(new FrameBody.Probe.Level(phoneId, getLevelDb(peer.pathLossDb)));
          }
        });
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

  /** Returns the heads that are not overdue, and resets the counts of their video frames. */
  List<PeerReport> takeReports(long nowUs) {
    peersById.values().removeIf(peer -> nowUs - peer.heardAtUs > FailoverBudget.OVERDUE_US);
    // Frames from before this phone's duty say nothing about what a head sends now.
    int maxFrameCount = nowUs - reportedAtUs > FailoverBudget.LIMIT_US ? 0 : 0xffff;
    reportedAtUs = nowUs;
    List<PeerReport> reports = new ArrayList<>();
    peersById.forEach(
        (phoneId, peer) -> {
          int ageMs = Times.toUint16Ms(nowUs - peer.heardAtUs);
          reports.add(
              new PeerReport(
                  phoneId, ageMs, Math.min(maxFrameCount, peer.frameCount), peer.tagSample));
          peer.sampledCount = 0;
          peer.frameCount = 0;
        });
    return reports;
  }
}
