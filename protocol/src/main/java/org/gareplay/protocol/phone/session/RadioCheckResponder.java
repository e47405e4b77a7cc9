package org.gareplay.protocol.phone.session;

import java.util.ArrayList;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** A phone's part in a radio check: it sends two beacons, and reports the phones that it hears. */
public final class RadioCheckResponder {
  /** The request reaches the participants at different times, so they listen before and after. */
  private static final long GUARD_US = 25_000;

  private static final long BEACON_WINDOW_US = 30_000;
  private static final int BEACON_COUNT = 2;

  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SplittableRandom random;
  private final Locality locality;
  private final FrameSender sender;
  private final EdgeSelector edge;
  private final RecordStore records;
  private final StatusReporter reporter;
  private final Set<Integer> heardIds = new TreeSet<>();
  private boolean running;
  private long startedAtUs;
  private int sentBeaconCount;
  private long beaconDueUs;

  public RadioCheckResponder(
      LocalTimer timer,
      ProtocolClock clock,
      SplittableRandom random,
      Locality locality,
      FrameSender sender,
      EdgeSelector edge,
      RecordStore records,
      StatusReporter reporter) {
    this.timer = timer;
    this.clock = clock;
    this.random = random;
    this.locality = locality;
    this.sender = sender;
    this.edge = edge;
    this.records = records;
    this.reporter = reporter;
  }

  public void startCheck() {
    running = true;
    startedAtUs = timer.getNowUs();
    sentBeaconCount = 0;
    heardIds.clear();
    scheduleBeacon();
  }

  private void scheduleBeacon() {
    long windowStartUs = startedAtUs + GUARD_US + sentBeaconCount * BEACON_WINDOW_US;
    beaconDueUs =
        sentBeaconCount < BEACON_COUNT
            ? windowStartUs + Times.drawDelayUs(random, BEACON_WINDOW_US)
            : Times.FOREVER_US;
  }

  public void onFrame(Frame frame, long receivedAtUs) {
    if (running
        && frame.block() == locality.getBlock()
        && heardIds.size() < UplinkMessage.RadioCheckReport.MAX_PHONE_COUNT
        && clock.checkFrameTime(receivedAtUs, frame.clockUs())) {
      heardIds.add(frame.senderId());
    }
  }

  public void onTimer() {
    if (!running) {
      return;
    }
    while (timer.pollDeadline(beaconDueUs)) {
      sender.sendControlFrame(records.createBeacon(true), sender.getLocalPowerDbm());
      sentBeaconCount++;
      scheduleBeacon();
    }
    if (timer.pollDeadline(startedAtUs + 2 * GUARD_US + BEACON_COUNT * BEACON_WINDOW_US)) {
      running = false;
      edge.sendMessage(new UplinkMessage.RadioCheckReport(new ArrayList<>(heardIds)));
      reporter.requestStatus(); // The edge appoints only phones with a recent status.
    }
  }
}
