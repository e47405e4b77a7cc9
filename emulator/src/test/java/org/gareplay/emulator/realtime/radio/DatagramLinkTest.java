package org.gareplay.emulator.realtime.radio;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DatagramLinkTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

  /** Needs three datagrams on the loopback interface. */
  private static final int BATCH_BYTES = 20_000;

  private final AtomicLong clockNs = new AtomicLong();
  private final AtomicLong lostCount = new AtomicLong();
  private final Deque<ByteBuffer> datagrams = new ArrayDeque<>();
  private final Deque<ByteBuffer> requests = new ArrayDeque<>();
  private final DatagramLink sender = createLink(datagrams);
  private final DatagramLink receiver = createLink(requests);
  private final List<byte[]> batches = new ArrayList<>();

  @Test
  void lostDatagramsAreResentAndBatchesKeepTheirOrder() {
    sendBatches(1, 2);
    datagrams.removeFirst();
    datagrams.removeLast();
    sendBatches(3);
    exchangeDatagrams();

    assertThat(batches).containsExactly(createBatch(1), createBatch(2), createBatch(3));
    assertThat(lostCount).hasValue(0);
  }

  @Test
  void reorderedAndDuplicatedDatagramsGiveEachBatchOnce() {
    sendBatches(1, 2);
    datagrams.add(datagrams.removeFirst());
    List.copyOf(datagrams).forEach(datagram -> datagrams.add(datagram.duplicate()));
    exchangeDatagrams();

    assertThat(batches).containsExactly(createBatch(1), createBatch(2));
    assertThat(lostCount).hasValue(0);
  }

  @Test
  void lostRequestIsRepeated() {
    sendBatches(1);
    datagrams.removeFirst();
    deliverDatagrams(datagrams, receiver);
    requests.clear();
    clockNs.addAndGet(DatagramLink.REQUEST_INTERVAL_NS);
    sendBatches(2);
    exchangeDatagrams();

    assertThat(batches).containsExactly(createBatch(1), createBatch(2));
  }

  @Test
  void datagramsLostInPartitionAreCountedAndNotDeliveredLate() {
    sendBatches(1);
    datagrams.removeLast();
    exchangeDatagrams();
    sendBatches(2);
    datagrams.clear();
    for (int seed = 3; seed <= 4; seed++) {
      clockNs.addAndGet(DatagramLink.RECOVERY_TIMEOUT_NS);
      sendBatches(seed);
      exchangeDatagrams();
    }

    assertThat(batches).containsExactly(createBatch(3), createBatch(4));
    assertThat(lostCount).hasValue(4);
  }

  private DatagramLink createLink(Deque<ByteBuffer> output) {
    return new DatagramLink((datagram, target) -> output.add(datagram), 7, lostCount, clockNs::get);
  }

  private void sendBatches(int... seeds) {
    for (int seed : seeds) {
      sender.sendBatch(createBatch(seed), ADDRESS);
    }
  }

  private void exchangeDatagrams() {
    while (!datagrams.isEmpty()) {
      deliverDatagrams(datagrams, receiver);
      deliverDatagrams(requests, sender);
    }
  }

  private void deliverDatagrams(Deque<ByteBuffer> input, DatagramLink link) {
    while (!input.isEmpty()) {
      link.acceptDatagram(input.remove(), ADDRESS, batches::add);
    }
  }

  private static byte[] createBatch(int seed) {
    byte[] batch = new byte[BATCH_BYTES];
    new Random(seed).nextBytes(batch);
    return batch;
  }
}
