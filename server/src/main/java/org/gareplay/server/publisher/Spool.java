package org.gareplay.server.publisher;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.origin.OriginMessage;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.StorageFormatException;

/** The unacknowledged segments of one stream: one file per segment, one frame per chunk. */
final class Spool {
  private static final int FORMAT_VERSION = 1;
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}\\.spool");

  /** A chunk and the publisher's time at the end of its capture. */
  record Entry(long segmentToken, long capturedAtUs, boolean endOfFeed, LayerChunk chunk) {}

  private static final class SegmentFile {
    final String name;
    final List<Integer> frameOffsets = new ArrayList<>(List.of(0));
    long token;
    long capturedAtUs;
    boolean complete;

    SegmentFile(String name) {
      this.name = name;
    }

    int getSize() {
      return frameOffsets.get(frameOffsets.size() - 1);
    }

    void addEntry(Entry entry, int frameBytes) {
      frameOffsets.add(getSize() + frameBytes);
      token = entry.segmentToken;
      capturedAtUs = entry.capturedAtUs;
      complete = entry.chunk.endOfSegment();
    }
  }

  private final Disk disk;
  private final String stream;
  private final ArrayDeque<SegmentFile> files = new ArrayDeque<>();
  private long nextFileNumber;

  Spool(Disk disk, String stream) {
    this.disk = disk;
    this.stream = stream;
    for (String name : disk.listFiles()) {
      if (FILE_NAME.matcher(name).matches()) {
        nextFileNumber = HexFormat.fromHexDigitsToLong(name, 0, 16) + 1;
        try {
          recoverFile(new SegmentFile(name));
        } catch (MalformedMessageException e) {
          throw new StorageFormatException(
              "spool file " + name + " is malformed: " + e.getMessage());
        }
      }
    }
  }

  /** Keeps the intact chunks, and ends the segment there if its capture was interrupted. */
  private void recoverFile(SegmentFile file) {
    byte[] bytes = disk.readBytes(file.name, 0, Math.toIntExact(disk.getSize(file.name)));
    WireReader frame;
    while (!file.complete
        && (frame = Frames.openFrame(bytes, file.getSize(), Integer.MAX_VALUE)) != null) {
      int frameBytes = Frames.HEADER_BYTES + frame.getRemaining();
      file.addEntry(parseEntry(frame), frameBytes);
    }
    if (file.getSize() == 0) {
      disk.deleteFile(file.name);
      return;
    }
    files.add(file);
    if (!file.complete) {
      disk.truncateFile(file.name, file.getSize());
      appendChunk(
          file.capturedAtUs, new LayerChunk(new byte[0], new byte[0], 0, true), false, file.token);
    }
  }

  private Entry parseEntry(WireReader frame) {
    int version = frame.readUint8();
    if (version != FORMAT_VERSION) {
      throw new StorageFormatException(
          "spool has format version " + version + ", expected " + FORMAT_VERSION);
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
    return new Entry(
        frame.readInt64(), frame.readInt64(), frame.readBoolean(), OriginMessage.readChunk(frame));
  }

  /** Appends to the open segment, or starts a segment under {@code unusedToken}. */
  void appendChunk(long capturedAtUs, LayerChunk chunk, boolean endOfFeed, long unusedToken) {
    if (files.isEmpty() || files.getLast().complete) {
      files.add(new SegmentFile(HexFormat.of().toHexDigits(nextFileNumber++) + ".spool"));
      files.getLast().token = unusedToken;
    }
    SegmentFile file = files.getLast();
    WireWriter writer = new WireWriter().writeInt8(FORMAT_VERSION).writeString(stream);
    writer.writeInt64(file.token).writeInt64(capturedAtUs).writeBoolean(endOfFeed);
    byte[] frame = Frames.encodeFrame(OriginMessage.writeChunk(writer, chunk).toByteArray());
    disk.appendBytes(file.name, frame);
    file.addEntry(new Entry(file.token, capturedAtUs, endOfFeed, chunk), frame.length);
  }

  int getSegmentCount() {
    return files.size();
  }

  /** Returns 0 if the spool is empty. */
  long getOldestToken() {
    return files.isEmpty() ? 0 : files.getFirst().token;
  }

  boolean isOldestComplete() {
    return files.getFirst().complete;
  }

  int getOldestChunkCount() {
    return files.isEmpty() ? 0 : files.getFirst().frameOffsets.size() - 1;
  }

  Entry readOldestChunk(int index) {
    SegmentFile file = files.getFirst();
    int offset = file.frameOffsets.get(index);
    WireReader frame =
        Frames.openFrame(
            disk.readBytes(file.name, offset, file.frameOffsets.get(index + 1) - offset),
            0,
            Integer.MAX_VALUE);
    if (frame == null) {
      throw new StorageFormatException("spool file " + file.name + " is damaged at byte " + offset);
    }
    return parseEntry(frame);
  }

  void removeOldestSegment() {
    disk.deleteFile(files.removeFirst().name);
  }
}
