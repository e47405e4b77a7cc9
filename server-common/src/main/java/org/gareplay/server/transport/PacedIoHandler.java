package org.gareplay.server.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Polls busy sockets at an interval, like a network card that coalesces interrupts. Waking a thread
 * for each small message costs more than reading it. Submitted tasks still run at once, and an idle
 * thread waits on its sockets as usual. See journal/crowd-load.md.
 */
final class PacedIoHandler implements IoHandler {
  /** Small against the tower's round trip of tens of milliseconds. */
  private static final long POLL_INTERVAL_NS = 1_000_000;

  private final IoHandler sockets;
  private volatile @Nullable Thread thread;
  private long pollDueNs = System.nanoTime();

  PacedIoHandler(IoHandler sockets) {
    this.sockets = sockets;
  }

  @Override
  public void initialize() {
    thread = Thread.currentThread();
    sockets.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    if (context.canBlock()) {
      LockSupport.parkNanos(pollDueNs - System.nanoTime());
    }
    long startNs = System.nanoTime();
    if (pollDueNs - startNs > 0) {
      return 0;
    }
    int readyCount = sockets.run(context);
    pollDueNs = readyCount == 0 ? startNs : System.nanoTime() + POLL_INTERVAL_NS;
    return readyCount;
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(thread);
    sockets.wakeup();
  }

  @Override
  public void prepareToDestroy() {
    sockets.prepareToDestroy();
  }

  @Override
  public void destroy() {
    sockets.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return sockets.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return sockets.isCompatible(handleType);
  }
}
