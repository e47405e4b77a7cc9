package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage.RecordDelivery;
import org.gareplay.protocol.tower.DownlinkMessage.Stripe;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two edges supply three adjoining blocks, whose channel cannot carry the top rendition. */
class StandSupplyTest {
  private static final int BLOCK_COUNT = 3;
  private static final int PHONES_PER_BLOCK = 4;
  private static final int SEGMENT_MS = 200;

  private final TestNetwork network =
      new TestNetwork(
          new VenueMap(
              IntStream.range(0, BLOCK_COUNT)
                  .mapToObj(block -> new VenueMap.Block(8 * block, 0, 0))
                  .toList(),
              2));

  @BeforeEach
  void startStream() {
    network.origin.format = new StreamFormat(SEGMENT_MS, 1000, List.of(50_000, 1000));
    network.origin.publishDirectory(false);
    for (int index = 0; index < BLOCK_COUNT * PHONES_PER_BLOCK; index++) {
      network
          .addPhone(network.createConfig(index / PHONES_PER_BLOCK, 16 << 20))
          .subscribeStream("live");
    }
    // The move to another edge then takes about 700 ms, as on a real tower.
    network.phones.forEach(phone -> phone.setTowerDelayUs(80_000));
    network.runFor(SECOND_US);
    publishSegments(15);
  }

  /** Returns the manifests of the lower rendition. */
  private List<Manifest> publishSegments(int count) {
    List<Manifest> manifests = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      TestSegment segment =
          network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 20_000, false));
      manifests.add(network.origin.getRendition(segment, 1).getManifest());
      network.runFor(1000L * SEGMENT_MS);
    }
    return manifests;
  }

  private List<TestPhone> listPhones(int block) {
    return network.phones.subList(block * PHONES_PER_BLOCK, (block + 1) * PHONES_PER_BLOCK);
  }

  @Test
  void shouldStripeEveryLiveGenerationToABlockWhoseEdgeCrashes() {
    assertThat(network.edges.get(1).listClusters())
        .singleElement()
        .matches(cluster -> cluster.block() == 1 && cluster.airtimeDemand() > 1);

    network.edges.get(1).running = false;
    List<Manifest> manifests = publishSegments(10);

    assertThat(
            listPhones(1).stream()
                .flatMap(phone -> phone.listDownlink(Stripe.class).stream())
                .map(Stripe::generationId))
        .containsAll(
            manifests.stream()
                .map(manifest -> manifest.generations().get(manifest.generations().size() - 1))
                .map(GenerationInfo::id)
                .toList());
  }

  @Test
  void shouldSendAManifestOnlyToHeadsThatBroadcastIt() {
    List<TestPhone> heads = listPhones(0).stream().filter(network.listHeads()::contains).toList();
    assertThat(heads).hasSizeGreaterThan(2);
    heads.forEach(TestPhone::clearTraffic);

    publishSegments(5);

    assertThat(
            heads.stream()
                .flatMap(head -> head.listDownlink(RecordDelivery.class).stream())
                .filter(delivery -> delivery.record().getBody() instanceof Manifest)
                .filter(delivery -> delivery.broadcastCount() > 0))
        .hasSizeGreaterThanOrEqualTo(5)
        .allMatch(delivery -> delivery.broadcastCount() >= 0.75);
  }
}
