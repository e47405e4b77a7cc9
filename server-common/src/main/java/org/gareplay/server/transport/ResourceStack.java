package org.gareplay.server.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes resources in reverse order of addition, on {@link #close} or when the JVM exits. */
public final class ResourceStack implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResourceStack.class);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Thread shutdownHook = new Thread(this::close, "shutdown");

  public ResourceStack() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOGGER.warn("cleanup failed", e);
      }
    }
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException expected) {
      // The JVM is exiting, and the hook is already running.
    }
  }
}
