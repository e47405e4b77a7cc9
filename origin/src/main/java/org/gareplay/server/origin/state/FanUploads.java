package org.gareplay.server.origin.state;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.jspecify.annotations.Nullable;

/** The fans' uploads from their first byte until their publication, and each ticket's quota. */
public final class FanUploads {
  /** A ticket has this many accepted uploads, and then one per {@link #QUOTA_INTERVAL_MS}. */
  public static final int QUOTA_COUNT = 3;

  public static final long QUOTA_INTERVAL_MS = 120_000;

  private final Recordings recordings;
  private final IntConsumer streamDeleter;

  /** In the order of their latest changes, which is the order of the transcoders' queue. */
  private final Map<String, FanUpload> uploadsByName = new LinkedHashMap<>();

  /** At most one for each ticket. */
  private final Map<String, FanUpload> refusedByName = new HashMap<>();

  /** Also of the uploads that are published, deleted or replaced. */
  private final Map<String, UploadChange.Start> startsByName = new HashMap<>();

  /** The streams with transcoded segments that no clip has. */
  private final Set<Integer> unlistedStreamIds = new LinkedHashSet<>();

  private final Map<Integer, String> latestNamesByPhoneId = new HashMap<>();
  private final Map<Integer, Long> quotaFullAtMsByPhoneId = new HashMap<>();

  /** {@code streamDeleter} deletes any segments of a stream id. */
  FanUploads(Recordings recordings, IntConsumer streamDeleter) {
    this.recordings = recordings;
    this.streamDeleter = streamDeleter.andThen(unlistedStreamIds::remove);
  }

  /** Notes a segment of a stream that is not public. */
  void applyPrivateSegment(int streamId) {
    unlistedStreamIds.add(streamId);
  }

  void applyClip(long timeMs, @Nullable Clip previous, Clip clip) {
    unlistedStreamIds.remove(clip.content().streamId());
    FanUpload upload = uploadsByName.get(clip.name());
    if (upload == null || clip.phoneId() != upload.start().phoneId()) {
      return;
    }
    int streamId = clip.content().streamId();
    if (previous == null) {
      putUpload(upload.withStage(Stage.PENDING, timeMs));
      quotaFullAtMsByPhoneId.merge(
          clip.phoneId(),
          timeMs + QUOTA_INTERVAL_MS,
          (fullAtMs, unused) -> Math.max(fullAtMs, timeMs) + QUOTA_INTERVAL_MS);
    } else if (clip.state() != Clip.State.PENDING) {
      uploadsByName.remove(clip.name());
      recordings.closeClip(clip.name());
      streamDeleter.accept(
          previous.content().streamId() == streamId
              ? upload.claim().streamId()
              : previous.content().streamId());
    }
  }

  /** Follows {@link Recordings#applyChange} for a piece. */
  void applyChange(int logIndex, long timeMs, RecordingChange change) {
    String name = change.clipName();
    FanUpload upload = uploadsByName.get(name);
    if (change instanceof UploadChange.Start start) {
      FanUpload replaced = findLatestUpload(start.phoneId());
      if (replaced != null && replaced.stage().compareTo(Stage.PENDING) < 0) {
        removeUpload(replaced.getName());
      }
      startsByName.put(name, start);
      latestNamesByPhoneId.put(start.phoneId(), name);
      recordings.openClip(logIndex, name);
      putUpload(FanUpload.createUnclaimed(start, Stage.RECEIVING, 0, timeMs, ""));
    } else if (change instanceof UploadChange.Delete) {
      removeUpload(name);
    } else if (change instanceof RecordingChange.AddPiece piece && upload != null) {
      int storedBytes = piece.offset() + piece.byteCount();
      Stage stage = storedBytes == upload.start().sizeBytes() ? Stage.CHECKING : Stage.RECEIVING;
      putUpload(FanUpload.createUnclaimed(upload.start(), stage, storedBytes, timeMs, ""));
    } else if (change instanceof UploadChange.Claim claim) {
      streamDeleter.accept(claim.previousStreamId());
      putUpload(Objects.requireNonNull(upload).withClaim(claim, timeMs));
    } else if (change instanceof UploadChange.Release release) {
      streamDeleter.accept(release.streamId());
      putUpload(Objects.requireNonNull(upload).withRelease(release, timeMs));
    } else if (change instanceof UploadChange.DiscardSegments discard) {
      streamDeleter.accept(discard.streamId());
    } else if (change instanceof UploadChange.Approve) {
      putUpload(Objects.requireNonNull(upload).withStage(Stage.TRANSCODING, timeMs));
    } else if (change instanceof UploadChange.Refuse refuse) {
      removeUpload(name);
      UploadChange.Start start = Objects.requireNonNull(upload).start();
      refusedByName.put(
          name, FanUpload.createUnclaimed(start, Stage.REFUSED, 0, timeMs, refuse.reason()));
    }
  }

  private void putUpload(FanUpload upload) {
    uploadsByName.remove(upload.getName());
    uploadsByName.put(upload.getName(), upload);
  }

  private void removeUpload(String name) {
    refusedByName.remove(name);
    FanUpload upload = uploadsByName.remove(name);
    if (upload != null) {
      recordings.closeClip(name);
      streamDeleter.accept(upload.claim().streamId());
    }
  }

  public @Nullable FanUpload findUpload(String name) {
    return uploadsByName.getOrDefault(name, refusedByName.get(name));
  }

  public UploadChange.@Nullable Start findStart(String name) {
    return startsByName.get(name);
  }

  /** Returns the streams whose segments belong to no clip and no claim. */
  public Set<Integer> listUnownedStreamIds() {
    Set<Integer> streamIds = new LinkedHashSet<>(unlistedStreamIds);
    uploadsByName.values().forEach(upload -> streamIds.remove(upload.claim().streamId()));
    return streamIds;
  }

  public @Nullable FanUpload findLatestUpload(int phoneId) {
    return findUpload(latestNamesByPhoneId.getOrDefault(phoneId, ""));
  }

  /** Returns the uploads whose bytes the log holds, in the order of their latest changes. */
  public List<FanUpload> listUploads() {
    return List.copyOf(uploadsByName.values());
  }

  public boolean isTranscoding(String name) {
    FanUpload upload = uploadsByName.get(name);
    return upload != null && upload.stage() == Stage.TRANSCODING;
  }

  /** Returns why the latest attempt to transcode an accepted upload failed, or null. */
  public @Nullable String findError(String name) {
    FanUpload upload = uploadsByName.get(name);
    return upload == null || upload.error().isEmpty() ? null : upload.error();
  }

  /** Returns how long the ticket must wait before its next upload, or at most 0. */
  public long getQuotaWaitMs(int phoneId, long nowMs) {
    return quotaFullAtMsByPhoneId.getOrDefault(phoneId, nowMs)
        - nowMs
        - (QUOTA_COUNT - 1) * QUOTA_INTERVAL_MS;
  }
}
