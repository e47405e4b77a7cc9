package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.origin.VirtualTranscoders.Outcome;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.StoredRecording;

/**
 * Stores, checks, approves, rejects and deletes fans' uploads of one piece each, during a campaign
 * of faults. A third of the jobs fail, and a tenth of the files are invalid.
 */
final class UploadWorkload {
  private static final int SIZE_BYTES = 3000;

  /** Covers the delay after three abandoned claims. */
  private static final int MAX_RECOVERY_SECONDS = 600;

  /** What one fan and the moderators have asked for, and what the origin has confirmed. */
  private static final class Fan {
    final int phoneId;
    final byte[] bytes = new byte[SIZE_BYTES];
    boolean stored;
    boolean approvalRequested;
    boolean approved;
    boolean rejectionRequested;
    boolean rejectionRefused;
    boolean deletionRequested;
    boolean deleted;

    Fan(int phoneId) {
      this.phoneId = phoneId;
    }

    String getName() {
      return "upload-" + phoneId;
    }

    boolean hasValidFile() {
      return phoneId % 10 != 9;
    }
  }

  private final VirtualCluster cluster;
  private final VirtualTranscoders transcoders;

  /** Separate from the cluster's, which draws the faults. */
  private final SplittableRandom random;

  private final List<Fan> fans = new ArrayList<>();
  private boolean jobsFailing = true;

  UploadWorkload(VirtualCluster cluster, int seed) {
    this.cluster = cluster;
    random = new SplittableRandom(~seed);
    transcoders = new VirtualTranscoders(cluster);
    transcoders.outcomeSelector = this::selectOutcome;
  }

  private Outcome selectOutcome(FanUpload upload) {
    if (jobsFailing && random.nextInt(3) == 0) {
      return Outcome.FAILURE;
    }
    return fans.get(upload.start().phoneId()).hasValidFile()
        ? Outcome.SUCCESS
        : Outcome.INVALID_FILE;
  }

  void submitCommand() {
    transcoders.jobDurationMs = random.nextInt(1500);
    List<Fan> active =
        fans.stream()
            .filter(fan -> fan.stored && !fan.deletionRequested && !fan.rejectionRequested)
            .toList();
    if (!active.isEmpty()) {
      Fan fan = active.get(random.nextInt(active.size()));
      if (random.nextInt(8) == 0) {
        rejectUpload(fan);
      } else {
        fan.approvalRequested = true;
        submitCommand(new Command.ModerateClip(fan.getName(), true), () -> fan.approved = true);
      }
    }
    if (active.size() > 2 && random.nextInt(3) == 0) {
      Fan fan = active.get(random.nextInt(active.size()));
      fan.deletionRequested = true;
      submitCommand(new Command.DeleteUpload(fan.getName(), fan.phoneId), () -> fan.deleted = true);
    } else {
      storeUpload();
    }
  }

  private void rejectUpload(Fan fan) {
    fan.rejectionRequested = true;
    submitToAnyReplica(
        new Command.RejectClip(fan.getName()),
        result -> {
          fan.deleted |= result.isOk();
          fan.rejectionRefused =
              result.status() == Status.CONFLICT || result.status() == Status.NOT_FOUND;
        });
  }

  /** Returns the only uploads that may be withdrawn from phones. */
  List<String> listNamesWithDeletionRequest() {
    return fans.stream().filter(fan -> fan.deletionRequested).map(Fan::getName).toList();
  }

  private void storeUpload() {
    Fan fan = new Fan(fans.size());
    fans.add(fan);
    random.nextBytes(fan.bytes);
    AddPiece piece = new AddPiece(fan.getName(), UploadChange.RECORDING_ID, 0, SIZE_BYTES, null);
    submitCommand(
        new Command.ChangeRecording(
            new UploadChange.Start(fan.getName(), fan.phoneId, "", SIZE_BYTES)),
        () ->
            submitCommand(
                new Command.ChangeRecording(piece, Command.ChangeRecording.ANY_HOST, fan.bytes),
                () -> fan.stored = true));
  }

  private void submitCommand(Command command, Runnable onSuccess) {
    submitToAnyReplica(
        command,
        result -> {
          if (result.isOk()) {
            onSuccess.run();
          }
        });
  }

