package org.gareplay.emulator.channel;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.gareplay.protocol.radio.RadioProfile;

/**
 * One half-duplex 802.11a-like broadcast channel on which every transmission reaches every phone.
 *
 * <p>A driver advances it in windows. Each window has three phases:
 *
 * <ol>
 *   <li>One thread calls {@link #advanceTo}, which decides when transmissions start.
 *   <li>Any threads call {@link #deliverFrames}, exactly once for every partition. The thread that
 *       runs a partition may call {@link #send}, {@link #getQueuedFrameCount} and {@link #getUsage}
 *       for that partition's phones.
 *   <li>Between windows, one thread may call any method. Changes apply from {@link #getTimeUs}.
 * </ol>
 *
 * <p>Results do not depend on the thread count or the partition size. They do not depend on the
 * window boundaries either, provided that no frame is sent more than {@link
 * ChannelConfig#hostLatencyUs} before the end of the current window.
 */
public final class Channel {
  /** The capacity of each phone's transmit queue. */
  public static final int MAX_QUEUED_FRAMES = 500;

  private record ForeignNode(Partition partition, InterfererStation station) {}

  private final Environment environment;
  private final MediumAccess mediumAccess;
  private final Partition[] partitions;
  private final PhoneStation[] stations;
  private final Map<Integer, ForeignNode> interferers = new LinkedHashMap<>();
  private int nextInterfererId;
  private long timeUs;
  private boolean mayHaveLateFrames;
  private boolean isCarrierStale;
  private long transmissionCount;
  private long frameCount;
  private long airBytes;
  private long controlBytes;

  /** Creates a channel at time 0 whose phones are powered and have no base loss. */
  public Channel(ChannelConfig config, double[] xM, double[] yM) {
    environment = new Environment(config);
    mediumAccess = new MediumAccess(environment);
    stations = new PhoneStation[xM.length];
    partitions = new Partition[Math.floorDiv(xM.length - 1, config.partitionSize()) + 1];
    for (int index = 0; index < partitions.length; index++) {
      int from = index * config.partitionSize();
      int to = from + Math.min(config.partitionSize(), xM.length - from);
      partitions[index] =
          new Partition(
              environment,
              from,
              Arrays.copyOfRange(xM, from, to),
              Arrays.copyOfRange(yM, from, to));
      for (int phone = from; phone < to; phone++) {
        stations[phone] = new PhoneStation(environment, partitions[index].receivers, phone - from);
      }
    }
    nextInterfererId = xM.length;
    mayHaveLateFrames = config.settings().lateShare() > 0;
  }

  public int getPartitionCount() {
    return partitions.length;
  }

  public int getPartitionIndex(int phone) {
    return phone / environment.config.partitionSize();
  }

  /** Returns the end of the latest window. */
  public long getTimeUs() {
    return timeUs;
  }

  /**
   * Returns the time of the next event, or {@link Long#MAX_VALUE}. A window includes that event
   * only if it ends later.
   */
  public long getNextEventUs() {
    long nextUs = isCarrierStale ? timeUs : mediumAccess.getNextEventUs();
    if (mayHaveLateFrames) {
      for (Partition partition : partitions) {
        nextUs = Math.min(nextUs, partition.faults.getNextLateUs());
      }
    }
    return nextUs;
  }

  /** Starts the window from {@link #getTimeUs} to {@code endUs}, exclusive, and runs its MAC. */
  public void advanceTo(long endUs, TransmitListener listener) {
    runMediumAccess(endUs, listener);
    updateInterferers();
  }

