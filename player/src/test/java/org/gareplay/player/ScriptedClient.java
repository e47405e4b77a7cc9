package org.gareplay.player;

import java.io.IOException;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.gareplay.client.GaReplayClient;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;

/** A client whose outcomes the test chooses, and which records the commands that it receives. */
public final class ScriptedClient implements GaReplayClient {
  static final String TICKET_TOKEN = "test-ticket";
  static final String MAIN_STREAM = "main";
  static final String GOAL_STREAM = "goal <b>\"2\"";
  static final int MAIN_STREAM_ID = 7;
  private static final long MATCH_ID = 1;

  final List<String> requestedClips = new CopyOnWriteArrayList<>();
  volatile String stream = MAIN_STREAM;
  volatile DutyLimits limits = DutyLimits.DEFAULT;
  private volatile PhoneListener listener;

  public FanServer startServer(int port, URI... originApis) throws IOException {
    return FanServer.start(
        this,
        new FanServer.Options(
            "127.0.0.1", port, List.of(originApis), TICKET_TOKEN, stream, limits));
  }

  static byte[] joinChunk(LayerChunk chunk) {
    return Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes());
  }

  public void playSegment(int number, Outcome outcome, LayerChunk chunk) {
    byte[] bytes =
        switch (outcome) {
          case FULL, REDUCED -> joinChunk(chunk);
          case KEY_ONLY -> chunk.keyBytes();
          case SKIPPED -> new byte[0];
        };
    listener.onSegmentPlayed(stream, number, outcome, bytes, 0);
  }

  public void publishDirectory(int playoutDelayMs, boolean stopped) {
    listener.onDirectoryChanged(
        new Directory(
            1,
            MATCH_ID,
            playoutDelayMs,
            List.of(
                new Directory.Entry(MAIN_STREAM_ID, MAIN_STREAM, stopped),
                new Directory.Entry(8, GOAL_STREAM, stopped))));
  }

  ClipEntry publishClip(int sequence, String name, String title, boolean withdrawn) {
    ClipEntry clip =
        new ClipEntry(
            MATCH_ID,
            sequence,
            name,
            title,
            withdrawn,
            4000,
            new SegmentId(MAIN_STREAM_ID, sequence - 1),
            2);
    listener.onCatalogueChanged(clip);
    return clip;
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
  }

  @Override
  public void cancelClip(String clip) {
    requestedClips.remove(clip);
  }

  @Override
  public void setDutyLimits(DutyLimits newLimits) {
    limits = newLimits;
  }

  @Override
  public CompletableFuture<PhoneStatus> getStatus() {
    return CompletableFuture.completedFuture(
        new PhoneStatus(true, false, 0, 0, Collections.emptyMap()));
  }

  @Override
  public void close() {}
}
