package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUploads;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.StoredRecording;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stages of a fan's upload in virtual time. No camera runs, so each file is the upload's. */
class UploadCommandTest {
  private static final String NAME = "upload-1";
  private static final int PHONE_ID = 7;
  private static final int PIECE_BYTES = AddPiece.MIN_UPLOAD_BYTES;

  private final VirtualCluster cluster = new VirtualCluster(3, 1);

  @BeforeEach
  void startTransfer() {
    cluster.capturing = false;
    cluster.advanceMs(3000);
    assertThat(changeUpload(new UploadChange.Start(NAME, PHONE_ID, "Goal", 2 * PIECE_BYTES + 1)))
        .isEqualTo(Status.OK);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldNeverReplaceStoredBytes() {
    assertThat(addPiece(0, PIECE_BYTES, 1)).isEqualTo(Status.OK);
    assertThat(addPiece(0, PIECE_BYTES, 2)).isEqualTo(Status.OK);
    assertThat(addPiece(1, 2 * PIECE_BYTES, 3)).isEqualTo(Status.OK);

    StoredRecording recording = getMatch().getRecordings().listRecordings(NAME).get(0);
    assertThat(getMatch().getRecordings().readPiece(recording, 0))
        .isEqualTo(createBytes(PIECE_BYTES, 1));
    assertThat(getMatch().getRecordings().readPiece(recording, 1))
        .isEqualTo(createBytes(PIECE_BYTES + 1, 3));
  }

  @Test
  void shouldRefuseAGapATinyPieceAndAPieceBeyondTheEnd() {
    assertThat(addPiece(1, PIECE_BYTES, 1)).isEqualTo(Status.CONFLICT);
    assertThat(addPiece(0, PIECE_BYTES - 1, 1)).isEqualTo(Status.INVALID);
    assertThat(addPiece(0, 3 * PIECE_BYTES, 1)).isEqualTo(Status.INVALID);
    assertFileCount(0);
  }

  @Test
  void shouldAcceptOnlyTheLatestClaimsResultAndDeleteTheOthersSegments() {
    addPiece(0, 2 * PIECE_BYTES + 1, 1);
    changeUpload(new UploadChange.Claim(NAME, 0, 0, 11));
    List<Command> stale = createResult(11, Clip.State.PENDING);
    executeCommand(stale.get(0));

    assertThat(changeUpload(new UploadChange.Claim(NAME, 0, 1, 12))).isEqualTo(Status.CONFLICT);
    changeUpload(new UploadChange.Release(NAME, 11, false, false, "killed"));
    cluster.advanceMs(1100);
    assertThat(changeUpload(new UploadChange.Claim(NAME, 0, 1, 12))).isEqualTo(Status.OK);

    assertThat(executeCommand(stale.get(0))).isEqualTo(Status.CONFLICT);
    assertThat(executeCommand(stale.get(1))).isEqualTo(Status.CONFLICT);
    assertThat(changeUpload(new UploadChange.Refuse(NAME, 11, "bad"))).isEqualTo(Status.CONFLICT);
    assertThat(changeUpload(new UploadChange.Refuse(NAME, 0, "idle"))).isEqualTo(Status.CONFLICT);
    assertFileCount(1);
  }

  @Test
  void shouldPublishOnlyAfterTheApprovalAndThenKeepOnlyTheRenditions() {
    advanceToStage(2);
    assertThat(executeCommand(new Command.AddClip(getClip().withState(Clip.State.PUBLISHED))))
        .isEqualTo(Status.CONFLICT);
    executeCommand(new Command.ModerateClip(NAME, true));
    executeCommand(new Command.SetClipTitle(NAME, "Renamed"));
    assertThat(getClip().state()).isEqualTo(Clip.State.PENDING);

    transcodeUpload(12, Clip.State.PUBLISHED);

    assertFileCount(1);
    assertThat(cluster.edge.clipEntries.values())
        .singleElement()
        .matches(entry -> entry.title().equals("Renamed") && entry.streamId() == 12);
  }

  @Test
  void shouldNotTakeADelayedRenewalOfTheCheckForANewClaim() {
    advanceToStage(2);
    executeCommand(new Command.ModerateClip(NAME, true));
    UploadChange.Claim check = new UploadChange.Claim(NAME, 0, 0, 11);

    assertThat(changeUpload(check.createRenewal())).isEqualTo(Status.CONFLICT);
    assertThat(changeUpload(check)).isEqualTo(Status.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void shouldLetOnlyTheSenderDeleteEveryFileAtEachStage(int stageIndex) {
    advanceToStage(stageIndex);
    assertThat(executeCommand(new Command.DeleteUpload(NAME, PHONE_ID + 1)))
        .isEqualTo(Status.NOT_FOUND);
    assertThat(cluster.listSegmentFiles(cluster.getLeaderId())).isNotEmpty();

    assertThat(executeCommand(new Command.DeleteUpload(NAME, PHONE_ID))).isEqualTo(Status.OK);

    for (int id = 0; id < 3; id++) {
      cluster.crashNode(id);
    }
    for (int id = 0; id < 3; id++) {
      cluster.startNode(id);
    }
    cluster.advanceMs(5000);
    assertFileCount(0);
    assertThat(cluster.getOrigin(0).getStatus().replica().missingFileCount()).isZero();
    assertThat(getMatch().getUploads().listUploads()).isEmpty();
    assertThat(getMatch().getCatalogue().listClips(Clip::isOpen)).isEmpty();
    assertThat(executeCommand(new Command.ModerateClip(NAME, true))).isNotEqualTo(Status.OK);
  }

  @Test
  void shouldReplaceATicketsIncompleteTransferButNotOneThatIsStoredWhole() {
    addPiece(0, PIECE_BYTES, 1);
    assertThat(changeUpload(new UploadChange.Start("other", PHONE_ID, "", 1))).isEqualTo(Status.OK);
    assertFileCount(0);

    AddPiece whole = new AddPiece("other", UploadChange.RECORDING_ID, 0, 1, null);
    executeCommand(
        new Command.ChangeRecording(whole, Command.ChangeRecording.ANY_HOST, new byte[1]));
    assertThat(changeUpload(new UploadChange.Start("third", PHONE_ID, "", 1)))
        .isEqualTo(Status.LIMIT_REACHED);
    assertFileCount(1);
  }

  @Test
  void shouldCountOnlyAcceptedUploadsTowardsTheQuota() {
    FanUploads uploads = getMatch().getUploads();
    long initialWaitMs = uploads.getQuotaWaitMs(PHONE_ID, cluster.getMatchTimeMs());
    advanceToStage(1);
    changeUpload(new UploadChange.Claim(NAME, 0, 0, 11));
    changeUpload(new UploadChange.Refuse(NAME, 11, "no video"));

    assertFileCount(0);
    assertThat(uploads.getQuotaWaitMs(PHONE_ID, cluster.getMatchTimeMs())).isEqualTo(initialWaitMs);
  }

  /** The stages are: receiving, checking, pending, transcoding with one segment, and published. */
  private void advanceToStage(int stageIndex) {
    addPiece(0, stageIndex == 0 ? PIECE_BYTES : 2 * PIECE_BYTES + 1, 1);
    if (stageIndex >= 2) {
      transcodeUpload(11, Clip.State.PENDING);
    }
    if (stageIndex >= 3) {
      executeCommand(new Command.ModerateClip(NAME, true));
      changeUpload(new UploadChange.Claim(NAME, 0, 0, 12));
      createResult(12, Clip.State.PUBLISHED).stream()
          .limit(stageIndex - 2)
          .forEach(command -> assertThat(executeCommand(command)).isEqualTo(Status.OK));
    }
  }

  private void transcodeUpload(int streamId, Clip.State state) {
    changeUpload(new UploadChange.Claim(NAME, 0, 0, streamId));
    createResult(streamId, state)
        .forEach(command -> assertThat(executeCommand(command)).isEqualTo(Status.OK));
  }

  private static List<Command> createResult(int streamId, Clip.State state) {
    CaptureChunk segment = new CaptureChunk(Layers.createChunk(new byte[5000], 1000, 2000, true));
    List<Command> commands = new ArrayList<>();
    new Upload(NAME, "Goal", PHONE_ID, state, StreamFormat.BASIC, List.of(segment))
        .createClaimedCommands(streamId, 0)
        .forEachRemaining(commands::add);
    return commands;
  }

  private Status addPiece(int offset, int byteCount, int value) {
    AddPiece piece = new AddPiece(NAME, UploadChange.RECORDING_ID, offset, byteCount, null);
    return executeCommand(
        new Command.ChangeRecording(
            piece, Command.ChangeRecording.ANY_HOST, createBytes(byteCount, value)));
  }

  private static byte[] createBytes(int byteCount, int value) {
    byte[] bytes = new byte[byteCount];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }

  private Status changeUpload(UploadChange change) {
    return executeCommand(new Command.ChangeRecording(change));
  }

  private Status executeCommand(Command command) {
    return cluster.executeCommand(0, command).status();
  }

  private MatchState getMatch() {
    return cluster.getOrigin(0).getMatch();
  }

  private Clip getClip() {
    return getMatch().getCatalogue().getClip(NAME);
  }

  private void assertFileCount(int expectedCount) {
    cluster.advanceMs(1000);
    for (int id = 0; id < 3; id++) {
      assertThat(cluster.listSegmentFiles(id)).hasSize(expectedCount);
    }
  }
}
