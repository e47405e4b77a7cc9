package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.testing.TestWindows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member decodes short segments from injected frames. No edge holds them, and {@link TestPhone}
 * fails any test in which wrong bytes are played.
 */
class WindowCodeTest {
  private static final int SEGMENT_MS = 200;

  /** Random combinations are linearly dependent with a probability of 256 to the minus this. */
  private static final int SURPLUS_COUNT = 2;

  private static final int SPAN_OFFSET = 4;
  private static final int CHECKSUM_OFFSET = 5;
  private static final int HEADER_BYTES = 11;

  private final TestNetwork network = new TestNetwork();
  private final TestPhone phone = network.addMember();
  private final SplittableRandom random = new SplittableRandom(1);

  WindowCodeTest() {
    network.origin.format = new StreamFormat(SEGMENT_MS, SEGMENT_MS, List.of(4000));
    network.origin.publishDirectory(false);
    network.runFor(SECOND_US);
  }

  @Property(tries = 60, seed = "1")
  void shouldDecodeAnyLossPatternFromEnoughSymbols(
      @ForAll @IntRange(min = 1, max = 5) int segmentCount,
      @ForAll @IntRange(max = 100) int lossPercent,
      @ForAll long seed) {
    WindowCodeTest trial = new WindowCodeTest();
    SplittableRandom losses = new SplittableRandom(seed);
    List<TestSegment> segments = new ArrayList<>();
    List<FrameBody.Data> frames = new ArrayList<>();
    int[] lostCounts = new int[segmentCount];
    for (int index = 0; index < segmentCount; index++) {
      TestSegment segment = trial.captureSegment(losses.nextInt(16, 60_000));
      segments.add(segment);
      trial.phone.receiveRecord(segment.record());
      for (int generation = 0; generation < segment.contents().size(); generation++) {
        for (FrameBody.Data frame : segment.encodeSymbols(generation, 0)) {
          if (losses.nextInt(100) < lossPercent) {
            lostCounts[index]++;
          } else {
            frames.add(frame);
          }
        }
      }
    }
    // Each lost symbol is replaced by one of a random window that contains its segment.
    for (int index = 0; index < segmentCount; index++) {
      for (int count = 0; count < lostCounts[index] + SURPLUS_COUNT; count++) {
        frames.addAll(
            TestWindows.encodeSymbols(
                segments.subList(
                    losses.nextInt(index + 1), losses.nextInt(index, segmentCount) + 1),
                1,
                losses));
      }
    }
    Collections.shuffle(frames, new Random(seed));
    frames.forEach(trial.phone::receiveFromHead);

    assertThat(trial.playSegments()).hasSize(segmentCount).containsOnly(Outcome.FULL);
  }

