package org.gareplay.emulator.realtime.radio;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries batches of radio records between the medium and one process, in order. A full frame with
 * its metadata exceeds an MTU of 1,500 bytes, so batches are split here rather than by IP. A
 * datagram is a session identifier, a sequence number, flags and a part of a batch.
 *
 * <p>The receiver requests missing datagrams again, for up to {@link #RECOVERY_TIMEOUT_NS}. It
 * counts those that it gives up, so that a loss on this link is never mistaken for a loss on the
 * emulated channel. Unlike TCP, the link delivers no old frames after a partition.
 */
final class DatagramLink {
  /** Sends one datagram, or loses it. */
  interface Transport {
    void sendDatagram(ByteBuffer datagram, InetSocketAddress target) throws IOException;
  }

  private record SentDatagram(int sequence, long sentAtNs, ByteBuffer bytes) {}

  private record HeldDatagram(long receivedAtNs, ByteBuffer bytes) {}

  static final int NETWORK_DATAGRAM_BYTES = 1452;
  static final long RECOVERY_TIMEOUT_NS = 250_000_000;
  static final long REQUEST_INTERVAL_NS = 20_000_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(DatagramLink.class);
  private static final int LOOPBACK_DATAGRAM_BYTES = 9000;
  private static final int HEADER_BYTES = 13;
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;
  private static final int FLAG_FIRST = 1;
  private static final int FLAG_LAST = 2;

  /** Marks a request for the datagrams from its sequence number up to the int32 in its payload. */
  private static final int FLAG_REQUEST = 4;

  private final Transport transport;
  private final long sessionId;
  private final AtomicLong lostCount;
  private final LongSupplier clockNs;
  private final Deque<SentDatagram> sentDatagrams = new ArrayDeque<>();
  private int sendSequence;

  // The remaining fields belong to the receiving thread.
  private final NavigableMap<Integer, HeldDatagram> heldDatagrams =
      new TreeMap<>((left, right) -> left - right);
  private final ByteArrayOutputStream partialBatch = new ByteArrayOutputStream();
  private int expectedSequence;
  private long requestedAtNs;
  private boolean partialBatchIntact;

  DatagramLink(Transport transport, long sessionId, AtomicLong lostCount, LongSupplier clockNs) {
    this.transport = transport;
    this.sessionId = sessionId;
    this.lostCount = lostCount;
    this.clockNs = clockNs;
  }

  static DatagramChannel openSocket() throws IOException {
    return DatagramChannel.open()
        .setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        .setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
  }

  /** Passes each datagram that has a whole header to {@code handler}, until the socket closes. */
  static void receiveDatagrams(
      DatagramChannel socket, BiConsumer<InetSocketAddress, ByteBuffer> handler) {
    ByteBuffer datagram = ByteBuffer.allocate(LOOPBACK_DATAGRAM_BYTES);
    while (socket.isOpen()) {
      try {
        InetSocketAddress source = (InetSocketAddress) socket.receive(datagram.clear());
        if (datagram.position() >= HEADER_BYTES) {
          handler.accept(source, datagram.flip());
        }
      } catch (IOException e) {
        LOGGER.debug("radio datagram receive failed: {}", e.toString());
      } catch (RuntimeException e) {
        LOGGER.warn("dropped a malformed radio datagram: {}", e.toString());
      }
    }
  }

  static long getSessionId(ByteBuffer datagram) {
    return datagram.getLong(0);
  }

  synchronized void sendBatch(byte[] batch, InetSocketAddress target) {
    int capacity =
        (target.getAddress().isLoopbackAddress() ? LOOPBACK_DATAGRAM_BYTES : NETWORK_DATAGRAM_BYTES)
            - HEADER_BYTES;
    for (int offset = 0; offset < batch.length; offset += capacity) {
      int length = Math.min(capacity, batch.length - offset);
      int flags =
          (offset == 0 ? FLAG_FIRST : 0) | (offset + length == batch.length ? FLAG_LAST : 0);
      ByteBuffer datagram =
          createDatagram(sendSequence, flags, length).put(batch, offset, length).flip();
      sentDatagrams.add(new SentDatagram(sendSequence++, clockNs.getAsLong(), datagram));
      sendDatagram(datagram, target);
    }
    expireSentDatagrams();
  }

  /** Passes each batch that {@code datagram} completes to {@code handler}. */
  void acceptDatagram(ByteBuffer datagram, InetSocketAddress source, Consumer<byte[]> handler) {
    if (getSessionId(datagram) != sessionId) {
      return;
    }
    int sequence = datagram.getInt(Long.BYTES);
    if ((datagram.get(HEADER_BYTES - 1) & FLAG_REQUEST) != 0) {
      resendDatagrams(sequence, datagram.getInt(HEADER_BYTES), source);
      return;
    }
    if (sequence == expectedSequence) {
      appendDatagram(datagram, handler);
    } else if (sequence - expectedSequence > 0) {
      holdDatagram(sequence, datagram, source);
    }
    releaseDatagrams(source, handler);
  }

  private void holdDatagram(int sequence, ByteBuffer datagram, InetSocketAddress source) {
    int unseenSequence = heldDatagrams.isEmpty() ? expectedSequence : heldDatagrams.lastKey() + 1;
    if (sequence - unseenSequence > 0) {
      requestDatagrams(unseenSequence, sequence, source);
    }
    ByteBuffer copy = ByteBuffer.allocate(datagram.remaining()).put(datagram).flip();
    heldDatagrams.putIfAbsent(sequence, new HeldDatagram(clockNs.getAsLong(), copy));
  }

  private void releaseDatagrams(InetSocketAddress source, Consumer<byte[]> handler) {
    while (!heldDatagrams.isEmpty()) {
      int sequence = heldDatagrams.firstKey();
      if (sequence != expectedSequence) {
        long nowNs = clockNs.getAsLong();
        if (nowNs - heldDatagrams.firstEntry().getValue().receivedAtNs < RECOVERY_TIMEOUT_NS) {
          if (nowNs - requestedAtNs >= REQUEST_INTERVAL_NS) {
            requestDatagrams(expectedSequence, sequence, source);
          }
          return;
        }
        lostCount.addAndGet(sequence - expectedSequence);
        expectedSequence = sequence;
        partialBatchIntact = false;
      }
      appendDatagram(heldDatagrams.pollFirstEntry().getValue().bytes, handler);
    }
  }

  private void appendDatagram(ByteBuffer datagram, Consumer<byte[]> handler) {
    expectedSequence++;
    int flags = datagram.get(HEADER_BYTES - 1);
    if ((flags & FLAG_FIRST) != 0) {
      partialBatch.reset();
      partialBatchIntact = true;
    }
    if (partialBatchIntact) {
      partialBatch.write(
          datagram.array(), datagram.arrayOffset() + HEADER_BYTES, datagram.limit() - HEADER_BYTES);
      if ((flags & FLAG_LAST) != 0) {
        handler.accept(partialBatch.toByteArray());
      }
    }
  }

  private void requestDatagrams(int firstSequence, int endSequence, InetSocketAddress target) {
    requestedAtNs = clockNs.getAsLong();
    sendDatagram(
        createDatagram(firstSequence, FLAG_REQUEST, Integer.BYTES).putInt(endSequence).flip(),
        target);
  }

  private synchronized void resendDatagrams(
      int firstSequence, int endSequence, InetSocketAddress target) {
    expireSentDatagrams();
    for (SentDatagram sent : sentDatagrams) {
      if (sent.sequence - firstSequence >= 0 && sent.sequence - endSequence < 0) {
        sendDatagram(sent.bytes, target);
      }
    }
  }

  private void expireSentDatagrams() {
    long nowNs = clockNs.getAsLong();
    while (!sentDatagrams.isEmpty()
        && nowNs - sentDatagrams.element().sentAtNs >= RECOVERY_TIMEOUT_NS) {
      sentDatagrams.remove();
    }
  }

  private ByteBuffer createDatagram(int sequence, int flags, int payloadBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + payloadBytes)
        .putLong(sessionId)
        .putInt(sequence)
        .put((byte) flags);
  }

  private void sendDatagram(ByteBuffer datagram, InetSocketAddress target) {
    try {
      transport.sendDatagram(datagram.duplicate(), target);
    } catch (IOException e) {
      LOGGER.debug("radio datagram send to {} failed: {}", target, e.toString());
    }
  }
}
