package org.gareplay.cli;

import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.api.SegmentView;
import org.gareplay.server.transport.Json;

/**
 * Prints saved segments on its own thread, so that a reader of standard output that has stopped
 * does not block the publisher's event loop.
 */
final class SegmentPrinter implements AutoCloseable {
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final String stream;
  private final PrintWriter output;

  SegmentPrinter(String stream, PrintWriter output) {
    this.stream = stream;
    this.output = output;
  }

  void printSegment(Manifest manifest) {
    String line = Json.MAPPER.valueToTree(SegmentView.describeSegment(stream, manifest)).toString();
    thread.execute(() -> output.println(line));
  }

  /** Waits until every line is printed. */
  @Override
  public void close() {
    CompletableFuture.runAsync(thread::shutdown, thread).join();
  }
}
