package org.gareplay.emulator.realtime.radio;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The medium's end of one {@link RadioSession}. It collects one window's output into one batch. */
final class RadioPeer {
  private static final int RECEIVER_BYTES = 4;

  @SuppressWarnings("ArrayRecordComponent") // Compared by identity.
  private record Delivery(long timeNs, byte[] frame, WireWriter receivers) {}

  final RadioSession session;
  final DatagramLink link;
  volatile @Nullable InetSocketAddress address;

  private final Executor sendExecutor;
  private List<Delivery> deliveries = new ArrayList<>();
  private WireWriter batch = new WireWriter();

  RadioPeer(RadioSession session, DatagramLink link, Executor sendExecutor) {
    this.session = session;
    this.link = link;
    this.sendExecutor = sendExecutor;
  }

  void addTransmission(int phone, int sequence, long startNs) {
    batch
        .writeInt8(RecordType.TRANSMISSION)
        .writeInt16(phone)
        .writeInt32(sequence)
        .writeInt64(startNs);
  }

  void addReception(int phone, long timeNs, byte[] frame, float rssiDbm) {
    findDelivery(timeNs, frame)
        .receivers
        .writeInt16(phone)
        .writeInt16(DeliveryLog.encodeRssi(rssiDbm));
  }

  /**
   * Sends the batch if it confirms a transmission or has a reception at or before {@code dueNs}.
   */
  void flushBatch(long dueNs) {
    if (batch.getSize() == 0 && (deliveries.isEmpty() || deliveries.get(0).timeNs > dueNs)) {
      return;
    }
    List<Delivery> flushedDeliveries = deliveries;
    WireWriter flushedBatch = batch;
    deliveries = new ArrayList<>();
    batch = new WireWriter();
    sendExecutor.execute(() -> sendBatch(flushedBatch, flushedDeliveries));
  }

  /** Answers on the sending thread, so that the receiving one never waits for the socket's lock. */
  void answerProbe(byte[] probe, InetSocketAddress source) {
    byte[] answer = new WireWriter().writeBytes(probe).writeInt64(System.nanoTime()).toByteArray();
    sendExecutor.execute(() -> link.sendBatch(answer, source));
  }

  private Delivery findDelivery(long timeNs, byte[] frame) {
    for (int index = deliveries.size() - 1; index >= 0; index--) {
      Delivery delivery = deliveries.get(index);
      if (delivery.frame == frame && delivery.timeNs == timeNs) {
        return delivery;
      }
    }
    Delivery delivery =
        new Delivery(timeNs, frame, new WireWriter(RECEIVER_BYTES * session.phoneCount()));
    deliveries.add(delivery);
    return delivery;
  }

  private void sendBatch(WireWriter writer, List<Delivery> flushedDeliveries) {
    flushedDeliveries.sort(Comparator.comparingLong(Delivery::timeNs));
    for (Delivery delivery : flushedDeliveries) {
      writer.writeInt8(RecordType.DELIVERY).writeInt64(delivery.timeNs).writeBlob(delivery.frame);
      writer
          .writeInt16(delivery.receivers.getSize() / RECEIVER_BYTES)
          .writeBytes(delivery.receivers.toByteArray());
    }
    InetSocketAddress target = address;
    if (target != null) {
      link.sendBatch(writer.toByteArray(), target);
    }
  }
}
