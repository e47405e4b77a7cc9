package org.gareplay.server.transport;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the timer of a state machine on an event loop. Use it only from that loop. */
public final class NodeTimer {
  private static final Logger logger = LoggerFactory.getLogger(NodeTimer.class);
  private static final long FAILURE_DELAY_US = 100_000;

  private final EventLoop loop;
  private final LongSupplier clockUs;
  private final LongSupplier nextTimerUs;
  private final LongConsumer onTimer;
  private @Nullable ScheduledFuture<?> task;
  private long scheduledUs = Long.MAX_VALUE;

  public NodeTimer(EventLoop loop, LongSupplier nextTimerUs, LongConsumer onTimer) {
    this(loop, ServerClock::getNowUs, nextTimerUs, onTimer);
  }

  public NodeTimer(
      EventLoop loop, LongSupplier clockUs, LongSupplier nextTimerUs, LongConsumer onTimer) {
    this.loop = loop;
    this.clockUs = clockUs;
    this.nextTimerUs = nextTimerUs;
    this.onTimer = onTimer;
  }

  /** Call after each input to the state machine. Does nothing unless its deadline moved earlier. */
  public void reschedule() {
    scheduleAt(nextTimerUs.getAsLong());
  }

  private void scheduleAt(long deadlineUs) {
    if (deadlineUs >= scheduledUs || loop.isShuttingDown()) {
      return;
    }
    if (task != null) {
      task.cancel(false);
    }
    scheduledUs = deadlineUs;
    long nowUs = clockUs.getAsLong();
    task =
        loop.schedule(this::fireTimer, Math.max(deadlineUs, nowUs) - nowUs, TimeUnit.MICROSECONDS);
  }

  private void fireTimer() {
    task = null;
    scheduledUs = Long.MAX_VALUE;
    long nowUs = clockUs.getAsLong();
    try {
      if (nextTimerUs.getAsLong() <= nowUs) {
        onTimer.accept(nowUs);
      }
      reschedule();
    } catch (RuntimeException e) {
      // Netty stores the exception of a scheduled task in its future, where nothing would read it.
      logger.error("timer callback failed", e);
      scheduleAt(nowUs + FAILURE_DELAY_US);
    }
  }
}
