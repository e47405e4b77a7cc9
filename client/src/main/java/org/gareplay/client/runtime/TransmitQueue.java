package org.gareplay.client.runtime;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.gareplay.client.Radio;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A radio's bounded queue of frames, and the thread that transmits them. */
public final class TransmitQueue implements AutoCloseable {
  /** Sends frames as one transmission, and returns when its airtime has passed. */
  public interface Transmitter {
    void transmitFrames(List<byte[]> frames, Rate rate) throws IOException;
  }

  private record Entry(byte[] frame, Rate rate, long queuedAtNs) {}

  /** How long a frame waits for the rest of its aggregate, which the caller queues one by one. */
  private static final long AGGREGATION_TIMEOUT_NS = 200_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(TransmitQueue.class);

  private final BlockingQueue<Entry> entries =
      new ArrayBlockingQueue<>(Radio.MAX_QUEUED_FRAME_COUNT);
  private final String radioName;
  private final int aggregation;
  private final Transmitter transmitter;
  private final Thread thread;
  private volatile boolean closed;

  /** A frame that was taken from {@link #entries}, but has another rate than its predecessor. */
  private volatile @Nullable Entry nextEntry;

  /** Each transmission has up to {@code aggregation} consecutive frames of one rate. */
  public TransmitQueue(String radioName, int aggregation, Transmitter transmitter) {
    this.aggregation = aggregation;
    this.radioName = radioName;
    this.transmitter = transmitter;
    thread = Threads.startDaemon("radio-sender", this::transmitFrames);
  }

  /** Waits for less than a millisecond if necessary, unlike {@link Thread#sleep}. */
  public static void awaitAirtime(int airtimeUs) {
    long endNs = System.nanoTime() + 1000L * airtimeUs;
    while (endNs - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNs - System.nanoTime());
    }
  }

  /** Implements {@link Radio#sendFrame}. */
  public void addFrame(byte[] frame, Rate rate) {
    Radio.checkFrameLength(frame);
    if (getFrameCount() < Radio.MAX_QUEUED_FRAME_COUNT) {
      entries.offer(new Entry(frame, rate, System.nanoTime()));
    }
  }

  public int getFrameCount() {
    return entries.size() + (nextEntry == null ? 0 : 1);
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  private void transmitFrames() {
    boolean lastSendFailed = false;
    while (!closed) {
      try {
        transmitAggregate();
        lastSendFailed = false;
      } catch (IOException e) {
        if (!lastSendFailed && !closed) {
          LOGGER.warn("cannot send on {}: {}", radioName, e.toString());
        }
        lastSendFailed = true;
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void transmitAggregate() throws IOException, InterruptedException {
    Entry first = nextEntry != null ? nextEntry : entries.take();
    nextEntry = null;
    List<byte[]> frames = new ArrayList<>(aggregation);
    frames.add(first.frame);
    while (frames.size() < aggregation) {
      long timeoutNs = first.queuedAtNs + AGGREGATION_TIMEOUT_NS - System.nanoTime();
      Entry entry = entries.poll(timeoutNs, TimeUnit.NANOSECONDS);
      if (entry == null || entry.rate != first.rate) {
        nextEntry = entry;
        break;
      }
      frames.add(entry.frame);
    }
    transmitter.transmitFrames(frames, first.rate);
  }
}
