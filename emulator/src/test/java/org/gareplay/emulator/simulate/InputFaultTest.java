package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.emulator.simulate.InterceptingPlugin.VICTIM;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.CRC32;
import org.gareplay.emulator.report.Report;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.Test;

/** Withholds or alters selected inputs of one phone in a running cluster. */
class InputFaultTest extends SimulationFixture {
  private static final int SEGMENT = 5;

  @Test
  void withheldManifest_skipsOneSegmentWithBoundedRetries() throws IOException {
    RecordFilter filter =
        new RecordFilter(
            record ->
                !(record.getBody() instanceof Manifest manifest)
                    || manifest.segment().number() != SEGMENT);
    runScenario(createSmallScenario(), filter);
    assertOnlyOneSegmentIsSkipped();
    assertThat(filter.droppedCount).as("copies that the retries caused").isBetween(1, 200);
  }

  @Test
  void dependentLayerWithoutKeyLayer_isSkipped() throws IOException {
    // Generation identifiers depend only on the seed, so a first run reveals them.
    Map<Integer, List<GenerationInfo>> generationsBySegment = new TreeMap<>();
    runScenario(
        createSmallScenario(),
        new RecordFilter(
            record -> {
              if (record.getBody() instanceof Manifest manifest) {
                generationsBySegment.put(manifest.segment().number(), manifest.generations());
              }
              return true;
            }));
    List<GenerationInfo> generations =
        generationsBySegment.values().stream().flatMap(List::stream).toList();
    runScenario(
        createSmallScenario(),
        new RecordFilter(
            record -> true,
            data ->
                listWindow(generations, data).stream()
                    .noneMatch(info -> info.keyLayer() && info.segment().number() == SEGMENT)));
    assertOnlyOneSegmentIsSkipped();
  }

  @Test
  void lostInitialRecords_delayLateJoinerByLessThanOneSegment() throws IOException {
    Map<Integer, Integer> copyCountsByType = new HashMap<>();
    RecordFilter filter =
        new RecordFilter(
            record -> copyCountsByType.merge(record.getBody().getTypeCode(), 1, Integer::sum) > 3);
    Report report =
        runScenario(
            createSmallScenario("events=[{'at_s': 0, 'duration_s': [0.1, 10], 'action': 'crash'}]"),
            filter);
    assertThat(filter.droppedCount).isGreaterThanOrEqualTo(9);
    assertThat(report.getFullShareFrom(12)).isEqualTo(1);
  }

  @Test
  void wrongOriginKey_isReportedAndPlaysNothing() throws IOException {
    List<PhoneListener.Failure> failures = new ArrayList<>();
    List<Outcome> outcomes = new ArrayList<>();
    PhoneListener recorder =
        new PhoneListener() {
          @Override
          public void onSegmentPlayed(
              String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {
            outcomes.add(outcome);
          }

          @Override
          public void onFailure(Failure failure) {
            failures.add(failure);
          }
        };
    InterceptingPlugin plugin =
        new InterceptingPlugin() {
          @Override
          PhoneNode createVictim(
              PhoneConfig config,
              PhoneHost host,
              PhoneListener listener,
              ContentStore store,
              ContentEngine engine) {
            String wrongKeyHex =
                HexFormat.of().formatHex(SignedRecord.derivePublicKey(new byte[32]));
            return super.createVictim(
                new PhoneConfig(
                    config.ticket(),
                    config.venue(),
                    wrongKeyHex,
                    config.cacheBytes(),
                    config.randomSeed()),
                host,
                recorder,
                store,
                engine);
          }
        };
    Simulation.runSimulation(
        createSmallScenario("duration_s=12"),
        SimulationOptions.createDefault(outputDirectory, 1),
        plugin);
    assertThat(failures).containsOnly(PhoneListener.Failure.WRONG_ORIGIN_KEY);
    assertThat(outcomes).doesNotContain(Outcome.FULL, Outcome.KEY_ONLY);
  }

  @Test
  void mutatedHeadersWithValidChecksums_leaveLaterTrafficDecodable() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    InterceptingPlugin plugin =
        new InterceptingPlugin() {
          private int frameCount;

          @Override
          List<byte[]> interceptFrame(byte[] frame) {
            if (++frameCount > 1000) {
              return List.of(frame);
            }
            int length = frame.length - Integer.BYTES;
            byte[] mutated = frame.clone();
            mutated[frameCount % Math.min(32, length)] ^= (byte) random.nextInt(1, 256);
            CRC32 checksum = new CRC32();
            checksum.update(mutated, 0, length);
            return List.of(
                ByteBuffer.wrap(mutated).putInt(length, (int) checksum.getValue()).array(), frame);
          }
        };
    Report report = runScenario(createSmallScenario(), plugin);
    assertThat(report.json().at("/phone_counters/frames_unknown").asLong()).isPositive();
    assertThat(report.getFullShareFrom(14)).isEqualTo(1);
  }

