package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Phones move between sites that are out of each other's radio range. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class WalkingTest {
  private static final int TOTAL_DOWNLOADER_LIMIT = 34;
  private static final int CONCOURSE = 2;
  private static final int SEGMENT_BYTES = 5 * UplinkMessage.SymbolRequest.MAX_LAYER_BYTES / 4;

  private final TestNetwork network;
  private final Map<Integer, Integer> sitesByPhoneId = new HashMap<>();
  private final List<TestPhone> homePhones;

  WalkingTest(int sectorCount) {
    List<VenueMap.Block> blocks =
        List.of(new VenueMap.Block(0, 0, 0), new VenueMap.Block(200, 0, sectorCount - 1));
    network = new TestNetwork(new VenueMap(blocks, 1));
    homePhones = addViewers(0, 12);
  }

  private List<TestPhone> addViewers(int block, int count) {
    List<TestPhone> phones =
        Stream.generate(() -> network.addPhone(network.createConfig(block, 16 << 20)))
            .limit(count)
            .toList();
    for (TestPhone phone : phones) {
      phone.subscribeStream("live");
      phone.receiveFilter =
          frame -> sitesByPhoneId.get(frame.senderId()).equals(sitesByPhoneId.get(phone.id));
    }
    movePhones(phones, block);
    return phones;
  }

  private void movePhones(List<TestPhone> phones, int site) {
    phones.forEach(phone -> sitesByPhoneId.put(phone.id, site));
  }

  /** The dependent layers are too large for direct downloads. */
  private void streamSegments(int count) {
    for (int index = 0; index < count; index++) {
      network.origin.publishSegment(
          network.origin.captureSegment(TestOrigin.LIVE_ID, SEGMENT_BYTES, false));
      network.runFor(SEGMENT_US);
    }
  }

  private void assertFullQuality() {
    network.phones.forEach(phone -> phone.playouts.clear());
    streamSegments(2);
    network.assertAllSegmentsFull(2);
  }

  private List<TestPhone> listHomePhones(boolean head) {
    return homePhones.stream().filter(phone -> phone.getStatus().head() == head).toList();
  }

  /** Returns the {@code phones} that receive video from the tower during two more segments. */
  private List<TestPhone> listSuppliers(List<TestPhone> phones) {
    phones.forEach(TestPhone::clearTraffic);
    assertFullQuality();
    return phones.stream().filter(phone -> phone.getTowerVideoBytes() > 0).toList();
  }

  private static void reportDownlink(TestPhone phone, int kbps) {
    phone.uplinkFilter =
        message ->
            message instanceof UplinkMessage.Status status
                ? new UplinkMessage.Status(
                    status.sentAtUs(),
                    status.requestedAtUs(),
                    status.ticket(),
                    status.block(),
                    status.streamId(),
                    status.batteryPercent(),
                    status.headDutyAllowed(),
                    status.versions(),
                    new UplinkMessage.RadioReport(
                        status.radio().reach(), status.radio().placement(), kbps),
                    status.playback(),
                    status.claim())
                : message;
  }

  @BeforeEach
  void startStream() {
    int downloaderLimit = TOTAL_DOWNLOADER_LIMIT / network.edges.size();
    network.edges.forEach(edge -> edge.setCapacity(TestNetwork.RADIO, 100, downloaderLimit));
    addViewers(1, 8);
    network.runFor(SEGMENT_US);
    streamSegments(1);
  }

  @ParameterizedTest
  @ValueSource(floats = {-60, RadioProfile.NO_RSSI})
  void shouldReplaceHeadsThatWalkToAnotherBlockTogether(float rssiDbm) {
    network.phones.forEach(phone -> phone.rssiDbm = rssiDbm);
    List<TestPhone> walkers = listHomePhones(true);
    movePhones(walkers, 1);
    streamSegments(6);
    assertThat(walkers).hasSize(5).allMatch(phone -> phone.getStatus().block() == 1);
    assertFullQuality();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void shouldReplaceHeadsThatLeaveTogetherAndHearEachOther(int headCount) {
    List<TestPhone> walkers = listHomePhones(true).subList(0, headCount);
    movePhones(walkers, CONCOURSE);
    streamSegments(7);

    assertThat(listHomePhones(true)).isNotEmpty().doesNotContainAnyElementsOf(walkers);
    assertFullQuality();
  }

  @Test
  void shouldLeaveDownloaderPermitsToPhonesThatDownloadAtAnotherSectorsEdge() {
    assumeTrue(network.edges.size() == 2, "requires two sectors");
    List<TestPhone> walkers = listHomePhones(false).subList(0, 5);
    walkers.forEach(phone -> reportDownlink(phone, 2500));
    movePhones(walkers, 1);
    streamSegments(3);
    assertThat(network.edges.get(0).listHeadIds()).hasSize(5);

    movePhones(walkers, CONCOURSE);
    streamSegments(6);

    assertThat(listSuppliers(walkers)).hasSize(3).allMatch(phone -> phone.getStatus().block() == 1);
    assertThat(network.edges.get(0).listHeadIds()).as("half of 12.75 - 3 permits").hasSize(4);
  }

  @Test
  void shouldKeepOnlyHeadThatHearsDistantBlockWithoutSignalStrength() {
    TestPhone head = listHomePhones(true).get(0);
    homePhones.stream().filter(phone -> phone != head).forEach(phone -> phone.running = false);
    streamSegments(2);
    head.rssiDbm = RadioProfile.NO_RSSI;
    head.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Data);
    streamSegments(6);

    assertThat(head.getStatus().block()).isZero();
  }

  @ParameterizedTest
  @ValueSource(floats = {-60, RadioProfile.NO_RSSI})
  void shouldSupplyRemoteGroupOnceUntilItReturns(float rssiDbm) {
    network.phones.forEach(phone -> phone.rssiDbm = rssiDbm);
    List<TestPhone> walkers = listHomePhones(false).subList(0, 5);
    movePhones(walkers, CONCOURSE);
    streamSegments(5);
    assertThat(listSuppliers(walkers)).hasSize(1);

    movePhones(walkers, 0);
    streamSegments(3);
    walkers.forEach(TestPhone::clearTraffic);
    assertFullQuality();
    assertThat(walkers)
        .filteredOn(phone -> !phone.getStatus().head())
        .isNotEmpty()
        .allMatch(phone -> phone.getTowerVideoBytes() == 0);
  }

  @Test
  void shouldReplaceHeadsThatLeaveWithRemoteGroup() {
    List<TestPhone> walkers = new ArrayList<>(listHomePhones(true).subList(0, 1));
    walkers.addAll(listHomePhones(false).subList(0, 3));
    movePhones(walkers, CONCOURSE);
    streamSegments(7);
    assertThat(listHomePhones(true)).hasSize(5).doesNotContainAnyElementsOf(walkers);
    assertThat(listSuppliers(walkers)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "6, 2"})
  void shouldAddSecondCopyOnlyForSecondGroup(int phoneCount, int expectedSupplierCount) {
    List<TestPhone> secondGroup = addViewers(0, phoneCount);
    movePhones(listHomePhones(false).subList(0, 3), CONCOURSE);
    streamSegments(5);
    movePhones(secondGroup, CONCOURSE + 1);
    streamSegments(7);
    network.phones.forEach(TestPhone::clearTraffic);
    streamSegments(1);

    assertThat(network.phones)
        .filteredOn(
            phone ->
                phone.listDownlink(DownlinkMessage.Stripe.class).stream()
                    .anyMatch(stripe -> stripe.optional() && !stripe.live()))
        .hasSize(expectedSupplierCount);
  }

  @Test
  void shouldSupplyThroughFastestDownlink() {
    List<TestPhone> walkers = listHomePhones(false).subList(0, 5);
    walkers.forEach(phone -> reportDownlink(phone, phone == walkers.get(3) ? 8000 : 2000));
    movePhones(walkers, CONCOURSE);
    streamSegments(5);
    assertThat(listSuppliers(walkers)).containsExactly(walkers.get(3));
  }

  @Test
  void shouldStripeOverDownlinksThatAreSlowerThanTheStream() {
    List<TestPhone> walkers = listHomePhones(false).subList(0, 5);
    walkers.forEach(phone -> reportDownlink(phone, 2500));
    movePhones(walkers, CONCOURSE);
    streamSegments(5);
    // Each downlink carries half of the nominal 4 Mbit/s, so no supplier decodes by itself.
    assertThat(listSuppliers(walkers))
        .hasSize(3)
        .allMatch(phone -> phone.getTowerVideoBytes() < 0.6 * 2 * SEGMENT_BYTES);
  }

  @Test
  void shouldNotSupplySinglePhoneThatClaimsToBeRemote() {
    TestPhone phone = listHomePhones(false).get(0);
    movePhones(List.of(phone), CONCOURSE);
    network.repeatTask(
        SEGMENT_US / 10, () -> phone.receiveFromMember(new FrameBody.Beacon(true, 0, 0)));
    streamSegments(6);
    assertThat(phone.listUplink(UplinkMessage.Status.class))
        .anyMatch(status -> status.radio().placement() == Placement.REMOTE);
    assertThat(network.edges.get(0).getCounter("remote_suppliers")).isZero();
  }
}
