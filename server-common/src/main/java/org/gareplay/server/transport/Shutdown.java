package org.gareplay.server.transport;

import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Graceful shutdown for long-running commands. */
public final class Shutdown {
  private static final Logger logger = LoggerFactory.getLogger(Shutdown.class);

  private Shutdown() {}

  /**
   * Blocks until SIGINT or SIGTERM, and closes {@code service} before the JVM exits. An interrupt
   * closes it too.
   */
  public static void runUntilSignal(AutoCloseable service) {
    CountDownLatch closed = new CountDownLatch(1);
    Thread hook =
        new Thread(
            () -> {
              closeService(service);
              closed.countDown();
            },
            "shutdown");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      closed.await();
    } catch (InterruptedException e) {
      Runtime.getRuntime().removeShutdownHook(hook);
      closeService(service);
      Thread.currentThread().interrupt();
    }
  }

  private static void closeService(AutoCloseable service) {
    try {
      service.close();
      logger.info("stopped");
    } catch (Exception e) {
      logger.error("shutdown failed", e);
    }
  }
}
