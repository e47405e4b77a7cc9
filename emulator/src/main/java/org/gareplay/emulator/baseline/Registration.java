package org.gareplay.emulator.baseline;

import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The only uplink message of the baselines; it refreshes a phone's soft state at the edge.
 *
 * @param groupId the group of blocks that shares a sender; see {@link SenderGroups}
 * @param stream the watched stream, or the empty string
 * @param centralityDbm mean signal strength of the group's beacons; higher is more central
 * @param needsManifest whether the phone lacks a recent manifest of its stream
 * @param rotationCount signing-key rotations that the phone knows
 * @param keyEpoch the newest content key that the phone holds
 */
record Registration(
    long sentAtUs,
    int phoneId,
    int ticketBlock,
    int groupId,
    String stream,
    float centralityDbm,
    long directoryVersion,
    boolean needsManifest,
    int rotationCount,
    int keyEpoch,
    PlaybackReport playback) {

  static final long SENDER_INTERVAL_US = 100_000;
  static final long MEMBER_INTERVAL_US = 4_000_000;

  /** Each phone sends one beacon within this time of its start, then registers its centrality. */
  static final long SURVEY_DURATION_US = 1_000_000;

  static Registration parseMessage(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    return new Registration(
        reader.readInt64(),
        reader.readInt32(),
        reader.readUint16(),
        reader.readUint16(),
        reader.readString(),
        Float.intBitsToFloat(reader.readInt32()),
        reader.readInt64(),
        reader.readBoolean(),
        reader.readUint8(),
        reader.readUint16(),
        PlaybackReport.readFrom(reader));
  }

  byte[] toBytes() {
    WireWriter writer =
        new WireWriter()
            .writeInt64(sentAtUs)
            .writeInt32(phoneId)
            .writeInt16(ticketBlock)
            .writeInt16(groupId);
    writer.writeString(stream).writeInt32(Float.floatToIntBits(centralityDbm));
    writer.writeInt64(directoryVersion).writeBoolean(needsManifest).writeInt8(rotationCount);
    return playback.writeTo(writer.writeInt16(keyEpoch)).toByteArray();
  }
}
