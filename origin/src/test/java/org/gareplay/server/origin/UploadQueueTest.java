package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.VirtualTranscoders.Outcome;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.UploadLimits;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader's decisions on uploads, with each replica's dispatcher, in virtual time. */
class UploadQueueTest {
  private static final String NAME = "upload-0";
  private static final int PIECE_BYTES = AddPiece.MIN_UPLOAD_BYTES;
  private static final int MAX_FILE_BYTES = 256 << 20;

  private final VirtualCluster cluster = new VirtualCluster(3, 1);
  private final VirtualTranscoders transcoders = new VirtualTranscoders(cluster);

  @BeforeEach
  void electLeader() {
    cluster.capturing = false;
    cluster.advanceMs(3000);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldKeepTheFileAndAskForAnotherApprovalIfTranscodingKeepsFailing() {
    storeUpload(NAME, 0);
    cluster.advanceMs(2000);
    transcoders.outcomeSelector = upload -> Outcome.FAILURE;
    executeCommand(new Command.ModerateClip(NAME, true));
    cluster.advanceMs(60_000);

    assertThat(transcoders.jobs).hasSize(1 + 5);
    assertThat(getUpload().stage()).isEqualTo(Stage.PENDING);
    assertThat(getLeader().getStatus().uploadProblems())
        .singleElement()
        .asString()
        .contains("another approval", NAME, "ffmpeg was killed");

    transcoders.outcomeSelector = upload -> Outcome.SUCCESS;
    executeCommand(new Command.ModerateClip(NAME, true));
    cluster.advanceMs(2000);
    assertThat(getMatch().getCatalogue().getClip(NAME))
        .matches(Clip::isReplay)
        .matches(clip -> clip.content().format().equals(VirtualTranscoders.FULL_FORMAT));
    assertThat(getLeader().getStatus().uploadProblems()).isEmpty();
  }

  @Test
  void shouldNotUseUpAnApprovalsAttemptsOnOneFailingReplica() {
    IntStream.range(0, 5).forEach(phoneId -> storeUpload("upload-" + phoneId, phoneId));
    cluster.advanceMs(3000);
    transcoders.failingReplicaId = 0;
    transcoders.jobDurationMs = 60_000;

    IntStream.range(0, 5)
        .forEach(phoneId -> executeCommand(new Command.ModerateClip("upload-" + phoneId, true)));
    cluster.advanceMs(130_000);

    assertThat(getMatch().getCatalogue().listClips(Clip::isReplay)).hasSize(5);
  }

  @Test
  @ExpectedToFail("The leader cannot distinguish a job that ends its replica from a lost host")
  void shouldKeepAMajorityIfAJobEndsItsReplica() {
    transcoders.outcomeSelector = upload -> Outcome.REPLICA_CRASH;
    storeUpload(NAME, 0);

    cluster.advanceMs(20_000);

    assertThat(cluster.nodes.subList(0, 3)).filteredOn(node -> node.running).hasSize(2);
  }

  @Test
  void shouldRepeatAFailingCheckUntilItSucceeds() {
    transcoders.outcomeSelector = upload -> Outcome.FAILURE;
    storeUpload(NAME, 0);
    cluster.advanceMs(60_000);
    assertThat(transcoders.jobs).hasSize(6);
    assertThat(getLeader().getStatus().uploadProblems()).singleElement().asString().contains(NAME);

    transcoders.outcomeSelector = upload -> Outcome.SUCCESS;
    cluster.advanceMs(20_000);

    assertThat(getUpload().stage()).isEqualTo(Stage.PENDING);
  }

  @Test
  void shouldDelayAJobThatEndsItsReplicas() {
    transcoders.outcomeSelector = upload -> Outcome.REPLICA_CRASH;
    storeUpload(NAME, 0);

    for (int second = 0; second < 150; second++) {
      cluster.advanceMs(1000);
      IntStream.range(0, 3)
          .filter(id -> !cluster.nodes.get(id).running)
          .forEach(cluster::startNode);
      assertThat(transcoders.jobs).hasSizeLessThanOrEqualTo(second < 30 ? 2 : 3);
    }

    assertThat(transcoders.jobs).hasSize(3);
    assertThat(getUpload().stage()).isEqualTo(Stage.CHECKING);
  }

  @Test
  void shouldLeaveAClaimToAFollowerThatOnlyTheLeaderHears() {
    int leaderId = cluster.getLeaderId();
    cluster.cutLinks[(leaderId + 1) % 3][(leaderId + 2) % 3] = true;
    cluster.cutLinks[(leaderId + 2) % 3][(leaderId + 1) % 3] = true;
    cluster.advanceMs(3000);
    transcoders.jobDurationMs = 10_000;

    IntStream.range(0, 5).forEach(phoneId -> storeUpload("upload-" + phoneId, phoneId));
    cluster.advanceMs(5000);
    FanUpload claimed = getUpload();
    UploadChange theft =
        new UploadChange.Claim(
            NAME, claimed.claim().streamId(), (claimed.claim().replicaId() + 1) % 3, 11);
    assertThat(executeCommand(new Command.ChangeRecording(theft))).isEqualTo(Status.CONFLICT);
    cluster.advanceMs(7000);

    assertThat(transcoders.jobs).hasSize(5);
    assertThat(getMatch().getCatalogue().getPendingCount()).isEqualTo(5);
  }

  @Test
  void shouldGiveALostReplicasUploadToAnother() {
    storeUpload(NAME, 0);
    cluster.advanceMs(500);
    cluster.crashNode(transcoders.jobs.get(0).replicaId);

    cluster.advanceMs(8000);

    assertThat(getUpload().stage()).isEqualTo(Stage.PENDING);
  }

  @Test
  void shouldTakeAnUploadFromAFollowerWhoseDiskHangs() {
    transcoders.jobDurationMs = 60_000;
    IntStream.range(0, 6).forEach(phoneId -> storeUpload("upload-" + phoneId, phoneId));
    cluster.advanceMs(2000);
    int followerId = (cluster.getLeaderId() + 1) % 3;
    assertThat(countClaims(followerId)).isEqualTo(2);

    cluster.nodes.get(followerId).syncHanging = true;
    startUpload("other", 10, 1);
    cluster.advanceMs(25_000);

    assertThat(countClaims(followerId)).isZero();
    assertThat(transcoders.jobs).as("the other jobs keep their claims").hasSize(6);
  }

  private long countClaims(int replicaId) {
    return getMatch().getUploads().listUploads().stream()
        .filter(upload -> upload.claim().replicaId() == replicaId)
        .count();
  }

  @Test
  void shouldNotReviveADeletedUploadForDelayedRequests() {
    startUpload(NAME, 0, 1);
    executeCommand(new Command.DeleteUpload(NAME, 0));

    startUpload(NAME, 0, 1);

    assertThat(addPiece(NAME, 1)).isEqualTo(Status.CONFLICT);
  }

  @Test
  void shouldStopTheJobOfADeletedUploadAndStoreNothingOfIt() {
    storeUpload(NAME, 0);
    cluster.advanceMs(500);

    executeCommand(new Command.DeleteUpload(NAME, 0));
    cluster.advanceMs(300);

    assertThat(transcoders.jobs).singleElement().matches(job -> job.closed);
    cluster.advanceMs(2000);
    assertThat(cluster.listSegmentFiles(0)).isEmpty();
  }

  @Test
  void shouldDeleteTheSegmentsOfAnInterruptedUploadButNoOthers() {
    storeUpload(NAME, 0);
    cluster.advanceMs(2000);
    List<String> ownedFiles = cluster.listSegmentFiles(0);
    CaptureChunk segment = new CaptureChunk(Layers.createChunk(new byte[500], 100, 2000, true));
    for (int number = 0; number < 3; number++) {
      SegmentId id = new SegmentId(11, number);
      assertThat(
              executeCommand(
                  new Command.StoreSegments(id, false, StreamFormat.BASIC, List.of(segment))))
          .isEqualTo(Status.OK);
      cluster.advanceMs(20_000);
    }

    cluster.advanceMs(12_000);

    assertThat(cluster.listSegmentFiles(0)).containsExactlyInAnyOrderElementsOf(ownedFiles);
  }

  @Test
  void shouldExpireATransferOnlyAfterFifteenServedMinutesWithoutARequest() {
    startUpload(NAME, 0, 2 * PIECE_BYTES);
    addPiece(NAME, PIECE_BYTES);
    long startMs = getLeader().getMatchTimeMs();
    cluster.crashNode(VirtualCluster.EDGE);
    cluster.crashNode(VirtualCluster.PUBLISHER);
    for (int round = 0; round < 2; round++) {
      IntStream.range(0, 3).forEach(id -> cluster.restartNode(id, StartMode.NORMAL));
      cluster.advanceMs(10_000);
    }
    assertThat(getLeader().getMatchTimeMs() - startMs).isGreaterThan(15 * 60_000);
    assertThat(getUpload().storedBytes()).isEqualTo(PIECE_BYTES);

    cluster.advanceMs(60_000);
    addPiece(NAME, 0);
    cluster.advanceMs(15 * 60_000 - 1000);
    assertThat(getUpload().stage()).isEqualTo(Stage.RECEIVING);
    cluster.advanceMs(2000);
    assertThat(getUpload().stage()).isEqualTo(Stage.REFUSED);
  }

  @Test
  void shouldReserveAnUploadsSizeWithItsFirstPiece() {
    int fittingCount = (int) (UploadLimits.MAX_RESERVED_BYTES / MAX_FILE_BYTES);
    for (int phoneId = 0; phoneId <= fittingCount; phoneId++) {
      assertThat(startUpload("upload-" + phoneId, phoneId, MAX_FILE_BYTES)).isEqualTo(Status.OK);
    }
    for (int phoneId = 1; phoneId <= fittingCount; phoneId++) {
      assertThat(addPiece("upload-" + phoneId, PIECE_BYTES)).isEqualTo(Status.OK);
    }

    assertThat(addPiece(NAME, PIECE_BYTES)).isEqualTo(Status.LIMIT_REACHED);
    assertThat(addPiece("upload-1", 2 * PIECE_BYTES)).isEqualTo(Status.OK);
    executeCommand(new Command.DeleteUpload("upload-1", 1));
    assertThat(addPiece(NAME, PIECE_BYTES)).isEqualTo(Status.OK);
  }

  @Test
  void shouldAdmitOnlyTheUploadsThatTheDiskCanCompleteAndCheck() {
    cluster.nodes.forEach(node -> node.disk.setFreeBytes(900 << 20));
    startUpload(NAME, 0, MAX_FILE_BYTES);
    startUpload("upload-1", 1, MAX_FILE_BYTES);

    assertThat(addPiece(NAME, PIECE_BYTES)).isEqualTo(Status.OK);
    assertThat(addPiece("upload-1", PIECE_BYTES)).isEqualTo(Status.DISK_FULL);
  }

  @Test
  void shouldKeepTheSpaceOfAnEarlierUploadsCheck() {
    cluster.nodes.forEach(node -> node.disk.setFreeBytes(800 << 20));
    startUpload(NAME, 0, MAX_FILE_BYTES);
    startUpload("upload-1", 1, 20 << 20);

    assertThat(addPiece(NAME, PIECE_BYTES)).isEqualTo(Status.OK);
    assertThat(addPiece("upload-1", PIECE_BYTES)).isEqualTo(Status.DISK_FULL);
  }

  @Test
  void shouldLeaveTheReserveOnAMajority() {
    startUpload(NAME, 0, MAX_FILE_BYTES);
    startUpload("upload-1", 1, MAX_FILE_BYTES);
    setFollowerFreeBytes(1, 200 << 20);
    assertThat(addPiece(NAME, PIECE_BYTES)).isEqualTo(Status.OK);

    setFollowerFreeBytes(2, 600 << 20);
    assertThat(addPiece("upload-1", PIECE_BYTES)).isEqualTo(Status.DISK_FULL);
    assertThat(addPiece(NAME, 2 * PIECE_BYTES)).isEqualTo(Status.OK);

    setFollowerFreeBytes(2, 200 << 20);
    assertThat(addPiece(NAME, 3 * PIECE_BYTES)).isEqualTo(Status.DISK_FULL);
  }

  private void setFollowerFreeBytes(int idOffset, long freeBytes) {
    cluster.nodes.get((cluster.getLeaderId() + idOffset) % 3).disk.setFreeBytes(freeBytes);
    cluster.advanceMs(300);
  }

  @Test
  void shouldReportAnUploadThatLacksDiskSpace() {
    storeUpload(NAME, 0);
    cluster.nodes.forEach(node -> node.disk.setFreeBytes(200 << 20));

    assertThat(getLeader().getStatus().uploadProblems())
        .singleElement()
        .asString()
        .contains("disk space", NAME);
  }

  @Test
  void shouldCountConcurrentStartsButNotTransfersThatStayEmpty() {
    List<Status> statuses = new ArrayList<>();
    for (int phoneId = 0; phoneId < 510; phoneId++) {
      VirtualCluster.Node node = cluster.nodes.get(phoneId % 3);
      Command start =
          new Command.ChangeRecording(new UploadChange.Start("upload-" + phoneId, phoneId, "", 1));
      node.scheduleCall(
          cluster.nowUs,
          () ->
              node.origin.submitCommand(
                  node.getLocalUs(), start, result -> statuses.add(result.status())));
    }
    cluster.advanceMs(UploadLimits.EMPTY_TRANSFER_MS + 10_000);

    assertThat(statuses).filteredOn(Status.OK::equals).hasSize(500);
    assertThat(statuses).filteredOn(Status.LIMIT_REACHED::equals).hasSize(10);
    storeUpload("late", 1000);
  }

  @Test
  void shouldEnforceATicketsQuotaOnTheLeader() {
    for (int index = 0; index < 3; index++) {
      storeUpload("upload-" + index, 0);
      cluster.advanceMs(2000);
    }

    assertThat(startUpload("upload-3", 0, 1)).isEqualTo(Status.LIMIT_REACHED);
  }

  @Test
  void shouldRejectOnlyWhatNobodyHasApproved() {
    storeUpload(NAME, 0);
    storeUpload("upload-1", 1);
    cluster.advanceMs(2000);
    executeCommand(new Command.ModerateClip(NAME, true));

    assertThat(executeCommand(new Command.RejectClip(NAME))).isEqualTo(Status.CONFLICT);
    cluster.advanceMs(2000);
    assertThat(executeCommand(new Command.RejectClip(NAME))).isEqualTo(Status.CONFLICT);
    assertThat(executeCommand(new Command.RejectClip("upload-1"))).isEqualTo(Status.OK);
    assertThat(getMatch().getCatalogue().listClips(Clip::isOpen))
        .singleElement()
        .matches(Clip::isReplay);
  }

  private void storeUpload(String name, int phoneId) {
    assertThat(startUpload(name, phoneId, 1)).isEqualTo(Status.OK);
    assertThat(addPiece(name, 1)).isEqualTo(Status.OK);
  }

  private Status startUpload(String name, int phoneId, int sizeBytes) {
    return executeCommand(
        new Command.ChangeRecording(new UploadChange.Start(name, phoneId, "", sizeBytes)));
  }

  private Status addPiece(String name, int byteCount) {
    AddPiece piece = new AddPiece(name, UploadChange.RECORDING_ID, 0, byteCount, null);
    return executeCommand(
        new Command.ChangeRecording(piece, Command.ChangeRecording.ANY_HOST, new byte[byteCount]));
  }

  private Status executeCommand(Command command) {
    return cluster.executeCommand(cluster.getLeaderId(), command).status();
  }

  private Origin getLeader() {
    return cluster.getOrigin(cluster.getLeaderId());
  }

  private MatchState getMatch() {
    return getLeader().getMatch();
  }

  private FanUpload getUpload() {
    return getMatch().getUploads().findUpload(NAME);
  }
}
