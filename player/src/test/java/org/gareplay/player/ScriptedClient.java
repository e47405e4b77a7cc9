package org.gareplay.player;

import java.io.IOException;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.TowerNetwork;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.CutResult;

/** A client whose outcomes the test chooses, and which records the commands that it receives. */
final class ScriptedClient implements GaReplayClient {
  static final String TICKET_TOKEN = "test-ticket";
  static final String MAIN_STREAM = "main";
  static final String GOAL_STREAM = "goal <b>\"2\"";
  static final int MAIN_STREAM_ID = 7;
  static final int GOAL_STREAM_ID = 8;
  private static final long MATCH_ID = 1;

  final List<String> requestedClips = new CopyOnWriteArrayList<>();
  final CompletableFuture<String> firstClipRequest = new CompletableFuture<>();
  final List<String> cancelledClips = new CopyOnWriteArrayList<>();
  private final Map<String, Integer> ordinals = new HashMap<>();
  private volatile int segmentMs = 2000;
  volatile boolean enrolled = true;
  volatile String stream = MAIN_STREAM;
  volatile DutyLimits limits = DutyLimits.DEFAULT;
  volatile long mobileBytes;
  AccessToken accessToken;

  /** The live HLS playlist fills a pause only when a test advances this clock. */
  volatile long hlsTimeMs;

  /** The stream and the last segment of each cut. */
  final List<String> cuts = new CopyOnWriteArrayList<>();

  volatile CutResult cutResult = CutResult.UNCONFIRMED;

  volatile Consumer<String> clipRequestListener = name -> {};
  private volatile PhoneListener listener;

  FanServer startServer(int port, URI... originApis) throws IOException {
    return FanServer.start(
        this,
        new FanServer.Options(
            "127.0.0.1",
            port,
            List.of(originApis),
            TICKET_TOKEN,
            stream,
            limits,
            null,
            accessToken),
        TowerNetwork.DEFAULT,
        () -> hlsTimeMs);
  }

