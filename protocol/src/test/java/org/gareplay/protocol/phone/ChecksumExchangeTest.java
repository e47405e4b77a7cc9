package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.codec.Projection;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage.Checksums;
import org.gareplay.protocol.tower.UplinkMessage.ChecksumRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A phone obtains the checksums of a polluted generation from its edge. */
class ChecksumExchangeTest {
  private final TestNetwork network = new TestNetwork();
  private final TestPhone member = network.addMember();
  private final TestPhone neighbour = network.addMember();
  private TestSegment segment;
  private GenerationInfo generation;

  @BeforeEach
  void publishSegment() {
    network.runFor(3 * SECOND_US);
    for (TestPhone phone : network.phones) {
      phone.receiveFilter = frame -> false;
    }
    segment = network.origin.uploadSegments(1).get(0);
    generation = segment.getGeneration(1);
    network.edges.forEach(
        edge ->
            edge.node.onStoredSegment(network.getNowUs(), segment.record(), segment.contents()));
    member.receiveRecord(segment.record());
  }

  @Test
  void shouldNotRequestChecksumsAfterLocalRecovery() {
    receiveSymbols(1, new byte[] {1});
    SymbolEncoder encoder =
        new RlncContentEngine().createEncoder(generation, segment.contents().get(1));
    for (int index = 0; index < 3; index++) {
      byte[] symbol = encoder.encodeSymbol(generation.getSymbolCount() + index);
      member.receiveFromHead(new FrameBody.Data(generation.id(), symbol, 0, symbol.length));
    }
    network.runFor(SECOND_US / 2);

    assertThat(member.getCounter("generations_polluted")).isOne();
    assertThat(member.listUplink(ChecksumRequest.class)).isEmpty();
  }

  @Test
  void shouldRequestPersonalChecksumsIfErrorPassesThoseOfGroup() {
    byte[] error = findUndetectedError(requestSeed(member, false));
    member.clearTraffic();

    receiveSymbols(generation.getSymbolCount(), error);
    network.runFor(SECOND_US / 2);
    receiveSymbols(0, new byte[0]);

    assertThat(member.listUplink(ChecksumRequest.class))
        .map(ChecksumRequest::personal)
        .containsExactly(false, true);
    assertThat(member.store.getContent(generation.id())).isEqualTo(segment.contents().get(1));
  }

  @Test
  void shouldRevealOnlyTwoSeedsToOnePhone() {
    List<Long> seeds = List.of(requestSeed(member, false), requestSeed(member, true));

    assertThat(seeds)
        .doesNotHaveDuplicates()
        .containsExactly(requestSeed(member, false), requestSeed(member, true))
        .doesNotContain(requestSeed(neighbour, false), requestSeed(neighbour, true));
  }

  @Test
  void shouldLimitRequestsOfOnePhoneAndServeOthers() {
    for (int count = 0; count < 380; count++) {
      sendRequest(member, true);
    }
    sendRequest(neighbour, true);
    network.runFor(SECOND_US / 10);

    assertThat(member.listDownlink(Checksums.class)).hasSize(4_000_000 / generation.length());
    assertThat(neighbour.listDownlink(Checksums.class)).hasSize(1);
  }

  private void sendRequest(TestPhone phone, boolean personal) {
    phone.sendToEdge(
        0,
        new ChecksumRequest(segment.getManifest().segment(), generation.id(), personal).toBytes());
  }

  private long requestSeed(TestPhone phone, boolean personal) {
    phone.clearTraffic();
    sendRequest(phone, personal);
    network.runFor(SECOND_US / 10);
    return phone.listDownlink(Checksums.class).get(0).seed();
  }

  /** Delivers all source symbols, the first {@code wrongCount} with {@code error} added. */
  private void receiveSymbols(int wrongCount, byte[] error) {
    List<FrameBody.Data> symbols = segment.encodeSymbols(1, 0);
    for (FrameBody.Data data : symbols.subList(0, wrongCount)) {
      for (int index = 0; index < error.length; index++) {
        data.bytes()[Integer.BYTES + index] ^= error[index];
      }
    }
    symbols.forEach(member::receiveFromHead);
  }

  private byte[] findUndetectedError(long seed) {
    Projection projection = new Projection(RlncContentEngine.createFormat(generation), seed);
    SplittableRandom random = new SplittableRandom(1);
    byte[] error = new byte[8];
    byte[] checksums;
    do {
      random.nextBytes(error);
      checksums = projection.computeChecksums(error);
    } while (checksums[0] != 0 || checksums[1] != 0);
    return error;
  }
}
