package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Discontinuity;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.publisher.Publisher;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cameras whose segments hold their true capture times. Virtual time is also wall-clock time. */
class MomentTest {
  private static final int FRAME_MS = 33;
  private static final long DROPPED = -1;

  private final VirtualCluster cluster = new VirtualCluster(3, 1);
  private final List<VirtualCluster.Node> cameras = new ArrayList<>();

  /** What a delayed camera states for the segment that starts at each time. */
  private final Map<Long, Discontinuity> discontinuities = new HashMap<>();

  /** Earlier releases stated no delay. */
  private boolean timingStated;

  @BeforeEach
  void electLeader() {
    cluster.capturing = false;
    cluster.crashNode(VirtualCluster.PUBLISHER);
    cluster.advanceMs(3000);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldAlignCamerasWithDifferentPhasesFormatsAndJitter() {
    addCamera("main", 200);
    cluster.advanceMs(1070);
    addCamera("jittery", 200, startMs -> startMs / 200 % 3 * 70);
    cluster.advanceMs(410);
    addCamera("long", 2000);
    cluster.advanceMs(15_000);

    Clip clip = cutMoment("goal", 17_345, 8000, 4000);

    assertThat(clip.moment().streams()).containsExactly("main", "jittery", "long");
    clip.moment().video().angles().forEach(angle -> assertCovers(angle, 9345, 21_345, 9345));
    assertThat(clip.moment().video().instantMs()).isEqualTo(8000);
    cluster.advanceMs(100);
    assertThat(cluster.edge.clipEntries.values())
        .extracting(ClipEntry::moment)
        .containsExactly(clip.moment().video());
  }

  @Test
  void shouldPublishWithinOneSegmentOfTheOutPoint() {
    for (int index = 0; index < 3; index++) {
      addCamera("camera-" + index, 200);
      cluster.advanceMs(67);
    }
    cluster.advanceMs(4000);
    for (int index = 0; index < 20; index++) {
      long atMs = getNowMs() + 7L * index;
      Clip clip = cutMoment("goal-" + index, atMs, 2000, 500);

      assertThat(getNowMs() - atMs - 500).isBetween((long) -FRAME_MS, 200L);
      assertThat(clip.moment().video().angles())
          .hasSize(3)
          .allSatisfy(angle -> assertCovers(angle, atMs - 2000, atMs + 500, atMs - 2000));
    }
  }

  @Test
  void shouldEndAnAngleAtAPauseAndOmitACameraThatMissedTheInstant() {
    addCamera("early-pause", 200, startMs -> startMs >= 8000 && startMs < 8400 ? DROPPED : 0);
    addCamera("late-pause", 200, startMs -> startMs >= 12_000 && startMs < 13_000 ? DROPPED : 0);
    addCamera("absent", 200, startMs -> startMs >= 9000 && startMs < 11_000 ? DROPPED : 0);
    cluster.advanceMs(14_000);

    Clip clip = cutMoment("goal", 10_000, 5000, 5000);

    assertCovers(findAngle(clip, "early-pause"), 8400, 15_000, 5000);
    assertCovers(findAngle(clip, "late-pause"), 5000, 12_000, 5000);
    assertThat(clip.moment().omittedStreams()).containsExactly("absent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepTheVideoOfAnEncoderThatStallsAcrossTheOutPoint(boolean stated) {
    timingStated = stated;
    addCamera("main", 200, startMs -> startMs >= 10_000 ? Math.max(0, 10_700 - startMs) : 0);
    cluster.advanceMs(7000);

    Clip clip = cutMoment("goal", 10_500, 5000, 0);

    assertCovers(findAngle(clip, "main"), 5500, 10_500, 5500);
  }

  @Test
  void shouldAwaitTheRetractionOfLatePictures() {
    timingStated = true;
    addCamera("main", 200);
    addCamera("paused", 200, startMs -> startMs >= 10_000 ? 600 : 0);
    discontinuities.put(12_400L, new Discontinuity(-2400, 200));
    cluster.advanceMs(7000);

    assertThat(cutMoment("goal", 10_800, 5000, 0).moment().omittedStreams())
        .containsExactly("paused");
  }

  @Test
  void shouldCutWholeAnglesAfterALastingRiseOfTheEncodersDelay() {
    timingStated = true;
    addCamera("main", 200, startMs -> startMs >= 10_000 ? 600 : 0);
    cluster.advanceMs(7000);

    assertCovers(findAngle(cutMoment("goal", 10_800, 5000, 0), "main"), 5800, 10_800, 5800);
    assertThat(getNowMs()).isLessThan(14_500);
  }

  @Test
  void shouldWaitOnlyBrieflyForADeadCamera() {
    addCamera("main", 200);
    addCamera("dead", 200);
    cluster.advanceMs(7000);
    cluster.crashNode(cameras.get(1).id);

    Clip during = cutMoment("during", 9500, 2000, 1000);
    assertThat(getNowMs()).isLessThan(11_500);
    assertCovers(findAngle(during, "dead"), 7500, 10_000, 7500);

    long atMs = getNowMs() + 1000;
    assertThat(cutMoment("after", atMs, 2000, 0).moment().omittedStreams()).containsExactly("dead");
    assertThat(getNowMs() - atMs).isLessThanOrEqualTo(200);
  }

  @Test
  void shouldCutTheWholeMomentIfTheLeaderFailsBeforeTheOutPoint() {
    addCamera("main", 200);
    addCamera("goal", 200);
    cluster.advanceMs(7000);
    int leaderId = cluster.getLeaderId();
    cluster.scheduleEvent(10_700_000, () -> cluster.crashNode(leaderId));

    int followerId = (leaderId + 1) % 3;
    cluster.executeCommand(followerId, createCommand("goal", 10_000, 3000, 1000)).requireOk();

    Clip clip = cluster.getOrigin(followerId).getMatch().getCatalogue().getClip("goal");
    assertThat(clip.moment().video().angles())
        .hasSize(2)
        .allSatisfy(angle -> assertCovers(angle, 7000, 11_000, 7000));
  }

  @Test
  void shouldFindAnInstantFromBeforeAJumpOfMatchTime() {
    addCamera("main", 200);
    cluster.advanceMs(9000);
    cluster.nodes.forEach(node -> cluster.crashNode(node.id));
    for (int id = 0; id < 3; id++) {
      cluster.startNode(id, StartMode.NORMAL);
    }
    cluster.advanceMs(10_000);
    assertThat(cluster.getOrigin(0).getMatchTimeMs()).isGreaterThan(getNowMs() + 500_000);

    assertCovers(findAngle(cutMoment("goal", 9000, 2000, 1000), "main"), 7000, 10_000, 7000);
  }

  @Test
  void shouldChangeAllAnglesWithOneEntry() {
    addCamera("main", 200);
    addCamera("goal", 200);
    cluster.advanceMs(12_000);
    Clip clip = cutMoment("goal", 14_000, 10_000, 500);
    assertThat(execute(new Command.CutForFan("goal", -1)).requireOk()).isNotEqualTo("goal");

    execute(new Command.SetClipTitle("goal", "1:0")).requireOk();
    execute(new Command.SetClipPinned("goal", true)).requireOk();
    execute(new Command.ModerateClip("goal", false)).requireOk();
    cluster.advanceMs(100);

    List<ClipEntry> entries =
        cluster.edge.clipEntries.values().stream()
            .filter(entry -> entry.name().equals("goal"))
            .sorted(Comparator.comparingInt(ClipEntry::sequence))
            .toList();
    assertThat(entries)
        .extracting(ClipEntry::moment)
        .hasSize(4)
        .containsOnly(clip.moment().video());
    assertThat(entries.get(3).listAngles())
        .hasSize(2)
        .allMatch(angle -> angle.withdrawn() && angle.title().equals("1:0"));
  }

  @Test
  void shouldRefuseAFansCutOfAnyAngleOfAWithdrawnMoment() {
    addCamera("main", 200);
    addCamera("goal", 200);
    cluster.advanceMs(12_000);
    cutMoment("foul", 12_000, 2000, 1000);
    execute(new Command.ModerateClip("foul", false)).requireOk();

    assertThat(execute(new Command.CutForFan("main", -1)).status()).isEqualTo(Status.CONFLICT);
    assertThat(execute(new Command.CutForFan("goal", -1)).status()).isEqualTo(Status.CONFLICT);
  }

  @Test
  void shouldRefuseAnInstantWithoutVideoAndLeaveOutAStoppedCamera() {
    addCamera("main", 200);
    addCamera("goal", 200);
    cluster.advanceMs(7000);
    assertThat(execute(createCommand("early", 1000, 1000, 9000)).status())
        .isEqualTo(Status.CONFLICT);
    assertThat(getMatch().getCatalogue().getClipCount()).isZero();

    execute(new Command.SetStreamStopped("main", true)).requireOk();
    assertThat(cutMoment("goal", 8000, 1000, 0).moment().streams()).containsExactly("goal");
  }

  @Test
  void shouldNotReachAcrossAStopInACutOfTheLatestVideo() {
    addCamera("main", 200);
    cluster.advanceMs(12_000);
    cutMoment("foul", 14_000, 2000, 0);
    execute(new Command.ModerateClip("foul", false)).requireOk();
    int lastNumber = getMatch().getIndexByName("main").getLatest().interval().number();
    execute(new Command.SetStreamStopped("main", true)).requireOk();
    cluster.advanceMs(5000);
    execute(new Command.SetStreamStopped("main", false)).requireOk();
    long resumedAtMs = getNowMs();
    assertThat(execute(new Command.CutForFan("main", -1)).status()).isEqualTo(Status.CONFLICT);
    cluster.advanceMs(4000);

    Clip clip =
        getMatch().getCatalogue().getClip(execute(new Command.CutForFan("main", -1)).requireOk());

    assertThat(readStartMs(clip.content().toAngle(0))).isBetween(resumedAtMs, resumedAtMs + 400);
    assertThat(execute(new Command.CutForFan("main", lastNumber)).status())
        .isEqualTo(Status.CONFLICT);
  }

  @Test
  void shouldGiveSimultaneousCutsOneTimeInTheirTitles() {
    addCamera("steady", 200);
    addCamera("paused", 200, startMs -> startMs >= 8000 && startMs < 15_000 ? DROPPED : 0);
    cluster.advanceMs(5000);
    addCamera("late", 200);
    cluster.advanceMs(20_100);

    for (String stream : List.of("steady", "paused", "late")) {
      String name = execute(new Command.CutForFan(stream, -1)).requireOk();
      assertThat(getMatch().getCatalogue().getClip(name).title()).isEqualTo(stream + " at 0:15");
    }
    String name = execute(new Command.CutInterval("", "", "late", 250, 900)).requireOk();
    assertThat(getMatch().getCatalogue().getClip(name).title()).isEqualTo("late at 0:05");
  }

  private long readStartMs(Moment.Angle angle) {
    SegmentId first = new SegmentId(angle.streamId(), angle.runs().get(0).firstNumber());
    return Long.parseLong(new String(getMatch().readSource(first).get(), StandardCharsets.UTF_8));
  }

  private long getNowMs() {
    return cluster.nowUs / 1000;
  }

  private MatchState getMatch() {
    return cluster.getOrigin(cluster.getLeaderId()).getMatch();
  }

  private CommandResult execute(Command command) {
    return cluster.executeCommand(cluster.getLeaderId(), command);
  }

  private static Command createCommand(String name, long atMs, int beforeMs, int afterMs) {
    return new Command.CutMoment(name, "", atMs, beforeMs, afterMs, List.of(), 1);
  }

  private Clip cutMoment(String name, long atMs, int beforeMs, int afterMs) {
    execute(createCommand(name, atMs, beforeMs, afterMs)).requireOk();
    return getMatch().getCatalogue().getClip(name);
  }

  private static Moment.Angle findAngle(Clip clip, String stream) {
    return clip.moment().video().angles().get(clip.moment().streams().indexOf(stream));
  }

  /** Asserts the true capture times of the in point, the out point and the moment's position 0. */
  private void assertCovers(Moment.Angle angle, long inMs, long outMs, long momentStartMs) {
    long firstMs = readStartMs(angle);
    assertThat(firstMs + angle.inMs()).as("in point").isCloseTo(inMs, within(5L));
    assertThat(firstMs + angle.outMs()).as("out point").isBetween(outMs - FRAME_MS - 5, outMs + 5);
    assertThat(firstMs + angle.inMs() - angle.startMs()).isCloseTo(momentStartMs, within(5L));
  }

  private void addCamera(String stream, int segmentMs) {
    addCamera(stream, segmentMs, startMs -> 0);
  }

  /** {@code delaysMs} maps a segment's start to the encoder's delay, or to {@link #DROPPED}. */
  private void addCamera(String stream, int segmentMs, LongUnaryOperator delaysMs) {
    VirtualCluster.Node node = cluster.new Node(cluster.nodes.size());
    cluster.nodes.add(node);
    cameras.add(node);
    StreamFormat format = new StreamFormat(segmentMs, segmentMs, List.of(4000));
    node.nodePublisher = new Publisher(stream, format, 3, node.id, node, node.disk);
    cluster.startNode(node.id);
    scheduleSegment(node, getNowMs(), segmentMs, delaysMs);
  }

  private void scheduleSegment(
      VirtualCluster.Node node, long startMs, int segmentMs, LongUnaryOperator delaysMs) {
    long delayMs = delaysMs.applyAsLong(startMs);
    node.scheduleCall(
        1000 * (startMs + segmentMs + Math.max(0, delayMs)),
        () -> {
          if (delayMs != DROPPED) {
            byte[] bytes = Long.toString(startMs).getBytes(StandardCharsets.UTF_8);
            CaptureChunk chunk =
                new CaptureChunk(Layers.createChunk(bytes, bytes.length, segmentMs, true));
            PictureTiming timing =
                new PictureTiming(
                    timingStated ? (int) delayMs : 0,
                    delayMs > 0 ? discontinuities.get(startMs) : null);
            node.nodePublisher.addChunk(node.getLocalUs(), chunk, false, node.getLocalUs(), timing);
          }
          scheduleSegment(node, startMs + segmentMs, segmentMs, delaysMs);
        });
  }
}
