package org.gareplay.emulator.realtime.radio;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.gareplay.client.Radio;
import org.gareplay.protocol.radio.RadioProfile;

/**
 * A ring of the frames that the phones of one process received. One thread appends each frame once,
 * and each phone reads at its own position, so the writer does no work for a particular reader and
 * never waits for one.
 */
final class DeliveryLog {
  static final int CAPACITY = 1 << 14;

  /** The signal strength for a phone that did not receive the frame. */
  static final short NOT_RECEIVED = Short.MIN_VALUE;

  /** The signal strength of a frame that the radio did not measure. */
  private static final short NOT_MEASURED = Short.MAX_VALUE;

  private static final int TRIM_INTERVAL = 128;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Delivery(long position, byte[] frame, long receivedAtNs, short[] rssiCentiDbm) {}

  private final AtomicReferenceArray<Delivery> ring = new AtomicReferenceArray<>(CAPACITY);
  private final Set<Reader> readers = ConcurrentHashMap.newKeySet();
  private final AtomicLong lostCount;
  private volatile long endPosition;
  private long startPosition;

  /** Creates a log that adds to {@code lostCount} each entry that a reader finds overwritten. */
  DeliveryLog(AtomicLong lostCount) {
    this.lostCount = lostCount;
  }

  /** Appends a frame with its signal strength at each phone of the process. */
  void appendFrame(byte[] frame, long receivedAtNs, short[] rssiCentiDbm) {
    long position = endPosition;
    ring.set(toIndex(position), new Delivery(position, frame, receivedAtNs, rssiCentiDbm));
    endPosition = position + 1;
    if (position % TRIM_INTERVAL == 0) {
      releaseReadEntries();
    }
  }

  /** Opens a reader of the frames that the phone at {@code phoneIndex} receives from now on. */
  Reader openReader(int phoneIndex) {
    Reader reader = new Reader(phoneIndex);
    readers.add(reader);
    reader.skipFrames();
    return reader;
  }

  /** Lets frames die in the young generation. */
  private void releaseReadEntries() {
    long readPosition = endPosition;
    for (Reader reader : readers) {
      readPosition = Math.min(readPosition, reader.position);
    }
    startPosition = Math.max(startPosition, endPosition - CAPACITY);
    for (; startPosition < readPosition; startPosition++) {
      ring.lazySet(toIndex(startPosition), null);
    }
  }

  static short encodeRssi(float rssiDbm) {
    return Float.isNaN(rssiDbm) ? NOT_MEASURED : (short) Math.round(100 * rssiDbm);
  }

  private static float decodeRssi(short centiDbm) {
    return centiDbm == NOT_MEASURED ? RadioProfile.NO_RSSI : centiDbm / 100f;
  }

  private static int toIndex(long position) {
    return (int) position & (CAPACITY - 1);
  }

  /** One phone's position in the log. One thread at a time may read. */
  final class Reader {
    private final int phoneIndex;
    private volatile long position;

    private Reader(int phoneIndex) {
      this.phoneIndex = phoneIndex;
    }

    void readFrames(Radio.Receiver receiver) {
      long next = position;
      try {
        for (long end = endPosition; next < end; ) {
          Delivery delivery = ring.get(toIndex(next++));
          if (delivery == null || delivery.position != next - 1) {
            lostCount.incrementAndGet();
          } else if (delivery.rssiCentiDbm[phoneIndex] != NOT_RECEIVED) {
            receiver.onFrame(
                delivery.frame,
                decodeRssi(delivery.rssiCentiDbm[phoneIndex]),
                delivery.receivedAtNs);
          }
        }
      } finally {
        position = next;
      }
    }

    void skipFrames() {
      position = endPosition;
    }

    void close() {
      readers.remove(this);
    }
  }
}
