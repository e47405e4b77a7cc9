package org.gareplay.server.origin.state;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.message.Names;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.entry.Signer;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** The committed state of the match. It holds indexes; descriptions and video stay on disk. */
public final class MatchState {
  /** The duration of live video that an edge receives again when it reconnects. */
  public static final long REPLAY_WINDOW_MS = 10_000;

  public static final int MAX_REPLAY_SEGMENT_COUNT =
      (int) REPLAY_WINDOW_MS / StreamFormat.MIN_SEGMENT_MS;

  /** Covers the largest replay to a reconnecting edge. */
  private static final int CACHED_MANIFEST_COUNT =
      MAX_REPLAY_SEGMENT_COUNT * Directory.MAX_STREAM_COUNT * StreamFormat.MAX_RENDITION_COUNT;

  private final ReplicatedLog log;
  private final Signer signer;
  private final Catalogue catalogue = new Catalogue();
  private final StreamHistory streamHistory = new StreamHistory();
  private final ClockJumps clockJumps = new ClockJumps();
  private final DropDetector drops = new DropDetector(streamHistory, clockJumps);
  private final WallClockHistory wallClockHistory = new WallClockHistory();
  private final AuditLog auditLog = new AuditLog();
  private final AccessState access = new AccessState();
  private final Recordings recordings;
  private final WithheldFeedSegments withheldSegments;
  private final FanUploads uploads;
  private final Map<Integer, SegmentIndex> indexesByStreamId = new HashMap<>();

  /** Live streams and published uploads. Other uploads never leave the origin. */
  private final Set<Integer> publicStreamIds = new HashSet<>();

  /** In log order, the saved live segments whose deadlines are not in the log yet. */
  private final Set<SegmentId> unrecordedSegments = new LinkedHashSet<>();

  /** Deadlines that are durable on a majority, until the log holds them. */
  private final Map<SegmentId, Long> unrecordedDeadlinesMs = new LinkedHashMap<>();

  private final Map<Manifest, SignedRecord> signedManifests = new LinkedHashMap<>();
  private @Nullable SignedRecord directoryRecord;
  private long matchId;
  private int segmentCount;
  private long lastEntryTimeMs;
  private long lastWallOffsetMs;

  public MatchState(ReplicatedLog log, Signer signer) {
    this.log = log;
    this.signer = signer;
    recordings = new Recordings(log);
    withheldSegments = new WithheldFeedSegments(log);
    uploads = new FanUploads(recordings, this::deleteSegments);
  }

  public void applyEntry(int logIndex, MatchEntry entry) {
    clockJumps.applyEntry(logIndex, lastEntryTimeMs, lastWallOffsetMs, entry);
    lastEntryTimeMs = Math.max(lastEntryTimeMs, entry.timeMs());
    lastWallOffsetMs = entry.wallOffsetMs();
    wallClockHistory.applyEntry(entry);
    auditLog.applyEntry(entry);
    Change change = entry.change();
    SignedRecord record = change.record();
    if (record != null) {
      if (record.getBody() instanceof Directory directory) {
        applyDirectory(logIndex, change.requestId(), record, directory);
      } else if (record.getBody() instanceof ClipEntry clipEntry) {
        catalogue.addEntry(logIndex, clipEntry);
      } else {
        signer.addKey(record, change.privateKey());
      }
    }
    access.applyEntry(logIndex, entry, matchId);
    if (change.clip() != null) {
      applyClip(logIndex, change.clip());
    }
    if (change.recording() != null) {
      applyRecordingChange(logIndex, change.recording());
    }
    if (change.segment() != null) {
      applySegment(logIndex, change.requestId(), change.segment());
    }
    if (record != null || change.clip() != null || change.recording() != null) {
      withheldSegments.deleteFeeds(this::isFeedDiscarded);
    }
    int unrecordedCount = unrecordedSegments.size();
    entry.deadlines().forEach(this::applyDeadline);
    if (change.segment() == null && unrecordedSegments.size() < unrecordedCount) {
      log.exemptAppliedEntry();
    }
  }

