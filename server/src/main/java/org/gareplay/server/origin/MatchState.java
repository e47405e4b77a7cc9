package org.gareplay.server.origin;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** The committed state of the match. It holds indexes; manifests and video stay on disk. */
public final class MatchState {
  private final ReplicatedLog log;
  private final Signer signer;
  private final Catalogue catalogue = new Catalogue();
  private final Map<Integer, SegmentIndex> indexesByStreamId = new HashMap<>();

  /** Live streams and published uploads. Other uploads never leave the origin. */
  private final Set<Integer> publicStreamIds = new HashSet<>();

  private @Nullable SignedRecord directoryRecord;
  private int segmentCount;

  MatchState(ReplicatedLog log, Signer signer) {
    this.log = log;
    this.signer = signer;
  }

  void applyChange(int logIndex, Change change) {
    SignedRecord record = change.record();
    if (record != null) {
      if (record.getBody() instanceof Manifest manifest) {
        indexesByStreamId
            .computeIfAbsent(manifest.segment().streamId(), id -> new SegmentIndex())
            .addSegment(logIndex, change.requestId());
        segmentCount++;
      } else if (record.getBody() instanceof Directory directory) {
        applyDirectory(record, directory);
      } else if (record.getBody() instanceof ClipEntry) {
        catalogue.addEntry(logIndex);
      } else {
        signer.addKey(record, change.privateKey());
      }
    }
    if (change.clip() != null) {
      applyClip(change.clip());
    }
  }

  private void applyDirectory(SignedRecord record, Directory directory) {
    if (directoryRecord == null) {
      signer.startMatch(record);
      log.setDataSetId(directory.matchId());
    }
    directoryRecord = record;
    directory.streams().forEach(entry -> publicStreamIds.add(entry.streamId()));
  }

  private void applyClip(Clip clip) {
    Clip previous = catalogue.findClip(clip.name());
    catalogue.putClip(clip);
    if (clip.kind() != Clip.Kind.UPLOAD) {
      return;
    }
    if (clip.state() == Clip.State.PUBLISHED) {
      publicStreamIds.add(clip.firstSegment().streamId());
    } else if (clip.state() == Clip.State.WITHDRAWN) {
      publicStreamIds.remove(clip.firstSegment().streamId());
      if (previous != null && previous.state() == Clip.State.PENDING) {
        // A rejected upload frees its space. What the arena has seen stays in the archive.
        clip.listSegments().forEach(segment -> log.deleteBlob(getLogIndex(segment)));
        indexesByStreamId.remove(clip.firstSegment().streamId());
      }
    }
  }

  /** Returns a directory of version 0 without streams until the match has begun. */
  public Directory getDirectory() {
    return directoryRecord == null
        ? new Directory(0, 0, 0, List.of())
        : (Directory) directoryRecord.getBody();
  }

  public Directory.Entry getStream(String name) {
    Directory.Entry entry = getDirectory().findStream(Names.checkStreamName(name));
    if (entry == null) {
      throw new CommandException(
          CommandResult.Status.NOT_FOUND, "stream \"" + name + "\" does not exist");
    }
    return entry;
  }

  public Catalogue getCatalogue() {
    return catalogue;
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

  public boolean isSaved(SegmentId segment) {
    return segment.number() >= 0 && segment.number() < getSegmentCount(segment.streamId());
  }

  /** Reads the manifest of a saved segment. */
  public Manifest readManifest(SegmentId segment) {
    return (Manifest) readManifestRecord(segment).getBody();
  }

  /** Reads a saved segment, or returns null while its file is being repaired. */
  public OriginMessage.@Nullable StoredSegment readSegment(SegmentId segment) {
    WireReader blob = log.readBlob(getLogIndex(segment));
    if (blob == null) {
      return null;
    }
    SignedRecord record = readManifestRecord(segment);
    List<GenerationInfo> generations = ((Manifest) record.getBody()).generations();
    return new OriginMessage.StoredSegment(
        record,
        generations.stream().map(generation -> blob.readBytes(generation.length())).toList());
  }

  @Nullable SignedRecord getDirectoryRecord() {
    return directoryRecord;
  }

  Signer getSigner() {
    return signer;
  }

  boolean isPublic(int streamId) {
    return publicStreamIds.contains(streamId);
  }

  SegmentIndex getIndex(int streamId) {
    SegmentIndex index = indexesByStreamId.get(streamId);
    return index == null ? new SegmentIndex() : index;
  }

  SignedRecord readManifestRecord(SegmentId segment) {
    return readRecord(getLogIndex(segment));
  }

  SignedRecord readRecord(int logIndex) {
    return Objects.requireNonNull(Change.parseChange(log.readPayload(logIndex), signer).record());
  }

  private int getLogIndex(SegmentId segment) {
    return getIndex(segment.streamId()).getLogIndex(segment.number());
  }
}