  @ParameterizedTest
  @CsvSource({"7, FULL", "4, KEY_ONLY"})
  void shouldRepairEarlierSegmentFromSurplusOfLaterOne(int symbolCount, Outcome expected) {
    List<TestSegment> segments = List.of(receiveSegment(5), receiveSegment(0), receiveSegment(0));
    encodeSymbols(segments, symbolCount).forEach(phone::receiveFromHead);

    assertThat(playSegments()).containsExactly(expected, Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldNotLetLostSegmentBlockLaterOnes() {
    List<TestSegment> segments = List.of(receiveSegment(15), receiveSegment(3), receiveSegment(3));
    encodeSymbols(segments, 8).forEach(phone::receiveFromHead);
    encodeSymbols(segments.subList(1, 3), 6 + SURPLUS_COUNT).forEach(phone::receiveFromHead);

    assertThat(playSegments()).containsExactly(Outcome.KEY_ONLY, Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldUseSymbolsThatArriveBeforeManifestOfEarlierSegment() {
    TestSegment first = captureSegment(40_000);
    List<TestSegment> segments = List.of(first, receiveSegment(3));
    encodeSymbols(segments, 6 + SURPLUS_COUNT).forEach(phone::receiveFromHead);
    phone.receiveSegment(first, 3);

    assertThat(playSegments()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  /** The symbols have random payloads, so any that counted would pollute the window. */
  @ParameterizedTest
  @ValueSource(strings = {"checksum", "span", "length"})
  void shouldIgnoreSymbolsWithWrongHeader(String field) {
    List<TestSegment> segments = List.of(receiveSegment(3), receiveSegment(3));
    List<FrameBody.Data> forged = encodeSymbols(segments, 255);
    for (int index = 0; index < forged.size(); index++) {
      byte[] bytes = randomizePayload(forged.get(index)).bytes();
      bytes[CHECKSUM_OFFSET] ^= (byte) (field.equals("checksum") ? index + 1 : 0);
      bytes[SPAN_OFFSET] ^= (byte) (field.equals("span") ? index + 1 : 0);
      int length =
          field.equals("length")
              ? (index % 2 == 0 ? index / 2 : bytes.length - index)
              : bytes.length;
      phone.receiveFromMember(
          new FrameBody.Data(forged.get(index).generationId(), bytes, 0, length));
    }
    encodeSymbols(segments, 6 + SURPLUS_COUNT).forEach(phone::receiveFromHead);

    assertThat(playSegments()).containsExactly(Outcome.FULL, Outcome.FULL);
    assertThat(phone.getCounter("generations_polluted")).isZero();
  }

  @Test
  void shouldRejectFirstSymbolOfWindowWithWrongChecksum() {
    FrameBody.Data frame = encodeSymbols(List.of(receiveSegment(3), receiveSegment(3)), 1).get(0);
    frame.bytes()[CHECKSUM_OFFSET]++;
    phone.receiveFromMember(frame);

    assertThat(phone.getCounter("symbols_malformed")).isOne();
  }

  /** The phone holds 512 symbols whose windows it does not know yet. */
  @Test
  void shouldNotLetOverlongSpansDisplaceHeldSymbols() {
    TestSegment first = captureSegment(40_000);
    List<TestSegment> segments = List.of(first, receiveSegment(3));
    encodeSymbols(segments, 6 + SURPLUS_COUNT).forEach(phone::receiveFromHead);
    for (FrameBody.Data frame : encodeSymbols(segments, 600)) {
      frame.bytes()[SPAN_OFFSET] = WindowSymbol.MAX_SPAN + 1;
      phone.receiveFromMember(frame);
    }
    phone.receiveSegment(first, 3);

    assertThat(playSegments()).containsExactly(Outcome.FULL, Outcome.FULL);
    assertThat(phone.getCounter("symbols_malformed")).isEqualTo(600);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 30})
  void shouldDecodeDespitePollutedSymbols(int pollutedCount) {
    List<TestSegment> segments = List.of(receiveSegment(3), receiveSegment(3));
    encodeSymbols(segments, pollutedCount)
        .forEach(frame -> receiveFromPolluter(randomizePayload(frame)));
    encodeSymbols(segments, 20).forEach(phone::receiveFromHead);

    assertThat(playSegments()).containsExactly(Outcome.FULL, Outcome.FULL);
    assertThat(phone.getCounter("generations_polluted")).isPositive();
  }

  @Test
  void shouldNotPlaySolutionOfPollutedSymbols() {
    List<TestSegment> segments = List.of(receiveSegment(3), receiveSegment(3));
    encodeSymbols(segments, 30).forEach(frame -> receiveFromPolluter(randomizePayload(frame)));

    assertThat(playSegments()).containsExactly(Outcome.KEY_ONLY, Outcome.KEY_ONLY);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 30})
  void shouldTopUpSegmentsWhoseDeficitsPollutedSymbolsHide(int pollutedCount) {
    network.repeatTask(20_000, () -> phone.receiveFromHead(new FrameBody.Beacon(false, 0, 0)));
    List<TestSegment> segments = List.of(receiveSegment(3), receiveSegment(3));
    segments.forEach(network.origin::publishSegment);
    encodeSymbols(segments, pollutedCount)
        .forEach(frame -> receiveFromPolluter(randomizePayload(frame)));

    assertThat(playSegments()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  /** The later segment seems to have enough symbols, but they span one that no edge holds. */
  @ParameterizedTest
  @ValueSource(longs = {25_000, 150_000})
  void shouldTopUpSegmentWhoseWindowsSpanLostOne(long towerDelayUs) {
    phone.setTowerDelayUs(towerDelayUs);
    network.repeatTask(20_000, () -> phone.receiveFromHead(new FrameBody.Beacon(false, 0, 0)));
    network.runFor(10 * SECOND_US);
    List<TestSegment> segments = List.of(receiveSegment(15), receiveSegment(3));
    network.origin.publishSegment(segments.get(1));
    network.edges.forEach(edge -> edge.originConnected = false);
    encodeSymbols(segments, 8).forEach(phone::receiveFromHead);

    assertThat(playSegments()).startsWith(Outcome.KEY_ONLY, Outcome.FULL);
  }

  private TestSegment captureSegment(int byteCount) {
    network.runFor(1000L * SEGMENT_MS);
    return network.origin.captureSegment(LIVE_ID, byteCount, false);
  }

  /** Receives the next segment without {@code omittedCount} symbols of its dependent layer. */
  private TestSegment receiveSegment(int omittedCount) {
    TestSegment segment = captureSegment(40_000);
    phone.receiveSegment(segment, omittedCount);
    return segment;
  }

  private List<FrameBody.Data> encodeSymbols(List<TestSegment> segments, int symbolCount) {
    return TestWindows.encodeSymbols(segments, symbolCount, random);
  }

  private FrameBody.Data randomizePayload(FrameBody.Data frame) {
    byte[] bytes = new byte[frame.length()];
    random.nextBytes(bytes);
    System.arraycopy(frame.bytes(), 0, bytes, 0, HEADER_BYTES);
    return new FrameBody.Data(frame.generationId(), bytes, 0, bytes.length);
  }

  private void receiveFromPolluter(FrameBody.Data frame) {
    phone.receiveBytes(
        new Frame(TestPhone.NEIGHBOUR_ID + 1, 0, false, 15, (int) network.getNowUs(), frame)
            .toBytes());
  }

  /** Runs until the deadline of the newest segment, and returns all outcomes. */
  private List<Outcome> playSegments() {
    network.runFor(1000L * network.origin.playoutDelayMs + 50_000);
    return phone.listOutcomes();
  }
}
