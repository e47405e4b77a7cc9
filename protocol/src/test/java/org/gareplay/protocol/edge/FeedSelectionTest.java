package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.GOAL_CAMERA_ID;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the two edges of a sector ask the origin to push. */
class FeedSelectionTest {
  private static final int TOP_AND_LOWEST = 0b1001;

  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);
  private Directory directory;
  private TestPhone viewer;

  @BeforeEach
  void enrolViewers() {
    network.origin.format = new StreamFormat(200, 200, List.of(800, 400, 200, 100));
    directory = (Directory) network.origin.publishDirectory(false).getBody();
    viewer = network.enrolViewers(3).get(0);
    network.runFor(SECOND_US);
  }

  @Test
  void shouldSelectWatchedStreamsAtBothEdges() {
    assertSelections(Map.of(LIVE_ID, TOP_AND_LOWEST));

    viewer.subscribeStream("goal-camera");
    network.runFor(TestNetwork.TOWER_DELAY_US + 25_000);
    assertThat(edge.node.getFeedSelection().containsStream(directory, GOAL_CAMERA_ID)).isTrue();
    network.runFor(SECOND_US);
    assertSelections(Map.of(LIVE_ID, TOP_AND_LOWEST, GOAL_CAMERA_ID, 1));

    viewer.subscribeStream("live");
    network.runUntil(
        () -> !edge.node.getFeedSelection().containsStream(directory, GOAL_CAMERA_ID),
        30 * SECOND_US);
  }

  @Test
  void shouldFetchOnlySelectedSegmentsThatItMissed() {
    TestSegment live = network.origin.captureSegment(LIVE_ID, 20_000, false);
    TestSegment unwatched = network.origin.captureSegment(GOAL_CAMERA_ID, 20_000, false);
    for (TestSegment segment : List.of(unwatched, network.origin.getRendition(live, 1), live)) {
      edge.node.onRecord(network.getNowUs(), segment.record());
    }

    assertThat(edge.originFetches).containsExactly(live.getManifest().segment());
  }

  @Test
  void shouldSelectEachRenditionBeforeItsFirstRelayedSegment() {
    Set<Integer> playedRenditions = new HashSet<>();
    for (int number = 0; number < 40; number++) {
      if (number == 10) {
        network.edges.forEach(each -> each.setCapacity(TestNetwork.RADIO, 1, 25));
      }
      FeedSelection selection = edge.node.getFeedSelection();
      network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 20_000, false));
      network.runFor(200_000);
      int segmentCount = number + 1;
      network.runUntil(() -> viewer.playouts.size() == segmentCount, SECOND_US);

      int rendition = viewer.playouts.get(number).rendition();
      playedRenditions.add(rendition);
      assertThat(selection.containsSegment(directory, new SegmentId(LIVE_ID, 0, rendition)))
          .as("%s of %s", viewer.playouts.get(number), selection)
          .isTrue();
    }

    assertThat(playedRenditions).contains(0).containsAnyOf(1, 2);
    assertThat(edge.node.getFeedSelection().containsSegment(directory, new SegmentId(LIVE_ID, 0)))
        .isFalse();
  }

  private void assertSelections(Map<Integer, Integer> expectedMasks) {
    assertThat(network.edges)
        .map(each -> each.node.getFeedSelection())
        .containsOnly(new FeedSelection(false, expectedMasks));
  }
}
