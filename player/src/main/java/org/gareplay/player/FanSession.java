package org.gareplay.player;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import org.gareplay.client.GaReplayClient;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.Segment;
import org.gareplay.player.http.Exchange;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes a phone's output to the playlists, and holds what the fan has chosen. Thread-safe. */
final class FanSession implements PhoneListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(FanSession.class);

  private final long startedAtMs = System.currentTimeMillis();
  private final LiveOutput live = new LiveOutput(startedAtMs);
  private final GaReplayClient client;
  private final ReplayLibrary replays;
  private final boolean sharingAvailable;
  private Directory directory = new Directory(0, 0, 0, Collections.emptyList());
  private @Nullable String stream;
  private DutyLimits limits;
  private boolean unplayable;
  private @Nullable Failure failure;

  FanSession(GaReplayClient client, FanServer.Options options) {
    this.client = client;
    replays = new ReplayLibrary(client::requestClip);
    sharingAvailable = !options.originApis().isEmpty();
    stream = options.stream();
    limits = options.limits();
  }

  HlsPlaylist getLivePlaylist() {
    return live.getPlaylist();
  }

  ReplayLibrary getReplays() {
    return replays;
  }

  /** Returns the body of {@code GET /api/state}. */
  synchronized JsonNode describeState(PhoneStatus status) {
    ObjectNode state =
        Exchange.createObject()
            .put("now_ms", System.currentTimeMillis())
            .put("started_at_ms", startedAtMs)
            .put("stream", stream)
            .put("playout_delay_ms", directory.playoutDelayMs())
            .put("catalogue_version", replays.getVersion())
            .put("head", status.head())
            .put("sharing_available", sharingAvailable)
            .put("unplayable", unplayable)
            .put("failure", failure == null ? null : failure.name());
    ArrayNode streams = state.putArray("streams");
    for (Directory.Entry entry : directory.streams()) {
      streams
          .addObject()
          .put("stream_id", entry.streamId())
          .put("name", entry.name())
          .put("stopped", entry.stopped());
    }
    return state.set("settings", FanSettings.formatLimits(limits));
  }

  synchronized void subscribeStream(@Nullable String name) {
    client.subscribeStream(name);
    stream = name;
  }

  synchronized void setDutyLimits(DutyLimits newLimits) {
    client.setDutyLimits(newLimits);
    limits = newLimits;
  }

  @Override
  public synchronized void onSegmentPlayed(
      String name, int number, Outcome outcome, byte[] bytes, long verifiedAtUs) {
    Directory.Entry entry = directory.findStream(name);
    if (entry != null && entry.stopped()) {
      return;
    }
    try {
      Segment segment =
          live.addOutcome(
              name, outcome, bytes, System.currentTimeMillis(), directory.playoutDelayMs());
      if (segment != null && outcome != Outcome.SKIPPED && entry != null) {
        unplayable = false;
        replays.addLiveSegment(new SegmentId(entry.streamId(), number), segment);
      }
    } catch (MalformedMediaException e) {
      if (!unplayable) {
        LOGGER.warn("Segment {} of stream {} is not playable: {}", number, name, e.getMessage());
      }
      unplayable = true;
    }
  }

  @Override
  public void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {
    try {
      replays.addClipSegment(clip, index, Segment.parse(bytes));
    } catch (MalformedMediaException e) {
      LOGGER.warn("Segment {} of clip {} is not playable: {}", index, clip.name(), e.getMessage());
    }
  }

  @Override
  public synchronized void onDirectoryChanged(Directory newDirectory) {
    directory = newDirectory;
    replays.selectMatch(directory.matchId());
    directory.streams().stream()
        .filter(Directory.Entry::stopped)
        .forEach(entry -> live.discardStream(entry.name()));
  }

  @Override
  public void onCatalogueChanged(ClipEntry clip) {
    replays.applyEntry(clip);
  }

  @Override
  public synchronized void onFailure(Failure newFailure) {
    failure = newFailure;
  }
}
