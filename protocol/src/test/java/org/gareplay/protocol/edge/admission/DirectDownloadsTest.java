package org.gareplay.protocol.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.roster.TestHeads;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Requests wait for the only downloader permit that is open to them. */
class DirectDownloadsTest {
  private static final long TICK_US = 20_000;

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
  private final TestSegment live = storeSegment(LIVE_ID, 40_000);

  @BeforeEach
  void closePermits() {
    catalogue.addRecord(network.origin.publishDirectory(false));
    setDirectMbps(100);
    downloaders.setLimits(0, 0);
  }

  @Test
  void shouldGiveFreePermitToSmallestRequest() {
    addRequest(0, live, 9);
    addRequest(1, live, 2);
    addRequest(2, live, 5);

    assertThat(serveRequests(10_000, false)).containsExactly(1);
  }

  @Test
  void shouldGiveFreePermitToLiveVideoBeforeCheaperSavedVideo() {
    TestSegment saved = storeClip(1).get(0);
    addRequest(0, saved, 1);
    addRequest(1, live, 9);

    assertThat(serveRequests(10_000, false)).containsExactly(1);
  }

  @Test
  void shouldGrantEarlyRequestsHalfOfThePermitsAndNeverQueueThem() {
    double permitCount = 3.5 / DownloaderBudget.getOptionalLimit(1);
    downloaders.setLimits(permitCount, permitCount);
    UplinkMessage.SymbolRequest request = createRequest(live, 1, 2);
    for (int phoneId = 0; phoneId < 3; phoneId++) {
      downloads.addRequest(
          nowUs,
          TestHeads.createSession(phoneId),
          new UplinkMessage.SymbolRequest(request.segment(), request.deficits(), true));
    }
    downloads.serveRequests(nowUs + TICK_US, false);
    assertThat(downloaders.holdsPermit(1)).isTrue();
    assertThat(downloaders.holdsPermit(2)).isFalse();

    addRequest(2, live, 2);
    assertThat(downloaders.holdsPermit(2)).isTrue();
  }

  @Test
  void shouldGrantAnEarlyRequestWhileAClipDownloads() {
    downloaders.setLimits(10, 10);
    addRequest(0, storeClip(1).get(0), 1);
    UplinkMessage.SymbolRequest request = createRequest(live, 1, 2);

    downloads.addRequest(
        nowUs,
        TestHeads.createSession(1),
        new UplinkMessage.SymbolRequest(request.segment(), request.deficits(), true));

    assertThat(downloaders.holdsPermit(1)).isTrue();
  }

  @Test
  void shouldKeepAPermitFromClipsForLiveVideo() {
    double permitCount = 3.5 / DownloaderBudget.getOptionalLimit(1);
    downloaders.setLimits(permitCount, permitCount);
    TestSegment saved = storeClip(1).get(0);
    for (int phoneId = 0; phoneId < 3; phoneId++) {
      addRequest(phoneId, saved, 1);
    }
    downloads.serveRequests(nowUs + TICK_US, false);
    assertThat(downloaders.countBurstPermits()).isEqualTo(2);

    addRequest(2, live, 2);
    assertThat(downloaders.countBurstPermits()).isEqualTo(3);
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
    downloads.addRequest(nowUs, session, createRequest(live, firstIndex, 1));
    downloads.addRequest(nowUs, session, createRequest(live, 1, 1));
    serveRequests(10_000, false);

    assertThat(phones.get(0).listDownlink(DownlinkMessage.Stripe.class))
        .hasSize(expectedStripeCount);
  }

  /** The downlink is assumed to carry 4 Mbit/s, of which a head may use three quarters. */
  @ParameterizedTest
  @CsvSource({"false, 0, 4", "true, 0, 3", "true, 4, 0.75"})
  void shouldPaceSavedVideoByWhatStripesLeaveOfDownlink(
      boolean supplied, int stripedSymbolsPerTick, double expectedMbps) {
    List<TestSegment> clip = storeClip(12);
    Session session = TestHeads.createSession(0);
    if (supplied) {
      downloaders.beginDownload(session.phoneId);
    }
    for (TestSegment segment : clip) {
      downloads.addRequest(nowUs, session, createRequest(segment, 1, 0xffff));
    }
    Downlink stripes = new Downlink(host, new Counters());
    List<byte[]> symbols = Collections.nCopies(stripedSymbolsPerTick, new byte[1]);
    long rampBytes = 0;
    downloaders.setLimits(10, 10);
    for (long elapsedUs = 0; elapsedUs < 3 * SECOND_US; elapsedUs += TICK_US) {
      rampBytes = elapsedUs == SECOND_US ? getDownloadedBytes() : rampBytes;
      stripes.sendStripe(session, new DownlinkMessage.Stripe(0, 0, true, symbols.size(), symbols));
      downloads.serveRequests(nowUs + elapsedUs, false);
      session.onStatus(nowUs + elapsedUs, session.getStatus());
      TestHeads.confirmMessages(nowUs + elapsedUs, session, nowUs + elapsedUs - TICK_US);
    }

    assertThat(8e-6 * (getDownloadedBytes() - rampBytes) / 2).isCloseTo(expectedMbps, within(0.4));
  }

