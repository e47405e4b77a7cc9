package org.gareplay.server.transport;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Hands messages from the state machine's thread to the I/O threads. These share one queue of
 * connections, so a thread that waits for a core delays at most the connection that it is writing.
 * See journal/edge-threads.md.
 */
final class WriteScheduler {
  /** A thread returns to its input after this long, which is twice a burst to 2,000 heads. */
  private static final long MAX_WRITE_PHASE_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** After a batch of this size the producer writes too, so that its core does not idle. */
  private static final int MIN_BURST_BYTES = 1 << 20;

  private final EventLoop producer;
  private final Queue<SocketWriter> readyWriters = new ConcurrentLinkedQueue<>();
  private final Map<EventLoop, Worker> workers = new HashMap<>();

  /** Not submitted yet, so that consecutive messages to one connection share a system call. */
  private @Nullable SocketWriter currentWriter;

  private long batchBytes;

  WriteScheduler(EventLoop producer) {
    this.producer = producer;
  }

  /** Must be called on the producer's loop. */
  void addMessage(SocketWriter writer, OutboundMessage message) {
    if (currentWriter == null) {
      producer.execute(this::finishBatch);
    } else if (currentWriter != writer) {
      submitWriter(currentWriter);
    }
    currentWriter = writer;
    writer.addMessage(message);
    batchBytes += message.sizeBytes();
  }

  private void finishBatch() {
    submitWriter(Objects.requireNonNull(currentWriter));
    currentWriter = null;
    if (batchBytes >= MIN_BURST_BYTES) {
      drainQueue();
    }
    batchBytes = 0;
  }

  private void submitWriter(SocketWriter writer) {
    readyWriters.add(writer);
    workers.computeIfAbsent(writer.getEventLoop(), Worker::new).requestWritePhase();
  }

  /** Returns true once the queue is empty, or false after {@link #MAX_WRITE_PHASE_NS}. */
  private boolean drainQueue() {
    long startNs = System.nanoTime();
    do {
      SocketWriter writer = readyWriters.poll();
      if (writer == null) {
        return true;
      }
      writer.writeMessages();
    } while (System.nanoTime() - startNs < MAX_WRITE_PHASE_NS);
    return false;
  }

  private final class Worker {
    private final EventLoop loop;
    private final AtomicBoolean requested = new AtomicBoolean();

    Worker(EventLoop loop) {
      this.loop = loop;
    }

    void requestWritePhase() {
      if (!requested.get() && !requested.getAndSet(true) && !loop.isShuttingDown()) {
        loop.execute(this::runWritePhase);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // SocketWriter reports its own failures.
    private void runWritePhase() {
      if (!drainQueue()) {
        // Unlike a queued task, a scheduled one runs after the next poll of the sockets.
        loop.schedule(this::runWritePhase, 0, TimeUnit.NANOSECONDS);
        return;
      }
      requested.set(false);
      if (!readyWriters.isEmpty()) {
        requestWritePhase();
      }
    }
  }
}
