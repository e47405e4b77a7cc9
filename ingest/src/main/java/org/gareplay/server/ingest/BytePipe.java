package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * A bounded pipe between two threads. Until {@link #releaseBytes}, a new reader can replace the
 * current one and start at the first byte. Closing it ends the bytes. Thread-safe.
 */
final class BytePipe extends OutputStream {
  private static final int MAX_UNREAD_BYTES = 1 << 18;

  /** A decoder refuses its tracks within its probe, which reads less. */
  private static final int MAX_RETAINED_BYTES = 16 << 20;

  private final Deque<ByteBuffer> unread = new ArrayDeque<>();
  private final Deque<ByteBuffer> retained = new ArrayDeque<>();
  private long unreadByteCount;
  private long retainedByteCount;
  private int readerNumber;
  private boolean released;
  private boolean ended;

  synchronized InputStream openReader() {
    if (!unread.isEmpty()) {
      unreadByteCount += unread.element().position();
      unread.element().rewind();
    }
    while (!retained.isEmpty()) {
      unread.addFirst(retained.removeLast().rewind());
    }
    unreadByteCount += retainedByteCount;
    retainedByteCount = 0;
    return new Reader(++readerNumber);
  }

  synchronized void releaseBytes() {
    released = true;
    retained.clear();
    retainedByteCount = 0;
  }

  /** Ends the bytes, and discards the unread ones and all later writes. */
  synchronized void discardBytes() {
    releaseBytes();
    unread.clear();
    close();
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    while (unreadByteCount > MAX_UNREAD_BYTES && !ended) {
      awaitChange();
    }
    if (!ended && length > 0) {
      unread.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
      unreadByteCount += length;
      notifyAll();
    }
  }

  @Override
  public synchronized void close() {
    ended = true;
    notifyAll();
  }

  private synchronized int readBytes(int number, byte[] buffer, int offset, int length)
      throws IOException {
    while (unread.isEmpty() && !ended && number == readerNumber) {
      awaitChange();
    }
    if (unread.isEmpty() || number != readerNumber) {
      return -1;
    }
    ByteBuffer first = unread.element();
    int count = Math.min(length, first.remaining());
    first.get(buffer, offset, count);
    unreadByteCount -= count;
    if (!first.hasRemaining()) {
      retained.add(unread.remove());
      retainedByteCount += first.limit();
    }
    if (released || retainedByteCount > MAX_RETAINED_BYTES) {
      releaseBytes();
    }
    notifyAll();
    return count;
  }

  private synchronized void closeReader(int number) {
    if (number == readerNumber) {
      readerNumber++;
      if (released) {
        discardBytes();
      }
      notifyAll();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Its callers loop.
  private void awaitChange() throws InterruptedIOException {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a pipe");
    }
  }

  private final class Reader extends InputStream {
    private final int number;

    Reader(int number) {
      this.number = number;
    }

    @Override
    public int read() throws IOException {
      byte[] value = new byte[1];
      return read(value) < 0 ? -1 : value[0] & 0xff;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      return readBytes(number, buffer, offset, length);
    }

    @Override
    public void close() {
      closeReader(number);
    }
  }
}
