package org.gareplay.protocol.phone.session;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage.Comparison;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.Reach;

/**
 * Measures for the edge how well this phone would be heard. See journal/strong-heads.md.
 *
 * <p>The number of senders that it hears shows the losses that both directions share. A
 * <em>level</em> is a signal strength relative to the mean over all senders, so the receiver's bias
 * drops out. A probe answers a head's frame within the coherence time, so the difference of the two
 * levels also lacks path loss, shadowing and fading, and leaves the difference of the transmitters.
 */
final class StrengthMeter {
  /** Four times the senders that a phone in a full bowl hears, so that few share a bit. */
  private static final int SENDER_BIT_COUNT = 2048;

  /** By path loss, a squared distance: the farthest senders count most, and no near one decides. */
  private static final double[] SQUARED_DISTANCES =
      IntStream.rangeClosed(0, Byte.MAX_VALUE)
          .mapToDouble(lossDb -> StrictMath.pow(10, lossDb / 15.0))
          .toArray();

  /** Detection needs 12 dB above the noise, and the two phones' biases can cost as much again. */
  private static final int PROBE_MARGIN_DB = 24;

  /**
   * A probe that more blocks would hear is sent less often, because it collides with their video.
   */
  private static final int MAX_PROBED_BLOCK_COUNT = 24;

  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SplittableRandom random;
  private final FrameSender sender;
  private final long[] senderBits = new long[SENDER_BIT_COUNT / Long.SIZE];
  private final List<Comparison> comparisons = new ArrayList<>();
  private long epoch = Long.MIN_VALUE;
  private long epochEndUs = Long.MIN_VALUE;

  /** Whether the phone has listened since the start of {@link #epoch}. */
  private boolean epochWhole;

  private Reach reach = Reach.UNKNOWN;

  /** Both halve with each epoch. */
  private double squaredDistanceSum;

  private double frameCount;
  private int probedHeadId;
  private long probeExpiryUs = Times.NEVER_US;

  StrengthMeter(
      LocalTimer timer, ProtocolClock clock, SplittableRandom random, FrameSender sender) {
    this.timer = timer;
    this.clock = clock;
    this.random = random;
    this.sender = sender;
  }

  /** Notes a frame of a head of any cluster; {@code sending} if this phone is one too. */
  void onHeadFrame(Frame frame, float rssiDbm, boolean sending) {
    if (timer.getNowUs() >= epochEndUs) {
      startEpoch(sending, !Float.isNaN(rssiDbm));
    }
    int bit = Math.floorMod(frame.senderId() + 1021 * frame.block(), SENDER_BIT_COUNT);
    senderBits[bit / Long.SIZE] |= 1L << bit;
    if (!Float.isNaN(rssiDbm)) {
      int lossDb = Math.round(frame.powerDbm() - rssiDbm);
      squaredDistanceSum += SQUARED_DISTANCES[Math.max(0, Math.min(Byte.MAX_VALUE, lossDb))];
      frameCount++;
    }
  }

  /** Epochs follow match time, so that a cluster's phones count the same transmissions. */
  private void startEpoch(boolean sending, boolean rssi) {
    long timeUs = clock.getTimeUs(timer.getNowUs());
    long nextEpoch = Math.floorDiv(timeUs, Reach.EPOCH_US);
    epochEndUs = timer.getNowUs() + (nextEpoch + 1) * Reach.EPOCH_US - timeUs;
    if (nextEpoch == epoch) {
      return;
    }
    if (epochWhole) {
      int senderCount = Arrays.stream(senderBits).mapToInt(Long::bitCount).sum();
      reach = new Reach((int) (epoch & Reach.EPOCH_MASK), senderCount + (sending ? 1 : 0), rssi);
    }
    epochWhole = nextEpoch == epoch + 1;
    epoch = nextEpoch;
    Arrays.fill(senderBits, 0);
    squaredDistanceSum /= 2;
    frameCount /= 2;
  }

  Reach getReach() {
    return reach;
  }

  /** Returns by how much a frame is stronger than the mean sender's, or NaN. */
  private double getLevelDb(Frame frame, float rssiDbm) {
    return 15 * StrictMath.log10(squaredDistanceSum / frameCount) - (frame.powerDbm() - rssiDbm);
  }

  void onProbeRequest(int headId) {
    probedHeadId = headId;
    probeExpiryUs = timer.getNowUs() + FailoverBudget.LIMIT_US;
  }

  boolean isProbePending() {
    return timer.getNowUs() < probeExpiryUs;
  }

  /**
   * Answers the frame of a head of the own cluster with a probe, if the edge has asked for that.
   */
  void sendDueProbe(Frame frame, float rssiDbm) {
    if (!isProbePending() || frame.senderId() != probedHeadId || Float.isNaN(rssiDbm)) {
      return;
    }
    probeExpiryUs = Times.NEVER_US;
    int neededDbm = Math.round(sender.getNoiseDbm() + PROBE_MARGIN_DB + frame.powerDbm() - rssiDbm);
    int powerDbm = sender.limitPower(Math.max(sender.getLocalPowerDbm(), neededDbm));
    double blockCount = sender.countBlocksInRange(powerDbm);
    if (blockCount <= MAX_PROBED_BLOCK_COUNT
        || random.nextDouble() * blockCount < MAX_PROBED_BLOCK_COUNT) {
      sender.sendControlFrame(
          new FrameBody.Probe(frame.senderId(), limitDb(getLevelDb(frame, rssiDbm))), powerDbm);
    }
  }

  /** Compares the level of a probe with the level at which its sender heard this head. */
  void onProbe(Frame frame, FrameBody.Probe probe, float rssiDbm) {
    double advantageDb = getLevelDb(frame, rssiDbm) - probe.levelDb();
    if (probe.headId() == sender.getPhoneId()
        && !Double.isNaN(advantageDb)
        && comparisons.size() < Heartbeat.MAX_PEER_COUNT) {
      comparisons.add(new Comparison(frame.senderId(), (int) Math.round(limitDb(advantageDb))));
    }
  }

  private static double limitDb(double valueDb) {
    return Math.max(Byte.MIN_VALUE, Math.min(Byte.MAX_VALUE, valueDb));
  }

  List<Comparison> takeComparisons() {
    List<Comparison> taken = new ArrayList<>(comparisons);
    comparisons.clear();
    return taken;
  }
}
