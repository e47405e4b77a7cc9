package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.Set;
import java.util.TreeSet;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.tower.UplinkMessage;

/** A phone's part in a radio check: it sends two beacons, and reports the phones that it hears. */
final class RadioCheckResponder {
  /** The request reaches the participants at different times, so they listen before and after. */
  private static final long GUARD_US = 25_000;

  private static final long BEACON_WINDOW_US = 30_000;
  private static final int BEACON_COUNT = 2;

  private final PhoneContext context;
  private final EdgeSelector edge;
  private final RecordStore records;
  private final StatusReporter reporter;
  private final Set<Integer> heardIds = new TreeSet<>();
  private boolean running;
  private long startedAtUs;
  private int sentBeaconCount;
  private long beaconDueUs;

  RadioCheckResponder(
      PhoneContext context, EdgeSelector edge, RecordStore records, StatusReporter reporter) {
    this.context = context;
    this.edge = edge;
    this.records = records;
    this.reporter = reporter;
  }

  void startCheck() {
    running = true;
    startedAtUs = context.nowUs;
    sentBeaconCount = 0;
    heardIds.clear();
    scheduleBeacon();
  }

  private void scheduleBeacon() {
    long windowStartUs = startedAtUs + GUARD_US + sentBeaconCount * BEACON_WINDOW_US;
    beaconDueUs =
        sentBeaconCount < BEACON_COUNT
            ? windowStartUs + context.drawDelayUs(BEACON_WINDOW_US)
            : PhoneContext.FOREVER_US;
  }

  void onFrame(Frame frame, long receivedAtUs) {
    if (running
        && frame.block() == context.getBlock()
        && heardIds.size() < UplinkMessage.RadioCheckReport.MAX_PHONE_COUNT
        && context.clock.checkFrameTime(receivedAtUs, frame.clockUs())) {
      heardIds.add(frame.senderId());
    }
  }

  void onTimer() {
    if (!running) {
      return;
    }
    while (context.isDue(beaconDueUs)) {
      context.sendControlFrame(records.createBeacon(true), context.getLocalPowerDbm());
      sentBeaconCount++;
      scheduleBeacon();
    }
    if (context.isDue(startedAtUs + 2 * GUARD_US + BEACON_COUNT * BEACON_WINDOW_US)) {
      running = false;
      edge.sendMessage(new UplinkMessage.RadioCheckReport(new ArrayList<>(heardIds)));
      reporter.requestStatus(); // The edge appoints only phones with a recent status.
    }
  }
}
