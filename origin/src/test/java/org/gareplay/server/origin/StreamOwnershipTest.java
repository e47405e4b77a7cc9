package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream has one publisher, and each token one segment, also across elections. */
class StreamOwnershipTest extends ThreeReplicaFixture {
  @ParameterizedTest
  @ValueSource(strings = {"leader crash", "restart", "pause"})
  void shouldKeepThePublisherThroughAFaultOfTheOrigin(String fault) {
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000);
    cluster.advanceMs(3000);
    cluster.nodes.get(PUBLISHER).sendDelayUs = 150_000;
    switch (fault) {
      case "leader crash" -> cluster.crashNode(leaderId);
      case "restart" -> restartAllReplicas();
      default ->
          cluster
              .nodes
              .subList(0, 3)
              .forEach(node -> node.pausedUntilUs = cluster.nowUs + 1_500_000);
    }
    isolatePublisherUntilOriginServes();
    cluster.advanceMs(5000);

    assertThat(standby.manifests).isEmpty();
    assertPublishes();
  }

  /** After an outage, each TCP connection resumes at its own retransmission timeout. */
  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "true, false"})
  void shouldWaitLongerForThePublisherIfTheStandbyWasCutOffToo(
      boolean replicasIsolated, boolean publisherReturns) {
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000);
    cluster.advanceMs(6000);
    List<Integer> ids = replicasIsolated ? List.of(0, 1, standby.id) : List.of(standby.id);
    cluster.setIsolated(PUBLISHER, true);
    ids.forEach(id -> cluster.setIsolated(id, true));
    cluster.advanceMs(7000);
    ids.forEach(id -> cluster.setIsolated(id, false));
    cluster.advanceMs(4500);
    cluster.setIsolated(PUBLISHER, !publisherReturns);
    cluster.advanceMs(2000);

    assertThat(standby.manifests.isEmpty()).isEqualTo(publisherReturns);
  }

  @Test
  void shouldNotRemoveAStreamWhosePublisherRestartedDuringAnElection() {
    cluster.executeCommand(leaderId, new Command.SetStreamStopped("live", true)).requireOk();
    cluster.crashNode(leaderId);
    restartNode(PUBLISHER);

    assertThat(cluster.executeCommand(followerId, new Command.RemoveStream("live")).status())
        .isEqualTo(CommandResult.Status.CONFLICT);
  }

  /** The leader that serves next hears the publisher only after 300 ms. */
  private void isolatePublisherUntilOriginServes() {
    cluster.setIsolated(PUBLISHER, true);
    int timelineCount = cluster.timelines.size();
    while (cluster.timelines.size() == timelineCount) {
      cluster.runNextEvent();
    }
    cluster.scheduleEvent(cluster.nowUs + 300_000, () -> cluster.setIsolated(PUBLISHER, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldContinueWithOnlyTheStandbysNewerVideo(boolean standbyIsolated) {
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000);
    cluster.setIsolated(standby.id, standbyIsolated);
    cluster.advanceMs(10_100);
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(800);
    assertThat(standby.manifests).isEmpty();
    cluster.advanceMs(400);
    cluster.setIsolated(standby.id, false);
    cluster.advanceMs(400);

    assertThat(standby.manifests).hasSizeBetween(8, 9);
    assertThat(standby.nodePublisher.getSpooledSegmentCount()).isZero();
    assertThat(cluster.listTopManifests()).extracting(Manifest::capturedAtMs).isSorted();
  }

  @Test
  void shouldReplaceAPublisherThatCannotSpool() {
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000);
    cluster.nodes.get(PUBLISHER).disk.setFreeBytes(0);
    cluster.advanceMs(1500);

    assertThat(standby.manifests).hasSize(7);
  }

  @Test
  void shouldAcknowledgeTheSavedSegmentsOfAReplacedPublisher() {
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000);
    cluster.advanceMs(1005);
    cluster.setIsolated(PUBLISHER, true);
    cluster.capturing = false;
    cluster.advanceMs(3000);
    assertThat(standby.manifests).isNotEmpty();
    assertThat(cluster.publisher.getSpooledSegmentCount()).isOne();
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(200);

    assertThat(cluster.acknowledged).extracting(Manifest::sha256).isEqualTo(cluster.capturedHashes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotSaveDelayedChunksAgain(boolean leaderChanges) {
    cluster.advanceMs(100);
    List<byte[]> delayedMessages = new ArrayList<>();
    cluster.messageFilter =
        (receiverId, message) -> {
          if (receiverId == leaderId && isPublisherMessage(message)) {
            delayedMessages.add(message);
          }
          return true;
        };
    cluster.advanceMs(1000);
    cluster.crashNode(PUBLISHER);
    cluster.messageFilter = (receiverId, message) -> true;
    if (leaderChanges) {
      restartNode(leaderId);
    }
    cluster.advanceMs(4000);
    assertThat(delayedMessages).hasSize(20 + 5);
    for (byte[] message : delayedMessages) {
      cluster
          .getOrigin(cluster.getLeaderId())
          .onPublisherMessage(cluster.nowUs, PUBLISHER, message);
    }
    cluster.advanceMs(1000);

    assertThat(cluster.listTopManifests())
        .extracting(Manifest::sha256)
        .isEqualTo(cluster.capturedHashes);
  }

  private static boolean isPublisherMessage(byte[] bytes) {
    try {
      OriginMessage message = OriginMessage.parseMessage(bytes);
      return message instanceof OriginMessage.Probe || message instanceof OriginMessage.Chunk;
    } catch (MalformedMessageException e) {
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldRemoveAStreamAfterAnElectionOnlyWithoutAPublisher(boolean publisherRuns) {
    cluster.executeCommand(leaderId, new Command.SetStreamStopped("live", true)).requireOk();
    if (!publisherRuns) {
      cluster.crashNode(PUBLISHER);
    }
    cluster.crashNode(leaderId);
    isolatePublisherUntilOriginServes();

    assertThat(cluster.executeCommand(followerId, new Command.RemoveStream("live")).status())
        .isEqualTo(publisherRuns ? CommandResult.Status.CONFLICT : CommandResult.Status.OK);
  }

  @Test
  void shouldKeepAPublisherWhileItsChunkIsArriving() {
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000);
    cluster.setIsolated(PUBLISHER, true);
    byte[] progress = new OriginMessage.ChunkProgress().toBytes();
    for (int count = 0; count < 30; count++) {
      cluster.getOrigin(leaderId).onPublisherMessage(cluster.nowUs, PUBLISHER, progress);
      cluster.advanceMs(100);
    }
    assertThat(standby.manifests).isEmpty();
    cluster.advanceMs(1100);
    assertThat(standby.manifests).isNotEmpty();
  }

  @Test
  void shouldAcceptAChunkThatTookSecondsWhileAnotherStreamPublishes() {
    cluster.addPublisher("side", 2000);
    cluster.advanceMs(190);
    cluster.nodes.get(PUBLISHER).sendDelayUs = 3_000_000;
    cluster.messageFilter =
        (receiverId, message) ->
            !(isPublisherMessage(message)
                && OriginMessage.parseMessage(message) instanceof OriginMessage.Probe probe
                && probe.stream().equals("live"));
    cluster.advanceMs(20);
    int capturedCount = cluster.capturedHashes.size();
    cluster.advanceMs(3100);

    assertThat(cluster.acknowledged).hasSize(capturedCount);
  }
}
