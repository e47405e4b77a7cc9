package org.gareplay.protocol.roster;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/** A {@link RosterView} with a radio, a tower link and a clock. It sends in every turn. */
final class ModelPhone {
  /** Frames of the venue that show that the receiver works are at most this far apart. */
  private static final long TICK_US = 10_000;

  final int id;
  final RosterView view;
  @Nullable Fault fault;
  @Nullable Integer position;
  int edgeIndex;

  private final BlockModel block;
  private final EventQueue events;
  private final SplittableRandom random;
  private final Outages losses;
  private final Outages scans;
  private final Outages stalls;
  private final long clockErrorUs;
  private Evidence sightings = new Evidence();
  private Set<Integer> imitatedIds = new HashSet<>();
  private long frameReceivedAtUs;
  private long heartbeatSentAtUs = Times.NEVER_US;
  private long uplinkArrivalUs;
  private long downlinkArrivalUs;
  private long timerUs = Times.FOREVER_US;

  ModelPhone(int id, BlockModel block, RosterReport report, SplittableRandom random) {
    this.id = id;
    this.block = block;
    this.random = random;
    events = block.events;
    Conditions conditions = block.conditions;
    long lossGapUs = (long) (conditions.burstUs() * (1 / conditions.lossShare() - 1));
    losses =
        new Outages(
            random.split(), lossGapUs, r -> Outages.drawExponentialUs(r, conditions.burstUs()));
    scans = new Outages(random.split(), conditions.scanGapUs(), r -> r.nextLong(50_000, 150_000));
    stalls =
        new Outages(random.split(), conditions.stallGapUs(), r -> r.nextLong(200_000, 1_000_000));
    clockErrorUs = random.nextLong(-Conditions.MAX_CLOCK_ERROR_US, Conditions.MAX_CLOCK_ERROR_US);
    view = new RosterView(id, report, getClockUs(), block.design.selector());
    events.scheduleRepeatedAction(random.nextLong(TICK_US), TICK_US, this::onTick);
  }

  void disableOutages() {
    losses.disableOutages();
    scans.disableOutages();
    stalls.disableOutages();
  }

  void setFault(@Nullable Fault fault) {
    this.fault = fault;
    if (fault != null) {
      block.meter.onFault(this, fault);
    } else if (position != null) {
      transmitFrame(Transmission.START);
    }
    updatePosition();
  }

  /** Transmits after the send jitter, or after a scan. */
  void transmitFrame(Transmission transmission) {
    if (fault == Fault.CRASH) {
      return;
    }
    boolean isServing = view.isServing(getClockUs());
    events.scheduleAction(
        scans.getEndUs(events.getNowUs()) + random.nextLong(block.conditions.jitterUs()),
        () -> {
          if (fault == Fault.CRASH) {
            return;
          }
          view.onSenderFrame(id, isServing, getClockUs());
          if (fault != Fault.TRANSMITTER) {
            block.meter.onTransmission(this, transmission);
            block.broadcastFrame(id, isServing, false);
          }
        });
  }

  void receiveFrame(int senderId, boolean isServing, boolean isForged) {
    if (!tryReception()) {
      return;
    }
    view.onSenderFrame(senderId, isServing, getClockUs());
    if (isForged) {
      imitatedIds.add(senderId);
    } else if (isServing) {
      sightings.recordService(senderId, getClockUs());
    }
    updatePosition();
  }

  void sendDownlink(RosterReport report) {
    downlinkArrivalUs =
        scheduleMessage(
            downlinkArrivalUs,
            () -> {
              if (hasTowerLink()) {
                view.onReport(report, getClockUs());
                updatePosition();
              }
            });
  }

  private void onTick() {
    tryReception();
    long intervalUs = position == null ? Heartbeat.STANDBY_INTERVAL_US : Heartbeat.INTERVAL_US;
    if (!hasTowerLink() || events.getNowUs() - heartbeatSentAtUs < intervalUs) {
      return;
    }
    heartbeatSentAtUs = events.getNowUs();
    ModelEdge.Heartbeat heartbeat =
        new ModelEdge.Heartbeat(
            id, getClockUs(), frameReceivedAtUs, view.getRoster(), sightings, imitatedIds);
    sightings = new Evidence();
    imitatedIds = new HashSet<>();
    ModelEdge edge = block.edges.get(edgeIndex);
    uplinkArrivalUs = scheduleMessage(uplinkArrivalUs, () -> edge.onHeartbeat(heartbeat));
  }

  /** Delivers in order and after any stall, and returns the time of arrival. */
  private long scheduleMessage(long previousArrivalUs, Runnable delivery) {
    Conditions conditions = block.conditions;
    long delayUs = random.nextLong(conditions.minDelayUs(), conditions.maxDelayUs() + 1);
    long arrivalUs = Math.max(previousArrivalUs, stalls.getEndUs(events.getNowUs()) + delayUs);
    events.scheduleAction(arrivalUs, delivery);
    if (random.nextDouble() < conditions.duplicateShare()) {
      events.scheduleAction(arrivalUs + random.nextLong(2_000_000), delivery);
    }
    return arrivalUs;
  }

  private boolean tryReception() {
    long nowUs = events.getNowUs();
    if (fault == Fault.CRASH
        || fault == Fault.RECEIVER
        || losses.getEndUs(nowUs) > nowUs
        || scans.getEndUs(nowUs) > nowUs) {
      return false;
    }
    frameReceivedAtUs = getClockUs();
    view.onFrameReceived(frameReceivedAtUs);
    return true;
  }

  private void updatePosition() {
    if (fault == Fault.CRASH) {
      return;
    }
    boolean wasSender = position != null;
    position = view.updatePosition(getClockUs());
    if (!wasSender && position != null) {
      transmitFrame(Transmission.START);
    } else if (wasSender && position == null) {
      block.meter.onStop(this);
    }
    long dueUs = view.getValidUntilUs() - clockErrorUs;
    if (dueUs < timerUs) {
      timerUs = dueUs;
      events.scheduleAction(dueUs, this::onTimer);
    }
  }

  private void onTimer() {
    if (timerUs <= events.getNowUs()) {
      timerUs = Times.FOREVER_US;
      updatePosition();
    }
  }

  private boolean hasTowerLink() {
    return fault != Fault.CRASH && fault != Fault.TOWER;
  }

  private long getClockUs() {
    return events.getNowUs() + clockErrorUs;
  }
}
