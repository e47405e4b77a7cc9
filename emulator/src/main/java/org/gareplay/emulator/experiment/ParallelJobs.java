package org.gareplay.emulator.experiment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs independent jobs on a bounded number of threads. */
public final class ParallelJobs {
  /** Computes the result for one input. */
  @FunctionalInterface
  public interface Job<I, R> {
    R runJob(I input) throws IOException, InterruptedException;
  }

  private ParallelJobs() {}

  /** Returns the results in the order of {@code inputs}. A failure cancels the remaining jobs. */
  public static <I, R> List<R> runJobs(int threadCount, List<I> inputs, Job<I, R> job)
      throws IOException, InterruptedException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      List<Future<R>> futures =
          inputs.stream().map(input -> executor.submit(() -> job.runJob(input))).toList();
      List<R> results = new ArrayList<>();
      for (Future<R> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    } finally {
      executor.shutdownNow();
    }
  }
}
