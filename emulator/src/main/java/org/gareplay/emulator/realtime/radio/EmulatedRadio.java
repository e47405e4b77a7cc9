package org.gareplay.emulator.realtime.radio;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.client.Radio;
import org.gareplay.client.runtime.PolledRadio;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;

/**
 * One phone's radio on the emulated channel. The transmit queue is in the medium, which confirms
 * each transmission a little later, so the queue length is extrapolated from the last confirmation.
 */
final class EmulatedRadio implements PolledRadio {
  /** Frames sent this close together get one timestamp, so that they can be aggregated. */
  private static final long BURST_NS = 200_000;

  /** Expires a frame that the medium dropped, or whose confirmation was lost. */
  private static final long CONFIRMATION_TIMEOUT_NS = 1_000_000_000;

  private record QueuedFrame(int sequence, long readyAtNs, long durationNs) {}

  private final RadioClient client;
  private final int phone;
  private final DeliveryLog.Reader reader;
  private final Deque<QueuedFrame> unconfirmedFrames = new ArrayDeque<>();
  private long lastSentAtNs = System.nanoTime() - BURST_NS;
  private long idleAtNs = System.nanoTime();
  private volatile Receiver receiver = (frame, rssiDbm, receivedAtNs) -> {};
  private volatile boolean closed;

  EmulatedRadio(RadioClient client, int phone, DeliveryLog.Reader reader) {
    this.reader = reader;
    this.client = client;
    this.phone = phone;
  }

  @Override
  public RadioProfile getProfile() {
    return client.getProfile();
  }

  @Override
  public void start(Receiver receiver) {
    this.receiver = receiver;
    client.attachRadio(phone, this);
  }

  @Override
  public void pollFrames() {
    if (!closed) {
      reader.readFrames(receiver);
    }
  }

  @Override
  public boolean setFrameListener(Runnable listener) {
    return client.setFrameListener(listener);
  }

  @Override
  public void discardFrames() {
    reader.skipFrames();
  }

  @Override
  public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
    Radio.checkFrameLength(frame);
    int sequence = client.allocateFrameSequence();
    long sentAtNs;
    synchronized (this) {
      long nowNs = System.nanoTime();
      expireFrames(nowNs);
      if (closed || unconfirmedFrames.size() >= MAX_QUEUED_FRAME_COUNT) {
        return;
      }
      sentAtNs = nowNs - lastSentAtNs < BURST_NS ? lastSentAtNs : nowNs;
      lastSentAtNs = sentAtNs;
      RadioProfile profile = getProfile();
      int durationUs =
          profile.getAirtimeUs(rate, frame.length + RadioProfile.LINK_HEADER_BYTES)
              + RadioProfile.MEAN_ACCESS_DELAY_US / profile.getAggregation();
      unconfirmedFrames.add(
          new QueuedFrame(
              sequence, sentAtNs + 1000L * client.getTiming().hostLatencyUs(), 1000L * durationUs));
    }
    client.sendFrame(
        new SentFrame(
            phone, sequence, client.getClock().toMediumNs(sentAtNs), rate, powerDbm, frame));
  }

  @Override
  public synchronized int getQueuedFrameCount() {
    long nowNs = System.nanoTime();
    expireFrames(nowNs);
    // An unconfirmed transmission cannot have started longer ago than a confirmation takes.
    long startNs = Math.max(idleAtNs, nowNs - 1000L * client.getTiming().confirmationDelayUs());
    int queuedCount = unconfirmedFrames.size();
    for (QueuedFrame frame : unconfirmedFrames) {
      startNs = Math.max(startNs, frame.readyAtNs);
      if (startNs > nowNs) {
        break;
      }
      startNs += frame.durationNs;
      queuedCount--;
    }
    return queuedCount;
  }

  @Override
  public synchronized void close() {
    closed = true;
    reader.close();
    client.detachRadio(phone, this);
  }

  synchronized void onTransmission(int sequence, long startNs) {
    while (!unconfirmedFrames.isEmpty() && unconfirmedFrames.element().sequence - sequence <= 0) {
      idleAtNs = startNs + unconfirmedFrames.remove().durationNs;
    }
  }

  private void expireFrames(long nowNs) {
    while (!unconfirmedFrames.isEmpty()
        && nowNs - unconfirmedFrames.element().readyAtNs > CONFIRMATION_TIMEOUT_NS) {
      unconfirmedFrames.remove();
    }
  }
}
