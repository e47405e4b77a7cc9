package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.FeedSelection;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.message.OriginMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The origin pushes all manifests, but only the generations that an edge selects. */
class SelectedFeedTest extends ShortSegmentFixture {
  private int mainId;
  private int secondId;

  @BeforeEach
  void startSecondCamera() {
    mainId = cluster.edge.directory.findStream("live").streamId();
    cluster.edge.selection = FeedSelection.MAIN_STREAM;
    cluster.addPublisher("second", 2000);
    cluster.advanceMs(4000);
    secondId = cluster.edge.directory.findStream("second").streamId();
  }

  @Test
  void shouldPushOnlySelectedRenditionsAlsoUnderANewLeader() {
    assertThat(listPushedSegments()).extracting(SegmentId::streamId).containsOnly(mainId);
    assertThat(cluster.edge.manifests.keySet()).extracting(SegmentId::streamId).contains(secondId);

    cluster.edge.selection = new FeedSelection(false, Map.of(mainId, 0b10));
    cluster.advanceMs(100);
    cluster.edge.generationTimesUs.clear();
    cluster.crashNode(cluster.getLeaderId());
    cluster.advanceMs(3000);

    assertThat(listPushedSegments())
        .extracting(segment -> segment.withNumber(0))
        .containsOnly(new SegmentId(mainId, 0, 1));
  }

  @Test
  void shouldSendTheLastTwoSecondsOfANewlySelectedStreamAndContinueWithoutGap() {
    cluster.edge.selection = new FeedSelection(false, Map.of(secondId, 1));
    cluster.advanceMs(60);
    assertThat(listPushedSegments())
        .filteredOn(segment -> segment.streamId() == secondId)
        .hasSizeBetween(10, 11);

    cluster.advanceMs(1000);
    List<SegmentId> pushed =
        listPushedSegments().stream().filter(segment -> segment.streamId() == secondId).toList();
    assertThat(pushed).isSorted();
    assertThat(cluster.edge.manifests.values())
        .filteredOn(
            manifest ->
                manifest.segment().streamId() == secondId
                    && manifest.segment().number() >= pushed.get(0).number())
        .hasSizeGreaterThanOrEqualTo(15)
        .flatMap(Manifest::generations)
        .isSubsetOf(cluster.edge.generationTimesUs.keySet());
  }

  @Test
  void shouldPassTheBroadcastsOfOneCoordinatorButNotThoseOfHundreds() {
    byte[] schedule = new byte[1 << 16];
    for (int round = 0; round < 20; round++) {
      cluster.feed.sendToEdges(EdgeHost.ALL_EDGES, schedule);
      cluster.advanceMs(20);
    }
    cluster.advanceMs(1000);
    assertThat(cluster.edge.edgeMessages).hasSize(20);

    byte[] message = new OriginMessage.EdgeMessage(EdgeHost.ALL_EDGES, schedule).toBytes();
    for (int connectionId = 100; connectionId < 300; connectionId++) {
      cluster.getOrigin(cluster.getLeaderId()).onEdgeMessage(cluster.nowUs, connectionId, message);
    }
    cluster.advanceMs(200);
    assertThat(cluster.edge.edgeMessages).hasSize(22);
  }

  private List<SegmentId> listPushedSegments() {
    return cluster.edge.generationTimesUs.keySet().stream()
        .map(GenerationInfo::segment)
        .distinct()
        .toList();
  }
}
