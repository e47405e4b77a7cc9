package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.EDGE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.GenerationCutter;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.PublisherReport;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.state.Catalogue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginCommandTest {
  private static final LayerChunk UPLOADED_SEGMENT =
      Layers.createChunk(new byte[700_000], 1000, 2000, true);

  private final VirtualCluster cluster = new VirtualCluster(3, 1);
  private int followerId;

  @BeforeEach
  void publishSegments() {
    cluster.advanceMs(8500);
    followerId = (cluster.getLeaderId() + 1) % 3;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldAnnounceACutAndItsWithdrawal() {
    executeCommand(new Command.CutClip("goal", "Goal", "live", 1, 2));
    executeCommand(new Command.ModerateClip("goal", false));
    executeCommand(new Command.ModerateClip("goal", false));

    assertThat(cluster.edge.clipEntries.values())
        .extracting(ClipEntry::withdrawn)
        .containsExactly(false, true);
    assertThat(cluster.edge.clipEntries.get(1).runs()).containsExactly(new ClipEntry.Run(1, 2));
    assertThat(
            cluster
                .executeCommand(followerId, new Command.CutClip("goal", "", "live", 1, 2))
                .message())
        .contains("withdrawn");
  }

  @Test
  void shouldServeAnUploadOnlyAfterApproval() {
    SegmentId segment = uploadPendingClip();
    fetchSegment(segment);
    assertThat(cluster.edge.fetchedHashes).isEmpty();
    assertThat(cluster.edge.clipEntries).isEmpty();

    executeCommand(new Command.ModerateClip("fan", true));
    fetchSegment(segment);
    assertThat(cluster.edge.fetchedHashes.values())
        .containsExactly(Sha256.hashBytes(new byte[700_000]));
    assertThat(cluster.edge.clipEntries.get(1).firstSegment()).isEqualTo(segment);
    assertThat(cluster.getOrigin(followerId).getMatch().readManifest(segment).deadlineMs())
        .isZero();
  }

  @Test
  void shouldDeleteARejectedUploadAndStillRebuildReplicas() {
    uploadPendingClip();
    assertThat(cluster.listSegmentFiles(followerId)).hasSize(5);
    executeCommand(new Command.ModerateClip("fan", false));
    assertThat(cluster.listSegmentFiles(followerId)).hasSize(4);

    cluster.crashNode(0);
    cluster.replaceDisk(1, new SimulatedDisk());
    cluster.replaceDisk(2, new SimulatedDisk());
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.assertConverged();
    assertThat(cluster.getOrigin(1).getStatus().replica().missingFileCount()).isZero();
    assertThat(cluster.edge.clipEntries).isEmpty();
  }

  @Test
  void shouldDiscardEverySegmentThatOverlapsAStop() {
    executeCommand(new Command.SetStreamStopped("live", true));
    int generationCount = cluster.edge.generationTimesUs.size();
    cluster.advanceMs(4000);
    assertThat(cluster.edge.directory.findStream("live").stopped()).isTrue();
    assertThat(cluster.edge.generationTimesUs).hasSize(generationCount);

    executeCommand(new Command.SetStreamStopped("live", false));
    cluster.advanceMs(2000);
    cluster.assertConverged();
    assertThat(cluster.acknowledged)
        .extracting(manifest -> cluster.capturedHashes.indexOf(manifest.sha256()))
        .containsExactly(0, 1, 2, 3, 7);
  }

  @Test
  void shouldRotateKeysWithoutARejectedRecord() {
    for (int index = 0; index < 2; index++) {
      byte[] key = new byte[32];
      cluster.random.nextBytes(key);
      executeCommand(new Command.RotateKey(key));
    }
    cluster.advanceMs(4000);
    assertThat(cluster.edge.lastKeyIndex).isZero();
    cluster.crashNode(cluster.getLeaderId());
    cluster.advanceMs(12_000);

    assertThat(cluster.edge.lastKeyIndex).isEqualTo(2);
    assertThat(cluster.edge.rejectedRecordCount).isZero();
    assertThat(cluster.edge.manifests.values())
        .extracting(Manifest::sha256)
        .isEqualTo(cluster.capturedHashes);
    cluster.startNode(EDGE);
    cluster.advanceMs(10);
    fetchSegment(cluster.acknowledged.get(0).segment());
    assertThat(cluster.edge.lastKeyIndex).isEqualTo(2);
    assertThat(cluster.edge.fetchedHashes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1500, 3000, 7500, 8500})
  void shouldExecuteACommandOnceIfTheLeaderCrashes(int crashDelayUs) {
    int leaderId = cluster.getLeaderId();
    cluster.scheduleEvent(cluster.nowUs + crashDelayUs, () -> cluster.crashNode(leaderId));
    executeCommand(new Command.RotateKey(new byte[32]));
    cluster.advanceMs(3000);
    assertThat(cluster.getOrigin(followerId).getStatus().keyIndex()).isEqualTo(1);
  }

  @Test
  void shouldSignVerifiableManifestsWhileARotationIsStalled() {
    try (VirtualCluster single = new VirtualCluster(1, 1)) {
      single.advanceMs(1900);
      single.nodes.get(0).fsyncUs = 15_000_000;
      // The rotation is proposed during the fsync of a segment whose manifest is not signed yet.
      single.advanceMs(200);
      single.nodes.get(0).fsyncUs = 5000;
      byte[] key = new byte[32];
      single.random.nextBytes(key);
      assertThat(single.executeCommand(0, new Command.RotateKey(key)).status())
          .isEqualTo(CommandResult.Status.UNAVAILABLE);
      single.assertConverged();
      assertThat(single.edge.lastKeyIndex).isEqualTo(1);
      assertThat(single.edge.rejectedRecordCount).isZero();
    }
  }

  @Test
  void shouldRemoveAStreamOnlyWhenNoPublisherWouldRecreateIt() {
    executeCommand(new Command.SetStreamStopped("live", true));
    assertThat(cluster.executeCommand(followerId, new Command.RemoveStream("live")).message())
        .contains("still has a publisher");
    cluster.crashNode(VirtualCluster.PUBLISHER);
    cluster.advanceMs(1100);
    executeCommand(new Command.RemoveStream("live"));
    // The edge's message is due in the same microsecond as the follower's result.
    cluster.advanceMs(0);
    assertThat(cluster.edge.directory.streams()).isEmpty();
  }

  @Test
  void shouldPassMessagesOnlyToTheAddressedEdges() {
    cluster.feed.sendToEdges(EdgeHost.ALL_EDGES, new byte[] {1});
    cluster.feed.sendToEdges(1, new byte[] {2});
    cluster.feed.sendToEdges(0, new byte[] {3});
    cluster.advanceMs(10);
    assertThat(cluster.edge.edgeMessages).containsExactly(new byte[] {1}, new byte[] {3});
  }

  @Test
  void shouldReportUnavailableWithoutAQuorum() {
    cluster.setIsolated(followerId, true);
    assertThat(
            cluster.executeCommand(followerId, new Command.SetStreamStopped("live", true)).status())
        .isEqualTo(CommandResult.Status.UNAVAILABLE);
  }

  @Test
  void shouldPageALargeCatalogueToANewEdgeAndToTheApi() {
    cluster.crashNode(EDGE);
    for (int index = 0; index < 1100; index++) {
      executeCommand(new Command.CutClip("clip-" + index, "", "live", 0, 0));
    }
    cluster.startNode(EDGE);
    cluster.advanceMs(10);

    assertThat(cluster.edge.clipEntries).hasSize(1100);

    Catalogue catalogue = cluster.getOrigin(followerId).getMatch().getCatalogue();
    Catalogue.Page firstPage = catalogue.listClips(clip -> true, Integer.MAX_VALUE, 1098);
    Catalogue.Page lastPage = catalogue.listClips(clip -> true, firstPage.nextBefore(), 2);
    assertThat(lastPage.clips()).extracting(Clip::name).containsExactly("clip-1", "clip-0");
    assertThat(lastPage.nextBefore()).isNull();
  }

  @Test
  void shouldRefuseASecondPublisherOfAStream() {
    OriginMessage probe =
        new OriginMessage.Probe(
            new OriginMessage.Heartbeat(
                0, MatchClock.UNKNOWN, false, OriginMessage.CommitReceipt.NONE),
            "live",
            7,
            StreamFormat.BASIC,
            OriginMessage.PublisherState.READY,
            cluster.getMatchTimeMs(),
            new OriginMessage.Capture(
                7, 0, MatchClock.UNKNOWN, MatchClock.UNKNOWN, 200, CaptureContext.NONE),
            0,
            0,
            0,
            OriginMessage.Title.NONE,
            PublisherReport.NONE);
    List<byte[]> answers = new ArrayList<>();
    cluster.messageObserver = answers::add;
    cluster
        .getOrigin(cluster.getLeaderId())
        .onPublisherMessage(cluster.nowUs, EDGE, probe.toBytes());

    assertThat(OriginMessage.parseMessage(answers.get(1)))
        .isEqualTo(
            new OriginMessage.Refusal(
                7, OriginMessage.Refusal.Action.RETRY, "stream \"live\" has another publisher"));
    cluster.assertConverged();
  }

  @Test
  void shouldDiscardAnOversizedSegmentAndContinue() {
    cluster.advanceMs(1600);
    cluster.publisher.addChunk(
        cluster.nowUs,
        new CaptureChunk(
            Layers.createChunk(new byte[GenerationCutter.MAX_SEGMENT_BYTES], 10, 2000, true)),
        false,
        cluster.nowUs);
    cluster.advanceMs(1000);
    cluster.assertConverged();
    assertThat(cluster.refusals).singleElement().asString().contains("limit is 8388608");
    assertThat(cluster.acknowledged).hasSize(6);
  }

  private void executeCommand(Command command) {
    cluster.executeCommand(followerId, command).requireOk();
  }

  private void fetchSegment(SegmentId segment) {
    cluster.feed.fetchSegment(segment);
    cluster.advanceMs(10);
  }

  private SegmentId uploadPendingClip() {
    Origin origin = cluster.getOrigin(followerId);
    Upload upload =
        new Upload(
            "fan",
            "",
            7,
            Clip.State.PENDING,
            StreamFormat.BASIC,
            List.of(new CaptureChunk(UPLOADED_SEGMENT)));
    cluster
        .awaitResult(followerId, callback -> origin.uploadClip(cluster.nowUs, upload, callback))
        .requireOk();
    return origin.getMatch().getCatalogue().getClip("fan").firstSegment();
  }
}
