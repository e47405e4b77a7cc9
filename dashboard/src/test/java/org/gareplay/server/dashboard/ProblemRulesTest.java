package org.gareplay.server.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.gareplay.server.dashboard.DeploymentStatus.Node;
import org.gareplay.server.edge.Playback;
import org.gareplay.server.edge.RecentActivity;
import org.gareplay.server.edge.StreamHealth;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.origin.service.IngestStatus;
import org.gareplay.server.replication.ReplicaStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProblemRulesTest {
  private static final URI URL = URI.create("http://127.0.0.1");

  @Test
  void shouldNameACutLinkBetweenRunningReplicas() {
    assertThat(listWarnings(createOrigin(0, 1, 2), createOrigin(1, 0), createOrigin(2, 0)))
        .containsExactly(
            "origin 1: receives nothing from origin 2, so a failover may fail; check their link",
            "origin 2: receives nothing from origin 1, so a failover may fail; check their link");
  }

  @Test
  void shouldNameALinkThatIsCutInOneDirection() {
    assertThat(listWarnings(createOrigin(0, 1, 2), createOrigin(1, 0, 2), createOrigin(2, 0)))
        .singleElement()
        .asString()
        .startsWith("origin 2: receives nothing from origin 1");
  }

  @Test
  void shouldNotBlameTheLinksOfALostReplica() {
    assertThat(
            listWarnings(
                createOrigin(0, 1), createOrigin(1, 0), new Node<>(2, URL, null, "unreachable")))
        .containsExactly("origin 2: unreachable");
  }

  @ParameterizedTest
  @CsvSource({
    "9, 1, 1, 0, 0, 1", // One phone skips everything.
    "37, 3, 3, 0, 0, 1", // It has saved up its reports.
    "99, 1.5, 1, 0, 0, 1", // The others skip half a percent.
    "9, 0, 0, 1, 0, 1", // One phone reports nothing.
    "199, 1, 1, 0, 0, 0", // It is under 1 % of the viewers.
    "8, 2, 1, 0, 1, 0",
    "9.5, 0.5, 0.05, 0, 1, 0",
    "8, 0, 0, 2, 1, 0",
    "1, 1, 1, 0, 1, 0", // No majority contradicts it.
    "0, 0, 0, 1, 1, 0"
  })
  void shouldWarnOfAStreamOnlyOnTheReportsOfSeveralPhones(
      double full,
      double skipped,
      double worstViewerFrozenCount,
      double unreported,
      int expectedCount,
      int expectedNoticeCount) {
    Playback playback = new Playback(full, 0, 0, skipped, unreported);
    StreamHealth stream =
        new StreamHealth(
            "main",
            StreamHealth.State.LIVE,
            0L,
            (int) playback.countViewers(),
            playback,
            4.0,
            worstViewerFrozenCount);

    assertThat(
            ProblemRules.listWarnings(
                new DeploymentStatus(List.of(), List.of()), List.of(), List.of(stream)))
        .hasSize(expectedCount);
    assertThat(ProblemRules.listNotices(List.of(), List.of(stream))).hasSize(expectedNoticeCount);
  }

  @ParameterizedTest
  @CsvSource({"LEADER, catching up, 0", "CATCHING_UP, catching up, 1", "LEADER, disk full, 1"})
  void shouldReportNoOutageWhileTheLeaderOnlyCopiesFiles(
      ReplicaStatus.Role role, String problem, int expectedCount) {
    ReplicaStatus replica =
        new ReplicaStatus(
            0, role, 0, 1, 1, List.of(), 9, 0, 1L << 40, 1 << 30, Integer.MAX_VALUE, 0);
    OriginStatus origin =
        new OriginStatus(
            replica, problem, 0, 0, 0, 0, 0, 0, List.of(), List.of(), IngestStatus.NONE);
    DeploymentStatus status =
        new DeploymentStatus(List.of(new Node<>(0, URL, origin, null)), List.of());

    assertThat(ProblemRules.listOutages(status, List.of(), List.of())).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "1024, 10000, 1800, ''",
    "1023, 10000, 1800, only 1023 MiB",
    "1024, 9999, 1800, 9999 inodes free;",
    "50000, 10000, 1799, fills in 29 min"
  })
  void shouldWarnBeforeADiskOrItsInodesRunOut(
      long freeMib, long freeInodeCount, int secondsUntilFull, String expectedText) {
    ReplicaStatus replica =
        new ReplicaStatus(
            0,
            ReplicaStatus.Role.LEADER,
            0,
            1,
            1,
            List.of(),
            0,
            0,
            freeMib << 20,
            freeInodeCount,
            secondsUntilFull,
            0);
    OriginStatus origin =
        new OriginStatus(replica, null, 0, 0, 0, 0, 0, 0, List.of(), List.of(), IngestStatus.NONE);
    DeploymentStatus status =
        new DeploymentStatus(List.of(new Node<>(0, URL, origin, null)), List.of());

    assertThat(ProblemRules.listWarnings(status, List.of(), List.of()))
        .hasSize(expectedText.isEmpty() ? 0 : 1)
        .allMatch(warning -> warning.contains(expectedText));
  }

  @Test
  void shouldCountABlockOnceIfTwoEdgesReportIt() {
    RecentActivity.Block block =
        new RecentActivity.Block(7, 10, 1, 18, 1.3, 0.1, new Playback(10, 0, 0, 0, 0));

    assertThat(ProblemRules.listShortages(List.of(block, block)))
        .singleElement()
        .asString()
        .contains("in 1 block(s)");
  }

  private static List<String> listWarnings(
      Node<OriginStatus> first, Node<OriginStatus> second, Node<OriginStatus> third) {
    return ProblemRules.listWarnings(
        new DeploymentStatus(List.of(first, second, third), List.of()), List.of(), List.of());
  }

  private static Node<OriginStatus> createOrigin(int id, Integer... reachablePeerIds) {
    ReplicaStatus.Role role = id == 0 ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER;
    ReplicaStatus replica =
        new ReplicaStatus(
            id,
            role,
            0,
            1,
            1,
            List.of(reachablePeerIds),
            0,
            0,
            1L << 40,
            1 << 30,
            Integer.MAX_VALUE,
            0);
    return new Node<>(
        id,
        URL,
        new OriginStatus(replica, null, 0, 0, 0, 0, 0, 0, List.of(), List.of(), IngestStatus.NONE),
        null);
  }
}
