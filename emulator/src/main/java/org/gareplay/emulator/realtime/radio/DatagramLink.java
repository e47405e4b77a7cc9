package org.gareplay.emulator.realtime.radio;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries batches of radio records between the medium and one process. A full frame with its
 * metadata exceeds an MTU of 1,500 bytes, so batches are split here rather than by IP. A datagram
 * is a session identifier, a sequence number, flags and a part of a batch. Sequence gaps are
 * counted, so that a loss on this link is never mistaken for a loss on the emulated channel.
 */
final class DatagramLink {
  static final int NETWORK_DATAGRAM_BYTES = 1452;

  private static final Logger LOGGER = LoggerFactory.getLogger(DatagramLink.class);
  private static final int LOOPBACK_DATAGRAM_BYTES = 9000;
  private static final int HEADER_BYTES = 13;
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;
  private static final int FLAG_FIRST = 1;
  private static final int FLAG_LAST = 2;

  private final DatagramChannel socket;
  private final long sessionId;
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(LOOPBACK_DATAGRAM_BYTES);
  private final ByteArrayOutputStream partialBatch = new ByteArrayOutputStream();
  private final AtomicLong lostCount;
  private int sendSequence;
  private int expectedSequence;
  private boolean partialBatchIntact;

  DatagramLink(DatagramChannel socket, long sessionId, AtomicLong lostCount) {
    this.socket = socket;
    this.sessionId = sessionId;
    this.lostCount = lostCount;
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
      sendBuffer
          .clear()
          .putLong(sessionId)
          .putInt(sendSequence++)
          .put((byte) flags)
          .put(batch, offset, length)
          .flip();
      try {
        socket.send(sendBuffer, target);
      } catch (IOException e) {
        LOGGER.debug("radio datagram send to {} failed: {}", target, e.toString());
      }
    }
  }

  /** Returns the batch that {@code datagram} completes, if any. A reordered datagram is lost. */
  byte @Nullable [] acceptDatagram(ByteBuffer datagram) {
    int gap = datagram.getInt(Long.BYTES) - expectedSequence;
    if (getSessionId(datagram) != sessionId || gap < 0) {
      return null;
    }
    expectedSequence += gap + 1;
    lostCount.addAndGet(gap);
    int flags = datagram.get(HEADER_BYTES - 1);
    if ((flags & FLAG_FIRST) != 0) {
      partialBatch.reset();
      partialBatchIntact = true;
    } else if (gap > 0 || !partialBatchIntact) {
      partialBatchIntact = false;
      return null;
    }
    partialBatch.write(
        datagram.array(), datagram.arrayOffset() + HEADER_BYTES, datagram.limit() - HEADER_BYTES);
    return (flags & FLAG_LAST) != 0 ? partialBatch.toByteArray() : null;
  }
}