  /**
   * Like {@link #advanceTo}, but leaves {@link #updateInterferers} to the window's second phase.
   */
  public void runMediumAccess(long endUs, TransmitListener listener) {
    if (endUs < timeUs) {
      throw new IllegalArgumentException("endUs " + endUs + " precedes channel time " + timeUs);
    }
    mediumAccess.runWindow(timeUs, endUs);
    timeUs = endUs;
    isCarrierStale = false;
    EventLog log = environment.eventLog;
    for (int index = log.getWindowStartIndex(); index < log.getEventCount(); index++) {
      AirEvent event = log.getEvent(index);
      Transmission transmission = event.transmission();
      if (event.isStart() && transmission.powerMw > 0 && transmission.frames.length > 0) {
        transmissionCount++;
        for (Frame frame : transmission.frames) {
          frameCount++;
          airBytes += frame.sizeBytes();
          controlBytes += frame.controlBytes();
          listener.onTransmit(transmission.sender, transmission.startUs, frame);
        }
      }
    }
  }

  /** Resolves the current window's receptions of the interferers. */
  public void updateInterferers() {
    for (ForeignNode node : interferers.values()) {
      node.partition().runWindow(timeUs, (receiver, atUs, frame, rssiDbm) -> {});
    }
  }

  /** Resolves the current window's receptions in one partition, in time order. */
  public void deliverFrames(int partitionIndex, FrameSink sink) {
    partitions[partitionIndex].runWindow(timeUs, sink);
  }

  /**
   * Queues a frame. It reaches the MAC after the host latency and the send jitter, but not before
   * {@link #getTimeUs}. Its rate and power are lowered to the limits in force when it is
   * transmitted.
   *
   * @return false if the frame was dropped because the queue is full or the phone is off
   */
  public boolean send(int phone, long nowUs, Frame frame) {
    PhoneStation station = stations[phone];
    if (!station.isPowered) {
      return false;
    }
    if (station.getQueuedFrameCount(nowUs) >= MAX_QUEUED_FRAMES) {
      getPartition(phone).queueDropCount++;
      return false;
    }
    if (station.getReadyUs() == Station.NEVER_US) {
      mediumAccess.markChanged(station);
    }
    long delayUs = environment.config.hostLatencyUs() + station.drawJitterUs(nowUs);
    station.enqueueFrame(frame, Math.max(timeUs, nowUs + delayUs));
    return true;
  }

  /** Returns how many of a phone's frames have not started by {@code nowUs}, a monotonic time. */
  public int getQueuedFrameCount(int phone, long nowUs) {
    return stations[phone].getQueuedFrameCount(nowUs);
  }

  public ChannelSettings getSettings() {
    return environment.settings;
  }

  public RadioProfile getRadioProfile() {
    return environment.profile;
  }

  /** Replaces the settings. Transmissions on the air keep their rate and received powers. */
  public void setSettings(ChannelSettings settings) {
    environment.setSettings(settings);
    environment.rangeVersion++;
    mayHaveLateFrames |= settings.lateShare() > 0;
    isCarrierStale = true;
  }

  /** Moves a phone. Transmissions on the air keep their received powers. */
  public void setPosition(int phone, double xM, double yM) {
    stations[phone].bank.setPosition(stations[phone].bankIndex, xM, yM);
    environment.rangeVersion++;
    mediumAccess.markChanged(stations[phone]);
  }

  /** Sets a phone's height, which is 0 initially. Interferers are at height 0. */
  public void setHeight(int phone, double zM) {
    stations[phone].bank.zM[stations[phone].bankIndex] = (float) zM;
    environment.hasHeights |= zM != 0;
    environment.rangeVersion++;
    mediumAccess.markChanged(stations[phone]);
  }

  public void setImpairments(int phone, RadioImpairments impairments) {
    PhoneStation station = stations[phone];
    station.impairments = impairments;
    environment.rangeVersion++;
    station.bank.bodyGains[station.bankIndex] =
        (float) Decibels.toLinear(-impairments.bodyLossDb());
    getPartition(phone).rssiBiasesDb[station.bankIndex] = (float) impairments.rssiBiasDb();
    environment.hasBodyLosses |= impairments.bodyLossDb() != 0;
    mediumAccess.markChanged(station);
  }

  /** A scanning radio receives nothing and holds its queue; a transmission on the air completes. */
  public void setScanning(int phone, boolean isScanning) {
    stations[phone].setScanning(isScanning, timeUs);
    updateReceiver(stations[phone]);
  }