  @Test
  void decodedGeneration_isNeverRequestedForRepair() throws IOException {
    List<Boolean> wasStoredByRequest = new ArrayList<>();
    InterceptingPlugin plugin =
        new InterceptingPlugin() {
          @Override
          PhoneNode createVictim(
              PhoneConfig config,
              PhoneHost host,
              PhoneListener listener,
              ContentStore store,
              ContentEngine engine) {
            Object observedHost =
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {PhoneHost.class},
                    (proxy, method, arguments) -> {
                      if (method.getName().equals("sendFrame")
                          && Frame.parseFrame((byte[]) arguments[0]).body()
                              instanceof FrameBody.Feedback feedback) {
                        feedback
                            .deficits()
                            .forEach(
                                deficit ->
                                    wasStoredByRequest.add(
                                        store.getContent(deficit.generationId()) != null));
                      }
                      return method.invoke(host, arguments);
                    });
            return super.createVictim(config, (PhoneHost) observedHost, listener, store, engine);
          }
        };
    runScenario(
        createSmallScenario("layout.0.phones=8", "phones.loss=0.5", "phones.loss_burst_ms=40"),
        plugin);
    assertThat(wasStoredByRequest).containsOnly(false);
  }

  /** Returns those of the consecutive {@code generations} that {@code data} combines. */
  private static List<GenerationInfo> listWindow(
      List<GenerationInfo> generations, FrameBody.Data data) {
    WindowSymbol symbol = WindowSymbol.parseSymbol(data.bytes(), data.offset(), data.length(), 0);
    int end =
        generations.stream().map(GenerationInfo::id).toList().indexOf(data.generationId()) + 1;
    return generations.subList(Math.max(0, end - (symbol == null ? 1 : symbol.span())), end);
  }

  private void assertOnlyOneSegmentIsSkipped() throws IOException {
    Map<Integer, Outcome> outcomes = readOutcomes(VICTIM);
    for (int segment = 3; segment < 10; segment++) {
      assertThat(outcomes)
          .containsEntry(segment, segment == SEGMENT ? Outcome.SKIPPED : Outcome.FULL);
    }
  }

  /** Drops the victim's copies of records and symbols, from the radio and from the tower. */
  private static final class RecordFilter extends InterceptingPlugin {
    private final Predicate<SignedRecord> acceptsRecord;
    private final Predicate<FrameBody.Data> acceptsSymbol;
    int droppedCount;

    RecordFilter(Predicate<SignedRecord> acceptsRecord) {
      this(acceptsRecord, data -> true);
    }

    RecordFilter(Predicate<SignedRecord> acceptsRecord, Predicate<FrameBody.Data> acceptsSymbol) {
      this.acceptsRecord = acceptsRecord;
      this.acceptsSymbol = acceptsSymbol;
    }

    @Override
    List<byte[]> interceptFrame(byte[] frame) {
      Frame parsed = Frame.parseFrame(frame);
      if (parsed.body() instanceof FrameBody.RecordCopy copy) {
        List<SignedRecord> accepted = copy.records().stream().filter(acceptsRecord).toList();
        droppedCount += copy.records().size() - accepted.size();
        return accepted.isEmpty()
            ? List.of()
            : List.of(
                new Frame(
                        parsed.senderId(),
                        parsed.block(),
                        parsed.fromHead(),
                        parsed.powerDbm(),
                        parsed.clockUs(),
                        parsed.tag(),
                        new FrameBody.RecordCopy(accepted))
                    .toBytes());
      }
      boolean isDropped = parsed.body() instanceof FrameBody.Data data && !acceptsSymbol.test(data);
      droppedCount += isDropped ? 1 : 0;
      return isDropped ? List.of() : List.of(frame);
    }

    @Override
    boolean acceptsTowerMessage(byte[] bytes) {
      DownlinkMessage message = DownlinkMessage.parseMessage(bytes);
      boolean isDropped =
          (message instanceof DownlinkMessage.RecordDelivery delivery
                  && !acceptsRecord.test(delivery.record()))
              || (message instanceof DownlinkMessage.Stripe stripe
                  && !stripe.symbols().stream()
                      .map(
                          symbol ->
                              new FrameBody.Data(stripe.generationId(), symbol, 0, symbol.length))
                      .allMatch(acceptsSymbol));
      droppedCount += isDropped ? 1 : 0;
      return !isDropped;
    }
  }
}
