package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.CutResult.Status;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.junit.jupiter.api.Test;

/** Fans' cuts that reach the origin from an edge, or in a rush. */
class EdgeCutTest extends ThreeReplicaFixture {
  private static final FanCut CUT = new FanCut("live", 9);

  @Test
  void shouldAnswerEachCutOfABatch() {
    requestCuts(new FanCut("no name", 0), new FanCut("absent", 0), CUT);

    assertThat(cluster.edge.cutResults)
        .extracting(CutResult::status)
        .containsExactly(Status.INVALID, Status.NOT_FOUND, Status.SAVED);
    assertThat(cluster.edge.findClip(cluster.edge.cutResults.get(2).text()).withdrawn()).isFalse();
    assertThat(cluster.edge.cutResults).extracting(CutResult::sequence).containsExactly(0, 0, 1);
  }

  @Test
  void shouldRefuseACutOfAWithdrawnMomentOrAStoppedStreamAlsoThroughAFollower() {
    cluster.cutLinks[VirtualCluster.EDGE][leaderId] = true;
    cluster.advanceMs(1000);
    requestCuts(CUT);
    String name = cluster.edge.cutResults.get(0).text();
    cluster.executeCommand(leaderId, new Command.ModerateClip(name, false)).requireOk();
    requestCuts(CUT);
    cluster.executeCommand(leaderId, new Command.SetStreamStopped("live", true)).requireOk();
    requestCuts(CUT);

    assertThat(cluster.edge.cutResults)
        .extracting(CutResult::status)
        .containsExactly(Status.SAVED, Status.WITHDRAWN, Status.STREAM_STOPPED);
  }

  @Test
  void shouldAnswerMoreEqualCutsThanAReplicaHasPendingCommands() {
    assertThat(submitCuts(IntStream.range(0, 5000).map(index -> index % 3)))
        .hasSize(5001)
        .allMatch(CommandResult::isOk);
  }

  @Test
  void shouldExecuteAnOperatorsCommandBehindManyDifferentCuts() {
    List<CommandResult> results = submitCuts(IntStream.range(0, 5000));

    assertThat(results).hasSize(5001).anyMatch(result -> result.message().equals("goal"));
  }

  /** Returns the results of the cuts, and of an operator's that follows them. */
  private List<CommandResult> submitCuts(IntStream lastNumbers) {
    List<CommandResult> results = new ArrayList<>();
    Origin origin = cluster.getOrigin(followerId);
    lastNumbers.forEach(
        last ->
            origin.submitCommand(cluster.nowUs, new Command.CutForFan("live", last), results::add));
    origin.submitCommand(
        cluster.nowUs, new Command.CutClip("goal", "", "live", 0, 0), results::add);
    cluster.advanceMs(500);
    return results;
  }

  private void requestCuts(FanCut... cuts) {
    cluster.feed.requestCuts(cluster.nowUs, List.of(cuts));
    cluster.advanceMs(100);
  }
}
