package org.gareplay.emulator.harness;

import java.util.Comparator;
import java.util.List;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.protocol.record.Directory;

/** Acts as the operator who gives each stream its {@link StreamSettings#rank} once it has begun. */
final class StreamRanker {
  private static final long RETRY_INTERVAL_US = 1_000_000;

  private final RunContext context;
  private final List<String> rankedNames;
  private List<String> listedNames = List.of();

  /** The streams that were last seen in order. A later change by an operator stays. */
  private List<String> orderedNames = List.of();

  private boolean submitting;

  StreamRanker(RunContext context) {
    this.context = context;
    rankedNames =
        context.scenario.streams().stream()
            .filter(stream -> stream.rank() > 0)
            .sorted(Comparator.comparingInt(StreamSettings::rank))
            .map(StreamSettings::name)
            .toList();
  }

  void onDirectory(Directory directory) {
    listedNames = directory.streams().stream().map(Directory.Entry::name).toList();
    if (!submitting && !rankedNames.isEmpty()) {
      submitting = true;
      // The origin ranks the main camera by itself just after it has listed it.
      context.scheduler.scheduleTask(context.getNowUs() + RETRY_INTERVAL_US, this::submitOrder);
    }
  }

  private void submitOrder() {
    List<String> expected = rankedNames.stream().filter(listedNames::contains).toList();
    if (listedNames.subList(0, expected.size()).equals(expected)) {
      orderedNames = expected;
    }
    submitting = !orderedNames.containsAll(expected);
    if (submitting) {
      context.driver.rankStreams(expected);
      context.scheduler.scheduleTask(context.getNowUs() + RETRY_INTERVAL_US, this::submitOrder);
    }
  }
}
