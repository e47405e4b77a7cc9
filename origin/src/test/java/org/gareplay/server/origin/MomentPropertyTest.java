package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.server.ingest.NumberedCamera.FRAME_MS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.ingest.NumberedCamera;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.MomentCut;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.publisher.Publisher;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One camera per segment duration, with random faults. {@code -Dmoment.seeds=N} runs more seeds.
 * Virtual time is also wall-clock time.
 */
class MomentPropertyTest {
  private static final List<Integer> SEGMENT_DURATIONS_MS = List.of(100, 200, 400, 500, 1000, 2000);
  private static final int START_MS = 3000;
  private static final int END_MS = 60_000;
  private static final int BEFORE_MS = 3000;
  private static final int AFTER_MS = 2000;

  /** A pause of up to 100 ms does not end an angle, and its points lie between frames. */
  private static final int MAX_ERROR_MS = 100 + 2 * FRAME_MS;

  private final VirtualCluster cluster = new VirtualCluster(3, 1);
  private final List<NumberedCamera> cameras = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("moment.seeds", 3));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldAlignOrOmitEachAngleAndSaveEachFrame(int seed) throws IOException {
    cluster.capturing = false;
    cluster.crashNode(VirtualCluster.PUBLISHER);
    cluster.advanceMs(START_MS);
    Random random = new Random(seed);
    for (int segmentMs : SEGMENT_DURATIONS_MS) {
      addCamera(new StreamFormat(segmentMs, 2000, List.of(4000)), random);
    }
    cluster.advanceMs(END_MS + 20_000);
    // A restart rebuilds the discontinuities from the log.
    cluster.restartNode(cluster.getLeaderId(), StartMode.NORMAL);
    cluster.advanceMs(3000);

    for (int index = 0; index < cameras.size(); index++) {
      int streamId = getMatch().getStream(getName(index)).streamId();
      List<Integer> saved =
          readPictures(getMatch().listSegments(streamId, 0, Integer.MAX_VALUE)).stream()
              .filter(picture -> picture != NumberedCamera.SLATE)
              .distinct()
              .toList();
      assertThat(saved).isEqualTo(cameras.get(index).receivedPictures);
    }
    for (int atMs = START_MS + 1000; atMs < END_MS; atMs += 1 + random.nextInt(1000)) {
      checkMoment(atMs);
    }
  }

  private void checkMoment(int atMs) {
    String name = "moment-" + atMs;
    CommandResult result =
        cluster.executeCommand(
            cluster.getLeaderId(),
            new Command.CutMoment(name, "", atMs, BEFORE_MS, AFTER_MS, List.of(), 1));
    MomentCut moment =
        result.status() == CommandResult.Status.CONFLICT
            ? null
            : getMatch().getCatalogue().getClip(name).moment();
    for (int index = 0; index < cameras.size(); index++) {
      int angleIndex = moment == null ? -1 : moment.streams().indexOf(getName(index));
      int playedMs =
          angleIndex < 0 ? 0 : checkAngle(moment.video().angles().get(angleIndex), atMs, index);
      boolean healthy =
          cameras.get(index).outages.stream()
              .noneMatch(
                  outage ->
                      outage.startMs() < atMs + AFTER_MS + MAX_ERROR_MS
                          && outage.endMs() > atMs - BEFORE_MS - MAX_ERROR_MS);
      if (healthy) {
        assertThat(playedMs).as("%s at %d", getName(index), atMs).isEqualTo(BEFORE_MS + AFTER_MS);
      }
    }
  }

  /** Returns the angle's duration. */
  private int checkAngle(Moment.Angle angle, int atMs, int cameraIndex) {
    List<Integer> pictures =
        readPictures(
            angle.runs().stream()
                .flatMap(
                    run ->
                        IntStream.range(run.firstNumber(), run.firstNumber() + run.count())
                            .mapToObj(number -> new SegmentId(angle.streamId(), number)))
                .toList());
    for (int positionMs = angle.inMs(); positionMs < angle.outMs(); positionMs += FRAME_MS) {
      int expectedMs = atMs - BEFORE_MS + angle.startMs() + positionMs - angle.inMs();
      assertThat(pictures.get(positionMs / FRAME_MS))
          .as("%s at %d", getName(cameraIndex), atMs)
          .isCloseTo(expectedMs, within(MAX_ERROR_MS));
    }
    return angle.outMs() - angle.inMs();
  }

  private List<Integer> readPictures(List<SegmentId> segments) {
    List<Integer> pictures = new ArrayList<>();
    for (SegmentId segment : segments) {
      IntBuffer values = ByteBuffer.wrap(getMatch().readSource(segment).get()).asIntBuffer();
      while (values.hasRemaining()) {
        pictures.add(values.get());
      }
    }
    return pictures;
  }

  private void addCamera(StreamFormat format, Random random) throws IOException {
    VirtualCluster.Node node = cluster.new Node(cluster.nodes.size());
    cluster.nodes.add(node);
    node.nodePublisher =
        new Publisher(getName(cameras.size()), format, 3, node.id, node, node.disk);
    cluster.startNode(node.id);
    NumberedCamera camera = new NumberedCamera(format, random, START_MS, END_MS);
    cameras.add(camera);
    for (NumberedCamera.Output output : camera.outputs) {
      PictureTiming timing =
          new PictureTiming(
              (int) (output.readyMs() - output.timing().endNs() / 1_000_000),
              output.timing().discontinuity());
      node.scheduleCall(
          1000 * output.readyMs() + (output.chunk().getDurationMs() == 0 ? 1 : 0),
          () ->
              node.nodePublisher.addChunk(
                  node.getLocalUs(), output.chunk(), false, node.getLocalUs(), timing));
    }
  }

  private static String getName(int cameraIndex) {
    return "camera-" + SEGMENT_DURATIONS_MS.get(cameraIndex);
  }

  private MatchState getMatch() {
    return cluster.getOrigin(cluster.getLeaderId()).getMatch();
  }
}
