package org.gareplay.client.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** A stalled thread: tasks wait until {@link #runTasks} or {@link #resumeExecution}. */
final class ManualExecutor implements Executor {
  final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean resumed;

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (resumed) {
      runTasks();
    }
  }

  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  void resumeExecution() {
    resumed = true;
    runTasks();
  }
}