  static byte[] joinChunk(LayerChunk chunk) {
    return Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes());
  }

  void playSegment(int number, Outcome outcome, LayerChunk chunk) {
    byte[] bytes =
        switch (outcome) {
          case KEY_ONLY -> chunk.keyBytes();
          case SKIPPED -> new byte[0];
          case FULL, REDUCED -> joinChunk(chunk);
        };
    listener.onSegmentPlayed(stream, number, outcome, bytes, 0);
  }

  /** Plays {@code segments[first..end)} in full, all at once. */
  void playSegments(List<LayerChunk> segments, int first, int end) {
    for (int number = first; number < end; number++) {
      playSegment(number, Outcome.FULL, segments.get(number));
    }
  }

  /** Lists the main and the goal camera. */
  void publishDirectory(int playoutDelayMs, boolean stopped) {
    publishStreams(
        playoutDelayMs,
        createEntry(MAIN_STREAM_ID, MAIN_STREAM, stopped),
        createEntry(GOAL_STREAM_ID, GOAL_STREAM, stopped));
  }

  void publishStreams(int playoutDelayMs, Directory.Entry... streams) {
    listener.onDirectoryChanged(new Directory(1, MATCH_ID, playoutDelayMs, List.of(streams)));
  }

  void publishDirectory(Directory directory) {
    listener.onDirectoryChanged(directory);
  }

  Directory.Entry createEntry(int streamId, String name, boolean stopped) {
    return new Directory.Entry(
        streamId, name, stopped, new StreamFormat(segmentMs, 2000, List.of(300, 200)));
  }

  void selectSegmentDuration(int newSegmentMs) {
    segmentMs = newSegmentMs;
    publishDirectory(2000, false);
  }

  ClipEntry publishClip(int sequence, String name, String title, boolean withdrawn) {
    return publishClip(
        new ClipEntry(
            MATCH_ID,
            sequence,
            name,
            title,
            withdrawn,
            4000,
            new SegmentId(MAIN_STREAM_ID, sequence - 1),
            2));
  }

  /**
   * Lists the 2 s segments of {@code run} under the title {@code name}, less a margin at both ends.
   */
  ClipEntry publishClip(
      int sequence,
      String name,
      ClipEntry.Rank rank,
      int streamId,
      ClipEntry.Run run,
      int marginMs) {
    int durationMs = 2000 * run.count();
    return publishClip(
        new ClipEntry(
            MATCH_ID,
            sequence,
            name,
            name,
            false,
            durationMs,
            StreamFormat.BASIC,
            streamId,
            List.of(run),
            marginMs,
            durationMs - marginMs,
            rank,
            ordinals.computeIfAbsent(name, key -> sequence)));
  }

  /** Lists the first {@code segmentCount} segments of the main camera as the clip "goal". */
  ClipEntry publishTrimmedClip(int clipSegmentMs, int segmentCount, int inMs, int outMs) {
    return publishClip(
        new ClipEntry(
            MATCH_ID,
            1,
            "goal",
            "Goal",
            false,
            clipSegmentMs * segmentCount,
            new StreamFormat(clipSegmentMs, 2000, List.of(300)),
            MAIN_STREAM_ID,
            List.of(new ClipEntry.Run(0, segmentCount)),
            inMs,
            outMs,
            ClipEntry.Rank.OFFICIAL,
            1));
  }

  /** Lists a moment of 4 s in 2 s segments, whose goal camera begins at {@code goalStartMs}. */
  ClipEntry publishMoment(int sequence, String name, int goalStartMs, boolean withdrawn) {
    List<ClipEntry.Run> runs = List.of(new ClipEntry.Run(0, 2));
    StreamFormat format = StreamFormat.BASIC;
    Moment moment =
        new Moment(
            3000,
            List.of(
                new Moment.Angle(MAIN_STREAM_ID, format, runs, 4000, 0, 4000, 0),
                new Moment.Angle(
                    GOAL_STREAM_ID, format, runs, 4000, 0, 4000 - goalStartMs, goalStartMs)));
    return publishClip(
        new ClipEntry(
            MATCH_ID,
            sequence,
            name,
            name,
            withdrawn,
            4000,
            format,
            MAIN_STREAM_ID,
            runs,
            0,
            4000,
            ClipEntry.Rank.OFFICIAL,
            ordinals.computeIfAbsent(name, key -> sequence),
            moment));
  }

  private ClipEntry publishClip(ClipEntry clip) {
    listener.onCatalogueChanged(clip);
    return clip;
  }

  void reportConfirmation(String clip, boolean confirmed) {
    listener.onClipConfirmationChanged(clip, confirmed);
  }

  void reportKeyExpiry() {
    listener.onKeyExpired();
  }

  void reportFailure(PhoneListener.Failure failure) {
    enrolled = false;
    listener.onFailure(failure);
  }

  void deliverClipSegment(ClipEntry clip, int index, LayerChunk chunk) {
    listener.onClipSegmentFetched(clip, index, joinChunk(chunk));
  }

  @Override
  public void addListener(PhoneListener newListener) {
    listener = newListener;
    publishDirectory(2000, false);
  }

  @Override
  public void removeListener(PhoneListener oldListener) {}

  @Override
  public void subscribeStream(String name) {
    stream = name;
  }

  @Override
  public void requestSegments(String name, int first, int last) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void requestClip(String clip) {
    requestedClips.add(clip);
    firstClipRequest.complete(clip);
    clipRequestListener.accept(clip);
  }

  @Override
  public CompletableFuture<CutResult> requestCut(String stream, int last) {
    cuts.add(stream + " " + last);
    return CompletableFuture.completedFuture(cutResult);
  }

  @Override
  public void cancelClip(String clip) {
    cancelledClips.add(clip);
  }

  @Override
  public void setDutyLimits(DutyLimits newLimits) {
    limits = newLimits;
  }

  @Override
  public CompletableFuture<PhoneStatus> getStatus() {
    return CompletableFuture.completedFuture(
        new PhoneStatus(enrolled, false, 0, 0, Collections.emptyMap(), mobileBytes));
  }

  @Override
  public void close() {}
}
