package org.gareplay.server.ingest;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.server.ingest.Demuxer.Packet;

/**
 * The packets from which a new decoder gets every picture that is presented after the latest
 * decoding time.
 */
final class PictureGroupCache {
  /** Ten seconds at 25 Mbit/s. Beyond that, a new decoder waits for the next entry point. */
  private static final int MAX_BYTES = 32 << 20;

  /** Pictures that follow a key frame by less than this may refer to the previous group. */
  private static final long MAX_LEADING_US = 200_000;

  private static final long NONE = DecoderLog.NO_TIMESTAMP;

  private final List<Packet> packets = new ArrayList<>();
  private long byteCount;
  private int unitIndex;
  private long unitPresentationUs = NONE;
  private long latestDecodingUs = NONE;
  private boolean unitDiscontinuous;

  /** The entry point that replaces the first one from {@link #trimUs}, or -1. */
  private int entryIndex = -1;

  private long entryPresentationUs;
  private long trimUs = NONE;

  void addPacket(Packet packet) {
    if (packet.startsUnit()) {
      startUnit(packet);
    }
    packets.add(packet);
    byteCount += packet.bytes().length;
    if (packet.entryPoint() && unitDiscontinuous) {
      removePackets(unitIndex);
    } else if (packet.entryPoint() && entryIndex < 0) {
      entryIndex = unitIndex;
      entryPresentationUs = unitPresentationUs;
    }
  }

  List<Packet> listPackets() {
    return List.copyOf(packets);
  }

  long getLatestDecodingUs() {
    return latestDecodingUs;
  }

  private void startUnit(Packet packet) {
    long decodingUs = packet.decodingUs();
    long stepUs = decodingUs - latestDecodingUs;
    unitDiscontinuous =
        decodingUs != NONE
            && latestDecodingUs != NONE
            && (stepUs < 0 || stepUs > Synchroniser.MAX_GAP_US);
    unitPresentationUs = packet.presentationUs();
    unitIndex = packets.size();
    if (decodingUs != NONE) {
      latestDecodingUs = decodingUs;
      if (entryIndex >= 0 && trimUs == NONE) {
        trimUs = Math.max(decodingUs, entryPresentationUs) + MAX_LEADING_US;
      }
      if (entryIndex >= 0 && (decodingUs >= trimUs || unitDiscontinuous)) {
        removePackets(entryIndex);
      }
    }
    if (byteCount > MAX_BYTES) {
      removePackets(entryIndex > 0 ? entryIndex : unitIndex);
    }
  }

  private void removePackets(int count) {
    List<Packet> removed = packets.subList(0, count);
    byteCount -= removed.stream().mapToLong(packet -> packet.bytes().length).sum();
    removed.clear();
    unitIndex -= count;
    entryIndex = -1;
    trimUs = NONE;
  }
}
