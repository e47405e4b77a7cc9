package org.gareplay.emulator.channel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The serial phase of a window: decides when each transmission starts. Only stations with a queued
 * frame or a running backoff take part, so the cost does not grow with the number of listeners.
 */
final class MediumAccess {
  private final Environment environment;
  private final Queue<Station> activatedStations = new ConcurrentLinkedQueue<>();

  /** Sorted by node; element {@code i} senses the carrier through receiver {@code i}. */
  private final List<Station> stations = new ArrayList<>();

  private final PriorityQueue<AirEvent> frameEnds =
      new PriorityQueue<>(
          Comparator.comparingLong(AirEvent::timeUs)
              .thenComparingInt(event -> event.transmission().sender));
  private final BitSet usedSignalIndexes = new BitSet();
  private ReceiverBank receivers;

  MediumAccess(Environment environment) {
    this.environment = environment;
    this.receivers = new ReceiverBank(environment, 16);
  }

  /** Includes {@code station} from the next window. Thread-safe across different stations. */
  void activateStation(Station station) {
    if (!station.isActive) {
      station.isActive = true;
      activatedStations.add(station);
    }
  }

  long getNextEventUs() {
    long nextUs = getNextFrameEndUs();
    for (Station station : stations) {
      nextUs = Math.min(nextUs, station.getNextActionUs());
    }
    for (Station station : activatedStations) {
      nextUs = Math.min(nextUs, station.getReadyUs());
    }
    return nextUs;
  }

  /** Appends the events of {@code [startUs, endUs)} to {@code events}, in time order. */
  void runWindow(long startUs, long endUs, List<AirEvent> events) {
    loadStations(startUs);
    long nowUs = startUs;
    while (true) {
      int nextIndex = ReceiverBank.NONE;
      long nextUs = getNextFrameEndUs();
      for (int index = 0; index < stations.size(); index++) {
        Station station = stations.get(index);
        station.updateCarrier(nowUs, receivers.isBusy(index), receivers.getErrorEndUs(index));
        long actionUs = station.getNextActionUs();
        if (actionUs < nextUs) {
          nextUs = actionUs;
          nextIndex = index;
        }
      }
      if (nextUs >= endUs) {
        break;
      }
      nowUs = nextUs;
      if (nextIndex == ReceiverBank.NONE) {
        events.add(endFrame());
      } else if (stations.get(nextIndex).tryAccess(nowUs, receivers.getErrorEndUs(nextIndex))) {
        events.add(startTransmission(nextIndex, nowUs));
      }
    }
    for (Station station : stations) {
      station.isActive = !station.isIdle(endUs);
    }
    stations.removeIf(station -> !station.isActive);
  }

  private void loadStations(long nowUs) {
    if (!activatedStations.isEmpty()) {
      for (Station station; (station = activatedStations.poll()) != null; ) {
        station.resetAccess(station.bank.isBusy(station.bankIndex));
        stations.add(station);
      }
      stations.sort(Comparator.comparingInt(station -> station.node));
    }
    if (receivers.nodes.length < stations.size()) {
      receivers = new ReceiverBank(environment, 2 * stations.size());
    }
    receivers.size = 0;
    receivers.lastStartUs = nowUs;
    int[] signalIndexes = new int[frameEnds.size()];
    int count = 0;
    for (AirEvent event : frameEnds) {
      signalIndexes[count++] = event.transmission().signalIndex;
    }
    for (Station station : stations) {
      receivers.copyReceiver(station.bank, station.bankIndex, signalIndexes);
    }
  }

  private long getNextFrameEndUs() {
    return frameEnds.isEmpty() ? Station.NEVER_US : frameEnds.element().timeUs();
  }

  private AirEvent startTransmission(int stationIndex, long nowUs) {
    Station station = stations.get(stationIndex);
    int signalIndex = usedSignalIndexes.nextClearBit(0);
    usedSignalIndexes.set(signalIndex);
    Transmission transmission =
        new Transmission(
            environment.config.seed(), signalIndex, station, nowUs, station.takeWaveform(nowUs));
    receivers.startSignal(transmission, stationIndex);
    AirEvent event = new AirEvent(nowUs, transmission, AirEvent.START);
    frameEnds.add(event.createNext());
    return event;
  }

  private AirEvent endFrame() {
    AirEvent event = frameEnds.remove();
    Transmission transmission = event.transmission();
    long randomKey = transmission.getRandomKey(event.frameIndex());
    int senderIndex = ReceiverBank.NONE;
    for (int index = 0; index < receivers.size; index++) {
      int node = receivers.nodes[index];
      if (receivers.isLocked(index, transmission)) {
        receivers.finishFrame(index, event, CounterRandom.drawUniform(randomKey, node));
      } else if (node == transmission.sender) {
        senderIndex = index;
      }
    }
    if (event.isEnd()) {
      receivers.endSignal(transmission, senderIndex);
      usedSignalIndexes.clear(transmission.signalIndex);
    } else {
      frameEnds.add(event.createNext());
    }
    return event;
  }
}
