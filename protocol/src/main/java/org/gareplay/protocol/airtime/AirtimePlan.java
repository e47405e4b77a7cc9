package org.gareplay.protocol.airtime;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The round of one zone, and the rate of its heads.
 *
 * @param reuseDistanceM how far apart the senders of one slot should be
 */
public record AirtimePlan(int slotCount, Rate rate, int reuseDistanceM) {
  /** Nothing decodes below the preamble threshold, and this is the fastest rate that reaches it. */
  static final Rate BASE_RATE = Rate.MBPS_18;

  /**
   * The reuse distance in radio ranges: that at which the weakest phones of a bowl receive most.
   */
  static final double REUSE_RANGE_FACTOR = 2.7;

  /**
   * Longer turns collide less under clock error and send jitter, but a round of this many
   * transmissions delays the video enough.
   */
  private static final double ROUND_TRANSMISSION_COUNT = 50;

  /** A head's downlink refills a turn of this many transmissions while the other heads send. */
  private static final double MAX_TURN_TRANSMISSION_COUNT = 5;

  /** A lone cluster's turn lasts over ten times the clock error. */
  private static final int MIN_ROUND_US = 4000;

  /** Turns are sized for the largest symbol, because an overrun collides with the next slot. */
  public static final int SYMBOL_BYTES = GenerationInfo.CODED_BYTES_PER_FRAME;

  /** Returns the plan that holds until the channel has been measured, for a single slot. */
  public static AirtimePlan assumePlan(RadioProfile radio) {
    return new AirtimePlan(
        1, radio.limitRate(BASE_RATE), (int) (REUSE_RANGE_FACTOR * PlanningModel.getRangeM(radio)));
  }

  /**
   * Returns the rate for which the slots are planned. A slower one than {@link #BASE_RATE}
   * tolerates nearer senders. A faster one was measured with the present senders, which therefore
   * stay.
   */
  public Rate getSlotRate() {
    return rate.compareTo(BASE_RATE) < 0 ? rate : BASE_RATE;
  }

  /** Returns the length of a turn, which holds at least one transmission. */
  public int getTurnUs(RadioProfile radio) {
    double transmissionCount =
        Math.max(
            1,
            Math.min(
                MAX_TURN_TRANSMISSION_COUNT, Math.floor(ROUND_TRANSMISSION_COUNT / slotCount)));
    return Math.max(
        MIN_ROUND_US / slotCount,
        (int) (transmissionCount * getTransmissionUs(radio, rate, SYMBOL_BYTES)));
  }

  /**
   * Returns the video bitrate that a phone would receive if it decoded every slot at {@code rate}.
   */
  public static double getChannelKbps(RadioProfile radio, Rate rate) {
    return 8e3
        * radio.getAggregation()
        * SYMBOL_BYTES
        / getTransmissionUs(radio, rate, SYMBOL_BYTES);
  }

  /** Returns the channel time of a full aggregate of symbols. */
  public static int getTransmissionUs(RadioProfile radio, Rate rate, int symbolBytes) {
    return radio.getChannelTimeUs(
        rate, radio.getAggregation() * (symbolBytes + Integer.BYTES + Frame.OVERHEAD_BYTES));
  }

  public static AirtimePlan readFrom(WireReader reader) {
    return new AirtimePlan(
        WireReader.checkRange("slot count", reader.readUint16(), 1, VenueMap.MAX_BLOCK_COUNT),
        Rate.findAtMost(reader.readUint8()),
        reader.readUint16());
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer.writeInt16(slotCount).writeInt8(rate.getMbps()).writeInt16(reuseDistanceM);
  }
}
