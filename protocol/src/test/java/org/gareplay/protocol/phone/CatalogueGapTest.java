package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.Map;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A phone lists the clip "goal", then misses more catalogue entries than it synchronises. */
class CatalogueGapTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone member = network.addMember();
  private List<TestSegment> segments;
  private SignedRecord publication;

  @BeforeEach
  void publishCachedClip() {
    network.enrolViewers(5);
    segments = network.streamSegments(1);
    publication = origin.publishClip("goal", segments);
    network.runFor(SECOND_US);
  }

  @Test
  void shouldReportMissedWithdrawalAndNotPlayClip() {
    member.running = false;
    origin.publishWithdrawal("goal", segments);
    resumeAfterCatalogueGap();
    member.requestClip("goal");
    network.runFor(1000);
    member.receiveRecord(publication); // Arrives by radio while the lookup is pending.
    network.runFor(SECOND_US);

    assertThat(listWithdrawnFlags("goal")).containsExactly(false, true);
    assertThat(member.fetchedClipIndexes).isEmpty();
  }

  @Test
  void shouldIgnoreUnrequestedPublicationAfterMissedWithdrawal() {
    member.running = false;
    origin.publishWithdrawal("goal", segments);
    resumeAfterCatalogueGap();
    network.runFor(SECOND_US);
    deliverPublicationFromEdge();

    assertThat(listWithdrawnFlags("goal")).containsExactly(false, true);
  }

  @Test
  void shouldKeepWithdrawalReceivedBeforeGap() {
    origin.publishWithdrawal("goal", segments);
    network.runFor(SECOND_US);
    member.running = false;
    resumeAfterCatalogueGap();
    member.requestClip("goal");
    network.runFor(1000);
    deliverPublicationFromEdge();
    network.runFor(SECOND_US);

    assertThat(listWithdrawnFlags("goal")).containsExactly(false, true);
    assertThat(member.fetchedClipIndexes).isEmpty();
  }

  @Test
  void shouldKeepPublishedClipListedAndPlayable() {
    member.running = false;
    resumeAfterCatalogueGap();
    network.runFor(SECOND_US);
    member.towerConnected = false;
    member.requestClip("goal");
    network.runFor(SECOND_US);

    assertThat(listWithdrawnFlags("goal")).containsExactly(false);
    assertThat(member.fetchedClipIndexes).containsExactly(0);
  }

  @Test
  void shouldReportThatClipIsUnconfirmedUntilEdgeAnswers() {
    member.running = false;
    resumeAfterCatalogueGap();
    member.towerConnected = false;
    network.runFor(5 * SECOND_US);
    assertThat(member.clipConfirmations).containsExactly(Map.entry("goal", false));

    member.towerConnected = true;
    network.runFor(10 * SECOND_US);
    assertThat(member.clipConfirmations)
        .containsExactly(Map.entry("goal", false), Map.entry("goal", true));
  }

  @Test
  void shouldNotPlayUnconfirmedClipUntilEdgeAnswers() {
    member.running = false;
    resumeAfterCatalogueGap();
    member.towerConnected = false;
    member.requestClip("goal");
    network.runFor(5 * SECOND_US);
    assertThat(member.fetchedClipIndexes).isEmpty();

    member.towerConnected = true;
    network.runFor(2 * SECOND_US);
    assertThat(listWithdrawnFlags("goal")).containsExactly(false);
    assertThat(member.fetchedClipIndexes).containsExactly(0);
  }

  @Test
  void shouldReportOnlyMissedWithdrawalsAmongManyClipsAtLimitedRate() {
    for (int index = 0; index < 200; index++) {
      origin.publishClip("early-" + index, segments);
      network.runFor(50_000);
    }
    member.running = false;
    origin.publishWithdrawal("early-3", segments);
    origin.publishWithdrawal("early-150", segments);
    resumeAfterCatalogueGap();
    member.clearTraffic();
    network.runFor(SECOND_US);
    assertThat(member.listUplink(UplinkMessage.RecordRequest.class)).hasSizeBetween(30, 44);

    network.runFor(5 * SECOND_US);
    assertThat(member.catalogueChanges)
        .filteredOn(ClipEntry::withdrawn)
        .map(ClipEntry::name)
        .containsExactly("early-150", "early-3");
  }

  @Test
  void shouldFetchMissedEntriesByRadioBeforePlayingClip() {
    member.running = false;
    member.towerConnected = false;
    origin.publishWithdrawal("goal", segments);
    for (int index = 0; index < 70; index++) {
      origin.publishClip("clip-" + index, segments);
    }
    network.runFor(12 * SECOND_US);
    member.catalogueChanges.clear();
    member.running = true;
    network.runUntil(() -> !member.catalogueChanges.isEmpty(), 5 * SECOND_US);
    member.requestClip("goal");
    network.runFor(10 * SECOND_US);

    assertThat(member.fetchedClipIndexes).isEmpty();
    assertThat(member.catalogueChanges).hasSize(ClipEntry.SYNCHRONISED_COUNT);
  }

  @Test
  void shouldNotConfirmClipByTheAnswerOfAnEdgeThatMissedTheWithdrawal() {
    member.running = false;
    network.edges.forEach(edge -> edge.originConnected = false);
    origin.publishWithdrawal("goal", segments);
    SignedRecord newest = publication;
    for (int index = 0; index < 70; index++) {
      newest = origin.publishClip("clip-" + index, segments);
    }
    member.running = true;

    member.receiveRecord(newest); // From another sector's heads.
    network.runFor(3 * SECOND_US);

    assertThat(member.listDownlink(DownlinkMessage.RecordDelivery.class))
        .anyMatch(delivery -> delivery.record().getBody().equals(publication.getBody()));
    assertThat(member.clipConfirmations).containsExactly(Map.entry("goal", false));
  }

  @Test
  void shouldReportEvictedClipAsUnconfirmed() {
    for (int index = 0; index < 1024; index++) {
      member.receiveRecord(origin.publishClip("clip-" + index, segments));
    }

    assertThat(member.clipConfirmations).containsExactly(Map.entry("goal", false));
  }

  @Test
  void shouldLookUpAClipBesideManyRequestsForUnlistedOnes() {
    member.running = false;
    resumeAfterCatalogueGap();
    member.restartProcess();
    for (int index = 0; index < 30; index++) {
      member.requestClip("unlisted-" + index);
    }

    member.requestClip("goal");

    network.runUntil(() -> !member.fetchedClipIndexes.isEmpty(), 15 * SECOND_US);
  }

  /** Publishes {@code SYNCHRONISED_COUNT + 1} entries, then lets {@code member} synchronise. */
  private void resumeAfterCatalogueGap() {
    for (int index = 0; index < ClipEntry.SYNCHRONISED_COUNT; index++) {
      origin.publishClip("clip-" + index, segments);
    }
    origin.publishClip("newest", segments);
    network.runFor(12 * SECOND_US);
    member.running = true;
    network.runUntil(() -> !listWithdrawnFlags("newest").isEmpty(), SECOND_US);
  }

  private void deliverPublicationFromEdge() {
    member.receiveTowerMessage(0, new DownlinkMessage.RecordDelivery(publication, 0).toBytes());
  }

  private List<Boolean> listWithdrawnFlags(String clipName) {
    return member.catalogueChanges.stream()
        .filter(clip -> clip.name().equals(clipName))
        .map(ClipEntry::withdrawn)
        .toList();
  }
}
