package org.gareplay.emulator.channel;

import java.util.ArrayList;
import java.util.Arrays;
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

  /** Appends the events of {@code [startUs, endUs)} to the log, in time order. */
  void runWindow(long startUs, long endUs) {
    long retainFromUs = Long.MAX_VALUE;
    for (AirEvent event : frameEnds) {
      long frameStartUs =
          event.timeUs() - event.transmission().getFrameDurationUs(event.frameIndex());
      retainFromUs = Math.min(retainFromUs, frameStartUs - Transmission.HEADER_US);
    }
    environment.eventLog.startWindow(retainFromUs);
    loadStations();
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
        endFrame();
      } else if (stations.get(nextIndex).tryAccess(nowUs, receivers.getErrorEndUs(nextIndex))) {
        startTransmission(nextIndex, nowUs);
      }
    }
    for (Station station : stations) {
      station.isActive = !station.isIdle(endUs);
    }
    stations.removeIf(station -> !station.isActive);
  }

  private void loadStations() {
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
    receivers.removeReceivers();
    for (Station station : stations) {
      receivers.copyReceiver(station.bank, station.bankIndex);
    }
  }

  private long getNextFrameEndUs() {
    return frameEnds.isEmpty() ? Station.NEVER_US : frameEnds.element().timeUs();
  }

  private void startTransmission(int stationIndex, long nowUs) {
    Station station = stations.get(stationIndex);
    int signalIndex = environment.eventLog.allocateSignalIndex();
    Transmission transmission =
        new Transmission(
            environment.config.seed(), signalIndex, station, nowUs, station.takeWaveform(nowUs));
    AirEvent event = new AirEvent(nowUs, transmission, AirEvent.START);
    receivers.startSignal(environment.eventLog.appendEvent(event), stationIndex);
    frameEnds.add(event.createNext());
  }

  private void endFrame() {
    AirEvent event = frameEnds.remove();
    receivers.finishFrame(environment.eventLog.appendEvent(event));
    if (event.isEnd()) {
      Transmission transmission = event.transmission();
      // The sender is absent if it was powered off during the transmission.
      int senderIndex =
          Arrays.binarySearch(receivers.nodes, 0, receivers.size, transmission.sender);
      receivers.endSignal(transmission, Math.max(senderIndex, ReceiverBank.NONE));
    } else {
      frameEnds.add(event.createNext());
    }
  }
}