  private void applyDirectory(
      int logIndex, long requestId, SignedRecord record, Directory directory) {
    if (directoryRecord == null || directory.matchId() != getDirectory().matchId()) {
      signer.startMatch(record);
      signedManifests.clear();
      log.markRestoreApplied(requestId);
      clockJumps.startIncarnation(logIndex, record.getSignedAtMs(), directory.matchId());
    }
    if (directoryRecord == null) {
      matchId = directory.matchId();
      log.setDataSetId(matchId);
    }
    if (directoryRecord != null && record.getKeyIndex() > directoryRecord.getKeyIndex()) {
      signer.retireKeysBefore(record.getKeyIndex());
      signedManifests.clear();
    }
    getDirectory().streams().stream()
        .filter(entry -> directory.findStream(entry.streamId()) == null)
        .forEach(catalogue::onStreamRemoved);
    streamHistory.applyDirectory(getDirectory(), directory, record.getSignedAtMs(), logIndex);
    directoryRecord = record;
    directory.streams().forEach(entry -> publicStreamIds.add(entry.streamId()));
  }

  /** Returns whether an operator has withdrawn a fan's camera, or removed its stream. */
  private boolean isFeedDiscarded(String name) {
    Clip feed = catalogue.findClip(name);
    Directory.Entry former = streamHistory.findFormerStream(name);
    return (feed != null && feed.state() == Clip.State.WITHDRAWN)
        || (former != null && former.stopped());
  }

  private void applyRecordingChange(int logIndex, RecordingChange change) {
    Clip clip = catalogue.findClip(change.clipName());
    if (change instanceof RecordingChange.Withhold withhold) {
      withheldSegments.addSegment(logIndex, withhold);
    } else if (change instanceof RecordingChange.DeleteWithheld deletion) {
      withheldSegments.deleteSegment(deletion);
    } else if (!(change instanceof UploadChange)) {
      recordings.applyChange(logIndex, change);
    } else if (change instanceof UploadChange.Delete && clip != null) {
      deleteSegments(clip.content().streamId());
    }
    uploads.applyChange(logIndex, lastEntryTimeMs, change);
  }

  private void deleteSegments(int streamId) {
    SegmentIndex index = indexesByStreamId.remove(streamId);
    for (int segmentIndex = 0; index != null && segmentIndex < index.getCount(); segmentIndex++) {
      log.deleteBlob(index.getLogIndex(segmentIndex));
    }
  }

  private void applyClip(int logIndex, Clip clip) {
    Clip previous = catalogue.findClip(clip.name());
    recordings.applyClip(logIndex, previous, clip);
    uploads.applyClip(lastEntryTimeMs, previous, clip);
    catalogue.putClip(clip);
    if (clip.kind() != Clip.Kind.UPLOAD) {
      return;
    }
    if (clip.state() == Clip.State.PUBLISHED) {
      publicStreamIds.add(clip.content().streamId());
    } else if (clip.state() == Clip.State.WITHDRAWN) {
      publicStreamIds.remove(clip.content().streamId());
      if (previous != null && previous.state() == Clip.State.PENDING) {
        // A rejected upload frees its space. What the arena has seen stays in the archive.
        deleteSegments(clip.content().streamId());
      }
    }
  }

  private void applySegment(int logIndex, long token, SavedSegment segment) {
    SegmentIndex index =
        indexesByStreamId.computeIfAbsent(segment.streamId(), id -> new SegmentIndex());
    SavedSegment previous = index.getLatest();
    Directory.Entry stream = getDirectory().findStream(segment.streamId());
    // A fan's feed has arrival times instead of capture times, and its host reports its losses.
    if (previous != null && stream != null && !isFanFeed(stream.name())) {
      drops.applySegment(stream.name(), previous, segment, lastEntryTimeMs);
    }
    index.addSegment(logIndex, token, segment);
    segmentCount++;
    if (segment.live()) {
      unrecordedSegments.add(segment.getId());
    } else if (!publicStreamIds.contains(segment.streamId())) {
      uploads.applyPrivateSegment(segment.streamId());
    }
  }

