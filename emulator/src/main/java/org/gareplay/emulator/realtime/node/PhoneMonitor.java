package org.gareplay.emulator.realtime.node;

import java.util.concurrent.atomic.AtomicLong;
import org.gareplay.client.runtime.PhoneDriver;
import org.gareplay.emulator.realtime.control.HostHealth;
import org.gareplay.emulator.realtime.radio.LagCounter;
import org.gareplay.emulator.realtime.radio.RadioClient;

/** Collects the {@link HostHealth} of the phones in one process. */
final class PhoneMonitor implements PhoneDriver.Monitor {
  private final LagCounter senderTimers = new LagCounter(HostHealth.SENDER_TIMER_TOLERANCE_US);
  private final LagCounter receptions = new LagCounter(HostHealth.RECEPTION_TOLERANCE_US);
  private final AtomicLong overflowCount = new AtomicLong();
  private final AtomicLong exceptionCount = new AtomicLong();

  @Override
  public void onSenderTimer(long latenessUs) {
    senderTimers.recordLag(latenessUs);
  }

  @Override
  public void onFrame(long ageUs) {
    receptions.recordLag(ageUs);
  }

  @Override
  public void onInboxOverflow() {
    overflowCount.incrementAndGet();
  }

  @Override
  public void onNodeException() {
    exceptionCount.incrementAndGet();
  }

  HostHealth drainHealth(RadioClient radio) {
    return new HostHealth(
        senderTimers.drainTotals(),
        receptions.drainTotals(),
        overflowCount.getAndSet(0) + radio.drainLostDatagramCount(),
        exceptionCount.getAndSet(0),
        radio.getClock().getUncertaintyUs());
  }
}
