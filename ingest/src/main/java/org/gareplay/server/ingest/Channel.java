package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded queue with an end. It takes a process's output ahead of the consumer, so that a full
 * pipe cannot block the process's other outputs. Thread-safe.
 */
final class Channel<T> implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Channel.class);

  /** A blocking sequence of items. */
  interface Producer<T> {
    /** Returns null at the end. */
    @Nullable T readItem() throws IOException;
  }

  private final Queue<T> items = new ArrayDeque<>();
  private final int capacity;
  private boolean ended;

  Channel(int capacity) {
    this.capacity = capacity;
  }

  /** Adds items on a new thread. A read error ends them; the process's exit tells the cause. */
  void startProducer(String threadName, Producer<T> producer) {
    Thread thread = new Thread(() -> runProducer(producer), threadName);
    thread.setDaemon(true);
    thread.start();
  }

  /** Blocks while the channel is full. Discards {@code item} after the end. */
  synchronized void addItem(T item) {
    try {
      while (items.size() >= capacity && !ended) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      ended = true;
    }
    if (!ended) {
      items.add(item);
    }
    notifyAll();
  }

  synchronized void endItems() {
    ended = true;
    notifyAll();
  }

  /** Returns null after the last item. */
  synchronized @Nullable T takeItem() throws InterruptedIOException {
    awaitItem(Long.MAX_VALUE);
    notifyAll();
    return items.poll();
  }

  synchronized @Nullable T takeItem(long timeoutNs)
      throws InterruptedIOException, TimeoutException {
    if (!awaitItem(timeoutNs)) {
      throw new TimeoutException();
    }
    return takeItem();
  }

  /** Ends the channel and discards its items. */
  @Override
  public synchronized void close() {
    items.clear();
    endItems();
  }

  private synchronized boolean awaitItem(long timeoutNs) throws InterruptedIOException {
    long startNs = System.nanoTime();
    try {
      while (items.isEmpty() && !ended) {
        long remainingNs = timeoutNs - (System.nanoTime() - startNs);
        if (remainingNs <= 0) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for ffmpeg");
    }
  }

  private void runProducer(Producer<T> producer) {
    try {
      for (T item = producer.readItem(); item != null; item = producer.readItem()) {
        addItem(item);
      }
    } catch (IOException e) {
      LOGGER.debug("{} ended: {}", Thread.currentThread().getName(), e.toString());
    } finally {
      endItems();
    }
  }
}
