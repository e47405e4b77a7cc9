package org.gareplay.protocol.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.lease.TestHeads;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests wait for the only downloader slot that is open to them. */
class DirectDownloadsTest {
  private final TestNetwork network = new TestNetwork();
  private final long nowUs = network.getNowUs();
  private final TestEdge host = network.edges.get(0);
  private final List<TestPhone> phones = Stream.generate(network::addMember).limit(3).toList();
  private final ContentCatalogue catalogue = new ContentCatalogue(host, new RlncContentEngine());
  private final DownloaderBudget downloaders = new DownloaderBudget();
  private final Counters counters = new Counters();
  private final DirectDownloads downloads =
      new DirectDownloads(
          catalogue, new Downlink(host, counters), downloaders, new SplittableRandom(1), counters);
  private final TestSegment live = storeSegment(LIVE_ID);

  @BeforeEach
  void closeSlots() {
    catalogue.addRecord(network.origin.publishDirectory(false));
    downloads.setBudget(1, 100);
    downloaders.setLimits(0, 0);
  }

  @Test
  void shouldGiveFreeSlotToCheapestRescue() {
    addRequest(0, live, 9);
    addRequest(1, live, 2);
    addRequest(2, live, 5);

    assertThat(serveRequests(10_000, false)).containsExactly(1);
  }

  @Test
  void shouldGiveFreeSlotToLiveVideoBeforeCheaperSavedVideo() {
    TestSegment saved = storeSegment(TestOrigin.UPLOAD_ID);
    catalogue.addRecord(network.origin.publishClip("goal", List.of(saved)));
    addRequest(0, saved, 1);
    addRequest(1, live, 9);

    assertThat(serveRequests(10_000, false)).containsExactly(1);
  }

  @Test
  void shouldDropRequestWhoseAnswerWouldBeLate() {
    addRequest(0, live, 1);

    assertThat(serveRequests(SECOND_US, false)).isEmpty();
  }

  @Test
  void shouldServeNobodyWhileTowerIsCongested() {
    addRequest(0, live, 1);

    assertThat(serveRequests(10_000, true)).isEmpty();
    assertThat(serveRequests(20_000, false)).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 1"})
  void shouldReplaceOnlyWaitingRequestForSameGeneration(int firstIndex, int expectedStripeCount) {
    catalogue.addGeneration(nowUs, live.getGeneration(0), live.record(), live.contents().get(0));
    Session session = TestHeads.createSession(0);
    downloads.addRequest(nowUs, session, false, createRequest(live, firstIndex, 1));
    downloads.addRequest(nowUs, session, false, createRequest(live, 1, 1));
    serveRequests(10_000, false);

    assertThat(phones.get(0).listDownlink(DownlinkMessage.Stripe.class))
        .hasSize(expectedStripeCount);
  }

  private TestSegment storeSegment(int streamId) {
    TestSegment segment = network.origin.captureSegment(streamId, 40_000, false);
    catalogue.addRecord(segment.record());
    catalogue.addGeneration(
        nowUs, segment.getGeneration(1), segment.record(), segment.contents().get(1));
    return segment;
  }

  private void addRequest(int phoneId, TestSegment segment, int symbolCount) {
    downloads.addRequest(
        nowUs, TestHeads.createSession(phoneId), false, createRequest(segment, 1, symbolCount));
  }

  private static UplinkMessage.SymbolRequest createRequest(
      TestSegment segment, int generationIndex, int symbolCount) {
    return new UplinkMessage.SymbolRequest(
        segment.getManifest().segment(),
        List.of(new Deficit(segment.getGeneration(generationIndex).id(), symbolCount)));
  }

  /** Opens one slot after {@code delayUs}, and returns the phones that have received symbols. */
  private List<Integer> serveRequests(long delayUs, boolean congested) {
    double slotCount = 1.5 / DownloaderBudget.getOptionalLimit(1);
    downloaders.setLimits(slotCount, slotCount);
    downloads.serveRequests(nowUs + delayUs, congested);
    network.runFor(TestNetwork.TOWER_DELAY_US);
    return phones.stream()
        .filter(phone -> phone.getTowerVideoBytes() > 0)
        .map(phone -> phone.id)
        .toList();
  }
}
