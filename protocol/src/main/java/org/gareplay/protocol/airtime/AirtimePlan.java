package org.gareplay.protocol.airtime;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The cycle of one zone, and the rate and power of its heads.
 *
 * @param spatialReuse whether distant blocks transmit in the same slot
 */
public record AirtimePlan(
    int slotCount, int slotUs, boolean spatialReuse, Rate rate, int powerDbm) {
  /** Nothing decodes below the preamble threshold, and this is the fastest rate that reaches it. */
  public static final Rate BASE_RATE = Rate.MBPS_18;

  /** Without spatial reuse, a head's turn is several times the clock error of 0.3 ms. */
  private static final int MIN_EXCLUSIVE_SLOT_US = 5000;

  private static final int MIN_CYCLE_US = 20_000;

  private static final int LONG_TURN_FACTOR = 3;

  /** Leaves several repair rounds before a deadline. */
  private static final int MAX_LONG_CYCLE_US = 250_000;

  /** The symbol size of a generation that the origin closes at its target size. */
  private static final int TYPICAL_SYMBOL_BYTES = 1272;

  /** Returns the plan in which each head's turn holds at least one full transmission. */
  public static AirtimePlan createPlan(
      RadioProfile radio, int slotCount, boolean spatialReuse, Rate rate, int powerDbm) {
    int slotUs =
        DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT * radio.getTransmissionIntervalUs(rate);
    return new AirtimePlan(
        slotCount,
        Math.max(
            MIN_CYCLE_US / slotCount,
            spatialReuse ? slotUs : Math.max(slotUs, MIN_EXCLUSIVE_SLOT_US)),
        spatialReuse,
        rate,
        powerDbm);
  }

  /**
   * Returns this plan with turns that outlast a radio's send jitter. They collide less, but repair
   * takes longer. Under spatial reuse the cycle has no room for them.
   */
  public AirtimePlan withLongTurns(RadioProfile radio) {
    int shortUs = createPlan(radio, slotCount, spatialReuse, rate, powerDbm).slotUs;
    return spatialReuse
        ? this
        : new AirtimePlan(
            slotCount,
            Math.max(shortUs, Math.min(LONG_TURN_FACTOR * shortUs, MAX_LONG_CYCLE_US / slotCount)),
            false,
            rate,
            powerDbm);
  }

  public int getCycleUs() {
    return slotCount * slotUs;
  }

  /** Returns the video bitrate that a phone would receive if it decoded every slot. */
  public double getChannelKbps(RadioProfile radio) {
    int frameCount = radio.getAggregation();
    int airtimeUs =
        radio.getAirtimeUs(
            rate, frameCount * (TYPICAL_SYMBOL_BYTES + Integer.BYTES + Frame.OVERHEAD_BYTES));
    return 8e3
        * frameCount
        * TYPICAL_SYMBOL_BYTES
        / (airtimeUs + RadioProfile.MEAN_ACCESS_DELAY_US);
  }

  public static AirtimePlan readFrom(WireReader reader) {
    return new AirtimePlan(
        reader.readUint16(),
        reader.readInt32(),
        reader.readBoolean(),
        Rate.findAtMost(reader.readUint8()),
        reader.readInt8());
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer
        .writeInt16(slotCount)
        .writeInt32(slotUs)
        .writeBoolean(spatialReuse)
        .writeInt8(rate.getMbps())
        .writeInt8(powerDbm);
  }
}
