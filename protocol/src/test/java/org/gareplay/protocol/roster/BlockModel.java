package org.gareplay.protocol.roster;

import static org.gareplay.protocol.roster.Conditions.HEAD_COUNT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A discrete-event model of one block with two edges. It has no video, and so no supply. */
final class BlockModel {
  /** A beacon follows its sender's turn after this many rounds. */
  private static final int BEACON_ROUND = 2;

  final EventQueue events = new EventQueue();
  final SenderMeter meter = new SenderMeter(events);
  final List<ModelPhone> phones = new ArrayList<>();
  final List<ModelEdge> edges = new ArrayList<>();
  final Conditions conditions;
  final Design design;
  final Timeouts timeouts;

  BlockModel(Conditions conditions, Design design, SplittableRandom random) {
    this.conditions = conditions;
    this.design = design;
    boolean hasBeacons =
        design.hasFeature(Design.Feature.BEACONS)
            && conditions.cycleUs() > Timeouts.MAX_CYCLE_WITHOUT_BEACON_US;
    long roundUs = conditions.cycleUs() / HEAD_COUNT;
    long frameGapUs = hasBeacons ? (HEAD_COUNT - BEACON_ROUND) * roundUs : conditions.cycleUs();
    timeouts =
        design.adjustment().apply(Timeouts.deriveTimeouts(frameGapUs, conditions.maxDelayUs()));
    List<Integer> ids = IntStream.range(0, HEAD_COUNT + conditions.standbyCount()).boxed().toList();
    Roster roster = new Roster(0, 0, ids, HEAD_COUNT);
    Evidence evidence = new Evidence();
    roster.getHeadIds().forEach(id -> evidence.recordService(id, 0));
    RosterReport report = new RosterReport(roster, timeouts, evidence, Map.of(), 0);
    ids.forEach(id -> phones.add(new ModelPhone(id, this, report, random.split())));
    phones.forEach(phone -> phone.setFault(null));
    edges.add(new ModelEdge(0, this));
    edges.add(new ModelEdge(1, this));
    long firstTurnUs = random.nextLong(roundUs);
    for (int position = 0; position < HEAD_COUNT; position++) {
      scheduleFrames(firstTurnUs + position * roundUs, position, Transmission.TURN);
      if (hasBeacons) {
        long beaconUs = firstTurnUs + (position + BEACON_ROUND) * roundUs;
        scheduleFrames(beaconUs, position, Transmission.BEACON);
      }
    }
  }

  private void scheduleFrames(long firstUs, Integer position, Transmission transmission) {
    events.scheduleRepeatedAction(
        firstUs,
        conditions.cycleUs(),
        () ->
            phones.stream()
                .filter(phone -> position.equals(phone.position))
                .forEach(phone -> phone.transmitFrame(transmission)));
  }

  void broadcastFrame(int senderId, boolean isServing, boolean isForged) {
    for (ModelPhone phone : phones) {
      if (phone.id != senderId) {
        phone.receiveFrame(senderId, isServing, isForged);
      }
    }
  }

  /** Sends 50 frames a second under the address of every phone of the roster. */
  void startForger() {
    events.scheduleRepeatedAction(
        events.getNowUs(),
        20_000,
        () -> phones.forEach(phone -> broadcastFrame(phone.id, true, true)));
  }

  /** Returns the phones that have no fault and consider themselves senders, or the idle ones. */
  List<ModelPhone> listWorkingPhones(boolean isSender) {
    return phones.stream()
        .filter(phone -> phone.fault == null && (phone.position != null) == isSender)
        .toList();
  }
}