  private void applyDeadline(SegmentDeadline deadline) {
    SegmentId segment = deadline.segment();
    if (unrecordedSegments.remove(segment)) {
      SegmentIndex index = getIndex(segment.streamId());
      index.setDeadlineMs(index.findNumber(segment.number()), deadline.deadlineMs());
      unrecordedDeadlinesMs.remove(segment);
    }
  }

  /** Remembers a final deadline, possibly before this replica has applied its segment. */
  public void addFinalDeadline(SegmentDeadline deadline) {
    SegmentId segment = deadline.segment();
    if (unrecordedSegments.contains(segment) || !isSaved(segment)) {
      unrecordedDeadlinesMs.put(segment, deadline.deadlineMs());
    }
  }

  public List<SegmentDeadline> listUnrecordedDeadlines() {
    return unrecordedDeadlinesMs.entrySet().stream()
        .map(entry -> new SegmentDeadline(entry.getKey(), entry.getValue()))
        .toList();
  }

  public Collection<SegmentId> getUnrecordedSegments() {
    return Collections.unmodifiableSet(unrecordedSegments);
  }

  /** Returns whether the log holds the deadline of a saved segment, or it needs none. */
  public boolean hasRecordedDeadline(SegmentId segment) {
    return !unrecordedSegments.contains(segment.withRendition(0));
  }

  /** Returns whether this replica may sign the manifests of a saved segment. */
  public boolean hasKnownDeadline(SegmentId segment) {
    return hasRecordedDeadline(segment)
        || unrecordedDeadlinesMs.containsKey(segment.withRendition(0));
  }

  /** Returns the deadline of a saved live segment, or 0 if this replica knows of none. */
  public long getDeadlineMs(SegmentId segment) {
    SegmentIndex index = getIndex(segment.streamId());
    return unrecordedDeadlinesMs.getOrDefault(
        segment.withRendition(0), index.getDeadlineMs(index.findNumber(segment.number())));
  }

  /** Returns a directory of version 0 without streams until the match has begun. */
  public Directory getDirectory() {
    return directoryRecord == null
        ? new Directory(0, 0, 0, List.of())
        : (Directory) directoryRecord.getBody();
  }

  /** Returns the id of tickets and backups. Each restore gives the directory another one. */
  public long getMatchId() {
    return matchId;
  }

  /** Returns a stream of the directory, or an archived one. */
  public Directory.Entry getStream(String name) {
    return requireStream(name, findStream(name));
  }

  public Directory.@Nullable Entry findStream(String name) {
    Directory.Entry former = streamHistory.findFormerStream(Names.checkStreamName(name));
    return former != null && isArchived(former)
        ? describeArchived(former)
        : getDirectory().findStream(name);
  }

  /** Returns the latest stream of that name, also if it was removed or withdrawn. */
  public Directory.Entry getSavedStream(String name) {
    Directory.Entry former = streamHistory.findFormerStream(name);
    return former != null ? former : getStream(name);
  }

  /** Returns the id of each stream that has had {@code name}, oldest first. */
  public List<Integer> listStreamIds(String name) {
    return streamHistory.listStreamIds(name);
  }

  /** Returns the ended cameras that have left the directory without an operator, oldest first. */
  public List<Directory.Entry> listArchivedStreams() {
    return streamHistory.listFormerStreams().stream()
        .filter(this::isArchived)
        .map(this::describeArchived)
        .toList();
  }

  private Directory.Entry describeArchived(Directory.Entry former) {
    return former.withStopped(getDirectory().isStopped(former.streamId()));
  }

  private boolean isArchived(Directory.Entry former) {
    return !former.stopped() && !catalogue.isWithdrawnFeed(former.streamId());
  }

  public boolean isFanFeed(String stream) {
    Clip clip = catalogue.findClip(stream);
    return clip != null && clip.kind() == Clip.Kind.FAN_FEED;
  }

