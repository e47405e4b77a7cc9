package org.gareplay.protocol.edge.coordinator;

import java.util.List;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The coordinator's decisions for one zone: blocks that hear each other, directly or through
 * others, and so share one round, one rate and one rendition per stream.
 *
 * @param measuredFromUs when the plan last changed; earlier measurements do not count
 * @param probeInterval see {@link ClusterSchedule}
 */
public record ZoneSchedule(
    AirtimePlan plan,
    long measuredFromUs,
    int probeInterval,
    List<Block> blocks,
    Delivery delivery,
    RadioController controller,
    Load load) {
  /** The share of its frames that a head in range receives. */
  private static final double LINK_DELIVERY = 0.55;

  /**
   * One block's part of the schedule. An empty block shares a slot with its nearest neighbour, so
   * that its first head can start at once.
   *
   * @param phoneCount its recent highest number of phones
   * @param absentCount its recent highest number of ticket holders that download at another
   *     sector's edge
   * @param slowRecovery see {@link BlockReport#slowRecovery}
   * @param slots ascending
   * @param relayedMask the streams that are watched in range; bit {@code i} is rank {@code i}
   */
  public record Block(
      int id,
      boolean occupied,
      int phoneCount,
      int absentCount,
      boolean slowRecovery,
      List<Integer> slots,
      int relayedMask) {}

  /**
   * Returns the share of the round, and therefore of each generation, that {@code block} transmits.
   */
  public double getSlotShare(Block block) {
    return (double) block.slots.size() / plan.slotCount();
  }

  ZoneSchedule withBlocks(List<Block> newBlocks) {
    return new ZoneSchedule(
        plan, measuredFromUs, probeInterval, newBlocks, delivery, controller, load);
  }

  public boolean containsBlock(int blockId) {
    return blocks.stream().anyMatch(block -> block.id == blockId);
  }

  /** Returns the copies of the video that {@code block} needs from the tower. */
  public double getSupplyShare(Block block) {
    return Math.min(1, load.supplyRatio() * getSlotShare(block));
  }

  /**
   * Returns the share of the round that is in range of a weak block. Heads recode what they hold,
   * so these slots must together carry a copy, but no head need receive all of it.
   */
  double getInRangeShare() {
    double share = delivery.blockShare() / LINK_DELIVERY;
    long blockCount = Math.max(1, blocks.stream().filter(Block::occupied).count());
    // A part of a block is as likely to be a good link to the others, and none to that one.
    return hasSpatialReuse()
        ? share
        : Math.min(share, Math.max(1, Math.floor(share * blockCount)) / blockCount);
  }

  /** Returns whether some occupied blocks transmit at the same time. */
  public boolean hasSpatialReuse() {
    return hasSpatialReuse(plan, blocks);
  }

  static boolean hasSpatialReuse(AirtimePlan plan, List<Block> blocks) {
    return plan.slotCount() < blocks.stream().filter(Block::occupied).count();
  }

  static ZoneSchedule readFrom(WireReader reader) {
    return new ZoneSchedule(
        AirtimePlan.readFrom(reader),
        reader.readInt64(),
        reader.readUint8(),
        reader.readList(
            VenueMap.MAX_BLOCK_COUNT,
            in ->
                new Block(
                    in.readUint16(),
                    in.readBoolean(),
                    in.readUint16(),
                    in.readUint16(),
                    in.readBoolean(),
                    in.readList(VenueMap.MAX_BLOCK_COUNT, WireReader::readUint16),
                    in.readUint16())),
        Delivery.readFrom(reader),
        RadioController.readFrom(reader),
        Load.readFrom(reader));
  }

  WireWriter writeTo(WireWriter writer) {
    plan.writeTo(writer)
        .writeInt64(measuredFromUs)
        .writeInt8(probeInterval)
        .writeList(
            blocks,
            (out, block) ->
                out.writeInt16(block.id)
                    .writeBoolean(block.occupied)
                    .writeInt16(block.phoneCount)
                    .writeInt16(block.absentCount)
                    .writeBoolean(block.slowRecovery)
                    .writeList(block.slots, WireWriter::writeInt16)
                    .writeInt16(block.relayedMask));
    return load.writeTo(controller.writeTo(delivery.writeTo(writer)));
  }
}
