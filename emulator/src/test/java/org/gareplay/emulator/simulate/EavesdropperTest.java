package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.venue.Ticket;
import org.junit.jupiter.api.Test;

/**
 * Records every radio frame of a match, and runs a receiver that has the public profile but no
 * ticket. Some ticket holders have no tower link, so their keys cross the radio too.
 */
class EavesdropperTest extends SimulationFixture {
  private final List<byte[]> frames = new ArrayList<>();
  private final Set<Manifest> manifests = new HashSet<>();
  private final Set<ContentKey> keys = new HashSet<>();
  private ContentStore eavesdropperStore;

  private final class RecordingPlugin extends InterceptingPlugin {
    @Override
    public PhoneNode createPhone(
        PhoneConfig config,
        PhoneHost host,
        PhoneListener listener,
        ContentStore store,
        ContentEngine engine) {
      PhoneConfig effective = config;
      if (config.ticket().phoneId() == VICTIM) {
        eavesdropperStore = store;
        effective =
            new PhoneConfig(
                Ticket.issueTicket(new byte[] {1}, VICTIM, 0),
                config.venue(),
                config.originPublicKeyHex(),
                config.cacheBytes(),
                config.randomSeed());
      }
      return super.createPhone(
          effective,
          observeCalls(PhoneHost.class, host, this::recordFrame),
          listener,
          store,
          observeCalls(ContentEngine.class, engine, this::recordKey));
    }

    private void recordFrame(Method method, Object[] arguments) {
      if (method.getName().equals("sendFrame")) {
        frames.add((byte[]) arguments[0]);
      }
    }

    private void recordKey(Method method, Object[] arguments) {
      if (method.getName().equals("assembleSegment")) {
        manifests.add((Manifest) arguments[0]);
        keys.add((ContentKey) arguments[1]);
      }
    }
  }

  @Test
  void shouldFindNeitherVideoNorKeyInAllRadioFrames() throws IOException {
    Simulation.runSimulation(
        createSmallScenario(
            "duration_s=16",
            "events=[{'at_s':0,'action':'cut','links':['tower'],'target':{'count':5}}]"),
        SimulationOptions.createDefault(outputDirectory, 1),
        new RecordingPlugin());

    assertThat(readOutcomes(InterceptingPlugin.VICTIM).values()).containsOnly(Outcome.SKIPPED);
    assertThat(readEvents(HistoryEvent.Played.class))
        .filteredOn(played -> played.phone() != InterceptingPlugin.VICTIM && played.segment() == 4)
        .hasSize(19)
        .allMatch(played -> played.outcome() == Outcome.FULL);
    assertThat(keys).hasSize(1);
    ContentKey key = keys.iterator().next();
    List<byte[]> plaintexts = new ArrayList<>();
    List<byte[]> decoded = new ArrayList<>();
    ContentEngine engine = new RlncContentEngine();
    for (Manifest manifest : manifests) {
      List<byte[]> contents =
          manifest.generations().stream()
              .map(info -> eavesdropperStore.getContent(info.id()))
              .toList();
      if (!contents.contains(null)) {
        decoded.addAll(contents);
        plaintexts.add(engine.assembleSegment(manifest, key, contents));
        assertThat(engine.assembleSegment(manifest, ContentKey.NONE, contents)).isNull();
      }
    }

    // The receiver decoded whole segments, and the key is all that it lacks.
    assertThat(plaintexts).hasSizeGreaterThanOrEqualTo(3).doesNotContainNull();
    assertThat(countSharedWords(decoded, frames)).isGreaterThan(10_000);
    assertThat(countSharedWords(plaintexts, decoded)).isZero();
    assertThat(countSharedWords(plaintexts, frames)).isZero();
    assertThat(countSharedWords(List.of(Arrays.copyOfRange(key.toBytes(), 2, 18)), frames))
        .isZero();
  }

  /** Counts the offsets in {@code texts} at which an aligned 8-byte word of a secret occurs. */
  private static int countSharedWords(List<byte[]> secrets, List<byte[]> texts) {
    Set<Long> words = new HashSet<>();
    for (byte[] secret : secrets) {
      for (ByteBuffer buffer = ByteBuffer.wrap(secret); buffer.remaining() >= Long.BYTES; ) {
        words.add(buffer.getLong());
      }
    }
    int count = 0;
    for (byte[] text : texts) {
      ByteBuffer buffer = ByteBuffer.wrap(text);
      for (int offset = 0; offset + Long.BYTES <= text.length; offset++) {
        count += words.contains(buffer.getLong(offset)) ? 1 : 0;
      }
    }
    return count;
  }
}
