package org.gareplay.emulator.channel;

import static org.gareplay.emulator.channel.BitMasks.getLowestIndex;
import static org.gareplay.emulator.channel.BitMasks.getWordCount;
import static org.gareplay.emulator.channel.BitMasks.setBit;
import static org.gareplay.emulator.channel.ReceiverBank.NONE;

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
 * Simultaneous events are ordered by node, so the order of {@link #stations} is irrelevant.
 */
final class MediumAccess {
  private final Environment environment;
  private final Queue<Station> changedStations = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<AirEvent> frameEnds =
      new PriorityQueue<>(
          Comparator.comparingLong(AirEvent::timeUs)
              .thenComparingInt(event -> event.transmission().sender));

  /** Element {@code i} senses the carrier through receiver {@code i} of {@link #receivers}. */
  private final List<Station> stations = new ArrayList<>();

  private ReceiverBank receivers;

  // A cache of the stations' states, so that an event touches only the stations that it affects.
  private long[] actionUs = new long[Long.SIZE];
  private long[] scheduledMask = new long[1];
  private long[] busyMask = new long[1];
  private long[] emptyQueueMask = new long[1];

  MediumAccess(Environment environment) {
    this.environment = environment;
    this.receivers = new ReceiverBank(environment, Long.SIZE);
  }

  /** Reloads a station and its receiver in the next window. Thread-safe across stations. */
  void markChanged(Station station) {
    if (!station.isChanged) {
      station.isChanged = true;
      changedStations.add(station);
    }
  }

  long getNextEventUs() {
    int nextIndex = findNextStation();
    long nextUs = nextIndex == NONE ? getNextFrameEndUs() : actionUs[nextIndex];
    for (Station station : changedStations) {
      nextUs = Math.min(nextUs, station.getNextActionUs());
    }
    return nextUs;
  }

  /** Appends the events of {@code [startUs, endUs)} to the log, in time order. */
  void runWindow(long startUs, long endUs) {
    long retainFromUs = Long.MAX_VALUE;
    for (AirEvent event : frameEnds) {
      retainFromUs = Math.min(retainFromUs, event.transmission().startUs);
    }
    environment.eventLog.startWindow(retainFromUs);
    while (!changedStations.isEmpty()) {
      loadStation(changedStations.remove());
    }
    updateCarriers(startUs);
    while (true) {
      int index = findNextStation();
      long nowUs = index == NONE ? getNextFrameEndUs() : actionUs[index];
      if (nowUs >= endUs) {
        break;
      } else if (index == NONE) {
        endFrame();
      } else {
        runStation(index, nowUs);
      }
    }
    removeIdleStations(endUs);
  }

  /** Returns the station that acts first, or NONE if a frame ends no later than that. */
  private int findNextStation() {
    int nextIndex = NONE;
    long nextUs = getNextFrameEndUs();
    int nextNode = NONE;
    for (int word = 0; word < getWordCount(stations.size()); word++) {
      for (long bits = scheduledMask[word]; bits != 0; bits &= bits - 1) {
        int index = getLowestIndex(word, bits);
        if (actionUs[index] < nextUs
            || (actionUs[index] == nextUs && receivers.nodes[index] < nextNode)) {
          nextIndex = index;
          nextUs = actionUs[index];
          nextNode = receivers.nodes[index];
        }
      }
    }
    return nextIndex;
  }

  private long getNextFrameEndUs() {
    return frameEnds.isEmpty() ? Station.NEVER_US : frameEnds.element().timeUs();
  }

  private void runStation(int index, long nowUs) {
    Station station = stations.get(index);
    boolean hasAccess = station.tryAccess(nowUs, receivers.getErrorEndUs(index));
    if (hasAccess) {
      int signalIndex = environment.eventLog.allocateSignalIndex();
      Transmission transmission =
          new Transmission(environment, signalIndex, station, nowUs, station.takeWaveform(nowUs));
      station.latestSignalIndex = signalIndex;
      AirEvent event = new AirEvent(nowUs, transmission, /* isStart= */ true);
      receivers.startSignal(environment.eventLog.appendEvent(event), index);
      frameEnds.add(new AirEvent(transmission.endUs, transmission, /* isStart= */ false));
      updateCarriers(nowUs);
    }
    cacheStation(index);
  }

  private void endFrame() {
    AirEvent event = frameEnds.remove();
    receivers.finishFrame(environment.eventLog.appendEvent(event));
    receivers.endSignal(event.transmission(), event.transmission().station.accessIndex);
    updateCarriers(event.timeUs());
  }

  private void updateCarriers(long nowUs) {
    for (int word = 0; word < getWordCount(stations.size()); word++) {
      long busy = receivers.selectBusy(word);
      for (long bits = busy ^ busyMask[word]; bits != 0; bits &= bits - 1) {
        int index = getLowestIndex(word, bits);
        boolean isBusy = (busy & Long.lowestOneBit(bits)) != 0;
        stations.get(index).updateCarrier(nowUs, isBusy, receivers.getErrorEndUs(index));
        cacheStation(index);
      }
    }
  }

  private void cacheStation(int index) {
    Station station = stations.get(index);
    actionUs[index] = station.getNextActionUs();
    setBit(scheduledMask, index, actionUs[index] != Station.NEVER_US);
    setBit(busyMask, index, station.isMediumBusy());
    setBit(emptyQueueMask, index, station.getReadyUs() == Station.NEVER_US);
  }

  private void loadStation(Station station) {
    station.isChanged = false;
    if (station.accessIndex != NONE) {
      removeStation(station.accessIndex);
    } else if (station.getReadyUs() == Station.NEVER_US) {
      return;
    } else {
      station.resetAccess(station.bank.isBusy(station.bankIndex));
    }
    if (stations.size() == actionUs.length) {
      growCapacity(2 * stations.size());
    }
    station.accessIndex = stations.size();
    stations.add(station);
    receivers.appendCopy(station.bank, station.bankIndex);
    cacheStation(station.accessIndex);
  }

  /** Iterates downwards, because a removal moves the last station. */
  private void removeIdleStations(long nowUs) {
    for (int index = stations.size() - 1; index >= 0; index--) {
      if (BitMasks.getBit(emptyQueueMask, index) && stations.get(index).isIdle(nowUs)) {
        removeStation(index);
      }
    }
  }

  private void removeStation(int index) {
    stations.get(index).accessIndex = NONE;
    int lastIndex = stations.size() - 1;
    Station last = stations.remove(lastIndex);
    receivers.removeReceiver(index);
    setBit(scheduledMask, lastIndex, false);
    setBit(busyMask, lastIndex, false);
    if (index < lastIndex) {
      last.accessIndex = index;
      stations.set(index, last);
      cacheStation(index);
    }
  }

  private void growCapacity(int capacity) {
    ReceiverBank grown = new ReceiverBank(environment, capacity);
    for (int index = 0; index < receivers.size; index++) {
      grown.appendCopy(receivers, index);
    }
    receivers = grown;
    actionUs = Arrays.copyOf(actionUs, capacity);
    scheduledMask = Arrays.copyOf(scheduledMask, getWordCount(capacity));
    busyMask = Arrays.copyOf(busyMask, getWordCount(capacity));
    emptyQueueMask = Arrays.copyOf(emptyQueueMask, getWordCount(capacity));
  }
}
