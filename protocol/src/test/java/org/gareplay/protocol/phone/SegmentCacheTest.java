package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.testing.TestWindows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentCacheTest {
  private final TestNetwork network = new TestNetwork();

  @Test
  void shouldEvictOldestContentAtLimit() {
    TestPhone phone = enrolPhone(40_000);
    List<TestSegment> segments = network.streamSegments(8);

    Map<Long, Integer> sizes = phone.store.listContents();
    assertThat(sizes.values().stream().mapToInt(Integer::intValue).sum()).isBetween(24_000, 40_000);
    assertThat(sizes)
        .containsKey(segments.get(7).getGeneration(1).id())
        .doesNotContainKey(segments.get(0).getGeneration(1).id());
    assertThat(phone.listOutcomes()).hasSize(8).containsOnly(Outcome.FULL);
  }

  @Test
  void shouldPlayAndRefetchWithCacheSmallerThanSegment() {
    TestPhone phone = enrolPhone(1);
    network.streamSegments(3);
    phone.requestSegments(0, 0);
    network.streamSegments(1);

    assertThat(phone.listOutcomes()).hasSize(4).containsOnly(Outcome.FULL);
    assertThat(phone.fetchedSegments).containsExactly(0);
  }

  @Test
  void shouldReuseStoredContentAfterRestart() {
    TestPhone phone = enrolPhone(1 << 20);
    network.streamSegments(2);
    network.phones.forEach(TestPhone::clearTraffic);
    phone.restartNode();
    phone.requestSegments(0, 1);
    network.runFor(SEGMENT_US);

    assertThat(phone.fetchedSegments).containsExactlyInAnyOrder(0, 1);
    assertThat(network.listBroadcasts(FrameBody.Data.class)).isEmpty();
    assertThat(phone.getTowerVideoBytes()).isZero();
  }

  enum Damage {
    FLIPPED_BIT,
    TRUNCATED,
    LOST
  }

  @ParameterizedTest
  @CsvSource({
    "FLIPPED_BIT, true",
    "FLIPPED_BIT, false",
    "TRUNCATED, true",
    "TRUNCATED, false",
    "LOST, false"
  })
  void shouldRefetchDamagedEntry(Damage damage, boolean restarted) {
    TestPhone phone = enrolPhone(1 << 20);
    long generationId = network.streamSegments(2).get(0).getGeneration(1).id();
    byte[] content = phone.store.getContent(generationId).clone();
    switch (damage) {
      case FLIPPED_BIT -> {
        content[100] ^= 1;
        phone.store.putContent(generationId, content);
      }
      case TRUNCATED -> phone.store.putContent(generationId, Arrays.copyOf(content, 100));
      case LOST -> phone.store.removeContent(generationId);
    }
    if (restarted) {
      phone.restartNode();
    }
    phone.requestSegments(0, 0);
    network.runFor(2 * SEGMENT_US);

    assertThat(phone.getCounter("cache_entries_damaged")).isOne();
    assertThat(phone.fetchedSegments).containsExactly(0);
  }

  @Test
  void shouldNotLetReplayedManifestsDisplaceContent() {
    TestPhone phone = enrolPhone(1 << 20);
    network.streamSegments(1);
    Map<Long, Integer> expected = phone.store.listContents();
    network.origin.uploadSegments(600).forEach(segment -> phone.receiveRecord(segment.record()));

    assertThat(phone.store.listContents()).isNotEmpty().isEqualTo(expected);
  }

  /** Each new record used to evict the previous one, so a full phone could not follow a replay. */
  @Test
  void shouldKeepTheRecordsOfAReplayOnceTheIndexIsFull() {
    TestPhone phone = enrolPhone(1 << 30);
    network.streamSegments(260);
    List<TestSegment> replay = network.origin.uploadSegments(10);
    replay.forEach(segment -> phone.receiveRecord(segment.record()));
    network.streamSegments(1);

    replay.forEach(segment -> segment.encodeSymbols(0, 0).forEach(phone::receiveFromHead));
    assertThat(phone.store.listContents())
        .containsKeys(
            replay.stream().map(segment -> segment.getGeneration(0).id()).toArray(Long[]::new));
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void shouldDecodeAnOverheardWindowOnceWithAFullCache() {
    TestPhone phone = enrolPhone(1);
    List<TestSegment> overheard =
        List.of(network.origin.captureSegment(TestOrigin.GOAL_CAMERA_ID, 5000, false));
    phone.receiveRecord(overheard.get(0).record());

    TestWindows.encodeSymbols(overheard, 40, new SplittableRandom(1))
        .forEach(phone::receiveFromHead);

    assertThat(phone.store.listContents()).containsKey(overheard.get(0).getGeneration(0).id());
    network.streamSegments(2);
    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
    assertThat(phone.store.listContents())
        .doesNotContainKey(overheard.get(0).getGeneration(0).id());
  }

  private TestPhone enrolPhone(long cacheBytes) {
    TestPhone phone = network.addPhone(network.createConfig(0, cacheBytes));
    phone.setDutyLimits(TestPhone.NO_HEAD_DUTY);
    phone.subscribeStream("live");
    network.enrolViewers(6);
    return phone;
  }
}
