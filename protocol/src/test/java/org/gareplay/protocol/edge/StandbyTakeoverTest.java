package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The tower is too slow for the edge to replace a head within a second. */
class StandbyTakeoverTest {
  private static final long TOWER_DELAY_US = 450_000;

  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);
  private List<TestPhone> heads;
  private List<TestPhone> standbys;

  private void startStream(int phoneCount) {
    for (int count = 0; count < phoneCount; count++) {
      network.addViewer().setTowerDelayUs(TOWER_DELAY_US);
    }
    network.runFor(4 * SECOND_US);
    network.streamSegments(2);
    network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 100_000, false));
    network.runFor(SECOND_US - 300_000);
    heads = network.listHeads();
    standbys = network.phones.stream().filter(TestPhone::isStandby).toList();
    network.phones.forEach(TestPhone::clearTraffic);
  }

  private List<TestPhone> listTransmittingStandbys() {
    return standbys.stream()
        .filter(phone -> phone.getStatus().head())
        .filter(phone -> phone.listBroadcasts(FrameBody.Data.class).size() > 1)
        .toList();
  }

  static Stream<Arguments> listFaults() {
    return Stream.of(
        createCase("crash", phone -> phone.running = false),
        createCase("no tower link", phone -> phone.towerConnected = false),
        createCase("no transmitter", phone -> phone.transmitFilter = frame -> null),
        createCase("no receiver", phone -> phone.receiveFilter = frame -> false));
  }

  private static Arguments createCase(String name, Consumer<TestPhone> fault) {
    return arguments(name, fault);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listFaults")
  void shouldReplaceThreeHeadsWithoutTower(String name, Consumer<TestPhone> fault) {
    startStream(15);
    heads.subList(0, 3).forEach(fault);
    network.runFor(SECOND_US);
    List<TestPhone> replacements = listTransmittingStandbys();
    assertThat(replacements)
        .as(name)
        .hasSize(3)
        .flatMap(phone -> phone.listDownlink(DownlinkMessage.Stripe.class))
        .noneMatch(stripe -> stripe.quota() > 0);

    network.runFor(3 * SECOND_US);
    assertThat(edge.listFailedHeadIds())
        .hasSameElementsAs(heads.stream().limit(3).map(phone -> phone.id).toList());
    assertThat(network.listHeads())
        .map(phone -> phone.id)
        .hasSize(heads.size())
        .hasSameElementsAs(edge.listHeadIds());
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listFaults")
  void shouldSkipStandbysThatFailedWithHead(String name, Consumer<TestPhone> fault) {
    startStream(15);
    fault.accept(heads.get(0));
    standbys.stream().skip(1).forEach(fault);
    network.runFor(SECOND_US);

    assertThat(listTransmittingStandbys()).as(name).contains(standbys.get(0));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listFaults")
  void shouldReplaceLoneHeadWithLoneStandby(String name, Consumer<TestPhone> fault) {
    edge.setCapacity(TestNetwork.RADIO, 100, 4);
    startStream(2);
    assertThat(heads).hasSize(1);
    fault.accept(heads.get(0));
    network.runFor(SECOND_US);

    assertThat(listTransmittingStandbys()).as(name).hasSize(1);
  }

  @Test
  void shouldNotTakeOverFromHeadThatOnlyOthersHear() {
    startStream(15);
    standbys.forEach(phone -> phone.receiveFilter = frame -> frame.senderId() != heads.get(0).id);
    network.runFor(5 * SECOND_US);

    assertThat(network.listHeads()).isEqualTo(heads);
    assertThat(edge.removals).isEmpty();
  }

  @Test
  void shouldSendNoReportsWhileAllHeadsAreHeard() {
    startStream(15);
    network.runFor(5 * SECOND_US);

    assertThat(network.listBroadcasts(FrameBody.ServiceReport.class)).isEmpty();
  }

  @Test
  void shouldSendNoReportsForHeadThatEdgeRenewsInTime() {
    startStream(15);
    network.phones.forEach(phone -> phone.setTowerDelayUs(TOWER_DELAY_US / 2));
    network.runFor(5 * SECOND_US);
    standbys.forEach(phone -> phone.receiveFilter = frame -> frame.senderId() != heads.get(0).id);
    network.phones.forEach(TestPhone::clearTraffic);
    network.runFor(5 * SECOND_US);

    assertThat(network.listBroadcasts(FrameBody.ServiceReport.class)).isEmpty();
    assertThat(network.listHeads()).isEqualTo(heads);
  }

  @Test
  void shouldKeepHeadWhoseImpairmentIsForged() {
    startStream(15);
    TestPhone head = heads.get(0);
    long startUs = network.getNowUs();
    network.repeatTask(
        20_000,
        () -> {
          int ageMs = 800 + (int) (network.getNowUs() - startUs) / 1000;
          FrameBody report =
              new FrameBody.ServiceReport(
                  0, false, List.of(new FrameBody.ServiceReport.Age(head.id, ageMs)));
          byte[] frame =
              new Frame(head.id, 0, true, 15, (int) network.getNowUs(), report).toBytes();
          standbys.forEach(standby -> standby.receiveBytes(frame));
        });
    network.runFor(5 * SECOND_US);

    assertThat(edge.getCounter("head_takeovers")).isPositive();
    assertThat(edge.listHeadIds()).hasSameElementsAs(heads.stream().map(h -> h.id).toList());
  }
}
