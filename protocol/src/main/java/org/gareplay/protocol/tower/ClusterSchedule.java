package org.gareplay.protocol.tower;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * When and how the heads of one cluster transmit. The zone passes through its slots in rounds, with
 * one turn per slot, and the heads take the rounds in rotation.
 *
 * @param slotUs the turns of one slot in the cycle, which has a round for each of five heads
 * @param slots the slots of the cycle that the cluster owns; at least one
 * @param watchedMask the streams that the cluster watches; bit {@code i} is rank {@code i}
 * @param probeInterval of this many transmissions, one is {@link RateStep#SLOWER} and one faster
 */
public record ClusterSchedule(
    int slotCount,
    int slotUs,
    List<Integer> slots,
    Rate rate,
    int powerDbm,
    int watchedMask,
    int probeInterval,
    SpareAirtime spare) {
  private static final int MAX_SLOT_US = 100_000;

  static ClusterSchedule readFrom(WireReader reader) {
    int slotCount =
        WireReader.checkRange("slot count", reader.readUint16(), 1, VenueMap.MAX_BLOCK_COUNT);
    int slotUs =
        reader.readInt32(
            "slot duration", DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT, MAX_SLOT_US);
    List<Integer> slots =
        reader.readList(
            slotCount, in -> WireReader.checkRange("slot", in.readUint16(), 0, slotCount - 1));
    WireReader.checkRange("owned slot count", slots.size(), 1, slotCount);
    return new ClusterSchedule(
        slotCount,
        slotUs,
        slots,
        Rate.findAtMost(reader.readUint8()),
        reader.readInt8(),
        reader.readUint16(),
        WireReader.checkRange("probe interval", reader.readUint8(), RateStep.VALUES.size(), 0xff),
        SpareAirtime.readFrom(reader));
  }

  WireWriter writeTo(WireWriter writer) {
    writer.writeInt16(slotCount).writeInt32(slotUs).writeList(slots, WireWriter::writeInt16);
    writer.writeInt8(rate.getMbps()).writeInt8(powerDbm).writeInt16(watchedMask);
    return spare.writeTo(writer.writeInt8(probeInterval));
  }

  public ClusterSchedule withSpare(SpareAirtime newSpare) {
    return new ClusterSchedule(
        slotCount, slotUs, slots, rate, powerDbm, watchedMask, probeInterval, newSpare);
  }

  public int getCycleUs() {
    return slotCount * slotUs;
  }

  public int getTurnUs() {
    return slotUs / DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
  }

  public int getRoundUs() {
    return slotCount * getTurnUs();
  }

  /** Returns the turns of the head at {@code position} among {@code headCount} heads. */
  public List<Turn> listTurns(int position, int headCount) {
    int roundUs = getRoundUs();
    List<Turn> turns = new ArrayList<>();
    slots.forEach(
        slot ->
            turns.add(
                new Turn(
                    headCount * roundUs, position * roundUs + slot * getTurnUs(), getTurnUs())));
    return turns;
  }
}
