package org.gareplay.player;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.gareplay.client.GaReplayClient;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.Segment;
import org.gareplay.media.StreamFormat;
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
  private final LiveOutput live;
  private final GaReplayClient client;
  private final ClipCatalogue catalogue;
  private final ClipDownloads downloads;
  private final boolean sharingAvailable;
  private Directory directory = new Directory(0, 0, 0, Collections.emptyList());
  private @Nullable String stream;
  private DutyLimits limits;
  private Consumer<DutyLimits> limitsListener = unused -> {};
  private @Nullable Runnable leaveListener;

  /** Duration of the latest segments that were not playable. */
  private int malformedMs;

  private boolean unplayable;
  private @Nullable Failure failure;

  FanSession(
      GaReplayClient client,
      ClipCatalogue catalogue,
      ClipDownloads downloads,
      FanServer.Options options,
      LongSupplier clockMs) {
    live = new LiveOutput(startedAtMs, clockMs);
    this.client = client;
    this.catalogue = catalogue;
    this.downloads = downloads;
    sharingAvailable = !options.originApis().isEmpty();
    stream = options.stream();
    limits = options.limits();
  }

  Playlist getLivePlaylist() {
    return live.getPlaylist();
  }

  HlsOutput getHlsOutput() {
    return live.getHlsOutput();
  }

  /** Returns {@code GET /api/state} for a page that plays {@code behindMs} behind the phone. */
  synchronized JsonNode describeState(PhoneStatus status, long behindMs) {
    Part onScreen =
        live.getPlaylist()
            .getSnapshot()
            .keepStream(stream)
            .keepUntil(behindMs)
            .findLastPart(part -> true);
    ObjectNode state =
        Exchange.createObject()
            .put("now_ms", System.currentTimeMillis())
            .put("started_at_ms", startedAtMs)
            .put("stream", stream)
            .put("outcome", onScreen == null ? null : onScreen.delivery().formatOutcome())
            .put("playout_delay_ms", directory.playoutDelayMs())
            .put("catalogue_version", catalogue.getVersion())
            .put("video_epoch", catalogue.getVideoEpoch())
            .put("head", status.head())
            .put("sharing_available", sharingAvailable)
            .put("leave_available", leaveListener != null)
            .put("unplayable", unplayable)
            .put("failure", failure == null ? null : failure.name());
    ArrayNode streams = state.putArray("streams");
    for (Directory.Entry entry : directory.streams()) {
      streams
          .addObject()
          .put("stream_id", entry.streamId())
          .put("name", entry.name())
          .put("title", entry.title())
          .put("stopped", entry.stopped())
          .put("ended", entry.ended());
    }
    return state.set("settings", FanSettings.formatLimits(limits));
  }

  synchronized @Nullable Failure getFailure() {
    return failure;
  }

  /** Notes that an edge has accepted the phone since it reported {@code earlierFailure}. */
  synchronized void clearRejection(@Nullable Failure earlierFailure) {
    if (failure == earlierFailure && failure != Failure.WRONG_ORIGIN_KEY) {
      failure = null;
    }
  }

  synchronized void subscribeStream(@Nullable String name) {
    client.subscribeStream(name);
    stream = name;
    malformedMs = 0;
    unplayable = false;
  }

  synchronized DutyLimits getDutyLimits() {
    return limits;
  }

  synchronized void setDutyLimits(DutyLimits newLimits) {
    client.setDutyLimits(newLimits);
    limits = newLimits;
    limitsListener.accept(limits);
  }

  synchronized void setLimitsListener(Consumer<DutyLimits> listener) {
    limitsListener = listener;
    listener.accept(limits);
  }

  synchronized void setLeaveListener(Runnable listener) {
    leaveListener = listener;
  }

  synchronized @Nullable Runnable getLeaveListener() {
    return leaveListener;
  }

  @Override
  public synchronized void onSegmentPlayed(
      String name, int number, Outcome outcome, byte[] bytes, long verifiedAtUs) {
    Directory.Entry entry = directory.findStream(name);
    if (entry == null || entry.stopped()) {
      return;
    }
    StreamFormat format = entry.format();
    try {
      Segment segment = live.addOutcome(entry, number, outcome, bytes, directory.playoutDelayMs());
      if (segment != null && outcome != Outcome.SKIPPED) {
        malformedMs = 0;
        unplayable = false;
        if (segment.startsWithKeyFrame()) {
          catalogue.addLiveThumbnail(new SegmentId(entry.streamId(), number), segment);
        }
      }
    } catch (MalformedMediaException e) {
      // A server that starts in the middle of a group of pictures cannot use the rest of it.
      malformedMs += format.segmentMs();
      if (!unplayable && malformedMs >= format.gopMs()) {
        LOGGER.warn("Segment {} of stream {} is not playable: {}", number, name, e.getMessage());
        unplayable = true;
      }
    }
  }

  @Override
  public void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {
    downloads.addSegment(clip, index, bytes);
  }

  @Override
  public synchronized void onDirectoryChanged(Directory newDirectory) {
    Directory previous = directory;
    directory = newDirectory;
    if (failure == Failure.WRONG_ORIGIN_KEY) { // The pinned key has verified this directory.
      failure = null;
    }
    catalogue.applyDirectory(directory);
    downloads.closeUnusedClips();
    previous.streams().stream()
        .filter(
            entry ->
                previous.matchId() != directory.matchId()
                    || catalogue.getStreamAvailability(entry.streamId())
                        != ClipCatalogue.Availability.PLAYABLE)
        .forEach(entry -> live.discardStream(entry.name()));
  }

  @Override
  public synchronized void onClipConfirmationChanged(String clip, boolean confirmed) {
    catalogue.setConfirmed(clip, confirmed);
  }

  @Override
  public synchronized void onCatalogueChanged(ClipEntry clip) {
    catalogue.applyEntry(clip);
    for (ClipEntry angle : clip.listAngles()) {
      Segment start =
          angle.inMs() > 0 && angle.equals(catalogue.findClip(angle.name()))
              ? live.findInPoint(angle)
              : null;
      if (start != null) {
        catalogue.addClipThumbnail(angle, start);
      }
    }
    downloads.closeUnusedClips();
  }

  @Override
  public synchronized void onFailure(Failure newFailure) {
    failure = newFailure;
    onKeyExpired();
  }

  @Override
  public synchronized void onKeyExpired() {
    downloads.closeAllClips();
    catalogue.discardVideo();
    directory.streams().forEach(entry -> live.discardStream(entry.name()));
  }
}