  /** Returns whether {@code receiver} detects {@code sender} at full power, on a median link. */
  public boolean isInRange(int sender, int receiver) {
    PhoneStation station = stations[receiver];
    double powerMw =
        stations[sender].getRadiatedMw(environment.settings.maxPowerDbm())
            * environment.propagation.computeMedianGain(stations[sender], station)
            * station.bank.bodyGains[station.bankIndex];
    return powerMw >= environment.thresholds.detectionMw();
  }

  /** Returns a number that changes whenever a result of {@link #isInRange} may change. */
  public long getRangeVersion() {
    return environment.rangeVersion;
  }

  /** Powering off discards the queue; a transmission that is on the air completes. */
  public void setPowered(int phone, boolean isPowered) {
    stations[phone].isPowered = isPowered;
    updateReceiver(stations[phone]);
    if (!isPowered) {
      stations[phone].clearQueue();
    }
  }

  /** A cut transmitter drains its queue as usual but radiates nothing. */
  public void setTransmitCut(int phone, boolean isCut) {
    stations[phone].isTransmitCut = isCut;
  }

  /** A cut receiver decodes nothing and senses an idle medium. */
  public void setReceiveCut(int phone, boolean isCut) {
    stations[phone].isReceiveCut = isCut;
    updateReceiver(stations[phone]);
  }

  /**
   * Sets the share of frames that a phone loses in addition to SINR failures.
   *
   * @param burstMs the mean length of a loss burst, or 0 for independent losses
   */
  public void setBaseLoss(int phone, double share, double burstMs) {
    getPartition(phone).baseLoss.setLoss(stations[phone].bankIndex, share, burstMs * 1000, timeUs);
  }

  /** Starts an interferer's first burst and returns its identifier. */
  public int addInterferer(Interferer interferer) {
    int id = nextInterfererId++;
    Partition partition =
        new Partition(
            environment, id, new double[] {interferer.xM()}, new double[] {interferer.yM()});
    InterfererStation station =
        new InterfererStation(environment.config.seed(), partition.receivers, interferer, timeUs);
    interferers.put(id, new ForeignNode(partition, station));
    mediumAccess.markChanged(station);
    return id;
  }

  /** Stops an interferer. A burst in progress ends within 2 ms. */
  public void removeInterferer(int id) {
    ForeignNode node = interferers.remove(id);
    if (node == null) {
      throw new IllegalArgumentException("unknown interferer id " + id);
    }
    node.station().stopBursts();
    mediumAccess.markChanged(node.station());
  }

  /** Returns a phone's counters. All but {@code receiveUs} count a transmission at its start. */
  public RadioUsage getUsage(int phone) {
    PhoneStation station = stations[phone];
    Partition partition = getPartition(phone);
    return new RadioUsage(
        station.transmitUs,
        partition.receivers.getReceiveUs(station.bankIndex),
        partition.heardTime.getLengthUs(station.bankIndex),
        partition.controlTime.getLengthUs(station.bankIndex));
  }

  public ChannelTotals getTotals() {
    return new ChannelTotals(
        transmissionCount,
        frameCount,
        airBytes,
        controlBytes,
        Arrays.stream(partitions).mapToLong(partition -> partition.queueDropCount).sum(),
        Arrays.stream(partitions).mapToLong(partition -> partition.deliveryCount).sum(),
        Arrays.stream(partitions).mapToLong(partition -> partition.nearReceptionCount).sum(),
        Arrays.stream(partitions).mapToLong(partition -> partition.collisionCount).sum());
  }

  private Partition getPartition(int phone) {
    return partitions[getPartitionIndex(phone)];
  }

  private void updateReceiver(PhoneStation station) {
    station.bank.setEnabled(
        station.bankIndex,
        station.isPowered && !station.isReceiveCut && !station.isScanning(),
        timeUs);
    mediumAccess.markChanged(station);
    isCarrierStale = true;
  }
}
