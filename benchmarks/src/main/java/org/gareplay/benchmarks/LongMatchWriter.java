package org.gareplay.benchmarks;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.origin.entry.CaptureInterval;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.entry.Signer;
import org.gareplay.server.origin.state.CaptureTime;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentBuilder;
import org.gareplay.server.replication.BlobId;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.transport.ResourceStack;

/**
 * Appends hours of segments to stopped replicas, in the documented disk format, because real ones
 * would take an hour to sign and sync them. It writes the largest log that they could: no two
 * segments commit together, so each has a note, an entry for its deadline and two commit records.
 */
final class LongMatchWriter {
  static final int SEGMENT_MS = 200;

  private static final int PAYLOAD_BYTES = 100;
  private static final int BATCH_SIZE = 4096;
  private static final int PLAYOUT_DELAY_MS = 2000;

  private record Segment(SavedSegment description, BlobId blob) {}

  private final List<Path> directories;
  private final MatchState state;
  private final List<Directory.Entry> streams;
  private final int term;
  private final long startMs;
  private final ByteArrayOutputStream records = new ByteArrayOutputStream();
  private int lastIndex;

  /** Each stream of the match must have one segment, and the logs the same entries. */
  LongMatchWriter(List<Path> directories, byte[] signingKey) throws IOException {
    this.directories = directories;
    StoredLog stored = StoredLog.openLog(new ReadOnlyDisk(directories.get(0)));
    term = stored.lastTerm();
    lastIndex = stored.entryCount();
    for (Path directory : directories) {
      if (StoredLog.openLog(new ReadOnlyDisk(directory)).entryCount() != lastIndex) {
        throw new IOException(directory + " does not have " + lastIndex + " log entries");
      }
    }
    state = new MatchState(stored.log(), new Signer(signingKey));
    for (int index = 1; index <= lastIndex; index++) {
      byte[] payload = stored.log().readPayload(index);
      if (payload.length > 0) {
        state.applyEntry(index, MatchEntry.parseEntry(payload, state.getSigner()));
      }
    }
    streams = state.getDirectory().streams();
    startMs = state.getLastEntryTimeMs() + SEGMENT_MS;
  }

  /** Returns the bytes of each rendition of a segment. */
  static byte[] createPayload(String stream, int number) {
    byte[] bytes = new byte[PAYLOAD_BYTES];
    new SplittableRandom((long) stream.hashCode() << 32 | number).nextBytes(bytes);
    return bytes;
  }

  static CaptureChunk createChunk(String stream, int number, int renditionCount) {
    byte[] bytes = createPayload(stream, number);
    return new CaptureChunk(
        Collections.nCopies(
            renditionCount, Layers.createChunk(bytes, bytes.length, SEGMENT_MS, true)),
        /* keyFrame= */ true);
  }

  /** Adds the segments 1 to {@code lastNumber} of each stream, which end at the present. */
  void appendSegments(int lastNumber) throws IOException {
    long wallOffsetMs = System.currentTimeMillis() - startMs - (long) SEGMENT_MS * lastNumber;
    int segmentCount = lastNumber * streams.size();
    try (ResourceStack resources = new ResourceStack()) {
      List<OutputStream> logs = new ArrayList<>();
      for (Path directory : directories) {
        logs.add(
            resources.addResource(
                Files.newOutputStream(
                    directory.resolve(StoredLog.FILE_NAME), StandardOpenOption.APPEND)));
      }
      long durableBytes =
          directories.stream()
              .mapToLong(directory -> directory.resolve(StoredLog.FILE_NAME).toFile().length())
              .min()
              .orElseThrow();
      for (int first = 0; first < segmentCount; first += BATCH_SIZE) {
        for (Segment segment :
            IntStream.range(first, Math.min(segmentCount, first + BATCH_SIZE))
                .parallel()
                .mapToObj(this::writeSegmentFiles)
                .toList()) {
          addRecords(segment, wallOffsetMs, durableBytes);
        }
        for (OutputStream log : logs) {
          records.writeTo(log);
        }
        durableBytes += records.size();
        records.reset();
      }
    }
  }

  /** The replicas' files are hard links, which saves two thirds of the inodes. */
  private Segment writeSegmentFiles(int ordinal) {
    Directory.Entry stream = streams.get(ordinal % streams.size());
    int number = 1 + ordinal / streams.size();
    CaptureInterval interval =
        new CaptureInterval(
            number, number - 1, startMs - 2 * SEGMENT_MS + ordinal % streams.size(), SEGMENT_MS);
    SegmentBuilder builder =
        new SegmentBuilder(
            stream.streamId(),
            interval,
            stream.format(),
            PAYLOAD_BYTES * 100,
            state.getAccess().getActiveKey(startMs),
            new SplittableRandom(ordinal));
    builder.addChunk(
        createChunk(stream.name(), number, stream.format().getRenditionCount()),
        (generation, content) -> {});
    SegmentBuilder.Result result =
        builder.finishSegment(
            interval.getEndMs(),
            CaptureTime.createExact(interval.getEndMs()),
            /* live= */ true,
            /* last= */ false,
            stream.streamId());
    WireWriter content = new WireWriter().writeInt8(1).writeInt64(result.computeHash());
    result.contents().forEach(content::writeBytes);
    byte[] file = Frames.encodeFrame(content.toByteArray());
    BlobId blob = new BlobId(result.computeHash(), file.length);
    try {
      Path original = Files.write(directories.get(0).resolve(blob.getFileName()), file);
      for (Path directory : directories.subList(1, directories.size())) {
        Files.createLink(directory.resolve(blob.getFileName()), original);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Segment(result.segment(), blob);
  }

  private void addRecords(Segment segment, long wallOffsetMs, long durableBytes) {
    SavedSegment description = segment.description;
    long timeMs = description.capturedAtMs();
    SegmentDeadline deadline = new SegmentDeadline(description.getId(), timeMs + PLAYOUT_DELAY_MS);
    WireWriter entry =
        startEntry(durableBytes)
            .writeInt8(1)
            .writeInt64(segment.blob.hash())
            .writeInt32(segment.blob.fileBytes());
    finishEntry(
        entry,
        new MatchEntry(
            timeMs,
            wallOffsetMs,
            new Change(segment.blob.hash() | 1, description),
            List.of(),
            List.of(),
            null),
        durableBytes);
    WireWriter note = startRecord(5, durableBytes).writeInt32(term);
    SegmentDeadline.writeDeadline(note, deadline);
    addRecord(note);
    finishEntry(
        startEntry(durableBytes).writeInt8(0),
        new MatchEntry(timeMs, wallOffsetMs, Change.NONE, List.of(deadline), List.of(), null),
        durableBytes);
  }

  private WireWriter startEntry(long durableBytes) {
    return startRecord(2, durableBytes)
        .writeInt32(term)
        .writeInt32(lastIndex + 1)
        .writeInt32(lastIndex);
  }

  private void finishEntry(WireWriter record, MatchEntry entry, long durableBytes) {
    addRecord(record.writeBlob(entry.toBytes()));
    addRecord(startRecord(3, durableBytes).writeInt32(++lastIndex));
  }

  private static WireWriter startRecord(int type, long durableBytes) {
    return new WireWriter().writeInt8(1).writeInt64(durableBytes).writeInt8(type);
  }

  private void addRecord(WireWriter record) {
    records.writeBytes(Frames.encodeFrame(record.toByteArray()));
  }
}
