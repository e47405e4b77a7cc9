package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.StoredRecording;

/** Stores and deletes fans' uploads of one piece each, during a campaign of faults. */
final class UploadWorkload {
  private static final int SIZE_BYTES = 3000;

  private final VirtualCluster cluster;

  /** Separate from the cluster's, which draws the faults. */
  private final SplittableRandom random;

  private final Map<Integer, byte[]> storedBytesByPhoneId = new HashMap<>();
  private final Set<Integer> deletedPhoneIds = new HashSet<>();
  private int nextPhoneId;

  UploadWorkload(VirtualCluster cluster, int seed) {
    this.cluster = cluster;
    random = new SplittableRandom(~seed);
  }

  void submitCommand() {
    List<Integer> storedIds = new ArrayList<>(storedBytesByPhoneId.keySet());
    if (storedIds.size() > 2 && random.nextBoolean()) {
      int phoneId = storedIds.get(random.nextInt(storedIds.size()));
      storedBytesByPhoneId.remove(phoneId);
      submitCommand(
          new Command.DeleteUpload(getName(phoneId), phoneId), () -> deletedPhoneIds.add(phoneId));
      return;
    }
    int phoneId = nextPhoneId++;
    byte[] bytes = new byte[SIZE_BYTES];
    random.nextBytes(bytes);
    AddPiece piece = new AddPiece(getName(phoneId), UploadChange.RECORDING_ID, 0, SIZE_BYTES, null);
    submitCommand(
        new Command.ChangeRecording(
            new UploadChange.Start(getName(phoneId), phoneId, "", SIZE_BYTES)),
        () ->
            submitCommand(
                new Command.ChangeRecording(piece, Command.ChangeRecording.ANY_HOST, bytes),
                () -> storedBytesByPhoneId.put(phoneId, bytes)));
  }

  private void submitCommand(Command command, Runnable onSuccess) {
    VirtualCluster.Node node = cluster.nodes.get(random.nextInt(3));
    node.scheduleCall(
        cluster.nowUs,
        () ->
            node.origin.submitCommand(
                node.getLocalUs(),
                command,
                result -> {
                  if (result.isOk()) {
                    onSuccess.run();
                  }
                }));
  }

  /** Only a read reveals the file that {@link DiskFaults} has made unreadable, and repairs it. */
  void readFilesOfFirstReplica() {
    var recordings = cluster.getOrigin(0).getMatch().getRecordings();
    for (int phoneId : storedBytesByPhoneId.keySet()) {
      recordings.readPiece(recordings.getRecording(getName(phoneId), UploadChange.RECORDING_ID), 0);
    }
  }

  void assertNothingIsLost() {
    for (int id = 0; id < 3; id++) {
      MatchState match = cluster.getOrigin(id).getMatch();
      storedBytesByPhoneId.forEach(
          (phoneId, bytes) -> {
            StoredRecording recording =
                match.getRecordings().getRecording(getName(phoneId), UploadChange.RECORDING_ID);
            assertThat(match.getRecordings().readPiece(recording, 0)).isEqualTo(bytes);
          });
      assertThat(deletedPhoneIds)
          .allMatch(phoneId -> match.getUploads().findUpload(getName(phoneId)) == null);
    }
  }

  private static String getName(int phoneId) {
    return "upload-" + phoneId;
  }
}
