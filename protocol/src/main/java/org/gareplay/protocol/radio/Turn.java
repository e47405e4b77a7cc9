package org.gareplay.protocol.radio;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** A head's periodic transmit window on the protocol clock. */
public record Turn(int cycleUs, int offsetUs, int lengthUs) {
  private static final int MAX_CYCLE_US = 10_000_000;

  /** Returns the start of the window that contains {@code timeUs}, or else of the next window. */
  public long getStartUs(long timeUs) {
    long phaseUs = Math.floorMod(timeUs - offsetUs, (long) cycleUs);
    return timeUs - phaseUs + (phaseUs < lengthUs ? 0 : cycleUs);
  }

  /** Returns part {@code index} of this window divided into {@code count} equal parts. */
  public Turn getPart(int index, int count) {
    return new Turn(cycleUs, offsetUs + index * lengthUs / count, lengthUs / count);
  }

  public static Turn readFrom(WireReader reader) {
    int cycleUs = reader.readInt32("cycle", 1000, MAX_CYCLE_US);
    return new Turn(
        cycleUs,
        reader.readInt32("turn offset", 0, cycleUs),
        reader.readInt32("turn length", 1, cycleUs));
  }

  public void writeTo(WireWriter writer) {
    writer.writeInt32(cycleUs).writeInt32(offsetUs).writeInt32(lengthUs);
  }
}