  @Test
  void shouldStopAtSendWindowUntilDownloadsAreConfirmed() {
    Session session = TestHeads.createSession(0);
    downloaders.beginDownload(session.phoneId);
    downloaders.setLimits(10, 10);
    storeClip(4)
        .forEach(
            segment -> downloads.addRequest(nowUs, session, createRequest(segment, 1, 0xffff)));
    for (long elapsedUs = 0; elapsedUs < SECOND_US; elapsedUs += TICK_US) {
      downloads.serveRequests(nowUs + elapsedUs, false);
    }
    long unconfirmedBytes = getDownloadedBytes();
    assertThat(unconfirmedBytes).isBetween(10_000L, 100_000L);

    TestHeads.confirmMessages(nowUs + SECOND_US, session, nowUs + SECOND_US - TICK_US);
    downloads.serveRequests(nowUs + SECOND_US, false);
    assertThat(getDownloadedBytes()).isGreaterThan(unconfirmedBytes);
  }

  /** Forty phones each lack ten symbols, and none has confirmed its answer yet. */
  @ParameterizedTest
  @CsvSource({"false, 11, 90000", "true, 11, 30000", "false, 9, 30000"})
  void shouldLetOnlyLateTopUpsExceedWindowOfStripes(
      boolean early, int congestionAgeS, long expectedBytes) {
    downloads.serveRequests(nowUs - congestionAgeS * SECOND_US, true);
    downloads.serveRequests(nowUs, false);
    downloaders.setLimits(100, 100);
    downloads.setMinWindowBytes(30_000);
    UplinkMessage.SymbolRequest request = createRequest(live, 1, 10);
    for (int count = 0; count < 40; count++) {
      Session session = TestHeads.createSession(network.addMember().id);
      downloads.addRequest(
          nowUs,
          session,
          new UplinkMessage.SymbolRequest(request.segment(), request.deficits(), early));
    }

    long answerBytes = 10L * live.getGeneration(1).getSymbolBytes();
    assertThat(getDownloadedBytes()).isBetween(expectedBytes, expectedBytes + answerBytes);
  }

  @Test
  void shouldPassOnlyPermitBetweenLongRecoveries() {
    List<Long> byteCounts = recoverForTenSeconds(2, 1.5 / DownloaderBudget.getOptionalLimit(1), 0);

    assertThat(byteCounts).allMatch(byteCount -> byteCount > 1_000_000);
  }

  /** Direct downloads have 3 Mbit/s of a sector of 10, and three downlinks carry 12. */
  @ParameterizedTest
  @CsvSource({"0, 7.5, 10", "6, 2.5, 4.5"})
  void shouldGiveRecoveryTheBandwidthThatStripesLeave(
      double stripeMbps, double minMbps, double maxMbps) {
    setDirectMbps(3);

    List<Long> byteCounts = recoverForTenSeconds(3, 10, stripeMbps);

    assertThat(8e-7 * byteCounts.stream().mapToLong(Long::longValue).sum())
        .isBetween(minMbps, maxMbps);
  }

  @Test
  void shouldFetchAnEarlierSegmentOfATopUpAndWaitForIt() {
    TestSegment earlier = network.origin.captureSegment(LIVE_ID, 40_000, false);
    TestSegment newest = storeSegment(LIVE_ID, 40_000);
    long earlierId = earlier.getGeneration(1).id();
    long newestId = newest.getGeneration(1).id();
    downloaders.setLimits(10, 10);

    downloads.addRequest(
        nowUs,
        TestHeads.createSession(0),
        new UplinkMessage.SymbolRequest(
            newest.getManifest().segment(),
            List.of(new Deficit(earlierId, 3), new Deficit(newestId, 2)),
            List.of(new Deficit(earlierId, 9), new Deficit(newestId, 9)),
            false,
            false));
    assertThat(host.originFetches).contains(earlier.getManifest().segment());
    catalogue.addGeneration(
        nowUs, earlier.getGeneration(1), earlier.record(), earlier.contents().get(1));
    serveRequests(TICK_US, false);

    assertThat(phones.get(0).listDownlink(DownlinkMessage.Stripe.class))
        .map(stripe -> stripe.symbols().size())
        .containsExactly(3, 2);
  }