  private void submitToAnyReplica(Command command, Consumer<CommandResult> resultListener) {
    VirtualCluster.Node node = cluster.nodes.get(random.nextInt(3));
    node.scheduleCall(
        cluster.nowUs, () -> node.origin.submitCommand(node.getLocalUs(), command, resultListener));
  }

  /** Only a read reveals the file that {@link DiskFaults} has made unreadable, and repairs it. */
  void readFilesOfFirstReplica() {
    MatchState match = cluster.getOrigin(0).getMatch();
    for (FanUpload upload : match.getUploads().listUploads()) {
      match
          .getRecordings()
          .listRecordings(upload.getName())
          .forEach(recording -> match.getRecordings().readPiece(recording, 0));
    }
  }

  /** Asserts that the queue drains once the faults have ended, and each upload's result. */
  void assertNothingIsLost() {
    jobsFailing = false;
    for (int second = 0; second < MAX_RECOVERY_SECONDS && hasWaitingUpload(); second++) {
      cluster.advanceMs(1000);
    }
    assertThat(hasWaitingUpload()).as("an upload waits for a transcoder").isFalse();
    cluster.advanceMs(2000);
    for (int id = 0; id < 3; id++) {
      MatchState match = cluster.getOrigin(id).getMatch();
      fans.forEach(fan -> assertUpload(match, fan));
      assertDeletedFilesAreGone(id);
      Set<Integer> clipStreamIds =
          match.getCatalogue().listClips(Clip::isOpen).stream()
              .map(clip -> clip.content().streamId())
              .collect(Collectors.toSet());
      assertThat(transcoders.jobs)
          .map(VirtualTranscoders.Job::getStreamId)
          .as("the jobs whose segments remain without a clip")
          .allMatch(
              streamId -> clipStreamIds.contains(streamId) || match.getSegmentCount(streamId) == 0);
    }
  }

  /** A piece's file holds its bytes as they are, also if no entry names it. */
  private void assertDeletedFilesAreGone(int replicaId) {
    SimulatedDisk disk = cluster.nodes.get(replicaId).disk;
    for (String file : cluster.listSegmentFiles(replicaId)) {
      int sizeBytes = (int) disk.getSize(file);
      if (sizeBytes >= SIZE_BYTES && sizeBytes < SIZE_BYTES + 100) {
        byte[] piece = disk.readBytes(file, sizeBytes - SIZE_BYTES, SIZE_BYTES);
        assertThat(fans)
            .as("the deleted uploads in %s of replica %d", file, replicaId)
            .noneMatch(fan -> fan.deleted && Arrays.equals(fan.bytes, piece));
      }
    }
  }

  private boolean hasWaitingUpload() {
    return cluster.getOrigin(0).getMatch().getUploads().listUploads().stream()
        .anyMatch(FanUpload::needsTranscoder);
  }

  private static void assertUpload(MatchState match, Fan fan) {
    FanUpload upload = match.getUploads().findUpload(fan.getName());
    Clip clip = match.getCatalogue().findClip(fan.getName());
    if (upload == null && (clip == null || !clip.isOpen())) {
      boolean rejected =
          fan.rejectionRequested
              && !fan.rejectionRefused
              && clip != null
              && !match.getCatalogue().wasApproved(fan.getName());
      assertThat(fan.deletionRequested || rejected || !fan.stored)
          .as("%s may be gone", fan.getName())
          .isTrue();
      assertThat(match.getRecordings().listRecordings(fan.getName())).isEmpty();
      return;
    }
    assertThat(fan.deleted).as("%s was deleted", fan.getName()).isFalse();
    if (upload == null) {
      assertThat(fan.approvalRequested).as("%s was approved", fan.getName()).isTrue();
      assertThat(clip.content().format()).isEqualTo(VirtualTranscoders.FULL_FORMAT);
      assertThat(clip.listSegments()).hasSize(2).allMatch(match::isSaved);
    } else if (fan.stored) {
      assertThat(upload.stage()).isEqualTo(fan.hasValidFile() ? Stage.PENDING : Stage.REFUSED);
      assertThat(upload.error().isEmpty() && fan.approved).as("a lost approval").isFalse();
      if (fan.hasValidFile()) {
        StoredRecording recording =
            match.getRecordings().getRecording(fan.getName(), UploadChange.RECORDING_ID);
        assertThat(match.getRecordings().readPiece(recording, 0)).isEqualTo(fan.bytes);
      }
    }
  }
}
