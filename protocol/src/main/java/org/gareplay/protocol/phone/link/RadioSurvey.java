package org.gareplay.protocol.phone.link;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.airtime.PlanningModel;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;

/** Derives the nearest block from received frames. */
public final class RadioSurvey {

  private static final long BLOCK_EPOCH_US = 2_000_000;
  private static final int MAX_BLOCK_COUNT = 128;

  /** A phone stays in a block whose heads it hears with less path loss than this (about 19 m). */
  private static final double NEARBY_LOSS_DB = 85;

  /** Heads that are this much stronger than the map predicts show that somebody has walked. */
  private static final double DISPLACEMENT_DB = 12;

  private static final double ADJACENT_DISTANCE_M = 15;

  /** Heads within this distance of their block still serve it. */
  private static final double SERVED_DISTANCE_M = 30;

  private static final int MIN_BLOCK_SAMPLE_COUNT = 3;

  private static final class Mean {
    double value;
    int count;

    void addSample(double sample) {
      value += (sample - value) / ++count;
    }
  }

  private final LocalTimer timer;
  private final Locality locality;
  private final FrameSender sender;

  private final Map<Integer, Mean> lossDbByBlock = new HashMap<>();
  private long blockEpochStartUs = Times.NEVER_US;
  private long ownSampleDueUs = Times.NEVER_US;
  private long heardAtUs = Times.NEVER_US;
  private int epochFrameCount;

  /** Whether frames come with a signal strength. */
  private boolean measured;

  private boolean videoHeard;
  private Placement placement = Placement.EXPECTED;

  public RadioSurvey(LocalTimer timer, Locality locality, FrameSender sender) {
    this.timer = timer;
    this.locality = locality;
    this.sender = sender;
  }

  /** Samples a control frame. Data frames would bias the sample: weak ones do not decode. */
  public void onControlFrame(Frame frame, float snrDb) {
    heardAtUs = timer.getNowUs();
    epochFrameCount++;
    measured = !Float.isNaN(snrDb);
    if (!measured) {
      // Any head that is heard may be near, which contradicts the map only for a distant block.
      recordBlock(frame, Math.nextDown(NEARBY_LOSS_DB));
      return;
    }
    double lossDb = Math.max(30, Math.min(120, frame.powerDbm() - snrDb - sender.getNoiseDbm()));
    recordBlock(frame, lossDb);
  }

  /** Samples the own heads' video, because they may send no control frame for a whole epoch. */
  public void onDataFrame(Frame frame, float snrDb) {
    if (frame.block() == locality.getBlock() && timer.getNowUs() >= ownSampleDueUs) {
      videoHeard = true;
      ownSampleDueUs = timer.getNowUs() + BLOCK_EPOCH_US / (4 * MIN_BLOCK_SAMPLE_COUNT);
      recordBlock(frame, Float.isNaN(snrDb) ? 0 : frame.powerDbm() - snrDb - sender.getNoiseDbm());
    }
  }

  private void recordBlock(Frame frame, double lossDb) {
    if (frame.fromHead()
        && frame.block() < locality.getVenue().blocks().size()
        && lossDb < NEARBY_LOSS_DB
        && (frame.block() == locality.getBlock() || lossDbByBlock.size() < MAX_BLOCK_COUNT)) {
      lossDbByBlock.computeIfAbsent(frame.block(), unused -> new Mean()).addSample(lossDb);
    }
  }

  public UplinkMessage.RadioReport createReport(UplinkMessage.Reach reach, int downlinkKbps) {
    return new UplinkMessage.RadioReport(reach, placement, downlinkKbps);
  }

  /** Returns whether the phone has received video from its own block. */
  public boolean hasHeardVideo() {
    return videoHeard;
  }

  public Placement getPlacement() {
    return placement;
  }

  /**
   * Returns the block to belong to: another one only if the own block's heads have become distant.
   *
   * @param onlyHead whether it is its cluster's only head, which hears no other wherever it is
   */
  public int selectBlock(boolean covered, boolean onlyHead) {
    int ownBlock = locality.getBlock();
    // The epoch is doubled while the heads of an average block have been heard too seldom.
    boolean sampled =
        epochFrameCount >= 2 * MIN_BLOCK_SAMPLE_COUNT * locality.getNearbyBlockCount();
    if (timer.getNowUs() - blockEpochStartUs < (sampled ? 1 : 2) * BLOCK_EPOCH_US) {
      return ownBlock;
    }
    // A receiver that has just failed is not covered either, but it hears no neighbour.
    boolean receiving =
        timer.getNowUs() - heardAtUs < BLOCK_EPOCH_US / 4
            && epochFrameCount >= MIN_BLOCK_SAMPLE_COUNT;
    // A group that its supplier serves well sends no requests, and must not lose the supplier.
    boolean remote = !covered && !onlyHead && (receiving || placement == Placement.REMOTE);
    // A count, not a mean: forged weak frames must not outweigh the real heads.
    lossDbByBlock.values().removeIf(lossDb -> lossDb.count < MIN_BLOCK_SAMPLE_COUNT);
    // Without signal strengths, only the silence of its own heads shows that a phone has walked.
    if (!measured && (onlyHead || !covered)) {
      lossDbByBlock.clear();
    }
    Mean ownLossDb = lossDbByBlock.remove(ownBlock);
    int nearestBlock = findUnexpectedBlock();
    int block = ownLossDb == null ? nearestBlock : ownBlock;
    boolean displaced =
        block != nearestBlock
            && isAsNear(nearestBlock, Objects.requireNonNull(ownLossDb))
            && lossDbByBlock.keySet().stream()
                .allMatch(other -> getDistanceM(other) > SERVED_DISTANCE_M);
    placement = displaced ? Placement.DISPLACED : remote ? Placement.REMOTE : Placement.EXPECTED;
    lossDbByBlock.clear();
    epochFrameCount = 0;
    blockEpochStartUs = timer.getNowUs();
    return block;
  }

  /**
   * Returns whether the heads of {@code block} are about as near as the own. Shadowing lets seated
   * phones hear a distant block too, but weakly, which only signal strengths show.
   */
  private boolean isAsNear(int block, Mean ownLossDb) {
    return measured
        && Objects.requireNonNull(lossDbByBlock.get(block)).value
            < ownLossDb.value + DISPLACEMENT_DB / 2;
  }

  /** Returns the other block that is heard best if the map cannot explain that, else the own. */
  private int findUnexpectedBlock() {
    List<VenueMap.Block> blocks = locality.getVenue().blocks();
    VenueMap.Block own = blocks.get(locality.getBlock());
    return lossDbByBlock.entrySet().stream()
        .min(
            Map.Entry.comparingByValue(
                Comparator.<Mean>comparingDouble(mean -> mean.value)
                    .thenComparingInt(mean -> -mean.count)))
        .filter(
            entry ->
                getDistanceM(entry.getKey()) > ADJACENT_DISTANCE_M
                    && entry.getValue().value + DISPLACEMENT_DB
                        < PlanningModel.getPathLossDb(own, blocks.get(entry.getKey())))
        .map(Map.Entry::getKey)
        .orElse(locality.getBlock());
  }

  private double getDistanceM(int block) {
    List<VenueMap.Block> blocks = locality.getVenue().blocks();
    return blocks.get(block).getDistanceM(blocks.get(locality.getBlock()));
  }
}
