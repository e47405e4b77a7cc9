package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.Collections;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The titles and ends of cameras. The cluster's stream {@code live} stands in for a fan's. */
class CameraLifecycleTest {
  private static final List<String> REPLAY_NAMES = List.of("first", "second", "third");

  private final VirtualCluster cluster = new VirtualCluster(3, 1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldWithdrawAFanCamerasReplaysForGoodAlsoIfTheLeaderCrashes() {
    startFanCamera();
    int leaderId = cluster.getLeaderId();
    executeCommand(new Command.ModerateClip("live", false));
    cluster.crashNode(leaderId);
    cluster.advanceMs(2000);
    executeCommand(new Command.ConfigureStream("other", StreamFormat.BASIC));

    assertThat(cluster.edge.directory.streams())
        .extracting(Directory.Entry::name)
        .containsExactly("other");
    assertThat(REPLAY_NAMES).allMatch(name -> cluster.edge.findClip(name).withdrawn());
    assertThat(isReplayServed()).isFalse();
  }

  @Test
  void shouldKeepAnEndedFanCameraAndItsReplaysUntilItIsWithdrawn() {
    startFanCamera();
    assertThat(getLiveStream().title()).isEqualTo("x" + "⚽".repeat(15));
    executeCommand(new Command.MoveFeed("live", 1));
    executeCommand(new Command.EndFeed("live", new Clip.Feed(0, "from the former host")));
    cluster.advanceMs(1000);
    assertThat(getLiveStream()).isNotNull();

    cluster.crashNode(PUBLISHER);
    executeCommand(new Command.EndFeed("live", new Clip.Feed(1, "stopped")));
    cluster.advanceMs(5000);
    assertThat(getLiveStream().ended()).isTrue();
    cluster.advanceMs(880_000);
    assertThat(getLiveStream()).isNotNull();
    cluster.advanceMs(30_000);
    assertThat(getLiveStream()).isNull();
    executeCommand(new Command.CutClip("late", "", "live", 0, 1));
    assertThat(REPLAY_NAMES).noneMatch(name -> cluster.edge.findClip(name).withdrawn());
    assertThat(isReplayServed()).isTrue();

    executeCommand(new Command.ModerateClip("live", false));
    cluster.advanceMs(1000);
    assertThat(REPLAY_NAMES).allMatch(name -> cluster.edge.findClip(name).withdrawn());
  }

  @Test
  void shouldPublishAFanCamerasWithheldVideoAfterItIsArchived() {
    startFanCamera();
    executeCommand(new Command.SetStreamStopped("live", true));
    cluster.advanceMs(4000);
    cluster.capturing = false;
    cluster.advanceMs(3000);
    int expectedCount = cluster.acknowledged.size() + cluster.publisher.getWithheldSegmentCount();
    cluster.crashNode(PUBLISHER);
    executeCommand(new Command.SetStreamStopped("live", false));
    executeCommand(new Command.EndFeed("live", new Clip.Feed(-1, "stopped")));
    cluster.advanceMs(910_000);
    assertThat(getLiveStream()).isNull();

    cluster.releasing = true;
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(5000);

    assertThat(cluster.acknowledged).hasSize(expectedCount).hasSameSizeAs(cluster.capturedHashes);
  }

  @Test
  void shouldKeepAStoppedFanCamerasReplaysHiddenWhenItEnds() {
    startFanCamera();
    executeCommand(new Command.SetStreamStopped("live", true));
    executeCommand(new Command.EndFeed("live", new Clip.Feed(-1, "stopped")));
    cluster.advanceMs(1000);
    assertThat(getLiveStream().stopped()).isTrue();
  }

  @Test
  void shouldEndAStreamAfterItsLastSegmentHasPlayed() {
    cluster.advanceMs(4100);
    cluster.capturing = false;
    cluster.advanceMs(2000);
    cluster.publisher.addChunk(
        cluster.nowUs,
        new CaptureChunk(Layers.createChunk(new byte[100], 10, 2000, true)),
        true,
        cluster.nowUs);
    cluster.advanceMs(3900);
    assertThat(getLiveStream().ended()).isFalse();
    cluster.advanceMs(400);
    assertThat(getLiveStream().ended()).isTrue();
  }

  @Test
  void shouldEndAStreamWithoutAPublisherUntilVideoReturns() {
    cluster.advanceMs(4100);
    executeCommand(new Command.SetStreamTitle("live", "Main camera"));
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(29_000);
    assertThat(getLiveStream().ended()).isFalse();
    cluster.advanceMs(3000);
    cluster.crashNode(cluster.getLeaderId());
    cluster.advanceMs(3000);
    assertThat(getLiveStream().ended()).isTrue();

    cluster.format = VirtualCluster.SHORT_FORMAT;
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(1000);
    assertThat(getLiveStream().ended()).isFalse();
    assertThat(getLiveStream().title()).isEqualTo("Main camera");
  }

  @Test
  void shouldTakeAPublishersTitleOnlyWhenItStarts() {
    cluster.advanceMs(1000);
    executeCommand(new Command.SetStreamTitle("live", "Earlier"));
    cluster.crashNode(PUBLISHER);
    cluster.startNode(PUBLISHER);
    cluster.publisher.setTitle("Süd");
    cluster.advanceMs(3000);
    assertThat(getLiveStream().title()).isEqualTo("Süd");

    executeCommand(new Command.SetStreamTitle("live", "Renamed"));
    cluster.crashNode(cluster.getLeaderId());
    cluster.advanceMs(3000);
    assertThat(getLiveStream().title()).isEqualTo("Renamed");
  }

  @Test
  void shouldRefuseTitlesThatTheLargestDirectoryCannotHold() {
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(1000);
    StreamFormat format =
        new StreamFormat(100, 100, Collections.nCopies(StreamFormat.MAX_RENDITION_COUNT, 1));
    for (int index = 0; index < Directory.MAX_STREAM_COUNT; index++) {
      executeCommand(new Command.ConfigureStream("%048d".formatted(index), format));
    }
    assertThat(
            cluster
                .executeCommand(0, new Command.SetStreamTitle("%048d".formatted(0), "x"))
                .message())
        .contains("769 bytes");
  }

  @Test
  void shouldNotLetARemovedFanCameraResume() {
    startFanCamera();
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(2000);
    executeCommand(new Command.SetStreamStopped("live", true));
    executeCommand(new Command.RemoveStream("live"));

    assertThat(cluster.executeCommand(0, new Command.MoveFeed("live", 1)).message())
        .contains("has ended");
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(3000);
    assertThat(getLiveStream()).isNull();
  }

  @Test
  void shouldArchiveAnEndedCameraForANewOneAndContinueItLater() {
    cluster.advanceMs(4100);
    int streamId = getLiveStream().streamId();
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(120_000);
    for (int index = 1; index < Directory.MAX_STREAM_COUNT; index++) {
      executeCommand(new Command.ConfigureStream("camera-" + index, StreamFormat.BASIC));
    }
    Command extra = new Command.ConfigureStream("extra", StreamFormat.BASIC);
    assertThat(cluster.executeCommand(0, extra).message()).contains("limit of 16");

    cluster.advanceMs(40_000);
    executeCommand(extra);
    assertThat(getLiveStream()).isNull();

    cluster.advanceMs(120_000);
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(5000);
    assertThat(getLiveStream().streamId()).isEqualTo(streamId);
    assertThat(getLiveStream().ended()).isFalse();
  }

  @Test
  void shouldKeepAClearedTitleAcrossAFailover() {
    cluster.publisher.setTitle("Wrong title");
    cluster.advanceMs(3000);
    assertThat(getLiveStream().title()).isEqualTo("Wrong title");

    executeCommand(new Command.SetStreamTitle("live", ""));
    cluster.crashNode(cluster.getLeaderId());
    cluster.advanceMs(3000);
    assertThat(getLiveStream().title()).isEqualTo("live");
  }

  @Test
  void shouldWithdrawTheReplaysOfAWithdrawnFeedWithoutAStreamIdWhenItIsRemoved() {
    cluster.advanceMs(4500);
    cluster.crashNode(PUBLISHER);
    executeCommand(new Command.CutClip("first", "", "live", 0, 0));
    executeCommand(
        new Command.AddClip(
            new Clip(
                "live", "", Clip.Kind.FAN_FEED, Clip.State.PUBLISHED, 7, 0, Clip.Content.NONE)));
    executeCommand(new Command.ModerateClip("live", false));
    cluster.advanceMs(2000);
    executeCommand(new Command.RemoveStream("live"));
    cluster.advanceMs(100);

    assertThat(cluster.edge.findClip("first").withdrawn()).isTrue();
  }

  @Test
  void shouldStopAnArchivedCameraWhileTheDirectoryIsFull() {
    int streamId = archiveCameraBehindFullDirectory();

    assertThat(cluster.executeCommand(0, new Command.SetStreamStopped("live", true)).status())
        .isEqualTo(CommandResult.Status.OK);
    executeCommand(new Command.SetStreamTitle("camera-0", "Goal"));
    assertThat(cluster.edge.directory.isStopped(streamId)).isTrue();
    assertThat(cluster.getOrigin(0).getMatch().listArchivedStreams())
        .extracting(Directory.Entry::stopped)
        .containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndTheStopOfAnArchivedCameraWhileTheDirectoryIsFull(boolean removed) {
    int streamId = archiveCameraBehindFullDirectory();
    executeCommand(new Command.SetStreamStopped("live", true));
    cluster.advanceMs(1000);
    executeCommand(
        removed ? new Command.RemoveStream("live") : new Command.SetStreamStopped("live", false));

    assertThat(cluster.edge.directory.isStopped(streamId)).isFalse();
    assertThat(cluster.getOrigin(0).getMatch().listArchivedStreams()).hasSize(removed ? 0 : 1);
    assertThat(cluster.getOrigin(0).wasStoppedWithin("live", 500)).isTrue();
  }

  /** Returns the camera's stream id. */
  private int archiveCameraBehindFullDirectory() {
    cluster.advanceMs(4100);
    int streamId = getLiveStream().streamId();
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(180_000);
    for (int index = 0; index < Directory.MAX_STREAM_COUNT; index++) {
      executeCommand(new Command.ConfigureStream("camera-" + index, StreamFormat.BASIC));
    }
    return streamId;
  }

  private void startFanCamera() {
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(1000);
    executeCommand(
        new Command.AddClip(
            new Clip(
                "live",
                "x" + "⚽".repeat(60),
                Clip.Kind.FAN_FEED,
                Clip.State.PUBLISHED,
                7,
                0,
                Clip.Content.NONE)));
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(4500);
    REPLAY_NAMES.forEach(name -> executeCommand(new Command.CutClip(name, "", "live", 0, 0)));
  }

  private boolean isReplayServed() {
    cluster.feed.fetchSegment(cluster.acknowledged.get(0).segment());
    cluster.advanceMs(10);
    return !cluster.edge.fetchedHashes.isEmpty();
  }

  private Directory.Entry getLiveStream() {
    return cluster.edge.directory.findStream("live");
  }

  private void executeCommand(Command command) {
    cluster.executeCommand(cluster.getLeaderId(), command).requireOk();
    cluster.advanceMs(2);
  }
}
