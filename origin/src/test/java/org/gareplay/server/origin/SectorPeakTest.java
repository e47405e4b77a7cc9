package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.server.edge.PeakReplicator;
import org.gareplay.server.edge.PhonePeak;
import org.gareplay.server.edge.StatusWindow;
import org.gareplay.server.message.OriginMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sector's lost phones must stay reported when its only edge restarts. */
class SectorPeakTest extends ShortSegmentFixture {
  private StatusWindow window;
  private final List<Long> earlierRunTimesUs = new ArrayList<>();
  private PeakReplicator replicator;
  private long timedOutCount;

  @BeforeEach
  void enrolPhones() {
    restartEdge(0);
    assertThat(sampleSector(6, 400).phoneCount()).isEqualTo(400);
  }

  @Test
  void shouldKeepLostPhonesAcrossRepeatedRestartsOfTheEdge() {
    sampleSector(1, 0);
    for (int durationS : List.of(1, 2, 5, 5)) {
      restartEdge(0);
      sampleSector(durationS, 0);
    }
    assertThat(sampleSector(1, 0).isLost(0)).isTrue();
  }

  @Test
  void shouldKeepLostPhonesIfTheLeaderRestartsWithTheEdge() {
    restartReplica(cluster.getLeaderId());
    restartEdge(0);
    assertThat(sampleSector(8, 0).isLost(0)).isTrue();
  }

  @Test
  void shouldUseTheNewestPeakOfTheReplicas() {
    int followerId = (cluster.getLeaderId() + 1) % 3;
    cluster.cutLinks[VirtualCluster.EDGE][followerId] = true;
    sampleSector(2, 900);
    cluster.cutLinks[VirtualCluster.EDGE][followerId] = false;
    restartEdge(0);
    assertThat(sampleSector(6, 0).phoneCount()).isEqualTo(900);
  }

  @Test
  void shouldReportAnEarlierRunOnlyToTheEdgeThatHadOne() {
    long lastRunUs = 1000 * cluster.getMatchTimeMs();
    restartEdge(1);
    sampleSector(6, 0);
    assertThat(earlierRunTimesUs).isEmpty();

    restartEdge(0);
    sampleSector(6, 0);
    assertThat(earlierRunTimesUs)
        .isNotEmpty()
        .allMatch(timeUs -> Math.abs(timeUs - lastRunUs) < 2_000_000);
  }

  @Test
  void shouldNotUseThePeakOfAnotherSector() {
    restartEdge(2);
    assertThat(sampleSector(6, 0).phoneCount()).isZero();
  }

  @Test
  void shouldKeepAFewSilentPhonesThatTheOtherEdgeNeverServed() {
    restartEdge(2);
    sampleSector(6, 4);
    timedOutCount = 4;
    sampleSector(2, 0);
    timedOutCount = 0;
    cluster.feed.sendToAllReplicas(
        new OriginMessage.SectorPeak(
            1, 3, cluster.feed.getMatchId(), 1000 * cluster.getMatchTimeMs() + 1000, 0, 0));
    restartEdge(2);
    assertThat(sampleSector(6, 0).isLost(0)).isTrue();
  }

  @Test
  void shouldKeepLostPhonesIfAllServersRestart() {
    restartAllServers();
    assertThat(sampleSector(10, 0).isLost(0)).isTrue();
  }

  @Test
  void shouldStoreThePeakOfAnEdgeThatReachesOnlyFollowers() {
    cluster.cutLinks[VirtualCluster.EDGE][cluster.getLeaderId()] = true;
    sampleSector(10, 900);
    cluster.cutLinks[VirtualCluster.EDGE][cluster.getLeaderId()] = false;
    restartAllServers();

    assertThat(sampleSector(10, 0).phoneCount()).isEqualTo(900);
  }

  @Test
  void shouldNotRestoreAnExpiredPeakAfterAllServersRestart() {
    sampleSector(310, 120);
    restartAllServers();

    assertThat(sampleSector(10, 120).phoneCount()).isEqualTo(120);
  }

  private void restartAllServers() {
    List.of(0, 1, 2).forEach(this::restartReplica);
    restartEdge(0);
  }

  private void restartReplica(int replicaId) {
    cluster.crashNode(replicaId);
    cluster.startNode(replicaId);
  }

  /** Each sector has two edges. */
  private void restartEdge(int edgeId) {
    cluster.startNode(VirtualCluster.EDGE);
    window = new StatusWindow();
    replicator =
        new PeakReplicator(edgeId, edgeId / 2, cluster.feed, window, earlierRunTimesUs::add);
  }

  private PhonePeak sampleSector(int durationS, int phoneCount) {
    EdgeStatus status =
        new EdgeStatus(
            0, 0, phoneCount, List.of(), List.of(), Map.of("sessions_timed_out", timedOutCount));
    for (int second = 0; second < durationS; second++) {
      cluster.advanceMs(1000);
      window.addSample(cluster.nowUs / 1000, status);
      replicator.exchangePeak(cluster.nodes.get(VirtualCluster.EDGE).getLocalUs(), status);
    }
    return window.measureActivity(cluster.nowUs / 1000, status).peak();
  }
}
