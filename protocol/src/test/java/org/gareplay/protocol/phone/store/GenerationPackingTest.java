package org.gareplay.protocol.phone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.phone.MemoryContentStore;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.access.ContentKeys;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.Counters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationPackingTest {
  private static final long IDLE_US = 10_000_000;

  private final TestNetwork network = new TestNetwork();
  private final LocalTimer timer = new LocalTimer();
  private final MemoryContentStore store = new MemoryContentStore();
  private final SegmentCache cache = createCache();
  private final TestSegment source = network.origin.captureSegment();
  private final SegmentState segment = cache.addManifest(source.getManifest(), source.record());
  private final GenerationState first = segment.generations.get(0);

  @Test
  void shouldRestoreWhatRulesReadOfOldGenerations() {
    cache.storeContent(first, source.contents().get(0));
    first.striped = true;
    first.firstSymbolAtUs = 7;
    advanceTime(IDLE_US);

    GenerationState found = cache.findGeneration(first.info.id());
    assertThat(found).isNotSameAs(first);
    assertThat(found.verified).isTrue();
    assertThat(found.striped).isTrue();
    assertThat(found.firstSymbolAtUs).isEqualTo(7);
    assertThat(cache.listRecentGenerations(IDLE_US - SegmentCache.MAX_RECENT_AGE_US)).isEmpty();
  }

  @Test
  void shouldCheckUnverifiedContentAfterUnpacking() {
    cache.storeContent(first, new byte[first.info.length()]);
    first.verified = false;
    advanceTime(IDLE_US);

    assertThat(cache.loadContent(cache.findGeneration(first.info.id()))).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotPackGenerationWithRecentFrameOrStripe(boolean stripe) {
    first.heardAtUs = stripe ? Times.NEVER_US : IDLE_US - 1;
    first.suppliedAtUs = stripe ? IDLE_US - 1 : Times.NEVER_US;
    advanceTime(IDLE_US);

    assertThat(cache.findGeneration(first.info.id())).isSameAs(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldFindPackedGenerationById(boolean complete) {
    if (complete) {
      cache.storeContent(first, source.contents().get(0));
    }
    advanceTime(IDLE_US);
    assertThat(segment.packed).isTrue();

    GenerationState found = cache.findGeneration(first.info.id());
    assertThat(found.complete).isEqualTo(complete);
    assertThat(found.segment.generations).first().isSameAs(found);
  }

  @Test
  void shouldNotPackReferencedGeneration() {
    List<GenerationState> references = new ArrayList<>(List.of(first));
    cache.addReferenceSource(references::forEach);
    advanceTime(IDLE_US);
    assertThat(cache.findGeneration(first.info.id())).isSameAs(first);

    references.clear();
    advanceTime(IDLE_US);
    assertThat(segment.packed).isTrue();
  }

  @Test
  void shouldNotPackPendingRequest() {
    advanceTime(IDLE_US);
    cache.findGeneration(first.info.id()).need.towerRequestCount = 1;
    advanceTime(IDLE_US);

    assertThat(cache.findGeneration(first.info.id()).need.towerRequestCount).isOne();
  }

  @Test
  void shouldListRecentGenerationsOfFinishedSegment() {
    for (GenerationState generation : segment.generations) {
      cache.storeContent(generation, source.contents().get(generation.info.index()));
      generation.assessed = true;
    }
    advanceTime(SegmentCache.MAX_RECENT_AGE_US - 1);

    assertThat(cache.listRecentGenerations(-1)).hasSameSizeAs(source.contents());
  }

  @Test
  void shouldKeepPackedGenerationsOfRevokedManifest() {
    cache.storeContent(first, source.contents().get(0));
    advanceTime(IDLE_US);
    cache.removeManifests(record -> true);

    assertThat(cache.findManifestRecord(segment.id)).isNull();
    assertThat(cache.findGeneration(first.info.id()).complete).isTrue();
  }

  @Test
  void shouldRemovePackedSegmentWithItsContent() {
    cache.storeContent(first, source.contents().get(0));
    advanceTime(IDLE_US);
    cache.removeSegmentsFrom(segment.id);

    assertThat(store.listContents()).isEmpty();
    assertThat(source.getManifest().generations())
        .allMatch(info -> cache.findGeneration(info.id()) == null);
  }

  private void advanceTime(long durationUs) {
    timer.setNowUs(timer.getNowUs() + durationUs);
    cache.expireGenerations();
  }

  private SegmentCache createCache() {
    PhoneConfig config = network.createConfig(0, 1 << 20);
    timer.setNowUs(0);
    return new SegmentCache(
        config,
        new RlncContentEngine(),
        timer,
        new ProtocolClock(),
        new Counters(),
        new Locality(config.venue(), 0),
        store,
        new ContentKeys(timer, 1),
        id -> false);
  }
}
