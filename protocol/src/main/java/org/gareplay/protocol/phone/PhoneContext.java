package org.gareplay.protocol.phone;

import java.util.SplittableRandom;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.schedule.PlanningModel;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.Counters;

/** The settings, services and timer that the parts of one phone share. */
final class PhoneContext {
  /** A time earlier than any event that is still safe to subtract from. */
  static final long NEVER_US = Long.MIN_VALUE / 4;

  /** A time later than any event that is still safe to add to. */
  static final long FOREVER_US = Long.MAX_VALUE / 4;

  private static final double RADIO_RANGE_M = 45;
  private static final double LOCAL_RANGE_M = 13;
  private static final long BASE_SYMBOL_GAP_US = 18_000;
  private static final long SYMBOL_GAP_PER_BLOCK_US = 2000;
  private static final int MAX_SPARSE_BLOCK_COUNT = 16;

  /** In a dense venue feedback only needs to overcome this path loss, which is about 15 m. */
  private static final double LOCAL_PATH_LOSS_DB = 82;

  final PhoneConfig config;
  final PhoneHost host;
  final PhoneListener listener;
  final ContentEngine engine;
  final SplittableRandom random;
  final Counters counters = new Counters();
  final ProtocolClock clock = new ProtocolClock();
  final FeedbackBackoff backoff;
  final int phoneId;
  DutyLimits limits = DutyLimits.DEFAULT;
  long mobileBytes;

  /** The phone's monotonic time of the event being handled. */
  long nowUs;

  long nextTimerUs = FOREVER_US;
  private int block;
  private int nearbyBlockCount;
  private int localBlockCount;

  PhoneContext(PhoneConfig config, PhoneHost host, PhoneListener listener, ContentEngine engine) {
    this.config = config;
    this.host = host;
    this.listener = listener;
    this.engine = engine;
    random = new SplittableRandom(config.randomSeed());
    backoff = new FeedbackBackoff(random);
    phoneId = config.ticket().phoneId();
    setBlock(config.ticket().block());
  }

  int getBlock() {
    return block;
  }

  /** Returns the number of blocks in radio range according to the venue map, the own included. */
  int getNearbyBlockCount() {
    return nearbyBlockCount;
  }

  /** Returns the number of blocks whose heads hear this phone's feedback. */
  int getRepairingBlockCount() {
    return isDense() ? localBlockCount : nearbyBlockCount;
  }

  private int countBlocksWithin(double radiusM) {
    VenueMap.Block centre = config.venue().blocks().get(block);
    return (int)
        config.venue().blocks().stream()
            .filter(other -> centre.getDistanceM(other) < radiusM)
            .count();
  }

  void setBlock(int block) {
    this.block = block;
    nearbyBlockCount = countBlocksWithin(RADIO_RANGE_M);
    localBlockCount = countBlocksWithin(LOCAL_RANGE_M);
  }

  /**
   * Returns whether so many clusters are in range that feedback and member repair must stay local.
   */
  boolean isDense() {
    return nearbyBlockCount > MAX_SPARSE_BLOCK_COUNT;
  }

  /** Returns the longest normal gap between two symbols of a generation that heads are sending. */
  long getSymbolGapUs() {
    return BASE_SYMBOL_GAP_US + SYMBOL_GAP_PER_BLOCK_US * nearbyBlockCount;
  }

  /** Requests a timer at {@code timeUs} or earlier. */
  void scheduleTimer(long timeUs) {
    nextTimerUs = Math.min(nextTimerUs, timeUs);
  }

  /** Returns whether {@code timeUs} has been reached, and otherwise requests a timer for it. */
  boolean isDue(long timeUs) {
    if (timeUs > nowUs) {
      scheduleTimer(timeUs);
    }
    return timeUs <= nowUs;
  }

  long drawDelayUs(long maximumUs) {
    return (long) (random.nextDouble() * maximumUs);
  }

  float getNoiseDbm() {
    return (float) host.getRadioProfile().getNoiseDbm();
  }

  boolean hasSpareBattery() {
    return host.getBatteryLevel()
        >= Math.max(limits.minBatteryLevel(), UplinkMessage.Status.LOW_BATTERY_PERCENT / 100.0);
  }

  boolean hasMobileData() {
    return mobileBytes < limits.maxMobileBytes();
  }

  /** Returns the fastest rate whose range is still limited by preamble detection alone. */
  Rate getControlRate() {
    return host.getRadioProfile().limitRate(Rate.MBPS_18);
  }

  /** Returns the power for frames that only the sender's neighbourhood needs to hear. */
  int getLocalPowerDbm() {
    RadioProfile radio = host.getRadioProfile();
    double localDbm = radio.getNoiseDbm() + PlanningModel.DETECTION_SNR_DB + LOCAL_PATH_LOSS_DB;
    return isDense() ? (int) Math.min(radio.maxPowerDbm(), localDbm) : radio.maxPowerDbm();
  }

  /** Queues a frame that is expected to end {@code delayUs} from now. */
  void sendFrame(FrameBody body, boolean asHead, Rate rate, int powerDbm, long delayUs) {
    RadioProfile radio = host.getRadioProfile();
    int limitedPowerDbm = Math.min(powerDbm, radio.maxPowerDbm());
    byte[] bytes =
        new Frame(
                phoneId,
                block,
                asHead,
                limitedPowerDbm,
                (int) clock.getTowerTimeUs(nowUs + delayUs),
                body)
            .toBytes();
    host.sendFrame(bytes, radio.limitRate(rate), limitedPowerDbm);
  }

  /** Queues a control frame outside any turn. */
  void sendControlFrame(FrameBody body, int powerDbm) {
    sendFrame(body, false, getControlRate(), powerDbm, 0);
  }
}
