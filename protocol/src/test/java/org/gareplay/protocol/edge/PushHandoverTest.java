package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage.Stripe;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;

class PushHandoverTest {
  private final TestNetwork network =
      new TestNetwork(
          new VenueMap(List.of(new VenueMap.Block(0, 0, 0), new VenueMap.Block(8, 0, 0)), 2));

  @Test
  void shouldStripeEveryPushedGenerationToABlockWhoseEdgeCrashes() {
    network.origin.format = new StreamFormat(200, 1000, List.of(1000));
    network.origin.publishDirectory(false);
    for (int index = 0; index < 12; index++) {
      network.addPhone(network.createConfig(index / 6, 16 << 20));
    }
    List<TestSegment> segments = network.origin.uploadSegments(50);
    network.origin.publishClip("goal", segments);
    network.runFor(3 * SECOND_US);

    network.phones.forEach(phone -> phone.requestClip("goal"));
    network.runFor(2 * SECOND_US);
    assertThat(network.edges.get(1).listHeadIds()).isNotEmpty();
    network.edges.get(1).running = false;
    network.runFor(10 * SECOND_US);

    List<TestPhone> movedPhones = network.phones.subList(6, 12);
    assertThat(
            movedPhones.stream()
                .flatMap(phone -> phone.listDownlink(Stripe.class).stream())
                .filter(Stripe::pushed)
                .map(Stripe::generationId))
        .containsAll(
            segments.stream()
                .flatMap(segment -> segment.getManifest().generations().stream())
                .map(GenerationInfo::id)
                .toList());
  }
}
