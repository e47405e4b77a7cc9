package org.gareplay.protocol.phone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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

  /** The first three are shared objects. The others describe only the last seconds on the air. */
  private static final String[] UNRESTORED_FIELDS = {
    "segment",
    "record",
    "info",
    "activatedAtUs",
    "progressAtUs",
    "proactiveAtUs",
    "suppliedAtUs",
    "heardAtUs",
    "assessed",
    "headFrameCount",
    "memberFrameCount",
    "proactiveFrameCount",
    "recodedCount",
    "windowSymbolCount",
    "completeSpan",
    "surplusCount"
  };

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

  /** Fails when a field is added to the state, until the packer restores it or it is listed. */
  @Test
  void shouldRestoreEveryFieldButThoseThatExpire() throws IllegalAccessException {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < source.contents().size(); index++) {
      cache.storeContent(segment.generations.get(index), source.contents().get(index));
    }
    for (int round = 0; round < 50; round++) {
      List<GenerationState> expected = cache.findSegment(segment.id).generations;
      long seed = random.nextLong();
      for (GenerationState generation : expected) {
        randomizeFields(generation, new SplittableRandom(seed));
        generation.complete = true;
        generation.active = false;
      }
      advanceTime(IDLE_US);
      assertThat(segment.packed).isTrue();

      assertThat(cache.findSegment(segment.id).generations)
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields(UNRESTORED_FIELDS)
          .isEqualTo(expected);
    }
  }

  /** The segment has one flag for all its generations. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldNotTrustWrongContentBesideVerifiedContent(int wrongIndex) {
    GenerationState wrong = segment.generations.get(wrongIndex);
    GenerationState intact = segment.generations.get(1 - wrongIndex);
    cache.storeContent(intact, source.contents().get(1 - wrongIndex));
    cache.storeContent(wrong, new byte[wrong.info.length()]);
    wrong.verified = false;
    advanceTime(IDLE_US);
    assertThat(segment.packed).isTrue();

    assertThat(cache.loadContent(cache.findGeneration(wrong.info.id()))).isNull();
    assertThat(cache.loadContent(cache.findGeneration(intact.info.id())))
        .isEqualTo(source.contents().get(1 - wrongIndex));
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

  /** All times precede the timer's start, so the generation is idle. */
  private static void randomizeFields(GenerationState target, SplittableRandom random)
      throws IllegalAccessException {
    for (Field field : GenerationState.class.getDeclaredFields()) {
      if (Modifier.isFinal(field.getModifiers()) || !field.getType().isPrimitive()) {
        continue;
      }
      field.setAccessible(true);
      if (field.getType() == boolean.class) {
        field.setBoolean(target, random.nextBoolean());
      } else {
        field.setInt(target, -random.nextInt(1, 1000));
      }
    }
  }
}
