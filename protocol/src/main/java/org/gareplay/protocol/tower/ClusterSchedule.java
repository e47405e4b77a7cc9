package org.gareplay.protocol.tower;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * When and how the heads of one cluster transmit. Each head has an equal part of each slot.
 *
 * @param slots the slots of the cycle that the cluster owns; at least one
 * @param watchedMask the streams that the cluster watches; bit {@code i} is rank {@code i}
 * @param replayKbps the bitrate that the airtime leaves for replays
 */
public record ClusterSchedule(
    int slotCount,
    int slotUs,
    List<Integer> slots,
    Rate rate,
    int powerDbm,
    int watchedMask,
    int replayKbps) {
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
        reader.readUint16());
  }

  WireWriter writeTo(WireWriter writer) {
    writer.writeInt16(slotCount).writeInt32(slotUs).writeList(slots, WireWriter::writeInt16);
    return writer
        .writeInt8(rate.getMbps())
        .writeInt8(powerDbm)
        .writeInt16(watchedMask)
        .writeInt16(replayKbps);
  }

  public int getCycleUs() {
    return slotCount * slotUs;
  }

  /** Returns the turns of the head at {@code position} among {@code headCount} heads. */
  public List<Turn> listTurns(int position, int headCount) {
    List<Turn> turns = new ArrayList<>();
    slots.forEach(
        slot ->
            turns.add(
                new Turn(
                    getCycleUs(),
                    slot * slotUs + position * slotUs / headCount,
                    slotUs / headCount)));
    return turns;
  }
}
