package org.gareplay.client.runtime;

/** Creates the runtime's threads. */
public final class Threads {
  private Threads() {}

  public static Thread startDaemon(String name, Runnable task) {
    Thread thread = new Thread(task, "gareplay-" + name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  /** Waits for {@code thread} to end, unless the caller is interrupted. */
  public static void joinThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