  /** The key layer lacks 1 symbol beside windows, and 3 alone. */
  @ParameterizedTest
  @CsvSource({"417, 1, 2", "1083, 3, 0"})
  void shouldSendWhatAKeyLayerLacksAloneIfTheRestIsRefused(
      int stripeBytes, int expectedKeyCount, int expectedDependentCount) {
    catalogue.addGeneration(nowUs, live.getGeneration(0), live.record(), live.contents().get(0));
    setDirectMbps(0.2);
    downloaders.setLimits(10, 10);
    for (long timeUs = nowUs - 30 * SECOND_US; timeUs <= nowUs; timeUs += TICK_US) {
      downloads.getBudget().addTraffic(timeUs, stripeBytes, 300);
    }
    long keyId = live.getGeneration(0).id();
    long dependentId = live.getGeneration(1).id();

    downloads.addRequest(
        nowUs,
        TestHeads.createSession(0),
        new UplinkMessage.SymbolRequest(
            live.getManifest().segment(),
            List.of(new Deficit(keyId, 1), new Deficit(dependentId, 2)),
            List.of(new Deficit(keyId, 3), new Deficit(dependentId, 9)),
            false,
            false));
    serveRequests(10_000, false);

    assertThat(Stream.of(keyId, dependentId))
        .map(
            id ->
                phones.get(0).listDownlink(DownlinkMessage.Stripe.class).stream()
                    .filter(stripe -> stripe.generationId() == id)
                    .mapToInt(stripe -> stripe.symbols().size())
                    .sum())
        .containsExactly(expectedKeyCount, expectedDependentCount);
  }

  /** Of 667 kbit/s, control messages take 120, and stripes 65 % or 25 %. */
  @ParameterizedTest
  @CsvSource({"1083, false", "417, true"})
  void shouldServeOnlyKeyLayersWhereControlMessagesTakeWhatStripesLeave(
      int stripeBytes, boolean dependentServed) {
    catalogue.addGeneration(nowUs, live.getGeneration(0), live.record(), live.contents().get(0));
    setDirectMbps(0.2);
    downloaders.setLimits(10, 10);
    for (long timeUs = nowUs - 30 * SECOND_US; timeUs <= nowUs; timeUs += TICK_US) {
      downloads.getBudget().addTraffic(timeUs, stripeBytes, 300);
    }

    addRequest(0, live, 1);
    downloads.addRequest(nowUs, TestHeads.createSession(1), createRequest(live, 0, 1));

    assertThat(serveRequests(10_000, false))
        .isEqualTo(dependentServed ? List.of(0, 1) : List.of(1));
  }

  @Test
  void shouldLeavePermitToHeadOfSlowRecovery() {
    downloads.setSlowRecoveries(List.of(0), 1);

    assertThat(recoverForTenSeconds(2, 1.5 / DownloaderBudget.getOptionalLimit(1), 0))
        .containsOnly(0L);
    assertThat(downloads.needsRecoveryPermit(nowUs + 20 * SECOND_US)).isFalse();
    assertThat(downloads.needsRecoveryPermit(nowUs + 41 * SECOND_US)).isTrue();
  }

  @Test
  void shouldKeepPermitForRecoveryOutsideSlowBlocks() {
    downloads.setSlowRecoveries(List.of(1), 0);

    assertThat(recoverForTenSeconds(1, 10, 0)).allMatch(byteCount -> byteCount > 1_000_000);
    assertThat(downloads.needsRecoveryPermit(nowUs + 20 * SECOND_US)).isTrue();
  }

  /** Returns the bytes that each phone gets if it keeps asking for missed live segments. */
  private List<Long> recoverForTenSeconds(int phoneCount, double permitCount, double stripeMbps) {
    List<TestSegment> missed =
        Stream.generate(() -> storeSegment(LIVE_ID, 200_000)).limit(5).toList();
    List<Session> sessions =
        IntStream.range(0, phoneCount).mapToObj(TestHeads::createSession).toList();
    downloaders.setLimits(permitCount, permitCount);
    long startUs = nowUs + 10 * SECOND_US;
    for (long timeUs = startUs; timeUs < startUs + 10 * SECOND_US; timeUs += TICK_US) {
      for (Session session : sessions) {
        session.onStatus(timeUs, session.getStatus());
        TestHeads.confirmMessages(timeUs, session, timeUs - TICK_US);
        downloaders.recordContact(timeUs, session.phoneId, timeUs - TICK_US);
        for (TestSegment segment : missed) {
          downloads.addRequest(timeUs, session, createRequest(segment, 1, 0xffff));
        }
      }
      downloaders.expireDownloaders(timeUs);
      downloads.getBudget().addTraffic(timeUs, (long) (stripeMbps * TICK_US / Byte.SIZE), 0);
      downloads.serveRequests(timeUs, false);
    }
    network.runFor(TestNetwork.TOWER_DELAY_US);
    return phones.stream().limit(phoneCount).map(TestPhone::getTowerVideoBytes).toList();
  }

