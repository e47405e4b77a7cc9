package org.gareplay.emulator.realtime.radio;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import org.gareplay.client.runtime.PolledRadio;
import org.gareplay.client.runtime.Threads;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A process's UDP socket to the medium. It serves its phones' radios and measures the clock offset.
 */
public final class RadioClient implements Closeable {
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long INITIAL_PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int SYNCHRONISATION_TIMEOUT_S = 30;

  private final InetSocketAddress mediumAddress;
  private final RadioSession session;
  private final DatagramChannel socket;
  private final DatagramLink link;
  private final MediumClock clock = new MediumClock();
  private final AtomicReferenceArray<EmulatedRadio> radios;
  private final AtomicLong lostDatagramCount = new AtomicLong();
  private final DeliveryLog deliveries = new DeliveryLog(lostDatagramCount);
  private final AtomicInteger frameSequence = new AtomicInteger();
  private volatile RadioProfile profile;
  private volatile Runnable frameListener = () -> {};

  /** Connects to the medium and waits until the clock offset is known. */
  public RadioClient(InetSocketAddress mediumAddress, RadioSession session, RadioProfile profile)
      throws IOException {
    this.mediumAddress = mediumAddress;
    this.session = session;
    this.profile = profile;
    radios = new AtomicReferenceArray<>(session.phoneCount());
    socket = DatagramLink.openSocket().connect(mediumAddress);
    link = new DatagramLink(socket::send, session.id(), lostDatagramCount, System::nanoTime);
    Threads.startDaemon(
        "radio-receiver",
        () ->
            DatagramLink.receiveDatagrams(
                socket,
                (source, datagram) -> link.acceptDatagram(datagram, source, this::onBatch)));
    synchroniseClock();
    Threads.startDaemon(
        "clock-probe",
        () -> {
          while (socket.isOpen()) {
            probeClock(PROBE_INTERVAL_NS);
          }
        });
  }

  public PolledRadio createRadio(int phone) {
    return new EmulatedRadio(this, phone, deliveries.openReader(phone - session.firstPhone()));
  }

  public MediumClock getClock() {
    return clock;
  }

  public void setProfile(RadioProfile profile) {
    this.profile = profile;
  }

  /**
   * Returns how many datagrams from the medium, or their frames, were lost since the previous call.
   */
  public long drainLostDatagramCount() {
    return lostDatagramCount.getAndSet(0);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  RadioProfile getProfile() {
    return profile;
  }

  RadioSession.Timing getTiming() {
    return session.timing();
  }

  int allocateFrameSequence() {
    return frameSequence.getAndIncrement();
  }

  boolean setFrameListener(Runnable listener) {
    if (session.phoneCount() > 1) {
      return false;
    }
    frameListener = listener;
    return true;
  }

  void attachRadio(int phone, EmulatedRadio radio) {
    radios.set(phone - session.firstPhone(), radio);
  }

  void detachRadio(int phone, EmulatedRadio radio) {
    radios.compareAndSet(phone - session.firstPhone(), radio, null);
  }

  void sendFrame(SentFrame frame) {
    link.sendBatch(frame.toRecord(), mediumAddress);
  }

  private void synchroniseClock() throws IOException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(SYNCHRONISATION_TIMEOUT_S);
    while (!clock.isSynchronised()) {
      if (System.nanoTime() - deadlineNs > 0) {
        socket.close();
        throw new IOException(
            "the medium at "
                + mediumAddress
                + " did not answer on UDP within "
                + SYNCHRONISATION_TIMEOUT_S
                + " s");
      }
      probeClock(INITIAL_PROBE_INTERVAL_NS);
    }
  }

  private void probeClock(long intervalNs) {
    link.sendBatch(
        new WireWriter()
            .writeInt8(RecordType.CLOCK_PROBE)
            .writeInt64(System.nanoTime())
            .toByteArray(),
        mediumAddress);
    LockSupport.parkNanos(intervalNs);
  }

  private void onBatch(byte[] batch) {
    WireReader reader = new WireReader(batch);
    while (reader.getRemaining() > 0) {
      int type = reader.readUint8();
      switch (type) {
        case RecordType.CLOCK_PROBE ->
            clock.addSample(reader.readInt64(), reader.readInt64(), System.nanoTime());
        case RecordType.TRANSMISSION ->
            onTransmission(reader.readUint16(), reader.readInt32(), reader.readInt64());
        case RecordType.DELIVERY -> onDelivery(reader);
        default -> throw new UnknownTypeException("radio record", type);
      }
    }
    frameListener.run();
  }

  private void onTransmission(int phone, int sequence, long startNs) {
    EmulatedRadio radio = radios.get(phone - session.firstPhone());
    if (radio != null) {
      radio.onTransmission(sequence, clock.toLocalNs(startNs));
    }
  }

  private void onDelivery(WireReader reader) {
    long receivedAtNs = clock.toLocalNs(reader.readInt64());
    byte[] frame = reader.readBlob();
    short[] rssiCentiDbm = new short[session.phoneCount()];
    Arrays.fill(rssiCentiDbm, DeliveryLog.NOT_RECEIVED);
    for (int remaining = reader.readUint16(); remaining > 0; remaining--) {
      rssiCentiDbm[reader.readUint16() - session.firstPhone()] = (short) reader.readUint16();
    }
    deliveries.appendFrame(frame, receivedAtNs, rssiCentiDbm);
  }
}
