package org.gareplay.protocol.phone.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.time.Times;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendOrderTest {
  private final TestNetwork network = new TestNetwork();
  private final LocalTimer timer = new LocalTimer();
  private final PhoneConfig config = network.createConfig(0, 1);
  private final List<SendEntry> entries = new ArrayList<>();
  private Directory directory = Directory.EMPTY;
  private final SendOrder order =
      new SendOrder(
          timer,
          new SplittableRandom(1),
          new Locality(config.venue(), 0),
          () -> directory,
          entries);

  @Test
  void shouldFinishEarlierSegmentFirstAndInterleaveItsGenerations() {
    List<TestSegment> segments = network.origin.uploadSegments(2);
    SendEntry later = addEntry(segments.get(1), 0, 100);
    SendEntry key = addEntry(segments.get(0), 0, 50);
    SendEntry dependent = addEntry(segments.get(0), 1, 50);

    assertThat(sendFrames(30)).containsOnly(key, dependent);
    assertThat(sendFrames(70)).containsOnly(key, dependent);
    assertThat(sendFrames(100)).containsOnly(later);
    assertThat(order.selectEntry()).isNull();
  }

  @Test
  void shouldGiveRepairHalfOfReplayFrames() {
    List<TestSegment> segments = network.origin.uploadSegments(10);
    segments.subList(0, 9).forEach(this::addRepairEntry);
    SendEntry proactive = addEntry(segments.get(9), 1, 100);

    assertThat(Collections.frequency(sendFrames(40), proactive)).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, 2000, 0, 17", // Nobody waits for the live frames.
    "0, false, 2000, 0, 0",
    "1, true, 2000, 0, 2",
    "1, false, 600, 0, 2",
    "1, false, 2000, 500000, 2"
  })
  void shouldLetReplayAlternateOnlyWithLiveVideoThatHasSlack(
      int generationIndex,
      boolean published,
      int playoutDelayMs,
      long backlogUs,
      int expectedReplayCount) {
    directory = new Directory(1, 1, playoutDelayMs, List.of());
    TestSegment segment = network.origin.captureSegment();
    SendEntry live = addEntry(segment, generationIndex, 100);
    live.live = true;
    live.queuedAtUs = timer.getNowUs() - backlogUs;
    live.generation.segment.manifestRecord = published ? segment.record() : null;
    SendEntry replay = addEntry(network.origin.uploadSegments(1).get(0), 1, 100);

    assertThat(Collections.frequency(sendFrames(34), replay)).isEqualTo(expectedReplayCount);
  }

  @Test
  void shouldNotLetFeedbackForSavedVideoSlowLiveVideo() {
    addEntry(network.origin.captureSegment(), 1, 100).live = true;
    SendEntry repair = addRepairEntry(network.origin.uploadSegments(1).get(0));

    assertThat(Collections.frequency(sendFrames(34), repair)).isEqualTo(2);
  }

  private SendEntry addEntry(TestSegment segment, int generationIndex, int quota) {
    GenerationInfo info = segment.getGeneration(generationIndex);
    SendEntry entry =
        new SendEntry(
            new GenerationState(info, new SegmentState(info.segment()), segment.record()), true);
    entry.quota = quota;
    entries.add(entry);
    return entry;
  }

  private SendEntry addRepairEntry(TestSegment segment) {
    SendEntry entry = addEntry(segment, 1, 0);
    entry.targetFrameCount = 100;

    entry.repairExpiresAtUs = Times.FOREVER_US;
    return entry;
  }

  private List<SendEntry> sendFrames(int frameCount) {
    List<SendEntry> sent = new ArrayList<>();
    while (sent.size() < frameCount) {
      SendEntry entry = order.selectEntry();
      order.recordFrame(entry);
      entry.quota = Math.max(0, entry.quota - 1);
      sent.add(entry);
    }
    return sent;
  }
}
