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
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;

/**
 * Records for the edge when each sender of the own cluster was heard, and how much of its video.
 */
public final class SightingLog {
  private static final class Peer {
    long heardAtUs;
    int frameCount;

    /**
     * The tag of a random one of the frames since the previous report, so no forger can hide all.
     */
    int tagSample;

    int sampledCount;
  }

  private final SplittableRandom random;

  /** The least recently heard first. */
  private final Map<Integer, Peer> peersById = new LinkedHashMap<>(16, 0.75f, true);

  private long reportedAtUs = Times.NEVER_US;

  /** Creates a log. A forger that knows {@code secretSeed} can predict the sampled frames. */
  public SightingLog(long secretSeed) {
    random = new SplittableRandom(secretSeed);
  }

  /** Notes a current frame of a phone that transmits as a head of the own cluster. */
  void onHeadFrame(Frame frame, long receivedAtUs) {
    Peer peer = peersById.computeIfAbsent(frame.senderId(), unused -> new Peer());
    // Without duty, no report restarts the count.
    peer.sampledCount =
        receivedAtUs - reportedAtUs > FailoverBudget.LIMIT_US ? 1 : peer.sampledCount + 1;
    if (random.nextInt(peer.sampledCount) == 0) {
      peer.tagSample = FrameTags.createSample(frame.clockUs(), frame.tag());
    }
    peer.heardAtUs = receivedAtUs;
    peer.frameCount += frame.body() instanceof FrameBody.Data ? 1 : 0;
    // One entry of a heartbeat is left for the phone itself.
    if (peersById.size() >= Heartbeat.MAX_PEER_COUNT) {
      peersById.remove(peersById.keySet().iterator().next());
    }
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
