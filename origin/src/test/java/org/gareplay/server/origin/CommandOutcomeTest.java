package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.Upload;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command has one outcome, and a replica reports only what a majority has confirmed. */
class CommandOutcomeTest {
  private final VirtualCluster cluster = new VirtualCluster(3, 1);
  private int leaderId;
  private int followerId;

  @BeforeEach
  void cutClip() {
    cluster.advanceMs(3000);
    leaderId = cluster.getLeaderId();
    followerId = (leaderId + 1) % 3;
    cluster.executeCommand(leaderId, new Command.CutClip("goal", "Old", "live", 0, 0)).requireOk();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldNotExecuteALateCopyOfACommandWithoutEffect() {
    cluster.nodes.get(followerId).sendDelayUs = 700_000;
    cluster.executeCommand(followerId, new Command.SetClipTitle("goal", "Old")).requireOk();
    cluster.executeCommand(leaderId, new Command.SetClipTitle("goal", "New")).requireOk();
    cluster.advanceMs(3000);

    assertThat(getClip("goal").title()).isEqualTo("New");
  }

  @Test
  void shouldNotExecuteALateCopyOfARefusedCommand() {
    cluster.nodes.get(followerId).sendDelayUs = 700_000;
    assertThat(cluster.executeCommand(followerId, new Command.ModerateClip("save", false)).status())
        .isEqualTo(Status.NOT_FOUND);
    cluster.executeCommand(leaderId, new Command.CutClip("save", "", "live", 0, 0)).requireOk();
    cluster.advanceMs(3000);

    assertThat(getClip("save").state()).isEqualTo(Clip.State.PUBLISHED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"goal", "absent"})
  void shouldAnswerNothingOnAnIsolatedLeader(String name) {
    cluster.setIsolated(leaderId, true);

    assertThat(cluster.executeCommand(leaderId, new Command.SetClipPinned(name, false)).status())
        .isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void shouldNotConfirmAChangeThatTheReplicaHasNotApplied() {
    cluster.nodes.get(followerId).fsyncUs = 30_000_000;

    assertThat(cluster.executeCommand(followerId, new Command.ModerateClip("goal", false)).status())
        .isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void shouldReportAFollowerThatGetsHeartbeatsButNoEntries() {
    cluster.dataBlockedId = followerId;
    cluster.executeCommand(leaderId, new Command.SetClipTitle("goal", "New")).requireOk();
    cluster.advanceMs(4000);
    assertThat(cluster.getOrigin(followerId).getStatus().problem()).contains("lagging");
    assertThat(cluster.getOrigin(leaderId).getStatus().problem()).isNull();

    cluster.dataBlockedId = -1;
    cluster.advanceMs(4000);
    assertThat(cluster.getOrigin(followerId).getStatus().problem()).isNull();
  }

  @Test
  void shouldNotRepeatAnUploadedSegmentThatIsStillQueued() {
    cluster.capturing = false;
    cluster.replicaLinkBytesPerSecond = 100_000;
    CaptureChunk chunk = new CaptureChunk(Layers.createChunk(new byte[150_000], 1000, 2000, true));

    for (int number = 0; number < 5; number++) {
      Command store =
          new Command.StoreSegments(
              new SegmentId(7, number), false, StreamFormat.BASIC, List.of(chunk));
      assertThat(cluster.executeCommand(followerId, store).status()).isEqualTo(Status.OK);
    }
  }

  @Test
  void shouldStoreSeveralSegmentsOfAnUploadInTheTimeOfOne() {
    cluster.capturing = false;
    long singleMs = measureUploadMs(7, 1);

    assertThat(measureUploadMs(8, 20)).isLessThanOrEqualTo(2 * singleMs);
    assertThat(cluster.getOrigin(followerId).getMatch().getSegmentCount(8)).isEqualTo(20);
  }

  @Test
  void shouldStoreOnlyTheRestOfAPartlyCommittedBatch() {
    CaptureChunk chunk = new CaptureChunk(Layers.createChunk(new byte[5000], 1000, 2000, true));
    List<Status> statuses = new ArrayList<>();
    for (int count : List.of(2, 5, 5)) {
      Command store =
          new Command.StoreSegments(
              new SegmentId(7, 0), false, StreamFormat.BASIC, Collections.nCopies(count, chunk));
      statuses.add(cluster.executeCommand(followerId, store).status());
    }

    assertThat(statuses).containsExactly(Status.OK, Status.OK, Status.CONFLICT);
    assertThat(cluster.getOrigin(followerId).getMatch().getSegmentCount(7)).isEqualTo(5);
  }

  private long measureUploadMs(int streamId, int segmentCount) {
    CaptureChunk chunk = new CaptureChunk(Layers.createChunk(new byte[5000], 1000, 2000, true));
    long startMs = cluster.getMatchTimeMs();
    new Upload(
            "upload-" + streamId,
            "Goal",
            Clip.OPERATOR,
            Clip.State.PUBLISHED,
            StreamFormat.BASIC,
            Collections.nCopies(segmentCount, chunk))
        .createCommands(streamId, 0)
        .forEachRemaining(command -> cluster.executeCommand(followerId, command).requireOk());
    return cluster.getMatchTimeMs() - startMs;
  }

  private Clip getClip(String name) {
    return cluster.getOrigin(cluster.getLeaderId()).getMatch().getCatalogue().getClip(name);
  }
}
