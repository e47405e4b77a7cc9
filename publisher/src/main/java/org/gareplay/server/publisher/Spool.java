package org.gareplay.server.publisher;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged segments of one stream: one file per segment, one frame per chunk. The chunks
 * have consecutive sequence numbers, which hold for one run. A withheld segment leaves that
 * sequence, and keeps its file under another name.
 */
final class Spool {
  private static final int FORMAT_VERSION = 5;
  private static final int RUN_FORMAT_VERSION = 3;
  private static final String RUN_FILE_NAME = "last-run";
  static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}\\.spool");

  /** Covers the framing and the file system's own blocks. */
  private static final int MIN_FREE_BYTES = 1 << 20;

  /**
   * Identifies a segment.
   *
   * @param previousToken the segment that the camera produced before it, or 0 if that is unusable
   */
  record Header(long token, long previousToken, StreamFormat format) {}

  /**
   * The end of a chunk's capture. Either reading can be {@link MatchClock#UNKNOWN}.
   *
   * @param localUs the publisher's clock, which each run starts at the wall-clock time
   */
  record CaptureTime(long matchMs, long localUs, CaptureContext context) {
    OriginMessage.Capture toCapture(Header header, int durationMs, MatchClock clock) {
      long convertedMs =
          localUs != MatchClock.UNKNOWN && clock.isRunning()
              ? clock.convertPastUs(localUs) / 1000
              : MatchClock.UNKNOWN;
      return new OriginMessage.Capture(
          header.token, header.previousToken, matchMs, convertedMs, durationMs, context);
    }
  }

  record Entry(
      Header header,
      CaptureTime time,
      PictureTiming timing,
      boolean endOfFeed,
      CaptureChunk chunk) {}

  private static final class SegmentFile {
    final String name;
    final List<Integer> frameOffsets = new ArrayList<>(List.of(0));
    final long firstSequence;
    final long precedingBytes;
    final Header header;
    final boolean keyFrame;
    final CaptureTime firstTime;
    final int firstDurationMs;
    CaptureTime lastTime;
    boolean complete;

    SegmentFile(String name, long firstSequence, long precedingBytes, Header header, Entry first) {
      this.name = name;
      this.firstSequence = firstSequence;
      this.precedingBytes = precedingBytes;
      this.header = header;
      keyFrame = first.chunk.keyFrame();
      firstTime = first.time;
      firstDurationMs = first.chunk.getDurationMs();
      lastTime = first.time;
    }

    CaptureContext.Source getSource() {
      return firstTime.context.source();
    }

    int getSize() {
      return frameOffsets.get(frameOffsets.size() - 1);
    }
  }

  private final Disk disk;
  private final String stream;
  private final NavigableMap<Long, SegmentFile> filesBySequence = new TreeMap<>();
  private final Set<String> withheldNames = new HashSet<>();

  /** The match of the chunks whose format does not name one. */
  private final long receiptMatchId;

  private int damagedCount;
  private long lastWithheldToken;
  private long nextFileNumber;
  private long endSequence;
  private long totalBytes;

  /** The token that the next segment may name as its predecessor. */
  private long previousToken;

  /** If {@code releasing}, the withheld segments are sent like the others. */
  Spool(Disk disk, String stream, long receiptMatchId, boolean releasing) {
    this.receiptMatchId = receiptMatchId;
    this.disk = disk;
    this.stream = stream;
    List<String> names = disk.listFiles().stream().filter(Spool::isSegmentFile).toList();
    if (!names.isEmpty()) {
      nextFileNumber = HexFormat.fromHexDigitsToLong(names.get(names.size() - 1), 0, 16) + 1;
    }
    for (String name : releasing ? orderForRelease(names) : names) {
      if (releasing || !WithheldFiles.isWithheld(name)) {
        recoverFile(name);
      } else {
        Entry first = readFirstEntry(name);
        lastWithheldToken = first == null ? 0 : first.header.token;
      }
    }
    disk.listFiles().stream().filter(WithheldFiles::isWithheld).forEach(withheldNames::add);
    previousToken = 0;
  }

  static boolean isSegmentFile(String name) {
    return FILE_NAME.matcher(name).matches() || WithheldFiles.isWithheld(name);
  }

  static String getFileName(long fileNumber) {
    return HexFormat.of().toHexDigits(fileNumber) + ".spool";
  }

  private byte[] readFile(String name) {
    return disk.readBytes(name, 0, Math.toIntExact(disk.getSize(name)));
  }

  /**
   * Moves the unsent segments that continue the stream's last saved one before the withheld ones,
   * after which the origin would discard them for their missing predecessor.
   */
  private List<String> orderForRelease(List<String> names) {
    List<String> ordered = new ArrayList<>();
    Set<Long> withheldTokens = new HashSet<>();
    for (String name : names) {
      Entry first = readFirstEntry(name);
      if (WithheldFiles.isWithheld(name)) {
        withheldTokens.add(first == null ? 0 : first.header.token);
      } else if (first == null
          || first.chunk.keyFrame()
          || withheldTokens.contains(first.header.previousToken)) {
        break;
      } else {
        ordered.add(name);
      }
    }
    List<String> remaining = new ArrayList<>(names);
    remaining.removeAll(ordered);
    ordered.addAll(remaining);
    return ordered;
  }

  private @Nullable Entry readFirstEntry(String name) {
    WireReader frame = Frames.openFrame(readFile(name), 0, Integer.MAX_VALUE);
    return frame == null ? null : parseEntry(name, frame, CaptureContext.Source.EARLIER_RUN);
  }

  /**
   * Keeps the intact chunks, and ends the segment there if its capture was interrupted. Any other
   * bytes were captured video, whether a write was torn or the disk has corrupted them.
   */
  private void recoverFile(String name) {
    byte[] bytes = readFile(name);
    CaptureContext.Source source =
        WithheldFiles.isWithheld(name)
            ? CaptureContext.Source.RELEASED
            : CaptureContext.Source.EARLIER_RUN;
    SegmentFile file = null;
    WireReader frame;
    while ((file == null || !file.complete)
        && (frame = Frames.openFrame(bytes, file == null ? 0 : file.getSize(), Integer.MAX_VALUE))
            != null) {
      int frameBytes = Frames.HEADER_BYTES + frame.getRemaining();
      Entry entry = parseEntry(name, frame, source);
      if (file == null) {
        Header header = entry.header;
        boolean predecessorTruncated = previousToken == 0 && !filesBySequence.isEmpty();
        file =
            addFile(
                name,
                predecessorTruncated ? new Header(header.token, 0, header.format) : header,
                entry);
      }
      addFrame(file, entry, frameBytes);
    }
    if (file == null || (!file.complete && file.getSize() < bytes.length)) {
      damagedCount++;
    }
    if (file == null) {
      disk.deleteFile(name);
      return;
    }
    // The previous run may have ended with a failed sync.
    disk.rewriteFile(name, 0);
    if (!file.complete) {
      disk.truncateFile(name, file.getSize());
      interruptCapture();
    }
  }

  /**
   * Ends the open segment, if any, with an empty chunk that takes no disk space. The next segment
   * has no usable predecessor.
   */
  void interruptCapture() {
    SegmentFile file = findOpenFile();
    if (file != null) {
      file.complete = true;
      endSequence++;
    }
    previousToken = 0;
  }

  private @Nullable SegmentFile findOpenFile() {
    SegmentFile file = filesBySequence.isEmpty() ? null : filesBySequence.lastEntry().getValue();
    return file == null || file.complete ? null : file;
  }

  private Entry parseEntry(String name, WireReader frame, CaptureContext.Source source) {
    try {
      return parseFields(frame, source, stream, receiptMatchId);
    } catch (MalformedMessageException e) {
      throw new StorageFormatException("spool file " + name + " is malformed: " + e.getMessage());
    }
  }

  static Entry parseFields(
      WireReader frame, CaptureContext.Source source, String stream, long receiptMatchId) {
    int version = frame.readUint8();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new StorageFormatException(
          "spool has format version " + version + ", expected 1 to " + FORMAT_VERSION);
    }
    String spooledStream = frame.readString();
    if (!spooledStream.equals(stream)) {
      throw new StorageFormatException(
          "spool holds unsent video of stream \""
              + spooledStream
              + "\", not of \""
              + stream
              + "\"");
    }
    long token = frame.readInt64();
    CaptureContext legacyContext = new CaptureContext(source, receiptMatchId, 0);
    if (version == 1) {
      frame.readInt64(); // The capture time on the publisher's wall clock.
      return new Entry(
          new Header(token, 0, StreamFormat.BASIC),
          new CaptureTime(MatchClock.UNKNOWN, MatchClock.UNKNOWN, legacyContext),
          PictureTiming.NONE,
          frame.readBoolean(),
          new CaptureChunk(OriginMessage.readLayers(frame)));
    }
    return new Entry(
        new Header(token, frame.readInt64(), StreamFormats.readFormat(frame)),
        new CaptureTime(
            OriginMessage.readTime(frame),
            version == 2 ? MatchClock.UNKNOWN : frame.readInt64(),
            version < 4
                ? legacyContext
                : new CaptureContext(source, frame.readInt64(), frame.readInt32())),
        version < 5 ? PictureTiming.NONE : PictureTiming.readFrom(frame),
        frame.readBoolean(),
        OriginMessage.readChunk(frame));
  }

  /** Returns the id that {@link #writeRunId} has stored, or null if there is no valid one. */
  @Nullable Long readRunId() {
    int size = Frames.HEADER_BYTES + 1 + Long.BYTES;
    WireReader frame =
        disk.getSize(RUN_FILE_NAME) == size
            ? Frames.openFrame(disk.readBytes(RUN_FILE_NAME, 0, size), 0, size)
            : null;
    return frame == null || frame.readUint8() != RUN_FORMAT_VERSION ? null : frame.readInt64();
  }

  /** Returns false if the disk is full. */
  boolean writeRunId(long publisherId) {
    if (disk.getFreeBytes() < MIN_FREE_BYTES) {
      return false;
    }
    disk.truncateFile(RUN_FILE_NAME, 0);
    disk.appendBytes(
        RUN_FILE_NAME,
        Frames.encodeFrame(
            new WireWriter().writeInt8(RUN_FORMAT_VERSION).writeInt64(publisherId).toByteArray()));
    return true;
  }

  boolean hasSpaceFor(CaptureChunk chunk) {
    return disk.getFreeBytes() - chunk.getByteCount() >= MIN_FREE_BYTES;
  }

  /**
   * Appends to the open segment, or starts a segment of {@code format} under {@code unusedToken}.
   */
  void appendChunk(
      CaptureChunk chunk,
      CaptureTime time,
      PictureTiming timing,
      boolean endOfFeed,
      StreamFormat format,
      long unusedToken) {
    SegmentFile file = findOpenFile();
    Header header = file == null ? new Header(unusedToken, previousToken, format) : file.header;
    Entry entry = new Entry(header, time, timing, endOfFeed, chunk);
    if (file == null) {
      file = addFile(getFileName(nextFileNumber++), header, entry);
    }
    writeEntry(file, entry);
  }

  private SegmentFile addFile(String name, Header header, Entry first) {
    SegmentFile file = new SegmentFile(name, endSequence, totalBytes, header, first);
    filesBySequence.put(endSequence, file);
    previousToken = header.token;
    return file;
  }

  private void writeEntry(SegmentFile file, Entry entry) {
    WireWriter writer = new WireWriter().writeInt8(FORMAT_VERSION).writeString(stream);
    writer.writeInt64(entry.header.token).writeInt64(entry.header.previousToken);
    StreamFormats.writeFormat(writer, entry.header.format);
    writer
        .writeInt64(entry.time.matchMs)
        .writeInt64(entry.time.localUs)
        .writeInt64(entry.time.context.matchId())
        .writeInt32(entry.time.context.committedIndex());
    entry.timing.writeTo(writer).writeBoolean(entry.endOfFeed);
    byte[] frame = Frames.encodeFrame(OriginMessage.writeChunk(writer, entry.chunk).toByteArray());
    disk.appendBytes(file.name, frame);
    addFrame(file, entry, frame.length);
  }

  private void addFrame(SegmentFile file, Entry entry, int frameBytes) {
    file.frameOffsets.add(file.getSize() + frameBytes);
    file.complete = entry.chunk.isEndOfSegment();
    file.lastTime = entry.time;
    totalBytes += frameBytes;
    endSequence++;
  }

  /** Returns the number of segments that were torn or corrupt when the spool was opened. */
  int getDamagedCount() {
    return damagedCount;
  }

  boolean hasOldestKeyFrame() {
    return getOldestFile().keyFrame;
  }

  int getSegmentCount() {
    return filesBySequence.size();
  }

  @Nullable Header getOldestHeader() {
    return filesBySequence.isEmpty() ? null : getOldestFile().header;
  }

  OriginMessage.Capture describeOldestChunk(MatchClock clock, SuspendLog suspends) {
    if (filesBySequence.isEmpty()) {
      return OriginMessage.Capture.NONE;
    }
    SegmentFile file = getOldestFile();
    return suspends
        .correctTime(file.firstTime, file.firstDurationMs)
        .toCapture(file.header, file.firstDurationMs, clock);
  }

  boolean isOldestComplete() {
    return getOldestFile().complete;
  }

  /** Returns the sequence number of the oldest chunk, or of the next one if the spool is empty. */
  long getStartSequence() {
    return filesBySequence.isEmpty() ? endSequence : filesBySequence.firstKey();
  }

  /**
   * Returns the sequence number that follows the window: the oldest segments that have one format,
   * up to {@code maxCount} of them, each starting within {@code maxBytes}.
   */
  long getWindowEnd(int maxCount, int maxBytes) {
    int count = 0;
    for (SegmentFile file : filesBySequence.values()) {
      if (count++ == maxCount
          || file.precedingBytes - getOldestFile().precedingBytes >= maxBytes
          || !file.header.format.equals(getOldestFile().header.format)) {
        return file.firstSequence;
      }
    }
    return endSequence;
  }

  Entry readChunk(long sequence) {
    SegmentFile file = filesBySequence.floorEntry(sequence).getValue();
    int index = (int) (sequence - file.firstSequence);
    int offset = file.frameOffsets.get(index);
    if (offset == file.getSize()) {
      LayerChunk end = new LayerChunk(new byte[0], new byte[0], 0, true);
      List<LayerChunk> renditions =
          Collections.nCopies(file.header.format.getRenditionCount(), end);
      return new Entry(
          file.header,
          file.lastTime,
          PictureTiming.NONE,
          false,
          new CaptureChunk(renditions, file.keyFrame));
    }
    WireReader frame =
        Frames.openFrame(
            disk.readBytes(file.name, offset, file.frameOffsets.get(index + 1) - offset),
            0,
            Integer.MAX_VALUE);
    if (frame == null) {
      throw new StorageFormatException("spool file " + file.name + " is damaged at byte " + offset);
    }
    Entry entry = parseEntry(file.name, frame, file.getSource());
    return new Entry(file.header, entry.time, entry.timing, entry.endOfFeed, entry.chunk);
  }

  void removeOldestSegment() {
    String name = filesBySequence.pollFirstEntry().getValue().name;
    disk.deleteFile(name);
    withheldNames.remove(name);
  }

  /** Returns whether the oldest segment was withheld before, or depends on one that is. */
  boolean isOldestTiedToWithheldVideo() {
    SegmentFile file = getOldestFile();
    return file.getSource() == CaptureContext.Source.RELEASED
        || (!file.keyFrame
            && lastWithheldToken != 0
            && file.header.previousToken == lastWithheldToken);
  }

  void withholdOldestSegment() {
    SegmentFile file = filesBySequence.pollFirstEntry().getValue();
    lastWithheldToken = file.header.token;
    if (!WithheldFiles.isWithheld(file.name)) {
      disk.renameFile(file.name, file.name + WithheldFiles.SUFFIX);
      withheldNames.add(file.name + WithheldFiles.SUFFIX);
    }
  }

  int getWithheldCount() {
    return withheldNames.size();
  }

  /** Notices the withheld files that an operator has deleted. */
  void recountWithheldSegments() {
    if (!withheldNames.isEmpty()) {
      withheldNames.retainAll(new HashSet<>(disk.listFiles()));
    }
  }

  private SegmentFile getOldestFile() {
    return filesBySequence.firstEntry().getValue();
  }
}