  /** Returns the index of the latest stream named {@code name}, or an empty one. */
  public SegmentIndex getIndexByName(String name) {
    Directory.Entry stream = getDirectory().findStream(name);
    if (stream == null) {
      stream = streamHistory.findFormerStream(name);
    }
    return stream == null ? new SegmentIndex() : getIndex(stream.streamId());
  }

  public DropDetector getDrops() {
    return drops;
  }

  public ClockJumps getClockJumps() {
    return clockJumps;
  }

  public StreamHistory getStreamHistory() {
    return streamHistory;
  }

  public static Directory.Entry requireStream(String name, Directory.@Nullable Entry entry) {
    if (entry == null) {
      throw new CommandException(
          CommandResult.Status.NOT_FOUND, "stream \"" + name + "\" does not exist");
    }
    return entry;
  }

  public WallClockHistory getWallClockHistory() {
    return wallClockHistory;
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  public Catalogue getCatalogue() {
    return catalogue;
  }

  public WithheldFeedSegments getWithheldSegments() {
    return withheldSegments;
  }

  public Recordings getRecordings() {
    return recordings;
  }

  public FanUploads getUploads() {
    return uploads;
  }

  public AccessState getAccess() {
    return access;
  }

  public int getKeyIndex() {
    return signer.getRotations().size();
  }

  public int getTotalSegmentCount() {
    return segmentCount;
  }

  public int getSegmentCount(int streamId) {
    return getIndex(streamId).getCount();
  }

  /** Returns the length of a stream's saved video. */
  public long getDurationMs(int streamId) {
    SegmentIndex index = getIndex(streamId);
    return index.getStartMs(index.getCount());
  }

  /** Returns the duration of the stream's segment that was saved under {@code token}, or 0. */
  public long findSavedDurationMs(String stream, long token) {
    for (int streamId : listStreamIds(stream)) {
      SegmentIndex index = getIndex(streamId);
      int savedIndex = index.findToken(token);
      if (savedIndex >= 0) {
        return index.getStartMs(savedIndex + 1) - index.getStartMs(savedIndex);
      }
    }
    return 0;
  }

  /** Returns up to {@code limit} saved segments whose numbers are at least {@code firstNumber}. */
  public List<SegmentId> listSegments(int streamId, int firstNumber, int limit) {
    return listSegments(new SegmentId(streamId, firstNumber), limit);
  }

  /** Returns up to {@code limit} saved segments from {@code first} on that have its rendition. */
  public List<SegmentId> listSegments(SegmentId first, int limit) {
    SegmentIndex index = getIndex(first.streamId());
    return IntStream.range(index.countBelow(first.number()), index.getCount())
        .filter(
            segmentIndex -> first.rendition() < index.getFormat(segmentIndex).getRenditionCount())
        .limit(limit)
        .mapToObj(
            segmentIndex ->
                new SegmentId(first.streamId(), index.getNumber(segmentIndex), first.rendition()))
        .toList();
  }

  /** The part of a stream's timeline from {@code startMs} to the next change of format. */
  public record FormatPeriod(long startMs, List<Integer> renditionKbps) {}

  public List<FormatPeriod> listFormats(int streamId) {
    return getIndex(streamId).listFormats();
  }

  public boolean isSaved(SegmentId segment) {
    return getIndex(segment.streamId()).findNumber(segment.number()) >= 0
        && (segment.rendition() == 0
            || segment.rendition() < readDescription(segment).renditions().size());
  }

  /** Reads the manifest of a saved segment. */
  public Manifest readManifest(SegmentId segment) {
    return createManifest(readEntry(getLogIndex(segment)), segment.rendition());
  }

  private Manifest createManifest(MatchEntry entry, int rendition) {
    SavedSegment segment = Objects.requireNonNull(entry.change().segment());
    long deadlineMs = getDeadlineMs(segment.getId());
    return access.addWrappedKey(
        getLogIndex(segment.getId()), segment.createManifest(rendition, deadlineMs));
  }

  /** Returns the manifest of each rendition. Every replica produces the same bytes. */
  public List<SignedRecord> signManifests(SegmentId segment) {
    MatchEntry entry = readEntry(getLogIndex(segment));
    return IntStream.range(0, Objects.requireNonNull(entry.change().segment()).renditions().size())
        .mapToObj(rendition -> signManifest(entry, rendition))
        .toList();
  }

  private SignedRecord signManifest(MatchEntry entry, int rendition) {
    SignedRecord record =
        signedManifests.computeIfAbsent(
            createManifest(entry, rendition),
            manifest -> signer.signRecord(manifest, entry.timeMs()));
    if (signedManifests.size() > CACHED_MANIFEST_COUNT) {
      signedManifests.remove(signedManifests.keySet().iterator().next());
    }
    return record;
  }

  /** See {@link ReplicatedLog#prefetchBlob}. Calls {@code reader} at once if nothing is saved. */
  public void prefetchSegment(SegmentId segment, Runnable reader) {
    if (isSaved(segment.withRendition(0))) {
      log.prefetchBlob(getLogIndex(segment), reader);
    } else {
      reader.run();
    }
  }

  /** Reads one rendition of a saved segment, or returns null while its file is being repaired. */
  public OriginMessage.@Nullable StoredSegment readSegment(SegmentId segment) {
    MatchEntry entry = readEntry(getLogIndex(segment));
    List<byte[]> contents = readContents(segment, entry);
    return contents == null
        ? null
        : new OriginMessage.StoredSegment(
            getDirectory().matchId(), signManifest(entry, segment.rendition()), contents);
  }

  /**
   * Reads a segment, or returns null like {@link #readSegment}. The result decrypts it to the
   * camera's bytes on any thread, so that a download takes less time from live video.
   */
  public @Nullable Supplier<byte[]> readSource(SegmentId segment) {
    MatchEntry entry = readEntry(getLogIndex(segment));
    List<byte[]> contents = readContents(segment, entry);
    Manifest manifest = createManifest(entry, segment.rendition());
    ContentKey key = access.getKey(manifest.encryption().keyEpoch());
    return contents == null ? null : () -> RlncContentEngine.joinContents(manifest, key, contents);
  }

  /** Returns whether no replica has the file for which {@link #readSource} returned null. */
  public boolean isFileLost(SegmentId segment) {
    return log.isBlobLost(getLogIndex(segment));
  }

  private @Nullable List<byte[]> readContents(SegmentId segment, MatchEntry entry) {
    WireReader blob = log.readBlob(getLogIndex(segment));
    if (blob == null) {
      return null;
    }
    SavedSegment description = Objects.requireNonNull(entry.change().segment());
    blob.skipBytes(description.getBlobOffset(segment.rendition()));
    return description.renditions().get(segment.rendition()).generations().stream()
        .map(generation -> blob.readBytes(generation.length()))
        .toList();
  }

  public @Nullable SignedRecord getDirectoryRecord() {
    return directoryRecord;
  }

  public long getLastEntryTimeMs() {
    return lastEntryTimeMs;
  }

  public long getLastWallOffsetMs() {
    return lastWallOffsetMs;
  }

  public Signer getSigner() {
    return signer;
  }

  public boolean isPublic(int streamId) {
    return publicStreamIds.contains(streamId) && !catalogue.isWithdrawnFeed(streamId);
  }

  public SegmentIndex getIndex(int streamId) {
    SegmentIndex index = indexesByStreamId.get(streamId);
    return index == null ? new SegmentIndex() : index;
  }

  public SavedSegment readDescription(SegmentId segment) {
    return Objects.requireNonNull(readEntry(getLogIndex(segment)).change().segment());
  }

  public SignedRecord readRecord(int logIndex) {
    return Objects.requireNonNull(readEntry(logIndex).change().record());
  }

  private MatchEntry readEntry(int logIndex) {
    return MatchEntry.parseEntry(log.readPayload(logIndex), signer);
  }

  public int getLogIndex(SegmentId segment) {
    SegmentIndex index = getIndex(segment.streamId());
    return index.getLogIndex(index.findNumber(segment.number()));
  }
}