  @Test
  void shouldNotRepeatSavedSymbolsThatAreOnTheirWay() {
    TestSegment saved = storeClip(1).get(0);
    Session session = TestHeads.createSession(0);
    downloaders.setLimits(10, 10);
    for (long elapsedUs = 0; elapsedUs < SECOND_US / 5; elapsedUs += TICK_US) {
      downloads.addRequest(nowUs + elapsedUs, session, createRequest(saved, 1, 3));
      downloads.serveRequests(nowUs + elapsedUs, false);
    }

    assertThat(getDownloadedBytes()).isEqualTo(3L * saved.getGeneration(1).getSymbolBytes());
  }

  /** Of 2.3 permits a head holds one, and a second reaches into the reserved sixth. */
  @Test
  void shouldGiveReservedPermitToOneSavedDownloadThatHasWaited() {
    TestSegment saved = storeClip(1).get(0);
    downloaders.setLimits(2.3, 2.3);
    downloaders.beginDownload(99);
    addRequest(0, saved, 1);
    addRequest(1, saved, 2);

    downloads.serveRequests(nowUs + SECOND_US / 2, false);
    assertThat(getDownloadedBytes()).isZero();
    downloads.serveRequests(nowUs + SECOND_US, false);
    assertThat(getDownloadedBytes()).isEqualTo(saved.getGeneration(1).getSymbolBytes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepPermitOfPhoneThatBecameHeadWhileItsRequestWaited(boolean saved) {
    addRequest(0, saved ? storeClip(1).get(0) : live, 1);
    downloaders.beginDownload(0);

    assertThat(serveRequests(10_000, false)).containsExactly(0);
    downloaders.expireDownloaders(nowUs + 60 * SECOND_US);
    assertThat(downloaders.holdsPermit(0)).isTrue();
  }

  @Test
  void shouldNotServeFormerHeadWithoutPermit() {
    downloaders.beginDownload(0);
    addRequest(0, storeClip(1).get(0), 1);
    downloaders.transferDownload(nowUs, 0);

    downloads.serveRequests(nowUs + TICK_US, false);
    assertThat(getDownloadedBytes()).isZero();
  }

  /** Direct downloads have 30 % of the tower. */
  private void setDirectMbps(double mbps) {
    downloads.getBudget().setCapacity(1, mbps / 0.3);
  }

  private long getDownloadedBytes() {
    return counters.toMap().getOrDefault("direct_download_bytes", 0L);
  }

  private List<TestSegment> storeClip(int segmentCount) {
    List<TestSegment> segments =
        Stream.generate(() -> storeSegment(TestOrigin.UPLOAD_ID, 200_000))
            .limit(segmentCount)
            .toList();
    catalogue.addRecord(network.origin.publishClip("goal", segments));
    return segments;
  }

  private TestSegment storeSegment(int streamId, int byteCount) {
    TestSegment segment = network.origin.captureSegment(streamId, byteCount, false);
    catalogue.addRecord(segment.record());
    catalogue.addGeneration(
        nowUs, segment.getGeneration(1), segment.record(), segment.contents().get(1));
    return segment;
  }

  private void addRequest(int phoneId, TestSegment segment, int symbolCount) {
    downloads.addRequest(
        nowUs, TestHeads.createSession(phoneId), createRequest(segment, 1, symbolCount));
  }

  private static UplinkMessage.SymbolRequest createRequest(
      TestSegment segment, int generationIndex, int symbolCount) {
    return new UplinkMessage.SymbolRequest(
        segment.getManifest().segment(),
        List.of(new Deficit(segment.getGeneration(generationIndex).id(), symbolCount)));
  }

  /** Opens one permit after {@code delayUs}, and returns the phones that have received symbols. */
  private List<Integer> serveRequests(long delayUs, boolean congested) {
    double permitCount = 1.5 / DownloaderBudget.getOptionalLimit(1);
    downloaders.setLimits(permitCount, permitCount);
    downloads.serveRequests(nowUs + delayUs, congested);
    network.runFor(TestNetwork.TOWER_DELAY_US);
    return phones.stream()
        .filter(phone -> phone.getTowerVideoBytes() > 0)
        .map(phone -> phone.id)
        .toList();
  }
}
