package org.gareplay.client.runtime;

import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.gareplay.client.Radio;
import org.gareplay.protocol.radio.Rate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A radio's bounded queue of frames, and the thread that transmits them. */
public final class TransmitQueue implements AutoCloseable {
  /** Sends one frame, and returns when its airtime has passed. */
  public interface Transmitter {
    void transmitFrame(byte[] frame, Rate rate) throws IOException;
  }

  private record Entry(byte[] frame, Rate rate) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(TransmitQueue.class);

  private final BlockingQueue<Entry> entries =
      new ArrayBlockingQueue<>(Radio.MAX_QUEUED_FRAME_COUNT);
  private final String radioName;
  private final Transmitter transmitter;
  private final Thread thread;
  private volatile boolean closed;

  public TransmitQueue(String radioName, Transmitter transmitter) {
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
    entries.offer(new Entry(frame, rate));
  }

  public int getFrameCount() {
    return entries.size();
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
        Entry entry = entries.take();
        transmitter.transmitFrame(entry.frame, entry.rate);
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
}
