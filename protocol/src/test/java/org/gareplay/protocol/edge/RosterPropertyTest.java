package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gareplay.protocol.edge.RandomFaultRun.Faults;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork.Interceptor;
import org.gareplay.protocol.testing.TestNetwork.Link;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the properties of {@link RandomFaultRun}, and that planted errors violate each. */
class RosterPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("gareplay.rosterSeedCount", 24);
  private static final Interceptor UNCHANGED = (link, bytes) -> List.of(bytes);

  static Stream<Arguments> listRuns() {
    return Stream.of(
            listRuns(Faults.ALL, 0, SEED_COUNT),
            listRuns(Faults.DATABLE, SEED_COUNT, 2 * SEED_COUNT),
            listRuns(Faults.WITH_EDGE, 0, 2 * SEED_COUNT))
        .flatMap(runs -> runs);
  }

  private static Stream<Arguments> listRuns(Faults faults, long firstSeed, int seedCount) {
    return LongStream.range(firstSeed, firstSeed + seedCount)
        .mapToObj(seed -> arguments(faults, seed));
  }

  @ParameterizedTest(name = "{0} {1}")
  @MethodSource("listRuns()")
  void shouldStartOneSenderWithinOneSecondOfEachFaultAndReturnToFiveHeads(
      Faults faults, long seed) {
    new RandomFaultRun(seed, UNCHANGED).assertFailovers(faults);
  }

  static Stream<Arguments> listPlantedErrors() {
    return Stream.of(
        arguments(
            "standbys learn of no faulty link",
            (Interceptor)
                (link, bytes) ->
                    link == Link.RADIO
                            && Frame.parseFrame(bytes).body() instanceof FrameBody.ServiceReport
                        ? List.of()
                        : dropDownlink(DownlinkMessage.ServiceEvidence.class)
                            .interceptMessage(link, bytes),
            RandomFaultRun.LATE_START),
        arguments(
            "no phone is dismissed",
            dropDownlink(DownlinkMessage.Dismissal.class),
            RandomFaultRun.WRONG_SENDERS),
        arguments(
            "no phone is appointed or ranked again",
            dropDownlink(DownlinkMessage.HeadAssignment.class),
            RandomFaultRun.LATE_START),
        arguments(
            "phone 0 is never heard",
            (Interceptor)
                (link, bytes) ->
                    link == Link.RADIO && Frame.parseFrame(bytes).senderId() == 0
                        ? List.of()
                        : List.of(bytes),
            RandomFaultRun.FALSE_REMOVAL));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listPlantedErrors")
  void shouldDetectPlantedError(String name, Interceptor error, String expectedViolation) {
    Stream<Throwable> failures =
        LongStream.range(0, SEED_COUNT)
            .mapToObj(
                seed ->
                    catchThrowable(
                        () -> new RandomFaultRun(seed, error).assertFailovers(Faults.ALL)));

    assertThat(
            failures.anyMatch(
                failure -> failure != null && failure.toString().contains(expectedViolation)))
        .as(name)
        .isTrue();
  }

  private static Interceptor dropDownlink(Class<? extends DownlinkMessage> type) {
    return (link, bytes) ->
        link == Link.DOWNLINK && type.isInstance(DownlinkMessage.parseMessage(bytes))
            ? List.of()
            : List.of(bytes);
  }
}
