package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;

/** The main camera's rank does not depend on the order in which publishers reach the origin. */
class MainCameraTest extends ShortSegmentFixture {
  @Test
  void shouldRankTheMainCameraFirstOnce() {
    cluster.addPublisher("side", 2000);
    cluster.addPublisher("wide", 2000).nodePublisher.setMainCamera(true);
    cluster.advanceMs(1000);
    assertThat(listNames()).containsExactly("wide", "live", "side");

    cluster.executeCommand(0, new Command.RankStreams(List.of("side"))).requireOk();
    cluster.restartNode(cluster.getLeaderId(), StartMode.NORMAL);
    cluster.advanceMs(4000);
    assertThat(listNames()).containsExactly("side", "wide", "live");
  }

  @Test
  void shouldKeepAnOrderThatAnOperatorHasChosen() {
    VirtualCluster.Node wide = cluster.addPublisher("wide", 2000);
    cluster.addPublisher("side", 2000);
    cluster.advanceMs(1000);
    cluster.executeCommand(0, new Command.RankStreams(List.of("side"))).requireOk();
    wide.nodePublisher.setMainCamera(true);
    cluster.advanceMs(1000);

    assertThat(listNames()).containsExactly("side", "live", "wide");
  }

  private List<String> listNames() {
    return cluster.edge.directory.streams().stream().map(Directory.Entry::name).toList();
  }
}
